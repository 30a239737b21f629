package kestrel.execution.pool;

import java.util.OptionalLong;
import kestrel.codec.Header;
import kestrel.codec.Transaction;
import kestrel.crypto.Key;
import kestrel.execution.Validity;

/** The two questions that the pool puts to the program, on a block's state (X7). */
public interface Judge {
  Validity validate(Header at, Transaction transaction);

  OptionalLong nonce(Header at, Key account);
}
