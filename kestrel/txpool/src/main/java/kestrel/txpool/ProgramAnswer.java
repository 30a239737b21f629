package kestrel.txpool;

import java.util.List;
import java.util.stream.IntStream;
import kestrel.execution.TransactionName;
import kestrel.execution.Validity;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import org.jspecify.annotations.Nullable;

/** What the program says of a transaction at one block (X7). */
public record ProgramAnswer(Validity validity, @Nullable TransactionName name, long weight) {
  public static List<ProgramAnswer> ofAll(
      TransactionValidator validator, Header at, List<Transaction> transactions) {
    var validities = validator.validateAll(at, transactions);
    var names = validator.names(at, transactions);
    var weights = validator.weights(at, transactions);
    return IntStream.range(0, transactions.size())
        .mapToObj(i -> new ProgramAnswer(validities.get(i), names.get(i), weights.get(i)))
        .toList();
  }

  public long tip() {
    return name == null ? 0 : name.tip();
  }
}
