package kestrel.store.blocks;

import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import kestrel.store.disk.DatabaseKeys;

/**
 * The parts of a transaction index, oldest first. Each is named by the step of 1,024 blocks in
 * which it began, so no block of a later step is in an earlier span.
 */
record IndexSpans(List<Long> steps) {
  private static final int STEP_BLOCKS = 1024;

  static final IndexSpans ONE = new IndexSpans(List.of(0L));

  /** What an index has until it stores its list: a span for each step. */
  static IndexSpans ofBlocks(long first, long last) {
    long step = first / STEP_BLOCKS;
    return of(LongStream.rangeClosed(step, Math.max(step, last / STEP_BLOCKS)));
  }

  static IndexSpans decode(byte[] bytes) {
    return of(LongStream.of(DatabaseKeys.unpack(bytes)));
  }

  private static IndexSpans of(LongStream steps) {
    return new IndexSpans(steps.boxed().toList());
  }

  byte[] encode() {
    return DatabaseKeys.pack(steps.stream().mapToLong(Long::longValue).toArray());
  }

  long oldest() {
    return steps.getFirst();
  }

  long newest() {
    return steps.getLast();
  }

  boolean canBeginAt(long number) {
    return number / STEP_BLOCKS > newest();
  }

  IndexSpans beginningAt(long number) {
    return new IndexSpans(Stream.concat(steps.stream(), Stream.of(number / STEP_BLOCKS)).toList());
  }

  boolean beganBefore(long number) {
    return oldest() < number / STEP_BLOCKS;
  }

  /** These, and each other step up to that block's that passes the test. */
  IndexSpans withThose(LongPredicate isUsed, long last) {
    return of(
        LongStream.rangeClosed(oldest(), Math.max(newest(), last / STEP_BLOCKS))
            .filter(step -> steps.contains(step) || isUsed.test(step)));
  }

  /** Those that may hold this block or a later one. */
  IndexSpans from(long number) {
    int first = 0;
    while (first + 1 < steps.size() && steps.get(first + 1) < number / STEP_BLOCKS) {
      first++;
    }
    return first == 0 ? this : new IndexSpans(List.copyOf(steps.subList(first, steps.size())));
  }
}
