package kestrel.node.join;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import kestrel.codec.Header;
import kestrel.codec.wire.GetState;
import kestrel.codec.wire.StateNodes;
import kestrel.store.StateLoader;
import kestrel.trie.Changes;
import kestrel.trie.LocalFault;
import kestrel.trie.StateRange;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches one block's state. Workers each ask for a range and check its proof; the calling thread
 * loads what they bring. Memory is bounded by one answer for each worker.
 */
final class StateFetch {
  private static final Logger log = LoggerFactory.getLogger(StateFetch.class);
  private static final int WORKERS = 16;
  private static final int ANSWER_BYTES = 2 << 20;
  private static final int REFUSALS_BEFORE_GIVING_UP = 20 * WORKERS;
  private static final long REFUSAL_PAUSE_MILLIS = 250;
  private static final long CHECKPOINT_NANOS = SECONDS.toNanos(2);

  /** {@code proved} is null if the peer could not, or would not, prove anything. */
  private record Part(Range range, @Nullable StateRange proved, long proofBytes) {}

  private final Source source;
  private final Header pivot;
  private final StateLoader loader;
  private final Consumer<List<Range>> checkpoint;
  private final Queue<Range> waiting;
  private final List<Range> asked = new ArrayList<>();
  private final Progress progress = new Progress();

  /**
   * @param checkpoint makes the loader durable, along with the ranges that it still lacks
   */
  StateFetch(
      Source source,
      Header pivot,
      List<Range> ranges,
      StateLoader loader,
      Consumer<List<Range>> checkpoint) {
    this.source = source;
    this.pivot = pivot;
    this.loader = loader;
    this.checkpoint = checkpoint;
    this.waiting = new ArrayDeque<>(ranges);
  }

  /** Returns false if no peer serves the pivot's state any more. */
  boolean run() throws InterruptedException {
    ExecutorService workers =
        Executors.newFixedThreadPool(WORKERS, Thread.ofPlatform().name("join").daemon().factory());
    try {
      return run(new ExecutorCompletionService<>(workers));
    } catch (ExecutionException e) {
      throw new IllegalStateException("fetching a range failed", e);
    } finally {
      workers.shutdownNow();
    }
  }

  private boolean run(CompletionService<Part> parts)
      throws InterruptedException, ExecutionException {
    long checkpointNanos = System.nanoTime();
    for (int refusals = 0; refusals < REFUSALS_BEFORE_GIVING_UP; ) {
      while (asked.size() < WORKERS && !waiting.isEmpty()) {
        Range range = waiting.remove();
        asked.add(range);
        parts.submit(() -> fetch(range));
      }
      if (asked.isEmpty()) {
        log.info("Fetched {}", progress.describe(List.of()));
        return true;
      }
      refusals = load(parts.take().get()) ? 0 : refusals + 1;
      if (System.nanoTime() - checkpointNanos > CHECKPOINT_NANOS) {
        List<Range> pending = new ArrayList<>(asked);
        pending.addAll(waiting);
        checkpoint.accept(pending);
        log.info("Fetched {}", progress.describe(pending));
        checkpointNanos = System.nanoTime();
      }
    }
    return false;
  }

  private boolean load(Part part) {
    asked.remove(part.range());
    StateRange proved = part.proved();
    if (proved == null) {
      waiting.add(part.range());
      return false;
    }
    Changes.Builder pairs = Changes.builder();
    proved.pairs().forEach(pair -> pairs.put(pair.key(), pair.value()));
    loader.add(pairs.build());
    progress.add(proved.pairs(), part.proofBytes());
    if (proved.rest() != null) {
      Range rest = new Range(proved.rest(), part.range().until());
      waiting.addAll(
          asked.size() + waiting.size() < WORKERS ? rest.split(proved.pairs()) : List.of(rest));
    }
    return true;
  }

  private Part fetch(Range range) throws InterruptedException {
    Source.Reply reply =
        source.ask(id -> new GetState(id, pivot.hash(), range.from(), range.until(), ANSWER_BYTES));
    List<byte[]> nodes = ((StateNodes) reply.answer()).nodes();
    if (nodes.isEmpty()) {
      Thread.sleep(REFUSAL_PAUSE_MILLIS);
      return new Part(range, null, 0);
    }
    StateRange proved = read(range, nodes);
    if (proved == null) {
      reply.blame().accept("its proof does not match the state root");
    }
    return new Part(range, proved, nodes.stream().mapToLong(node -> node.length).sum());
  }

  /** An honest answer finishes the range, or gives at least one key of it (N10). */
  private @Nullable StateRange read(Range range, List<byte[]> nodes) {
    try {
      StateRange proved = StateRange.read(pivot.stateRoot(), range.from(), range.until(), nodes);
      return proved.pairs().isEmpty() && proved.rest() != null ? null : proved;
    } catch (LocalFault malformed) {
      return null;
    }
  }
}
