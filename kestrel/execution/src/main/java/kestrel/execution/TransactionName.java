package kestrel.execution;

import kestrel.crypto.Key;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.ScaleReader;
import org.jspecify.annotations.Nullable;

/** What a transaction says of itself, true or not (X7). The numbers are unsigned. */
public record TransactionName(Key sender, long nonce, long tip) {
  static final String ENTRY = "Tessera_identify";

  /** From the entry's output. */
  static @Nullable TransactionName of(byte[] output) {
    try {
      return ScaleReader.decode(
          output,
          in -> {
            in.expect(new byte[1], "a name");
            return new TransactionName(in.key(), in.u64(), in.u64());
          });
    } catch (DecodeException _) {
      return null;
    }
  }

  /** For a program that lacks the entry: as Polkadot's libraries lay a transaction out. */
  public static @Nullable TransactionName inUsualLayout(Transaction transaction) {
    try {
      return UsualLayout.of(transaction).name();
    } catch (DecodeException _) {
      return null;
    }
  }
}
