package kestrel.trie;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ForkJoinTask;
import java.util.function.Function;
import kestrel.crypto.Hash;
import org.jspecify.annotations.Nullable;

/**
 * Applies sorted changes in one pass, hashing each new node once. On a thread of a {@link
 * java.util.concurrent.ForkJoinPool} it shares subtrees among that pool's threads.
 *
 * <p>A rewritten node is hashed by its parent, and not before: only the parent knows whether it
 * stays a child, or is the last one left and merges upward.
 */
public final class TrieUpdate {
  /** Fewer changes than this are not worth handing to another thread. */
  private static final int CHANGES_PER_TASK = 12;

  /** A waiting thread runs other tasks on top of its stack, so nested waits must be few. */
  private static final int MAX_NESTED_FORKS = 12;

  /** The changes from one index to another, whose keys agree in their first nibbles. */
  private record Span(int from, int to, int depth, int forksLeft) {}

  /** Lets a caller bring subtrees to which it has already applied their changes. */
  public interface Finished {
    Finished NONE = child -> child;

    /** What has become of the child: null if it is gone, and itself if it is still to do. */
    @Nullable Subtree after(Subtree child);
  }

  private final Changes changes;
  private final NodeSink layout;
  private final Finished finished;

  private TrieUpdate(Changes changes, NodeSink layout, Finished finished) {
    this.changes = changes;
    this.layout = layout;
    this.finished = finished;
  }

  /** The new top node: the old one if nothing changed, and null if no key is left. */
  public static @Nullable Subtree apply(@Nullable Subtree top, Changes changes, NodeSink layout) {
    return new TrieUpdate(changes, layout, Finished.NONE)
        .replace(top, 0, changes.size(), 0, node -> Hash.of(NodeCodec.encode(node)).toBytes());
  }

  /** The same for any subtree, and the changes whose first {@code depth} nibbles lead to it. */
  public static @Nullable Subtree applyPart(
      Subtree top,
      Changes changes,
      int from,
      int to,
      int depth,
      NodeSink layout,
      Finished finished) {
    return new TrieUpdate(changes, layout, finished)
        .replace(top, from, to, depth, NodeCodec::reference);
  }

  private @Nullable Subtree replace(
      @Nullable Subtree top, int from, int to, int depth, Function<TrieNode, byte[]> referenceOf) {
    if (from == to) {
      return top;
    }
    Span all = new Span(from, to, depth, ForkJoinTask.inForkJoinPool() ? MAX_NESTED_FORKS : 0);
    TrieNode before = top == null ? null : top.open();
    TrieNode after = rewrite(before, all);
    if (isSame(before, after)) {
      return top;
    }
    if (top != null) {
      layout.replaced(top);
    }
    return after == null ? null : layout.keep(after, referenceOf.apply(after));
  }

  @SuppressWarnings("ReferenceEquality") // What is untouched is handed back as it came.
  private static boolean isSame(@Nullable Object before, @Nullable Object after) {
    return before == after;
  }

  private @Nullable TrieNode rewrite(@Nullable TrieNode node, Span span) {
    int from = span.from;
    int to = span.to;
    while (from < to && clearsNothing(from, node, span.depth)) {
      from++;
    }
    while (from < to && clearsNothing(to - 1, node, span.depth)) {
      to--;
    }
    if (from == to) {
      return node;
    }
    Nibbles partial = node == null ? Nibbles.of(key(from)).from(span.depth) : node.partial();
    if (node == null && to - from == 1) {
      Changes.Change only = changes.get(from);
      return only.graft() != null
          ? only.graft().plant(span.depth, layout)
          : PlainNode.leaf(partial, layout.keep(requireNonNull(only.value())));
    }
    // The keys are sorted, so what the first and last share, all share.
    int shared =
        Math.min(partial.match(key(from), span.depth), partial.match(key(to - 1), span.depth));
    Draft draft = new Draft(node, partial, shared);
    int depth = span.depth + shared;
    if (2 * key(from).length == depth) {
      draft.setValue(changes.get(from++).value());
    }
    rewriteChildren(draft, new Span(from, to, depth, span.forksLeft));
    return draft.changed ? draft.finish() : node;
  }

