package kestrel.execution.speculation;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import kestrel.execution.speculation.CallRecording.Access;
import kestrel.execution.speculation.CallRecording.Kind;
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

  /** What it would do to the keys that it writes, if it went as recorded. */
  List<Conflicts.Change> changes() {
    if (admit == null || !admit.isYes()) {
      return List.of();
    }
    List<Access> accesses = new ArrayList<>(admit.accesses());
    if (dispatch != null && dispatch.isYes()) {
      accesses.addAll(dispatch.accesses());
    }
    List<Conflicts.Change> changes = new ArrayList<>(2);
    for (Access write : accesses.reversed()) {
      if (write.kind() == Kind.WRITE && write.known() != null && !isAmong(changes, write)) {
        Access first = firstAt(write.key(), accesses);
        changes.add(
            new Conflicts.Change(
                write.known(), first.kind() == Kind.GET, first.value(), write.value()));
      }
    }
    return changes;
  }

  private static boolean isAmong(List<Conflicts.Change> changes, Access access) {
    for (Conflicts.Change change : changes) {
      if (Arrays.equals(change.key().key().bytes(), access.key())) {
        return true;
      }
    }
    return false;
  }

  private static Access firstAt(byte[] key, List<Access> accesses) {
    int at = 0;
    while (accesses.get(at).kind() == Kind.NEXT_KEY
        || !Arrays.equals(accesses.get(at).key(), key)) {
      at++;
    }
    return accesses.get(at);
  }

  int heapBytes() {
    return transaction.encodedLength()
        + (admit == null ? 0 : admit.heapBytes())
        + (dispatch == null ? 0 : dispatch.heapBytes());
  }
}
