package lab.ledger;

import cafe.cryptography.curve25519.CompressedEdwardsY;
import cafe.cryptography.curve25519.Constants;
import cafe.cryptography.curve25519.EdwardsPoint;
import cafe.cryptography.curve25519.InvalidEncodingException;
import cafe.cryptography.curve25519.Scalar;
import java.math.BigInteger;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import kestrel.crypto.Hex;
import kestrel.crypto.Key;
import kestrel.crypto.Signature;
import kestrel.protocol.scale.ScaleWriter;

/** Signers whose signatures are valid by E7, and which most Ed25519 libraries refuse. */
public final class OddSigners {
  private static final BigInteger GROUP_ORDER =
      BigInteger.ONE.shiftLeft(252).add(new BigInteger("27742317777372353535851937790883648493"));

  /** Every encoding of a point of small order: seven values of y, two unreduced, with each sign. */
  private static final List<byte[]> SMALL_ORDER =
      Stream.of(
              "0x01" + "00".repeat(31),
              "0x" + "00".repeat(32),
              "0xec" + "ff".repeat(30) + "7f",
              "0xed" + "ff".repeat(30) + "7f",
              "0xee" + "ff".repeat(30) + "7f",
              "0x26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
              "0xc7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a")
          .map(Hex::decode)
          .flatMap(y -> Stream.of(y, withSignBit(y)))
          .toList();

  private OddSigners() {}

  /** Keys of small order, then keys that are an ordinary point plus one of small order. */
  public static List<Sender> all() {
    List<Sender> senders = new ArrayList<>();
    for (byte[] point : SMALL_ORDER) {
      senders.add(new Sender(Key.fromBytes(point), message -> signSmall(point, message)));
    }
    for (int i = 0; i < SMALL_ORDER.size(); i += 2) {
      Scalar secret = scalarOf(SMALL_ORDER.get(i));
      byte[] key = offCentre(secret, SMALL_ORDER.get(i));
      senders.add(new Sender(Key.fromBytes(key), message -> sign(secret, key, message)));
    }
    return senders;
  }

  /** The program takes no signature under such a key, since anybody could make one. */
  public static boolean isOfSmallOrder(Key key) {
    return SMALL_ORDER.stream().map(Key::fromBytes).anyMatch(key::equals);
  }

  /** The same signature with L added to S: the equation still holds, and E7 refuses it. */
  public static Signature unreduced(Signature signature) {
    byte[] bytes = signature.toBytes();
    int carry = 0;
    for (int i = 0; i < 32; i++) {
      carry += (bytes[32 + i] & 0xff) + (GROUP_ORDER.shiftRight(8 * i).intValue() & 0xff);
      bytes[32 + i] = (byte) carry;
      carry >>= 8;
    }
    return Signature.fromBytes(bytes);
  }

  private static Signature signSmall(byte[] key, byte[] message) {
    return Hash.of(message).w1() < 0
        ? sign(Scalar.ZERO, key, message)
        : Signature.fromBytes(Arrays.copyOf(torsionFor(message), Signature.BYTES));
  }

  /** R is off centre too, so the equation holds only once it is multiplied by the cofactor. */
  private static Signature sign(Scalar secret, byte[] key, byte[] message) {
    Scalar nonce = scalarOf(message);
    byte[] r = offCentre(nonce, torsionFor(message));
    Scalar challenge = scalarOf(new ScaleWriter().raw(r).raw(key).raw(message).toBytes());
    byte[] s = challenge.multiplyAndAdd(secret, nonce).toByteArray();
    return Signature.fromBytes(new ScaleWriter().raw(r).raw(s).toBytes());
  }

  private static byte[] torsionFor(byte[] message) {
    return SMALL_ORDER.get(Math.floorMod(Hash.of(message).w0(), SMALL_ORDER.size()));
  }

  private static byte[] offCentre(Scalar scalar, byte[] torsion) {
    try {
      EdwardsPoint centre = Constants.ED25519_BASEPOINT_TABLE.multiply(scalar);
      return centre.add(new CompressedEdwardsY(torsion).decompress()).compress().toByteArray();
    } catch (InvalidEncodingException e) {
      throw new IllegalStateException("not a point: " + Hex.encode(torsion), e);
    }
  }

  private static Scalar scalarOf(byte[] bytes) {
    try {
      return Scalar.fromBytesModOrderWide(MessageDigest.getInstance("SHA-512").digest(bytes));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-512", e);
    }
  }

  private static byte[] withSignBit(byte[] y) {
    byte[] point = y.clone();
    point[31] |= (byte) 0x80;
    return point;
  }
}
