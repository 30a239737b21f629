package kestrel.execution;

import kestrel.crypto.Key;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.ScaleReader;
import org.jspecify.annotations.Nullable;

/** What a transaction says of itself, true or not (X7). The numbers are unsigned. */
public record TransactionName(Key sender, long nonce, long tip) {
  static final String ENTRY = "Tessera_identify";

  private static final byte[] SIGNED_BY_AN_ACCOUNT = {(byte) 0x84, 0};
  private static final int ECDSA = 2;
  private static final int ECDSA_SIGNATURE_BYTES = 65;
  private static final int SIGNATURE_BYTES = 64;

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
      ScaleReader in = new ScaleReader(transaction.encode());
      in.looseCompact();
      in.expect(SIGNED_BY_AN_ACCOUNT, "a signed transaction");
      Key sender = in.key();
      in.skip(in.u8() == ECDSA ? ECDSA_SIGNATURE_BYTES : SIGNATURE_BYTES);
      boolean isMortal = in.u8() != 0;
      in.skip(isMortal ? 1 : 0);
      return new TransactionName(sender, in.compactU64(), in.compactU64());
    } catch (DecodeException _) {
      return null;
    }
  }
}
