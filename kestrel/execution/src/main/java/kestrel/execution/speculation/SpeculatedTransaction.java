package kestrel.execution.speculation;

import java.util.Iterator;
import java.util.List;
import kestrel.protocol.block.Transaction;
import org.jspecify.annotations.Nullable;

/** A transaction, with whichever of its two calls a {@link Speculator} has recorded. */
public record SpeculatedTransaction(
    Transaction transaction, @Nullable CallRecording admit, @Nullable CallRecording dispatch) {
  static SpeculatedTransaction untried(Transaction transaction) {
    return new SpeculatedTransaction(transaction, null, null);
  }

  public static Iterator<SpeculatedTransaction> eachUntried(List<Transaction> transactions) {
    return transactions.stream().map(SpeculatedTransaction::untried).iterator();
  }

  boolean isComplete() {
    return admit != null && dispatch != null;
  }

  int heapBytes() {
    return transaction.encodedLength()
        + (admit == null ? 0 : admit.heapBytes())
        + (dispatch == null ? 0 : dispatch.heapBytes());
  }
}
