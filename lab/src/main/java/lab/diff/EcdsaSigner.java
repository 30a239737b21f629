package lab.diff;

import java.math.BigInteger;
import java.util.List;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.crypto.SignatureScheme;
import kestrel.protocol.scale.ScaleWriter;
import lab.Dice;
import lab.ledger.Sender;
import org.bouncycastle.asn1.x9.X9ECParameters;
import org.bouncycastle.crypto.ec.CustomNamedCurves;
import org.bouncycastle.math.ec.ECPoint;
import org.bouncycastle.util.BigIntegers;

/** Signs as Polkadot's wallets do (H8), but with a simpler nonce. */
record EcdsaSigner(BigInteger secret) {
  private static final X9ECParameters CURVE = CustomNamedCurves.getByName("secp256k1");
  private static final BigInteger ORDER = CURVE.getN();

  static Sender sender(byte[] seed) {
    EcdsaSigner signer = new EcdsaSigner(scalarOf(seed));
    Key account = Key.fromBytes(Hash.of(pointOf(signer.secret).getEncoded(true)).toBytes());
    return new Sender(account, SignatureScheme.ECDSA, signer::sign);
  }

  /** A form that some library takes for the same signature, or one with a number at its limit. */
  static byte[] oddForm(byte[] signature, Dice dice) {
    BigInteger r = new BigInteger(1, signature, 0, 32);
    BigInteger s = new BigInteger(1, signature, 32, 32);
    int v = signature[64];
    BigInteger limit =
        dice.oneOf(List.of(BigInteger.ZERO, BigInteger.ONE, ORDER.shiftRight(1), ORDER));
    return switch (dice.nextInt(4)) {
      case 0 -> encode(r, ORDER.subtract(s), v ^ 1);
      case 1 -> encode(r, s, v + dice.oneOf(2, 4, 27, 128));
      case 2 -> encode(limit, s, v);
      default -> encode(r, limit, v);
    };
  }

  private byte[] sign(byte[] message) {
    BigInteger nonce = scalarOf(new ScaleWriter().raw(secret.toByteArray()).raw(message).toBytes());
    ECPoint commitment = pointOf(nonce);
    BigInteger r = commitment.getAffineXCoord().toBigInteger();
    BigInteger s =
        scalarOf(message).add(r.multiply(secret)).multiply(nonce.modInverse(ORDER)).mod(ORDER);
    BigInteger low = s.min(ORDER.subtract(s));
    return encode(r, low, commitment.getAffineYCoord().testBitZero() == low.equals(s) ? 1 : 0);
  }

  private static byte[] encode(BigInteger r, BigInteger s, int v) {
    return new ScaleWriter()
        .raw(BigIntegers.asUnsignedByteArray(32, r))
        .raw(BigIntegers.asUnsignedByteArray(32, s))
        .u8(v)
        .toBytes();
  }

  private static ECPoint pointOf(BigInteger scalar) {
    return CURVE.getG().multiply(scalar).normalize();
  }

  private static BigInteger scalarOf(byte[] bytes) {
    return new BigInteger(1, Hash.of(bytes).toBytes()).mod(ORDER);
  }
}
