package kestrel.store.rows;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ForkJoinTask;
import kestrel.crypto.Blake2bBatch;
import kestrel.store.rows.RowEdit.Outcome;
import kestrel.store.rows.RowReader.Linked;
import kestrel.trie.Changes;
import kestrel.trie.Subtree;
import kestrel.trie.TrieUpdate;
import org.jspecify.annotations.Nullable;

/**
 * Applies a block's changes a level of rows at a time: down to find the rows, and then up to make
 * their successors. So the waits for memory overlap, and a level's nodes are hashed side by side.
 *
 * <p>Most rows keep their shape, and are copied once, straight into the cache ({@link RowEdit}).
 * Every other row goes to {@link TrieUpdate}, which alone knows how the trie grows and shrinks.
 */
final class RowUpdate {
  private static final int MIN_CHANGES_PER_TASK = 32;

  /** The rows of so many changes stay in a core's own cache. */
  private static final int MAX_CHANGES_PER_TASK = 96;

  private static final int TASKS_PER_THREAD = 4;

  private final RowStore rows;
  private final RowReader reader;
  private final RowLayout layout;
  private final Changes changes;

  RowUpdate(RowStore rows, RowReader reader, RowLayout layout, Changes changes) {
    this.rows = rows;
    this.reader = reader;
    this.layout = layout;
    this.changes = changes;
  }

  /** The new top node, which is not hashed if it is short. Null if no key is left. */
  @Nullable Subtree apply(Linked top) {
    RowEdit edit = new RowEdit(top.id, RowEdit.TOP, 0, changes.size(), 0);
    int taskChanges =
        Math.clamp(
            changes.size() / (TASKS_PER_THREAD * rows.options().threads()),
            MIN_CHANGES_PER_TASK,
            MAX_CHANGES_PER_TASK);
    run(List.of(edit), changes.size() > taskChanges ? taskChanges : 0);
    return after(edit, top);
  }

  /** Ends these edits. Those below that have at most so many changes are gathered into tasks. */
  private void run(List<RowEdit> tops, int taskChanges) {
    List<List<RowEdit>> levels = new ArrayList<>();
    List<RowEdit> small = new ArrayList<>();
    for (List<RowEdit> level = tops; !level.isEmpty(); ) {
      levels.add(level);
      fetch(level);
      List<RowEdit> next = new ArrayList<>();
      for (RowEdit edit : level) {
        edit.plan(reader, changes);
        for (RowEdit lower : edit.below) {
          (lower.to - lower.from <= taskChanges ? small : next).add(lower);
        }
      }
      level = next;
    }
    runAsTasks(small, taskChanges);
    for (List<RowEdit> level : levels.reversed()) {
      finish(level);
    }
  }

  private void runAsTasks(List<RowEdit> edits, int taskChanges) {
    List<ForkJoinTask<?>> tasks = new ArrayList<>();
    for (int from = 0, until = 0; from < edits.size(); from = until) {
      for (int count = 0; until < edits.size() && count < taskChanges; until++) {
        count += edits.get(until).to - edits.get(until).from;
      }
      List<RowEdit> part = new ArrayList<>(edits.subList(from, until));
      tasks.add(ForkJoinTask.adapt(() -> run(part, 0)));
    }
    if (ForkJoinTask.inForkJoinPool()) {
      ForkJoinTask.invokeAll(tasks);
    } else {
      tasks.forEach(ForkJoinTask::invoke);
    }
  }

  private void fetch(List<RowEdit> level) {
    List<RowEdit> waiting = new ArrayList<>();
    for (RowEdit edit : level) {
      rows.cache.touch(edit.oldId);
    }
    for (RowEdit edit : level) {
      if (reader.source().atHand(edit.oldId) instanceof Row row) {
        edit.old = row;
      } else {
        waiting.add(edit);
      }
    }
    for (RowEdit edit : level) {
      rows.cache.touch(edit.old);
    }
    if (waiting.size() > 1) {
      rows.prefetch(waiting.stream().mapToLong(edit -> edit.oldId).toArray());
    }
    for (RowEdit edit : waiting) {
      edit.old = reader.source().row(edit.oldId, false);
    }
  }

  private void finish(List<RowEdit> level) {
    List<RowEdit> copied = new ArrayList<>(level.size());
    int deepest = 0;
    for (RowEdit edit : level) {
      if (!edit.keepsShape()) {
        reshape(edit);
      } else if (edit.changes()) {
        if (layout.mayPatch(edit)) {
          edit.weighPatch();
        }
        copied.add(edit);
        deepest = Math.max(deepest, edit.deepestLevel());
      }
    }
    // From here on this thread waits for no task, so no other one can come to use its batch.
    Blake2bBatch batch = Blake2bBatch.ofThisThread();
    Row[] room = new Row[copied.size()];
    long firstId = layout.succeed(copied, room);
    for (int i = 0; i < room.length; i++) {
      copied.get(i).copyInto(room[i], firstId + i, batch);
    }
    for (int depth = deepest; depth >= 0; depth--) {
      batch.flush();
      for (RowEdit edit : copied) {
        edit.hashLevel(depth, batch);
      }
    }
    batch.flush();
    level.forEach(RowEdit::end);
  }

  @SuppressWarnings("ReferenceEquality") // An untouched subtree is handed back as it came.
  private void reshape(RowEdit edit) {
    Linked before = reader.linkTo(edit.old, edit.oldId);
    Subtree after =
        TrieUpdate.applyPart(
            before,
            changes,
            edit.from,
            edit.to,
            edit.depth,
            layout,
            child -> after(edit.below, child));
    if (after == null) {
      edit.outcome = Outcome.GONE;
    } else if (after != before) {
      Linked linked = layout.link(after);
      edit.outcome = Outcome.REWRITTEN;
      edit.successor = linked.row();
      RowNode.writeSlot(edit.newSlot, 0, linked, linked.id);
    }
  }

  private @Nullable Subtree after(List<RowEdit> ended, Subtree child) {
    if (child instanceof Linked linked) {
      for (RowEdit edit : ended) {
        if (edit.oldId == linked.id) {
          return after(edit, linked);
        }
      }
    }
    return child;
  }

  private @Nullable Subtree after(RowEdit ended, Linked before) {
    return switch (ended.outcome) {
      case SAME -> before;
      case GONE -> null;
      case REWRITTEN -> reader.linkTo(ended.successor, ended.newSlot);
    };
  }
}
