package kestrel.execution;

import kestrel.crypto.Key;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.scale.ScaleReader;

/**
 * The start of a transaction, as Polkadot's libraries lay it out (X7).
 *
 * @param era its two bytes as a number, or 0 for none
 */
record UsualLayout(TransactionName name, int era) {
  private static final byte[] SIGNED_BY_AN_ACCOUNT = {(byte) 0x84, 0};
  private static final int ECDSA = 2;
  private static final int ECDSA_SIGNATURE_BYTES = 65;
  private static final int SIGNATURE_BYTES = 64;

  static UsualLayout of(Transaction transaction) {
    ScaleReader in = new ScaleReader(transaction.encode());
    in.looseCompact();
    in.expect(SIGNED_BY_AN_ACCOUNT, "a signed transaction");
    Key sender = in.key();
    in.skip(in.u8() == ECDSA ? ECDSA_SIGNATURE_BYTES : SIGNATURE_BYTES);
    int low = in.u8();
    int era = low == 0 ? 0 : low + (in.u8() << 8);
    return new UsualLayout(new TransactionName(sender, in.compactU64(), in.compactU64()), era);
  }
}