  private void rewriteChildren(Draft draft, Span span) {
    boolean parallel = span.forksLeft > 0 && span.to - span.from >= 4 * CHANGES_PER_TASK;
    List<ForkJoinTask<?>> tasks = parallel ? new ArrayList<>() : List.of();
    for (int from = span.from; from < span.to; ) {
      int nibble = Nibbles.at(key(from), span.depth);
      int to = changes.endOfNibble(from, span.to, span.depth);
      Span part = new Span(from, to, span.depth + 1, span.forksLeft - 1);
      if (parallel && to - from >= CHANGES_PER_TASK) {
        tasks.add(ForkJoinTask.adapt(() -> draft.rewriteChild(nibble, part)));
      } else {
        draft.rewriteChild(nibble, part);
      }
      from = to;
    }
    if (parallel) {
      ForkJoinTask.invokeAll(tasks);
    }
  }

  /** Whether the change clears a key that cannot be at or below this node. */
  private boolean clearsNothing(int index, @Nullable TrieNode node, int depth) {
    return changes.get(index).value() == null
        && (node == null || node.partial().match(key(index), depth) < node.partial().length());
  }

  private byte[] key(int index) {
    return changes.get(index).key();
  }

  /** A node being rewritten. Each child is untouched, or fresh and not yet hashed, or absent. */
  private final class Draft {
    private final Nibbles partial;
    private final @Nullable Subtree[] untouched;
    private final @Nullable TrieNode[] fresh = new TrieNode[TrieNode.WIDTH];
    private @Nullable Value value;

    /** Tasks only ever set this, and are joined before it is read. */
    private boolean changed;

    /** If the keys share only part of the node's partial key, the node moves down a level. */
    Draft(@Nullable TrieNode node, Nibbles whole, int shared) {
      partial = whole.first(shared);
      if (node != null && shared == whole.length()) {
        untouched = PlainNode.subtreesOf(node);
        value = node.value();
        return;
      }
      untouched = new Subtree[TrieNode.WIDTH];
      if (node != null) {
        fresh[whole.at(shared)] = PlainNode.moved(node, whole.from(shared + 1));
      }
    }

    void setValue(byte @Nullable [] bytes) {
      if (value != null) {
        layout.replaced(value);
      }
      changed |= value != null || bytes != null;
      value = bytes == null ? null : layout.keep(bytes);
    }

    void rewriteChild(int nibble, Span span) {
      Subtree subtree = untouched[nibble];
      Subtree ready = subtree == null ? null : finished.after(subtree);
      if (!isSame(subtree, ready)) {
        untouched[nibble] = ready;
        changed = true;
        return;
      }
      TrieNode before = subtree == null ? fresh[nibble] : subtree.open();
      TrieNode after = rewrite(before, span);
      if (isSame(before, after)) {
        return;
      }
      if (subtree != null) {
        layout.replaced(subtree);
      }
      untouched[nibble] = null;
      fresh[nibble] = after;
      changed = true;
    }

    @Nullable TrieNode finish() {
      int count = 0;
      int last = 0;
      for (int nibble = 0; nibble < TrieNode.WIDTH; nibble++) {
        if (untouched[nibble] != null || fresh[nibble] != null) {
          count++;
          last = nibble;
        }
      }
      if (value == null && count < 2) {
        return count == 0 ? null : mergeWith(last);
      }
      for (int nibble = 0; nibble <= last; nibble++) {
        TrieNode child = fresh[nibble];
        if (child != null) {
          untouched[nibble] = layout.keep(child, NodeCodec.reference(child));
        }
      }
      return PlainNode.of(partial, value, untouched);
    }

    /** The one place that opens a node off the changed keys' paths, as X8 allows. */
    private TrieNode mergeWith(int nibble) {
      TrieNode child = fresh[nibble];
      if (child == null) {
        Subtree sibling = requireNonNull(untouched[nibble]);
        child = sibling.open();
        layout.replaced(sibling);
      }
      return PlainNode.moved(child, partial.join(nibble, child.partial()));
    }
  }
}
