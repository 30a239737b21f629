package kestrel.node.clients;

import java.util.function.LongSupplier;
import kestrel.engine.consensus.ConsensusView;
import kestrel.node.loop.Clock;
import kestrel.protocol.block.ChainParams;

/**
 * The slot against which clients' answers measure F's age (R3). It is the latest by any clock,
 * since a slow one would make an old F look fresh. Any thread may read it.
 */
public final class PresentSlot implements LongSupplier {
  private final ChainParams params;
  private final Clock clock;

  // These belong to the consensus thread. The offset is F's time less the timer's when F moved.
  private long finalizedSlot;
  private long finalizedOffsetMillis = Long.MIN_VALUE;

  /** How far the later of consensus's clock and F's is ahead of the timer. */
  private volatile long offsetMillis;

  public PresentSlot(ChainParams params, Clock clock) {
    this.params = params;
    this.clock = clock;
  }

  /** Call on the consensus thread after each event. */
  public void follow(ConsensusView consensus) {
    long timerMillis = consensus.clock().timerMillis();
    if (finalizedSlot != consensus.clock().finalizedSlot()) {
      finalizedSlot = consensus.clock().finalizedSlot();
      finalizedOffsetMillis = params.slotStartMillis(finalizedSlot) - timerMillis;
    }
    offsetMillis = Math.max(consensus.clock().nowMillis() - timerMillis, finalizedOffsetMillis);
  }

  @Override
  public long getAsLong() {
    return params.slotAt(Math.max(clock.wallMillis(), clock.timerMillis() + offsetMillis));
  }
}
