package kestrel.statesync;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import kestrel.protocol.LocalFault;
import kestrel.protocol.block.Header;
import kestrel.protocol.wire.GetState;
import kestrel.protocol.wire.StateNodes;
import kestrel.store.StateLoader;
import kestrel.trie.Changes;
import kestrel.trie.Gap;
import kestrel.trie.range.RangeRepair;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the loader's state the same as a pivot's in some gaps. Workers each ask for a gap and check
 * the answer; the calling thread loads what they bring. Gaps never overlap, so no worker cares what
 * the others have changed.
 *
 * <p>Memory is bounded by one answer for each worker, and by taking the newest gap first: those
 * that wait are then the siblings of a few paths.
 */
final class RangeDownload {
  private static final Logger log = LoggerFactory.getLogger(RangeDownload.class);

  /** Repairs are small and many, so they need the width to hide round trips. */
  private static final int WORKERS = 128;

  private static final int BULK_WORKERS = 24;

  /** What is made of a longer answer no longer fits a processor's cache, at either end. */
  private static final int MAX_BULK_BYTES = 512 << 10;

  private static final int MIN_BULK_BYTES = 32 << 10;
  private static final int FEW_KEYS_BYTES = 128 << 10;

  /** No honest answer is near these, even with the longest paths and two of the largest values. */
  private static final int MAX_ANSWER_BYTES = 12 << 20;

  private static final int MAX_ANSWER_ENTRIES = 1 << 16;

  /** Answers are loaded together until they hold this much, and their rows make one file. */
  private static final int LOAD_BYTES = 8 << 20;

  private static final int CHANGE_BYTES = 128;

  /** Well within a peer's time to answer, so that a slow line is not taken for a dead peer. */
  private static final long SLOW_NANOS = SECONDS.toNanos(5);

  private static final int TRIES_BEFORE_EXPIRY = 16;

  interface Checkpoints {
    /** Makes the loader durable, along with the gaps that it still has. */
    void save(List<Gap> pending);
  }

  /** {@code repair} is null if the peer could not, or would not, prove anything. */
  private record Part(Gap gap, @Nullable RangeRepair repair, long proofBytes, long nanos) {}

  private final SyncPeers source;
  private final Header pivot;
  private final StateLoader loader;
  private final Checkpoints checkpoints;
  private final SyncEstimate progress;
  private final Pacing pacing;
  private final Deque<Gap> waiting = new ArrayDeque<>();
  private final Set<Gap> asked = new HashSet<>();
  private Changes.Builder unloaded = Changes.builder();
  private long unloadedBytes;
  private int askedInBulk;
  private int bulkBytes = MIN_BULK_BYTES;
  private boolean hasFetchedAny;
  private boolean isLastPartEmpty;
  private long servedNanos = System.nanoTime();
  private int refusals;
  private long firstRefusalNanos;

  RangeDownload(
      SyncPeers source,
      Header pivot,
      StateLoader loader,
      Checkpoints checkpoints,
      SyncEstimate progress,
      Pacing pacing) {
    this.source = source;
    this.pivot = pivot;
    this.loader = loader;
    this.checkpoints = checkpoints;
    this.progress = progress;
    this.pacing = pacing;
  }

  /** Gives the gaps that are left: none, unless no peer serves the pivot's state any more. */
  List<Gap> run(List<Gap> gaps) throws InterruptedException {
    waiting.addAll(gaps);
    ExecutorService workers =
        Executors.newFixedThreadPool(WORKERS, Thread.ofPlatform().name("join").daemon().factory());
    try {
      sweep(new ExecutorCompletionService<>(workers));
      return checkpoint();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof LocalFault || e.getCause() instanceof NoPeers
          ? (RuntimeException) e.getCause()
          : new IllegalStateException("fetching a range failed", e);
    } finally {
      workers.shutdownNow();
      workers.close();
    }
  }

  boolean hasFetchedAny() {
    return hasFetchedAny;
  }

