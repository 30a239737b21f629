package kestrel.trie;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import kestrel.protocol.LocalFault;
import org.jspecify.annotations.Nullable;

/**
 * Walks the keys of a range in order. It opens only nodes on the paths to the range's start, to the
 * keys that it has given and, once it has run out, to the range's end.
 */
public final class TrieCursor {
  /** An opened branch. Its children from {@code next} on are still to come. */
  private static final class Frame {
    final TrieNode node;
    final int depth;
    int next;

    Frame(TrieNode node, int depth, int next) {
      this.node = node;
      this.depth = depth;
      this.next = next;
    }
  }

  private final byte[] from;
  private final byte @Nullable [] until;
  private final boolean fromIncluded;
  private final TrieLookup.Watcher watcher;
  private final Deque<Frame> frames = new ArrayDeque<>();
  private @Nullable Subtree unopenedTop;
  private byte[] path = new byte[128];
  private int depth;
  private boolean seeking = true;
  private @Nullable Value value;

  /** The keys from {@code from} on, and below {@code until} if that is given. */
  public TrieCursor(State state, byte[] from, byte @Nullable [] until) {
    this(state, from, true, until, TrieLookup.UNWATCHED);
  }

  public TrieCursor(
      State state,
      byte[] from,
      boolean fromIncluded,
      byte @Nullable [] until,
      TrieLookup.Watcher watcher) {
    this.unopenedTop = state.top();
    this.from = from;
    this.fromIncluded = fromIncluded;
    this.until = until;
    this.watcher = watcher;
  }

  /** The least key above this one. */
  public static byte[] successor(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }

  /** The least key above all that have this prefix, if there is one. */
  public static byte @Nullable [] endOfPrefix(byte[] prefix) {
    for (int last = prefix.length - 1; last >= 0; last--) {
      if (prefix[last] != (byte) 0xff) {
        byte[] end = Arrays.copyOf(prefix, last + 1);
        end[last]++;
        return end;
      }
    }
    return null;
  }

  /** Moves to the next key, and says whether there is one. */
  public boolean advance() {
    value = null;
    if (unopenedTop != null) {
      enter(unopenedTop);
      unopenedTop = null;
    }
    while (value == null && !frames.isEmpty()) {
      Frame frame = frames.getLast();
      int nibble = Integer.numberOfTrailingZeros(frame.node.children() & -1 << frame.next);
      if (nibble >= TrieNode.WIDTH) {
        frames.removeLast();
        seeking = false;
        continue;
      }
      seeking &= nibble == frame.next;
      frame.next = nibble + 1;
      depth = frame.depth;
      Nibbles.set(path, depth++, nibble);
      if (isPastEnd()) {
        frames.clear();
      } else {
        enter(requireNonNull(frame.node.child(nibble)));
      }
    }
    return value != null;
  }

  public byte[] key() {
    if (depth % 2 != 0) {
      throw new LocalFault("the trie holds a value at a key that is not whole bytes");
    }
    return Arrays.copyOf(path, depth / 2);
  }

  public byte[] value() {
    return unfetchedValue().bytes();
  }

  public Value unfetchedValue() {
    return requireNonNull(value, "the cursor is not at a key");
  }

  private void enter(Subtree subtree) {
    TrieNode node = subtree.open();
    watcher.visit(subtree, node, depth);
    Nibbles partial = node.partial();
    int start = depth;
    extendPath(partial);
    if (seeking && !seekThrough(node, start)) {
      return;
    }
    if (isPastEnd()) {
      frames.clear();
      return;
    }
    boolean atFrom = seeking;
    seeking = false;
    value = atFrom && !fromIncluded ? null : node.value();
    if (node.children() != 0) {
      frames.addLast(new Frame(node, depth, 0));
    }
  }

  /**
   * Takes a node on the path to {@code from}, and says whether all its keys are from there on. If
   * its own key is not exactly {@code from}, that ends the seeking.
   */
  private boolean seekThrough(TrieNode node, int start) {
    Nibbles partial = node.partial();
    int matched = partial.match(from, start);
    if (matched < partial.length()) {
      seeking = false;
      int differs = start + matched;
      return differs == 2 * from.length || partial.at(matched) > Nibbles.at(from, differs);
    }
    if (depth == 2 * from.length) {
      return true;
    }
    frames.addLast(new Frame(node, depth, Nibbles.at(from, depth)));
    return false;
  }

  private void extendPath(Nibbles partial) {
    int bytesWithNextNibble = (depth + partial.length()) / 2 + 1;
    if (bytesWithNextNibble > path.length) {
      path = Arrays.copyOf(path, 2 * bytesWithNextNibble);
    }
    partial.copyTo(path, depth);
    depth += partial.length();
  }

  /** Whether every key that starts with the path is at or above {@code until}. */
  private boolean isPastEnd() {
    if (until == null) {
      return false;
    }
    int matched = Nibbles.of(path).first(depth).match(until, 0);
    return matched == 2 * until.length
        || (matched < depth && Nibbles.at(path, matched) > Nibbles.at(until, matched));
  }
}
