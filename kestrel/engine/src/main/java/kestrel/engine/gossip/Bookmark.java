package kestrel.engine.gossip;

/** The first, in each order of offers, of some transactions that a peer has not been given. */
final class Bookmark {
  Standing byPriority;
  Standing inTurn;

  Bookmark(Standing byPriority, Standing inTurn) {
    this.byPriority = byPriority;
    this.inTurn = inTurn;
  }

  static Bookmark atStart() {
    return new Bookmark(Standing.START, Standing.START);
  }

  static Bookmark atEnd() {
    return new Bookmark(Standing.END, Standing.END);
  }

  boolean isAtEnd() {
    return byPriority.number() == Standing.END.number() && inTurn.number() == Standing.END.number();
  }

  void include(Standing standing) {
    moveBackTo(standing, standing);
  }

  void include(Bookmark other) {
    moveBackTo(other.byPriority, other.inTurn);
  }

  /** Whether a newcomer would go before these in neither order. */
  boolean hides(Standing newcomer) {
    return !isAtEnd()
        && Long.compareUnsigned(newcomer.priority(), byPriority.priority()) <= 0
        && newcomer.ahead() >= inTurn.ahead();
  }

  private void moveBackTo(Standing ifByPriority, Standing ifInTurn) {
    if (Standing.BY_PRIORITY.compare(ifByPriority, byPriority) < 0) {
      byPriority = ifByPriority;
    }
    if (Standing.IN_TURN.compare(ifInTurn, inTurn) < 0) {
      inTurn = ifInTurn;
    }
  }
}
