package kestrel.accepted;

import java.util.BitSet;
import kestrel.accepted.SavedTransaction.Claim;
import kestrel.protocol.wire.NonceMarks;

/** Counts the open records by mark, so that a peer's question takes no search (N15.4). */
final class MarkCounts {
  private final int[] counts = new int[NonceMarks.COUNT];
  private final BitSet present = new BitSet(NonceMarks.COUNT);

  void opened(Claim claim) {
    count(claim, 1);
  }

  void closed(Claim claim) {
    count(claim, -1);
  }

  NonceMarks summary() {
    return NonceMarks.copyOf(present);
  }

  private void count(Claim claim, int change) {
    int mark = NonceMarks.markOf(claim.sender(), claim.nonce());
    counts[mark] += change;
    present.set(mark, counts[mark] > 0);
  }
}
