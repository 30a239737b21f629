package kestrel.node.join;

import java.util.ArrayList;
import java.util.List;
import kestrel.codec.Encodable;
import kestrel.codec.Header;
import kestrel.codec.Justification;
import kestrel.codec.Reader;
import kestrel.codec.Writer;
import kestrel.store.FinalHeader;
import kestrel.store.StateLoader;
import kestrel.store.Store;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Brings a store to a recent finalized block, carrying on from any attempt that was cut short. */
record Join(Store store, Source source, SetTrail trail) {
  private static final Logger log = LoggerFactory.getLogger(Join.class);
  private static final long PAUSE_MILLIS = 2_000;

  /** What a checkpoint notes: the block being fetched, and the ranges that it still lacks. */
  private record Plan(FinalHeader pivot, List<Range> pending) implements Encodable {
    static Plan read(Reader in) {
      FinalHeader pivot =
          new FinalHeader(Header.read(in), in.option(Justification::read), in.u64());
      return new Plan(pivot, in.list(Range::read));
    }

    @Override
    public void write(Writer out) {
      out.put(pivot.header()).option(pivot.justification(), Writer::put).u64(pivot.setId());
      out.list(pending, Writer::put);
    }
  }

  static void pauseBecause(String reason) throws InterruptedException {
    log.warn("Waiting: {}", reason);
    Thread.sleep(PAUSE_MILLIS);
  }

  /** Returns once the store is at a proven block, or at once if peers know of no later one. */
  void run() throws InterruptedException {
    for (boolean resume = true; ; resume = false) {
      trail.extend();
      if (trail.proven().isEmpty()) {
        return;
      }
      try (StateLoader loader = store.loader(resume)) {
        if (attempt(loader)) {
          return;
        }
      }
      pauseBecause("no peer serves that block's state any more, so a later block's is next");
    }
  }

  private boolean attempt(StateLoader loader) throws InterruptedException {
    Plan saved = saved(loader);
    Plan plan = saved != null ? saved : new Plan(trail.proven().getLast(), List.of(Range.ALL));
    Header pivot = plan.pivot().header();
    List<FinalHeader> proven = provenUpTo(plan.pivot());
    if (proven == null) {
      return false;
    }
    log.info("{} the state of {}", saved != null ? "Resuming" : "Fetching", pivot);
    StateFetch fetch =
        new StateFetch(
            source,
            pivot,
            plan.pending(),
            loader,
            pending -> loader.checkpoint(new Plan(plan.pivot(), pending).encode()));
    if (!fetch.run()) {
      return false;
    }
    store.join(loader, proven);
    return true;
  }

  private static @Nullable Plan saved(StateLoader loader) {
    return loader.progress().length == 0 ? null : Reader.decode(loader.progress(), Plan::read);
  }

  /** Null if a saved pivot is of no use now: the store has passed it, or its set is not proven. */
  private @Nullable List<FinalHeader> provenUpTo(FinalHeader pivot) {
    List<FinalHeader> proven = new ArrayList<>(trail.proven());
    proven.removeIf(block -> block.header().number() >= pivot.header().number());
    long knownSetId = proven.isEmpty() ? store.blocks().setId() : proven.getLast().setId();
    boolean setIsKnown = pivot.header().announcement() != null || pivot.setId() == knownSetId;
    proven.add(pivot);
    return setIsKnown && pivot.header().number() > store.finalized().number() ? proven : null;
  }
}
