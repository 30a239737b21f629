package kestrel.trie.range;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import kestrel.trie.Gap;
import kestrel.trie.Gap.Held;
import kestrel.trie.Nibbles;
import kestrel.trie.State;
import kestrel.trie.Subtree;
import kestrel.trie.TrieCursor;
import kestrel.trie.TrieNode;
import org.jspecify.annotations.Nullable;

/**
 * Narrows a gap, given only the wanted state's path to its start. Every later key lies under a
 * sibling to the right of that path, and the path names each sibling by its hash. If the held state
 * has the same hash in the same place, it has the same keys there.
 */
final class RangeDiff {
  /** A request costs a path of about 4 KB, and so do 20 accounts. */
  private static final int MAX_FEW_KEYS = 32;

  private final State held;
  private final Gap whole;
  private final List<Gap> gaps = new ArrayList<>();

  /** Keys below this are accounted for. Null once all are. */
  private byte @Nullable [] reached;

  private boolean extendsLast;

  private RangeDiff(State held, Gap whole) {
    this.held = held;
    this.whole = whole;
    this.reached = whole.from();
  }

  /** The gap must start just after a key of the wanted state, whose path can be opened. */
  static List<Gap> gaps(State held, State wanted, Gap whole) {
    RangeDiff comparison = new RangeDiff(held, whole);
    TrieNode top = requireNonNull(wanted.top()).open();
    comparison.compareChildren(top, top.partial());
    comparison.passEmpty(whole.until());
    return comparison.gaps;
  }

  private void compareChildren(TrieNode node, Nibbles path) {
    TrieNode ours = heldNodeAt(path);
    for (int nibble = 0; nibble < TrieNode.WIDTH; nibble++) {
      Subtree child = node.child(nibble);
      if (child == null) {
        continue;
      }
      Nibbles prefix = path.join(nibble, Nibbles.EMPTY);
      byte[] start = prefix.firstKey();
      byte[] end = prefix.endKey();
      if (State.KEY_ORDER.compare(start, whole.from()) < 0) {
        if (end == null || State.KEY_ORDER.compare(whole.from(), end) < 0) {
          TrieNode onPath = child.open();
          compareChildren(onPath, path.join(nibble, onPath.partial()));
        }
      } else if (whole.reaches(start)) {
        passEmpty(start);
        Subtree mine = ours == null ? null : ours.child(nibble);
        boolean same = mine != null && Arrays.equals(mine.reference(), child.reference());
        pass(end != null && whole.reaches(end) ? end : whole.until(), same);
      }
    }
  }

  /** The wanted state has no keys from here up to that one. Any that are held make a gap. */
  private void passEmpty(byte @Nullable [] end) {
    if (reached != null && !Arrays.equals(reached, end)) {
      if (new TrieCursor(held, reached, end).advance()) {
        pass(end, false);
      }
      reached = end;
    }
  }

  /** Neighbours that will be fetched whole share a request. */
  private void pass(byte @Nullable [] end, boolean same) {
    byte[] start = requireNonNull(reached);
    reached = end;
    if (same) {
      extendsLast = false;
      return;
    }
    Gap gap = new Gap(start, end, count(start, end));
    if (extendsLast && gap.held() != Held.MANY) {
      Gap last = gaps.removeLast();
      gap = new Gap(last.from(), end, last.held() == gap.held() ? gap.held() : Held.FEW);
    }
    gaps.add(gap);
    extendsLast = gap.held() != Held.MANY;
  }

  private Held count(byte[] start, byte @Nullable [] end) {
    TrieCursor cursor = new TrieCursor(held, start, end);
    int keys = 0;
    while (keys <= MAX_FEW_KEYS && cursor.advance()) {
      keys++;
    }
    return keys == 0 ? Held.NONE : keys <= MAX_FEW_KEYS ? Held.FEW : Held.MANY;
  }

  /** The held node whose partial key ends exactly with this path. */
  private @Nullable TrieNode heldNodeAt(Nibbles path) {
    byte[] key = path.firstKey();
    int depth = 0;
    for (Subtree subtree = held.top(); subtree != null; ) {
      TrieNode node = subtree.open();
      Nibbles partial = node.partial();
      if (depth + partial.length() > path.length()
          || partial.match(key, depth) < partial.length()) {
        return null;
      }
      depth += partial.length();
      if (depth == path.length()) {
        return node;
      }
      subtree = node.child(path.at(depth++));
    }
    return null;
  }
}
