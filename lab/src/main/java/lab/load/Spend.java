package lab.load;

import java.util.Optional;
import kestrel.crypto.Key;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.scale.ScaleReader;

/** Whose nonce a signed transaction uses. */
public record Spend(Key sender, long nonce) {
  private static final byte[] SIGNED_BY_ACCOUNT = {(byte) 0x84, 0};

  /** Empty for a node's report. */
  public static Optional<Spend> of(Transaction transaction) {
    ScaleReader in = new ScaleReader(transaction.encode());
    in.compact();
    if (!in.startsWith(SIGNED_BY_ACCOUNT)) {
      return Optional.empty();
    }
    in.skip(SIGNED_BY_ACCOUNT.length);
    Key sender = in.key();
    in.u8(); // The scheme.
    in.signature();
    boolean isMortal = in.u8() != 0;
    in.skip(isMortal ? 1 : 0);
    return Optional.of(new Spend(sender, in.compact()));
  }
}
