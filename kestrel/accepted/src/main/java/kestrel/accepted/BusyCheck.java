package kestrel.accepted;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import kestrel.accepted.SavedTransaction.SenderNonce;
import kestrel.execution.TransactionName;
import kestrel.protocol.block.Transaction;
import kestrel.txpool.KnownTransaction;
import kestrel.txpool.SubmitResult;
import kestrel.txpool.TransactionPool;
import org.jspecify.annotations.Nullable;

/** Refuses what would wait too long, before it is validated (R5.1). Any thread may call. */
final class BusyCheck {
  private final TransactionPool pool;
  private final Records records;
  private final WaitLimit waitLimit;
  private final RefusedLately refused = new RefusedLately();

  /**
   * By address, those that have passed and are still being validated. The pool's lock guards it.
   */
  private final Map<String, Integer> passing = new HashMap<>();

  BusyCheck(TransactionPool pool, Records records, WaitLimit waitLimit) {
    this.pool = pool;
    this.records = records;
    this.waitLimit = waitLimit;
  }

  /** The result for each, which {@code take} gives for those that pass. */
  List<SubmitResult> screen(
      List<ClientTransaction> all,
      String address,
      long behindMillis,
      Function<List<ClientTransaction>, List<SubmitResult>> take) {
    List<SubmitResult> results = new ArrayList<>(all.size());
    while (results.size() < all.size()) {
      List<ClientTransaction> rest = all.subList(results.size(), all.size());
      int passed = pool.locked(() -> countPassing(address, roomAmong(rest, address, behindMillis)));
      results.addAll(
          passed == 0
              ? screenByName(rest, address, behindMillis, take)
              : takePassed(rest.subList(0, passed), address, take));
    }
    return results;
  }

  private List<SubmitResult> takePassed(
      List<ClientTransaction> passed,
      String address,
      Function<List<ClientTransaction>, List<SubmitResult>> take) {
    if (passed.isEmpty()) {
      return List.of();
    }
    try {
      return take.apply(passed);
    } finally {
      pool.locked(() -> countPassing(address, -passed.size()));
    }
  }

  private int roomAmong(List<ClientTransaction> submissions, String address, long behindMillis) {
    long room = waitLimit.room(address, behindMillis) - passing.getOrDefault(address, 0);
    return Math.clamp(room, 0, submissions.size());
  }

  private int countPassing(String address, int more) {
    int count = passing.getOrDefault(address, 0) + more;
    passing.compute(address, (_, _) -> count == 0 ? null : count);
    return more;
  }

  private List<SubmitResult> screenByName(
      List<ClientTransaction> all,
      String address,
      long behindMillis,
      Function<List<ClientTransaction>, List<SubmitResult>> take) {
    List<Transaction> transactions = all.stream().map(ClientTransaction::transaction).toList();
    List<ClientTransaction> passed = new ArrayList<>();
    List<@Nullable SubmitResult> refusals = new ArrayList<>();
    pool.atHead(
        at -> pool.validator().names(at, transactions),
        names -> {
          long room =
              waitLimit.roomForReturning(address, behindMillis) - passing.getOrDefault(address, 0);
          for (int i = 0; i < all.size(); i++) {
            Transaction transaction = transactions.get(i);
            boolean hasReturned = refused.has(transaction.hash());
            if (hasReturned && passed.size() < room) {
              waitLimit.foundRoomAgain(address);
            } else if (isNew(transaction)
                && names.get(i) instanceof TransactionName name
                && !goesAhead(name)) {
              refused.add(transaction.hash());
              refusals.add(waitLimit.refuse(address, hasReturned));
              continue;
            }
            refusals.add(null);
            passed.add(all.get(i));
          }
          return countPassing(address, passed.size());
        });
    var taken = takePassed(passed, address, take).iterator();
    return refusals.stream().map(refusal -> refusal == null ? taken.next() : refusal).toList();
  }

  private boolean isNew(Transaction transaction) {
    KnownTransaction known = pool.known().get(transaction.hash());
    return transaction.encodedLength() <= Transaction.MAX_BYTES
        && !known.isPooledOrInBlock()
        && known.kept() == null;
  }

  /** It outbids the queue, replaces a payment, or is what its sender's later ones wait for. */
  private boolean goesAhead(TransactionName name) {
    return waitLimit.outbids(name.tip())
        || pool.queues().hasFrom(name.sender(), name.nonce())
        || records.of(new SenderNonce(name.sender(), name.nonce())) != null;
  }
}
