package kestrel.accepted;

import java.util.BitSet;
import kestrel.accepted.SavedTransaction.SenderNonce;
import kestrel.protocol.wire.NonceMarks;

/** Counts the open records by mark, so that a peer's question takes no search (N15.4). */
final class MarkCounts {
  private final int[] counts = new int[NonceMarks.COUNT];
  private final BitSet present = new BitSet(NonceMarks.COUNT);

  void opened(SenderNonce senderNonce) {
    count(senderNonce, 1);
  }

  void closed(SenderNonce senderNonce) {
    count(senderNonce, -1);
  }

  NonceMarks summary() {
    return NonceMarks.copyOf(present);
  }

  private void count(SenderNonce senderNonce, int change) {
    int mark = NonceMarks.markOf(senderNonce.sender(), senderNonce.nonce());
    counts[mark] += change;
    present.set(mark, counts[mark] > 0);
  }
}
