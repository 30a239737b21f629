package kestrel.engine.peers;

/**
 * N13: whether a quorum has left this node so far behind that it does nothing but import. Following
 * the votes of a large set costs many times what executing its blocks does.
 *
 * <p>Only a quorum's signatures count, so neither a peer nor a wrong clock can make a node rest.
 */
public final class Arrears {
  private static final int BEHIND_UNITS = 2;

  /** In T. It is time enough to hear a quorum, to wait for a twin's vote, and to claim. */
  private static final int LONGEST_LISTENING = 5;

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
  private long listensUntilMillis = Long.MAX_VALUE;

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
    if (isFarBehind() && isWorthIt && !listensFirst()) {
      restsUntilMillis = context.now() + context.units(BEHIND_UNITS);
    } else if (executed >= decided) {
      restsUntilMillis = Long.MIN_VALUE;
    }
    rests = context.now() < restsUntilMillis;
    context.consensus.restInArrears(rests);
  }

  /**
   * A restarted key's wait for a twin (S13.2) would begin anew after a rest. So it is served first,
   * and the key's claim is finalized while the node imports.
   */
  private boolean listensFirst() {
    listensUntilMillis =
        Math.min(
            listensUntilMillis, context.now() + LONGEST_LISTENING * context.params.gossipMillis());
    return context.now() < listensUntilMillis && context.consensus.isListeningForTwins();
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
