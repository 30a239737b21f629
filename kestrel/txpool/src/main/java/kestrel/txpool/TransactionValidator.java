package kestrel.txpool;

import java.util.OptionalLong;
import kestrel.crypto.Key;
import kestrel.execution.Validity;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;

/** The two questions that the pool puts to the program, on a block's state (X7). */
public interface TransactionValidator {
  Validity validate(Header at, Transaction transaction);

  OptionalLong nonce(Header at, Key account);
}
