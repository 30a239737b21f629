package kestrel.accepted;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import kestrel.protocol.Setback;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.store.api.StateGone;
import kestrel.txpool.ProgramAnswer;
import kestrel.txpool.TransactionPool;
import org.jspecify.annotations.Nullable;

/** What the program said of a group whose members are about to come one by one. */
final class PreparedAnswers {
  /** Some are never taken, as when a client leaves. */
  private static final int MAX_HELD = 8_192;

  record Prepared(Header at, ProgramAnswer answer) {}

  private final Map<Transaction, Prepared> held = new ConcurrentHashMap<>();

  void prepare(TransactionPool pool, List<Transaction> transactions) {
    if (held.size() > MAX_HELD) {
      held.clear();
    }
    Header at = pool.head();
    try {
      List<ProgramAnswer> answers = ProgramAnswer.ofAll(pool.validator(), at, transactions);
      for (int i = 0; i < answers.size(); i++) {
        held.put(transactions.get(i), new Prepared(at, answers.get(i)));
      }
    } catch (StateGone headMoved) {
      Setback.STATE_GONE.note(headMoved);
    }
  }

  @Nullable Prepared take(Transaction transaction) {
    return held.remove(transaction);
  }
}
