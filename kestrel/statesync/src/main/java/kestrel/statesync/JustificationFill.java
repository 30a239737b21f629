package kestrel.statesync;

import static kestrel.store.blocks.BlockStore.JUSTIFIED_SPAN;

import java.util.ArrayList;
import java.util.List;
import kestrel.protocol.block.Header;
import kestrel.protocol.vote.Checkpoint;
import kestrel.protocol.vote.Justification;
import kestrel.protocol.wire.Blocks;
import kestrel.protocol.wire.GetBlocks;
import kestrel.protocol.wire.Justifications;
import kestrel.store.Store;
import kestrel.store.api.FinalHeader;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives the blocks that an archive has fetched the justifications of F11, without which nobody
 * could finalize them. It goes up from genesis, since each is checked against the set before it.
 */
record JustificationFill(Store store) {
  private static final Logger log = LoggerFactory.getLogger(JustificationFill.class);

  /** Above this block the node has finalized for itself. */
  private long lastNumber() {
    return store.oldestStateNumber();
  }

  boolean isDone() {
    return store.blocks().proved().header().number() >= lastNumber();
  }

  /** Says whether it got them all. Every block must be there. */
  boolean fetch(SyncPeers source) throws InterruptedException {
    while (!isDone()) {
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      Checkpoint before = store.blocks().proved();
      List<Header> run = runAfter(before.header());
      if (!proveFromHeld(run, before) && !proveFromPeers(run, before, source)) {
        return false;
      }
    }
    return true;
  }

  /** Of the next blocks up to the end of a span, the first change block, or else all. */
  private List<Header> runAfter(Header block) {
    List<Header> run = new ArrayList<>();
    long end =
        Math.min(
            Math.ceilDiv(block.number() + 2, JUSTIFIED_SPAN) * JUSTIFIED_SPAN - 1, lastNumber());
    for (long number = block.number() + 1; number <= end; number++) {
      run.add(store.blocks().finalizedHeader(number));
      if (run.getLast().announcement() != null) {
        return List.of(run.getLast());
      }
    }
    return run;
  }

  private boolean proveFromHeld(List<Header> run, Checkpoint before) {
    for (Header header : run) {
      if (store.blocks().justification(header.hash()) instanceof Justification held) {
        return keep(new Justifications.Item(header, held), run, before);
      }
    }
    // What is left of a span after a change block needs none.
    long first = run.getFirst().number();
    return run.getLast().announcement() == null
        && first > 1
        && first % JUSTIFIED_SPAN != 0
        && keep(null, run, before);
  }

  private boolean proveFromPeers(List<Header> run, Checkpoint before, SyncPeers source)
      throws InterruptedException {
    GetBlocks.Start start = new GetBlocks.UpFrom(run.getFirst().number());
    boolean isShown = false;
    for (int tries = 0; tries < Backfill.TRIES; tries++) {
      SyncPeers.Reply reply = source.ask(id -> new GetBlocks(id, start, run.size(), false));
      Blocks answer = (Blocks) reply.answer();
      if (!(firstJustified(answer) instanceof Justifications.Item shown)) {
        isShown |= answer.items().stream().map(Blocks.Item::header).toList().equals(run);
      } else if (run.contains(shown.header()) && shown.follows(before, store.genesis().hash())) {
        return keep(shown, run, before);
      } else {
        reply.blame().accept("its justification is not valid");
      }
    }
    if (!isShown || run.getLast().announcement() != null) {
      return false;
    }
    log.warn(
        "No peer has a justification from {} to {}. Finality may have leapt over them",
        run.getFirst(),
        run.getLast());
    return keep(null, run, before);
  }

  private boolean keep(Justifications.@Nullable Item proof, List<Header> run, Checkpoint before) {
    Checkpoint after = before.movedTo(run.getLast());
    store
        .blocks()
        .prove(
            proof == null
                ? null
                : new FinalHeader(proof.header(), proof.justification(), after.setId()),
            after);
    return true;
  }

  private static Justifications.@Nullable Item firstJustified(Blocks answer) {
    for (Blocks.Item item : answer.items()) {
      if (item.justification() != null) {
        return new Justifications.Item(item.header(), item.justification());
      }
    }
    return null;
  }
}
