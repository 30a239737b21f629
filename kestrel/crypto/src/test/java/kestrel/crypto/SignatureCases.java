package kestrel.crypto;

import static java.math.BigInteger.ONE;
import static java.math.BigInteger.ZERO;
import static kestrel.crypto.SignatureScheme.ED25519;
import static kestrel.crypto.SignatureScheme.SR25519;

import cafe.cryptography.curve25519.CompressedEdwardsY;
import cafe.cryptography.curve25519.Constants;
import cafe.cryptography.curve25519.EdwardsPoint;
import cafe.cryptography.curve25519.InvalidEncodingException;
import cafe.cryptography.curve25519.RistrettoElement;
import cafe.cryptography.curve25519.Scalar;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.bouncycastle.util.Arrays;
import org.bouncycastle.util.BigIntegers;

/**
 * Makes honest, odd and broken signatures, with a library's arithmetic alone. An oddly encoded
 * point is signed as it stands, so that a verifier which is too lax would accept it.
 */
final class SignatureCases {
  private static final BigInteger P = ONE.shiftLeft(255).subtract(BigInteger.valueOf(19));

  private static final BigInteger L =
      ONE.shiftLeft(252).add(new BigInteger("27742317777372353535851937790883648493"));

  private static final List<EdwardsPoint> TORSION = torsion();
  private static final int[] ODD_PERCENTS = {0, 0, 0, 0, 1, 1, 2, 2, 5, 10, 20, 100};
  private static final int STEPS = 32;
  private static final int KEYS = 16;

  private record Point(Scalar secret, byte[] encoded) {}

  /** A multiple of the base point. The sum of two is a new one, far cheaper than multiplying. */
  private record Multiple(Scalar secret, EdwardsPoint edwards, RistrettoElement ristretto) {
    static Multiple of(Scalar secret) {
      return new Multiple(
          secret,
          Constants.ED25519_BASEPOINT_TABLE.multiply(secret),
          Constants.RISTRETTO_GENERATOR_TABLE.multiply(secret));
    }

    Multiple plus(Multiple other) {
      return new Multiple(
          secret.add(other.secret), edwards.add(other.edwards), ristretto.add(other.ristretto));
    }
  }

  private final SplittableRandom random;
  private final List<Multiple> steps;

  /** By scheme. Each honest R takes the place of one. */
  private final Point[][] keys = new Point[2][KEYS];

  private Multiple walker;

  SignatureCases(long seed) {
    random = new SplittableRandom(seed);
    steps =
        Stream.generate(() -> Multiple.of(Scalar.fromBytesModOrderWide(bytes(64))))
            .limit(STEPS)
            .toList();
    walker = steps.getFirst();
    for (SignatureScheme scheme : List.of(ED25519, SR25519)) {
      java.util.Arrays.setAll(keys[scheme.ordinal()], _ -> fresh(scheme));
    }
  }

  /** Of any size, share of odd ones, and mix of the schemes. */
  List<SignedMessage> batch() {
    int size = 1 + random.nextInt(random.nextInt(4) == 0 ? 20 : 200);
    int oddPercent = ODD_PERCENTS[random.nextInt(ODD_PERCENTS.length)];
    int sr25519Quarters = random.nextInt(5);
    List<SignedMessage> batch = new ArrayList<>();
    while (batch.size() < size) {
      SignatureScheme scheme = random.nextInt(4) < sr25519Quarters ? SR25519 : ED25519;
      batch.add(random.nextInt(100) < oddPercent ? odd(scheme) : honest(scheme));
    }
    if (size > 8 && random.nextInt(10) == 0) {
      // These errors cancel out if the two are given one weight.
      int first = random.nextInt(size - 8);
      batch.set(first, shifted(batch.get(first), ONE));
      batch.set(first + 8, shifted(batch.get(first + 8), ONE.negate()));
    }
    return batch;
  }

  SignedMessage honest(SignatureScheme scheme) {
    Point r = fresh(scheme);
    SignedMessage signed = sign(scheme, key(scheme), r);
    keys[scheme.ordinal()][random.nextInt(KEYS)] = r;
    return signed;
  }

  /** With this much added to s. */
  static SignedMessage shifted(SignedMessage signed, BigInteger amount) {
    return withSignature(
        signed, encode(number(signed.signature()).add(amount.shiftLeft(256)), Signature.BYTES));
  }

  private SignedMessage odd(SignatureScheme scheme) {
    return switch (random.nextInt(5)) {
      case 0 -> sign(scheme, oddPoint(scheme), fresh(scheme));
      case 1 -> sign(scheme, key(scheme), oddPoint(scheme));
      case 2 -> sign(scheme, oddPoint(scheme), oddPoint(scheme));
      default -> spoil(honest(scheme));
    };
  }

