package kestrel.wallet;

import java.math.BigInteger;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.crypto.Signature;
import kestrel.crypto.SignatureScheme;
import kestrel.crypto.SigningKey;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.ScaleReader;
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
    return message(writeTerms(new ScaleWriter().put(call)), genesis, era.birthHash());
  }

  private static byte[] message(ScaleWriter callAndTerms, Hash genesis, Hash birth) {
    byte[] message = callAndTerms.u32(TRANSACTION_VERSION).hash(genesis).hash(birth).toBytes();
    return message.length > LONGEST_UNHASHED_MESSAGE ? Hash.of(message).toBytes() : message;
  }

  /**
   * Whether the transaction is shown not to be of this chain. That can be told of those that the
   * commands sign, which have no era and an Ed25519 signature.
   */
  public static boolean isSignedForAnother(Transaction transaction, Hash genesis) {
    try {
      ScaleReader in = new ScaleReader(new ScaleReader(transaction.encode()).bytes());
      in.expect(new byte[] {(byte) SIGNED_VERSION_4, 0}, "a signed transaction");
      Key sender = in.key();
      in.expect(new byte[] {(byte) SignatureScheme.ED25519.ordinal()}, "Ed25519");
      Signature signature = in.signature();
      int termsStart = in.position();
      in.expect(Era.immortal(genesis).encoded(), "no era");
      in.compactU64();
      in.compactU64();
      byte[] terms = in.since(termsStart);
      ScaleWriter signed = new ScaleWriter().raw(in.raw(in.remaining())).raw(terms);
      return !sender.verifies(message(signed, genesis, genesis), signature);
    } catch (DecodeException _) {
      return false;
    }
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