  private void sweep(CompletionService<Part> parts)
      throws InterruptedException, ExecutionException {
    long checkpointNanos = System.nanoTime();
    while (!(waiting.isEmpty() && asked.isEmpty()) && !hasExpired()) {
      while (!waiting.isEmpty() && asked.size() < WORKERS && askedInBulk < BULK_WORKERS) {
        Gap gap = waiting.removeFirst();
        int maxBytes = bytesToAskFor(gap);
        asked.add(gap);
        askedInBulk += isBulk(gap) ? 1 : 0;
        parts.submit(() -> fetch(gap, maxBytes));
      }
      if (unloadedBytes >= LOAD_BYTES) {
        load();
      }
      take(parts.take().get());
      if (System.nanoTime() - checkpointNanos > pacing.checkpoint().toNanos()) {
        checkpoint();
        checkpointNanos = System.nanoTime();
      }
    }
  }

  private boolean hasExpired() {
    return (refusals > 0 && System.nanoTime() - firstRefusalNanos > pacing.refusals().toNanos())
        || (isLastPartEmpty && System.nanoTime() - servedNanos > pacing.patience().toNanos());
  }

  private int bytesToAskFor(Gap gap) {
    return switch (gap.held()) {
      case NONE -> bulkBytes;
      case FEW -> Math.min(FEW_KEYS_BYTES, bulkBytes);
      case MANY -> 0;
    };
  }

  private static boolean isBulk(Gap gap) {
    return gap.held() == Gap.Held.NONE;
  }

  private void load() {
    loader.add(unloaded.build());
    unloaded = Changes.builder();
    unloadedBytes = 0;
  }

  private List<Gap> checkpoint() {
    load();
    List<Gap> pending = new ArrayList<>(asked);
    pending.addAll(waiting);
    checkpoints.save(pending);
    log.info("Fetched {}", progress.describe(pending));
    return pending;
  }

  private void take(Part part) {
    asked.remove(part.gap());
    if (isBulk(part.gap())) {
      askedInBulk--;
      fitToLine(part.nanos());
    }
    RangeRepair repair = part.repair();
    isLastPartEmpty = repair == null;
    if (repair == null) {
      waiting.addFirst(part.gap());
      if (part.nanos() < SLOW_NANOS && refusals++ == 0) {
        firstRefusalNanos = System.nanoTime();
      }
      return;
    }
    refusals = 0;
    hasFetchedAny = true;
    servedNanos = System.nanoTime();
    progress.add(part.gap(), repair.pairs(), part.proofBytes());
    repair.changes().forEach(unloaded::add);
    unloadedBytes += part.proofBytes() + (long) CHANGE_BYTES * repair.changes().size();
    for (Gap gap : repair.left().reversed()) {
      boolean isShort = asked.size() + waiting.size() < BULK_WORKERS;
      boolean cut = isShort && isBulk(part.gap()) && isBulk(gap) && !repair.pairs().isEmpty();
      (cut ? RangeSplitter.of(gap, repair.pairs()) : List.of(gap))
          .reversed()
          .forEach(waiting::addFirst);
    }
  }

  /** Answers grow fourfold before the first larger one is back, so growing stops well short. */
  private void fitToLine(long answerNanos) {
    if (answerNanos > SLOW_NANOS) {
      bulkBytes = Math.max(bulkBytes / 2, MIN_BULK_BYTES);
    } else if (answerNanos < SLOW_NANOS / 4) {
      bulkBytes = Math.min(bulkBytes + bulkBytes / 16, MAX_BULK_BYTES);
    }
  }

  private Part fetch(Gap gap, int maxBytes) throws InterruptedException {
    long startNanos = System.nanoTime();
    SyncPeers.Reply reply =
        source.ask(id -> new GetState(id, pivot.hash(), gap.from(), gap.until(), maxBytes));
    long nanos = System.nanoTime() - startNanos;
    List<byte[]> nodes = ((StateNodes) reply.answer()).nodes();
    if (nodes.isEmpty()) {
      Thread.sleep(pacing.refusals().dividedBy(TRIES_BEFORE_EXPIRY));
      return new Part(gap, null, 0, nanos);
    }
    long bytes = nodes.stream().mapToLong(node -> node.length).sum();
    if (bytes > MAX_ANSWER_BYTES || nodes.size() > MAX_ANSWER_ENTRIES) {
      reply.blame().accept("it sent far more than was asked for");
      return new Part(gap, null, 0, nanos);
    }
    RangeRepair repair = loader.read(held -> RangeRepair.of(held, gap, pivot.stateRoot(), nodes));
    if (repair == null) {
      reply.blame().accept("its proof does not match the state root");
    }
    return new Part(gap, repair, bytes, nanos);
  }
}
