package kestrel.engine.trees;

import kestrel.engine.peers.Load;
import kestrel.engine.peers.PeerContext;
import kestrel.protocol.vote.Position;

/**
 * Whether the node is fit to carry for others, and whether rounds move well enough for it to be
 * fed.
 */
final class Fitness {
  /** A process that has just started runs its code uncompiled. */
  private static final int WARM_UNITS = 8;

  /**
   * A rise in load strains every node at once, and each that gives up a role sends many to the
   * mesh, which costs more. So it keeps its role this long. Children leave sooner if it is late.
   */
  private static final int STRAINED_UNITS = 4;

  private static final int LEAST_PAUSE_UNITS = 8;
  private static final int MOST_PAUSE_UNITS = 128;

  private final PeerContext context;
  private int soundUnits;
  private int strainedUnits;
  private boolean hasTimeToSpare;
  private Position position = Position.ZERO;
  private long movedMillis = Long.MIN_VALUE / 2;
  private long pausedUntilMillis = Long.MIN_VALUE / 2;
  private int pauseUnits;

  Fitness(PeerContext context) {
    this.context = context;
  }

  /** Once in each U. Taking a role is harder than keeping one, so that roles do not flap. */
  void judge(boolean usesTrees) {
    boolean isAble =
        usesTrees
            && !context.ownMembers().isEmpty()
            && context.consensus.areKeysAtWork()
            && !context.consensus.isDiverged();
    long periodMicros = 1000 * context.params.gossipMillis();
    long tooLongMicros = periodMicros / (context.load.isChainBusy() ? 10 : 25);
    boolean isStrained =
        context.load.level() == Load.Level.OVERDUE
            || context.load.behind.isShedding()
            || context.load.waitMicros() >= tooLongMicros;
    strainedUnits = isStrained ? Math.min(STRAINED_UNITS, strainedUnits + 1) : 0;
    soundUnits =
        isAble && !isStrained && !context.load.isShedding()
            ? Math.min(WARM_UNITS, soundUnits + 1)
            : 0;
    boolean mayBegin =
        soundUnits == WARM_UNITS && isMoving() && context.load.waitMicros() < periodMicros / 100;
    hasTimeToSpare = mayBegin || (hasTimeToSpare && isAble && strainedUnits < STRAINED_UNITS);
  }

  boolean hasTimeToSpare() {
    return hasTimeToSpare;
  }

  /** Trees that stall a round are not relied on for a while, which doubles if they do it again. */
  void watchRounds() {
    if (!position.equals(context.consensus.position())) {
      position = context.consensus.position();
      movedMillis = context.now();
    }
    if (context.place.isFed() && !isMoving() && context.now() >= pausedUntilMillis) {
      boolean isAgain = context.now() - pausedUntilMillis < context.units(LEAST_PAUSE_UNITS);
      pauseUnits = isAgain ? Math.min(MOST_PAUSE_UNITS, 2 * pauseUnits) : LEAST_PAUSE_UNITS;
      pausedUntilMillis = context.now() + context.units(pauseUnits);
    }
  }

  boolean doRoundsMove() {
    return isMoving() && context.now() >= pausedUntilMillis;
  }

  private boolean isMoving() {
    return context.now() - movedMillis
        < context.params.slotMillis() + 2 * context.params.gossipMillis();
  }
}
