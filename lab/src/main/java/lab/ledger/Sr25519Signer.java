package lab.ledger;

import cafe.cryptography.curve25519.Constants;
import cafe.cryptography.curve25519.Scalar;
import kestrel.crypto.Blake2b;
import kestrel.crypto.Key;
import kestrel.crypto.Signature;
import kestrel.crypto.Sr25519;
import kestrel.protocol.scale.ScaleWriter;

/** Signs as Polkadot's wallets do (H6), but with a nonce that follows from the message. */
public record Sr25519Signer(Scalar secret, Key key) {
  public static Sr25519Signer fromSeed(byte[] seed) {
    Scalar secret = scalarOf(seed);
    return new Sr25519Signer(secret, Key.fromBytes(pointOf(secret)));
  }

  public Signature sign(byte[] message) {
    Scalar nonce = scalarOf(new ScaleWriter().raw(secret.toByteArray()).raw(message).toBytes());
    byte[] r = pointOf(nonce);
    Scalar k = Scalar.fromBytesModOrderWide(Sr25519.challenge(key.toBytes(), message, r));
    byte[] signature =
        new ScaleWriter().raw(r).raw(k.multiplyAndAdd(secret, nonce).toByteArray()).toBytes();
    signature[63] |= (byte) Sr25519.MARKER;
    return Signature.fromBytes(signature);
  }

  private static byte[] pointOf(Scalar scalar) {
    return Constants.RISTRETTO_GENERATOR_TABLE.multiply(scalar).compress().toByteArray();
  }

  private static Scalar scalarOf(byte[] bytes) {
    return Scalar.fromBytesModOrderWide(Blake2b.digest(64, bytes));
  }
}