  private SignedMessage spoil(SignedMessage signed) {
    SignatureScheme scheme = signed.scheme();
    byte[] key = signed.key();
    byte[] message = signed.message();
    byte[] signature = signed.signature();
    return switch (random.nextInt(10)) {
      case 0 -> new SignedMessage(scheme, flip(key), message, signature);
      case 1 -> new SignedMessage(scheme, key, Arrays.append(message, (byte) 0), signature);
      case 2 -> new SignedMessage(scheme == ED25519 ? SR25519 : ED25519, key, message, signature);
      case 3 -> new SignedMessage(scheme, resize(key), message, resize(signature));
      case 4 -> shifted(signed, L.multiply(BigInteger.valueOf(1 + random.nextInt(15))));
      case 5 -> shifted(signed, ONE.shiftLeft(255));
      default -> withSignature(signed, flip(signature));
    };
  }

  private Point oddPoint(SignatureScheme scheme) {
    Point point = random.nextBoolean() ? withTorsion(scheme) : ofSmallOrder(scheme);
    BigInteger value = number(point.encoded);
    BigInteger odd =
        switch (random.nextInt(12)) {
          case 0 -> value.add(P);
          case 1 -> value.add(P).flipBit(255);
          case 2 -> value.flipBit(255);
          case 3 -> P.subtract(value);
          // For Ristretto255, an even inverse stands for the negated element, but is not canonical.
          case 4 -> even(value.modPow(P.subtract(BigInteger.TWO), P));
          case 5 -> nearAnEdge();
          case 6 -> number(bytes(32));
          case 7 -> P.subtract(ONE);
          default -> value;
        };
    Scalar secret = random.nextInt(4) == 0 ? Scalar.ZERO.subtract(point.secret) : point.secret;
    return new Point(secret, encode(odd, 32));
  }

  private BigInteger nearAnEdge() {
    BigInteger edge = List.of(ZERO, P, ONE.shiftLeft(random.nextInt(256))).get(random.nextInt(3));
    BigInteger near = edge.add(BigInteger.valueOf(random.nextInt(-20, 21)));
    return random.nextBoolean() ? near : near.flipBit(255);
  }

  private static BigInteger even(BigInteger value) {
    return value.testBit(0) ? P.subtract(value) : value;
  }

  private Point withTorsion(SignatureScheme scheme) {
    Point point = fresh(scheme);
    return scheme == SR25519
        ? point
        : new Point(point.secret, walker.edwards.add(anyTorsion()).compress().toByteArray());
  }

  private Point ofSmallOrder(SignatureScheme scheme) {
    return new Point(
        Scalar.ZERO, scheme == SR25519 ? new byte[32] : anyTorsion().compress().toByteArray());
  }

  private EdwardsPoint anyTorsion() {
    return TORSION.get(random.nextInt(TORSION.size()));
  }

  private Point key(SignatureScheme scheme) {
    return keys[scheme.ordinal()][random.nextInt(KEYS)];
  }

  private Point fresh(SignatureScheme scheme) {
    walker = walker.plus(steps.get(random.nextInt(STEPS)));
    return new Point(
        walker.secret,
        scheme == ED25519
            ? walker.edwards.compress().toByteArray()
            : walker.ristretto.compress().toByteArray());
  }

  private SignedMessage sign(SignatureScheme scheme, Point key, Point r) {
    byte[] message = bytes(random.nextInt(260));
    Scalar k =
        scheme == ED25519
            ? Zip215.challenge(r.encoded, key.encoded, message)
            : Scalar.fromBytesModOrderWide(Sr25519.challenge(key.encoded, message, r.encoded));
    byte[] signature =
        Arrays.concatenate(r.encoded, k.multiplyAndAdd(key.secret, r.secret).toByteArray());
    if (scheme == SR25519) {
      signature[63] |= (byte) Sr25519.MARKER;
    }
    return new SignedMessage(scheme, key.encoded, message, signature);
  }

  private static SignedMessage withSignature(SignedMessage signed, byte[] signature) {
    return new SignedMessage(signed.scheme(), signed.key(), signed.message(), signature);
  }

  private byte[] flip(byte[] bytes) {
    return encode(number(bytes).flipBit(random.nextInt(Byte.SIZE * bytes.length)), bytes.length);
  }

  private byte[] resize(byte[] bytes) {
    return Arrays.copyOf(bytes, bytes.length + random.nextInt(-1, 2));
  }

  private byte[] bytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  private static BigInteger number(byte[] littleEndian) {
    return new BigInteger(1, Arrays.reverse(littleEndian));
  }

  static byte[] encode(BigInteger value, int length) {
    BigInteger wrapped = value.mod(ONE.shiftLeft(Byte.SIZE * length));
    return Arrays.reverse(BigIntegers.asUnsignedByteArray(length, wrapped));
  }

  private static List<EdwardsPoint> torsion() {
    String order8 = "0x26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05";
    try {
      EdwardsPoint generator = new CompressedEdwardsY(Hex.decode(order8)).decompress();
      return Stream.iterate(EdwardsPoint.IDENTITY, generator::add).limit(8).toList();
    } catch (InvalidEncodingException e) {
      throw new AssertionError(e);
    }
  }
}
