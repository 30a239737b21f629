package kestrel.wallet;

import java.math.BigInteger;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.crypto.Signature;
import kestrel.crypto.SignatureScheme;
import kestrel.crypto.SigningKey;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.scale.ScaleWriter;

/** A transaction that lacks only its sender and signature. */
public record Draft(Hash genesis, Era era, long nonce, long tip, Call call) {
  private static final int SIGNED_VERSION_4 = 0x84;
  private static final int TRANSACTION_VERSION = 1;
  private static final int LONGEST_UNHASHED_MESSAGE = 256;

  /** An immortal transaction with no tip. */
  public Draft(Hash genesis, long nonce, Call call) {
    this(genesis, Era.immortal(genesis), nonce, 0, call);
  }

  public Transaction sign(SigningKey sender) {
    return withSignature(sender.key(), sender.sign(message()));
  }

  /** What the sender signs. */
  public byte[] message() {
    ScaleWriter out = new ScaleWriter().put(call);
    writeTerms(out).u32(TRANSACTION_VERSION).hash(genesis).hash(era.birthHash());
    byte[] message = out.toBytes();
    return message.length > LONGEST_UNHASHED_MESSAGE ? Hash.of(message).toBytes() : message;
  }

  public Transaction withSignature(Key sender, Signature signature) {
    return withSignature(sender, SignatureScheme.ED25519, signature.toBytes());
  }

  public Transaction withSignature(Key sender, SignatureScheme scheme, byte[] signature) {
    ScaleWriter out =
        new ScaleWriter()
            .u8(SIGNED_VERSION_4)
            .u8(0)
            .key(sender)
            .u8(scheme.ordinal())
            .raw(signature);
    return Transaction.ofContent(writeTerms(out).put(call).toBytes());
  }

  private ScaleWriter writeTerms(ScaleWriter out) {
    return Amounts.writeCompact(out.raw(era.encoded()).compact(nonce), BigInteger.valueOf(tip));
  }
}
