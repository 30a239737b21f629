package kestrel.statesync;

import java.util.ArrayList;
import java.util.List;
import kestrel.execution.host.Substitutes;
import kestrel.protocol.OperatorError;
import kestrel.protocol.block.Header;
import kestrel.protocol.scale.Encodable;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.protocol.vote.Justification;
import kestrel.store.SnapshotFile;
import kestrel.store.StateLoader;
import kestrel.store.Store;
import kestrel.store.api.FinalHeader;
import kestrel.trie.Gap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Brings a store to a recent finalized block, carrying on from any attempt that was cut short. */
public record StateSync(
    Store store,
    SyncPeers source,
    ValidatorSetProof setProof,
    Pacing pacing,
    Substitutes substitutes,
    Voucher voucher) {
  /** Whose word, beside a quorum's, a join takes for a block. */
  public interface Voucher {
    /**
     * Whether its execution can be taken on trust too.
     *
     * @throws OperatorError unless it is on the chain that the operator means
     */
    boolean vouchesFor(Header pivot) throws InterruptedException;
  }

  private static final Logger log = LoggerFactory.getLogger(StateSync.class);
  private static final List<Gap> NEW_SWEEP = List.of(Gap.ALL);

  /** Each has outlasted a pivot. One that gains on the chain by a third ends long before this. */
  private static final int MAX_SWEEPS = 16;

  /** What a checkpoint notes: the block being fetched, and what is left of the sweep. */
  private record Plan(FinalHeader pivot, List<Gap> pending) implements Encodable {
    static Plan read(ScaleReader in) {
      FinalHeader pivot =
          new FinalHeader(Header.read(in), in.option(Justification::read), in.u64());
      return new Plan(
          pivot,
          in.list(gap -> new Gap(gap.bytes(), gap.option(ScaleReader::bytes), Gap.Held.MANY)));
    }

    @Override
    public void write(ScaleWriter out) {
      out.put(pivot.header()).option(pivot.justification(), ScaleWriter::put).u64(pivot.setId());
      out.list(pending, (to, gap) -> to.bytes(gap.from()).option(gap.until(), ScaleWriter::bytes));
    }
  }

  /** Returns once the store is at a proven block, or at once if peers know of no later one. */
  public void run() throws InterruptedException {
    PeerComparison comparison =
        new PeerComparison(store.genesis(), source, setProof.last(), substitutes);
    setProof.extend();
    if (setProof.proven().isEmpty()) {
      refuseIfPeersAreAhead();
      return;
    }
    if (setProof.proven().getLast().justification() == null) {
      refuseIfPeersAreInOtherSets();
    }
    comparison.check(setProof.proven());
    Header confirmed = setProof.last().header();
    confirm(confirmed, comparison);
    try (StateLoader loader = store.loader(true)) {
      FinalHeader pivot = fetch(loader, firstPlan(loader));
      List<FinalHeader> proven = provenBelow(pivot);
      proven.add(pivot);
      // A fetch may take long, and move on to a later pivot.
      comparison.check(setProof.proven());
      if (!pivot.header().equals(confirmed)) {
        confirm(pivot.header(), comparison);
      }
      store.join(loader, proven);
    }
  }

  private void confirm(Header pivot, PeerComparison comparison) throws InterruptedException {
    if (!voucher.vouchesFor(pivot) && !comparison.replay(pivot)) {
      throw new OperatorError(
          ("not joining: no Kestrel that you have named has finalized %s, and peers no longer serve"
                  + " what executing the blocks up to it takes. Put a Kestrel that you trust in"
                  + " network.boot_nodes, or run the node without joining. To take a quorum's word"
                  + " for that state, add --trust-quorum.")
              .formatted(pivot));
    }
  }

  /** Their word proves nothing, but it is reason enough not to report success. */
  private void refuseIfPeersAreAhead() throws InterruptedException {
    List<SyncPeers.Peer> peers = source.named();
    long ahead =
        peers.stream()
            .filter(peer -> peer.status().position().setId() > setProof.last().setId())
            .count();
    if (2 * ahead > peers.size()) {
      throw new OperatorError(
          "not joining: peers are in later sets, but none has kept the proof of how this node's"
              + " set ended. Give --checkpoint, with a fresh one from a node that you trust.");
    }
  }

  /** No vote has borne out the checkpoint's set id, and a wrong one would be saved for good. */
  private void refuseIfPeersAreInOtherSets() throws InterruptedException {
    List<SyncPeers.Peer> peers = source.named();
    long setId = setProof.last().setId();
    long others = peers.stream().filter(peer -> peer.status().position().setId() != setId).count();
    if (2 * others > peers.size()) {
      throw new OperatorError(
          "not joining: most peers are not in the checkpoint's set, and none shows a vote of it."
              + " Check the number that it begins with, or get a fresh one.");
    }
  }

  private Plan firstPlan(StateLoader loader) {
    if (loader.progress().length == 0 || SnapshotFile.isJustRead(loader)) {
      return atLatest(NEW_SWEEP);
    }
    Plan saved = ScaleReader.decode(loader.progress(), Plan::read);
    FinalHeader pivot = setProof.proveAgain(saved.pivot());
    if (pivot == null || pivot.header().number() <= store.finalized().number()) {
      return atLatest(saved.pending());
    }
    log.info("Resuming the state of {}", pivot.header());
    return new Plan(pivot, saved.pending());
  }

  private Plan atLatest(List<Gap> pending) {
    FinalHeader latest = setProof.proven().getLast();
    log.info("Fetching the state of {}", latest.header());
    return new Plan(latest, pending);
  }

  /** Sweeps until the loader holds some proven block's state, and gives that block. */
  private FinalHeader fetch(StateLoader loader, Plan first) throws InterruptedException {
    // From here on, a node that is started by mistake does not load genesis over the join.
    loader.checkpoint(first.encode());
    SyncEstimate progress = new SyncEstimate();
    long servedNanos = System.nanoTime();
    int sweeps = 0;
    for (Plan plan = first; ; ) {
      FinalHeader pivot = plan.pivot();
      RangeDownload.Checkpoints checkpoints =
          gaps -> loader.checkpoint(new Plan(pivot, gaps).encode());
      RangeDownload download =
          new RangeDownload(source, pivot.header(), loader, checkpoints, progress, pacing);
      List<Gap> left = download.run(plan.pending());
      if (!left.isEmpty()) {
        if (download.hasFetchedAny()) {
          servedNanos = System.nanoTime();
        } else if (System.nanoTime() - servedNanos > pacing.patience().toNanos()) {
          throw new OperatorError(
              "not joining: no peer serves the state. Check that network.boot_nodes are up and"
                  + " caught up, and run this again. What has been fetched is kept.");
        }
        plan = afterExpiry(pivot, left);
      } else if (loader.state().root().equals(pivot.header().stateRoot())) {
        return pivot;
      } else if (plan.pending().equals(NEW_SWEEP)) {
        throw new OperatorError(
            "the fetched state is damaged. Delete the chain folder, and join again.");
      } else if (++sweeps == MAX_SWEEPS) {
        throw new OperatorError(
            "not joining: the state changes faster than this node can fetch it. Run this again on a"
                + " faster link, or with nearer network.boot_nodes. What has been fetched is kept.");
      } else {
        log.info("Bringing what came from earlier blocks up to {}", pivot.header());
        plan = new Plan(pivot, NEW_SWEEP);
      }
    }
  }

  /** The sweep goes on from where it is, or its last keys might never have a turn. */
  private Plan afterExpiry(FinalHeader pivot, List<Gap> left) throws InterruptedException {
    log.warn("No peer serves the state of {} now. What has been fetched is kept.", pivot.header());
    setProof.extend();
    return atLatest(left);
  }

  private List<FinalHeader> provenBelow(FinalHeader pivot) {
    List<FinalHeader> proven = new ArrayList<>(setProof.proven());
    proven.removeIf(block -> block.header().number() >= pivot.header().number());
    return proven;
  }
}
