package kestrel.txpool;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import kestrel.crypto.Hash;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.txpool.TransactionPool.Answer;

/**
 * What the program says of transactions that are about to be decided. Asking about many at once
 * lets their signatures be checked together. Any thread may call.
 */
final class ProgramAnswers {
  /** Some are never taken, as when a client leaves. */
  private static final int MAX_HELD = 8_192;

  private record Held(Header at, Answer answer) {}

  private final TransactionValidator validator;
  private final Map<Hash, Held> held = new ConcurrentHashMap<>();

  ProgramAnswers(TransactionValidator validator) {
    this.validator = validator;
  }

  void prepare(Header at, List<Transaction> transactions) {
    if (held.size() > MAX_HELD) {
      held.clear();
    }
    List<Answer> answers = ask(at, transactions);
    for (int i = 0; i < answers.size(); i++) {
      held.put(transactions.get(i).hash(), new Held(at, answers.get(i)));
    }
  }

  Answer take(Header at, Transaction transaction) {
    return held.remove(transaction.hash()) instanceof Held prepared && prepared.at.equals(at)
        ? prepared.answer
        : ask(at, List.of(transaction)).getFirst();
  }

  private List<Answer> ask(Header at, List<Transaction> transactions) {
    var validities = validator.validateAll(at, transactions);
    var names = validator.names(at, transactions);
    return IntStream.range(0, transactions.size())
        .mapToObj(i -> new Answer(validities.get(i), names.get(i)))
        .toList();
  }
}
