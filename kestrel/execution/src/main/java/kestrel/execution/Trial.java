package kestrel.execution;

import java.util.Iterator;
import java.util.List;
import kestrel.codec.Transaction;
import org.jspecify.annotations.Nullable;

/** A transaction, with whichever of its two calls a {@link Scout} has recorded. */
record Trial(Transaction transaction, @Nullable Recording admit, @Nullable Recording dispatch) {
  static Trial untried(Transaction transaction) {
    return new Trial(transaction, null, null);
  }

  static Iterator<Trial> eachUntried(List<Transaction> transactions) {
    return transactions.stream().map(Trial::untried).iterator();
  }

  int heapBytes() {
    return transaction.encodedLength()
        + (admit == null ? 0 : admit.heapBytes())
        + (dispatch == null ? 0 : dispatch.heapBytes());
  }
}
