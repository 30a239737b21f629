package kestrel.txpool;

import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import kestrel.crypto.Key;
import kestrel.execution.TransactionName;
import kestrel.execution.Validity;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import org.jspecify.annotations.Nullable;

/** The questions that the pool puts to the program, on a block's state (X7). */
public interface TransactionValidator {
  Validity validate(Header at, Transaction transaction);

  default List<Validity> validateAll(Header at, List<Transaction> transactions) {
    return transactions.stream().map(each -> validate(at, each)).toList();
  }

  List<@Nullable TransactionName> names(Header at, List<Transaction> transactions);

  /** The fuel that each pays for, or 0 if the program does not say (R5.1). */
  default List<Long> weights(Header at, List<Transaction> transactions) {
    return Collections.nCopies(transactions.size(), 0L);
  }

  /** Whether this block is known to have another program than its parent (X2, X2.2). */
  default boolean beginsProgram(Header block) {
    return block.upgrades();
  }

  OptionalLong nonce(Header at, Key account);
}
