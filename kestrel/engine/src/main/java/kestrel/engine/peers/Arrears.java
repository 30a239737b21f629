package kestrel.engine.peers;

/**
 * N13: whether a quorum has left this node so far behind that it does nothing but import. Following
 * the votes of a large set costs many times what executing its blocks does.
 *
 * <p>Only a quorum's signatures count, so neither a peer nor a wrong clock can make a node rest.
 */
public final class Arrears {
  private static final int BEHIND_UNITS = 2;

  private final PeerContext context;
  private long decidedNumber;
  private long executedNumber;

  /** The highest that it has ever known to be decided, and the slot in which it learned that. */
  private long highestNumber;

  private long highestSlot;

  /** When it last learned of a higher block, or came nearer to one. */
  private long gainedMillis;

  private long restsUntilMillis = Long.MIN_VALUE;
  private boolean rests;

  Arrears(PeerContext context) {
    this.context = context;
  }

  /** Call at least once in each U, with the highest block that is decided, and that is executed. */
  public void note(long decided, long executed) {
    if (decided > highestNumber) {
      highestNumber = decided;
      highestSlot = context.slot();
      gainedMillis = context.now();
    } else if (executed > executedNumber && context.chain.head().slot() <= highestSlot) {
      gainedMillis = context.now();
    }
    decidedNumber = decided;
    executedNumber = executed;
    // If nobody has the blocks, only votes can lead past them (S12).
    boolean isWorthIt =
        context.now() - gainedMillis < context.units(PeerContext.RETRY_UNITS)
            || context.load.isShedding();
    if (isFarBehind() && isWorthIt) {
      restsUntilMillis = context.now() + context.units(BEHIND_UNITS);
    } else if (executed >= decided) {
      restsUntilMillis = Long.MIN_VALUE;
    }
    rests = context.now() < restsUntilMillis;
    context.consensus.restInArrears(rests);
  }

  public boolean isFarBehind() {
    return isFar(decidedNumber - executedNumber);
  }

  public boolean isFar(long blocks) {
    return blocks > context.params.slotsIn(BEHIND_UNITS);
  }

  public boolean callForRest() {
    return rests;
  }
}
