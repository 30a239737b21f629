package kestrel.node.monitor;

import kestrel.engine.api.BlockStatus;
import kestrel.engine.api.Event;
import kestrel.engine.consensus.ConsensusStatus;
import kestrel.engine.consensus.ConsensusView;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.vote.VoteKind;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * D3.3: tells when a quorum has finalized a block whose chain the node cannot get, or not decode.
 */
final class UnreadableBlock {
  private static final Logger log = LoggerFactory.getLogger(UnreadableBlock.class);

  private final long patienceMillis;
  private volatile boolean holds;
  private boolean hasComeNearer = true;
  private boolean hasMetGarbage;
  private long sinceMillis;
  private long sinceSlot;

  UnreadableBlock(ChainParams params) {
    patienceMillis =
        Math.max(HistoryGap.PATIENCE_MILLIS, Condition.STALL_UNITS * params.unitMillis());
  }

  boolean holds() {
    return holds;
  }

  /** Whether a peer has meanwhile sent what does not decode, which pruning would not explain. */
  boolean seemsGarbled() {
    return holds && hasMetGarbage;
  }

  void follow(Event event, ConsensusView consensus) {
    switch (event) {
      case Event.Finalized _ -> hasComeNearer = true;
      // A block that was made since the wait began may be the node's own.
      case Event.Executed done ->
          hasComeNearer |=
              consensus.findHeader(done.block()) instanceof Header block
                  && block.slot() < sinceSlot;
      case Event.Disconnected end -> hasMetGarbage |= end.garbled();
      default -> {}
    }
  }

  void look(ConsensusView consensus, ConsensusStatus status, long nowMillis) {
    long lacked = status.diverged() || status.expired() ? 0 : lackedNumber(consensus, status);
    if (hasComeNearer || lacked <= status.finalized().header().number()) {
      hasComeNearer = false;
      hasMetGarbage = false;
      sinceMillis = nowMillis;
      sinceSlot = status.slot();
    }
    boolean isDue = nowMillis - sinceMillis >= patienceMillis;
    if (isDue && !holds) {
      log.error(
          "UNREADABLE BLOCK: a quorum has finalized #{}, and no peer gives the chain from {} up to it"
              + " in a form that this node can read",
          lacked,
          status.finalized().header());
    }
    holds = isDue;
  }

  /** Of a block that is decided, and of whose chain a header or a body is missing; or else 0. */
  private static long lackedNumber(ConsensusView consensus, ConsensusStatus status) {
    Header marked = consensus.bestMarked();
    Header block = marked;
    while (block != null && block.number() > status.finalized().header().number()) {
      if (consensus.statusOf(block.hash()) == BlockStatus.HEADER) {
        return marked.number();
      }
      block = consensus.findHeader(block.parentHash());
    }
    // A justification comes with its header, so for one that does not decode there are only votes.
    return status.tallies().stream()
        .filter(tally -> tally.kind() == VoteKind.PRECOMMIT)
        .flatMap(tally -> tally.targets().stream())
        .filter(votes -> votes.members() >= status.finalized().set().threshold())
        .filter(votes -> !consensus.statusOf(votes.target().hash()).isPlaced())
        .mapToLong(votes -> votes.target().number())
        .reduce(consensus.awaitedNumber(), Math::max);
  }
}
