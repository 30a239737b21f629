package kestrel.crypto;

import static kestrel.crypto.Field.LANES;

import cafe.cryptography.curve25519.Constants;
import cafe.cryptography.curve25519.Scalar;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks signatures in rows, one to a lane. One thread may use it at a time.
 *
 * <p>A signature of either scheme is valid if it decodes, and R + [k]A - [s]B has small order. Each
 * lane adds up that point for its signatures, each row's times a {@link Weight}, so that they share
 * their doublings. If the sum has small order then all are valid, but for a chance of 2^-130.
 * Otherwise that lane's are checked again with a lane each, which is exact. So however many are
 * bad, none is checked more than twice.
 */
final class LaneVerifier {
  /** More would share little more, and their tables would outgrow a core's cache. */
  private static final int MOST_AT_ONCE = 128;

  private static final byte[] FILLER = new byte[32];

  private static final class Row {
    final Points.Addends r = new Points.Addends();
    final Multiples keys = new Multiples();
    Weight weight = Weight.ONE;
  }

  private final Row[] rows =
      Stream.generate(Row::new).limit(MOST_AT_ONCE / LANES).toArray(Row[]::new);
  private final Multiples base = new Multiples();
  private final Scalar[] baseScalars = new Scalar[LANES];
  private final PointDecoder rDecoder = new PointDecoder();
  private final PointDecoder keyDecoder = new PointDecoder();
  private final Points points = new Points();
  private final Points.Addends addends = new Points.Addends();
  private final Points.Addends scratch = new Points.Addends();
  private final MessageDigest sha512;
  private final SecureRandom random;

  LaneVerifier() {
    try {
      sha512 = MessageDigest.getInstance("SHA-512");
      random = SecureRandom.getInstance("DRBG");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has these", e);
    }
    byte[] encoded = Constants.ED25519_BASEPOINT.compress().toByteArray();
    for (int lane = 0; lane < LANES; lane++) {
      put(lane, SignatureScheme.ED25519, encoded, FILLER);
    }
    decode(addends, base);
  }

  BitSet invalidAmong(List<SignedMessage> all) {
    BitSet invalid = new BitSet();
    BitSet suspects = new BitSet();
    checkInGroups(all, IntStream.range(0, all.size()).toArray(), MOST_AT_ONCE, invalid, suspects);
    suspects.andNot(invalid);
    checkInGroups(all, suspects.stream().toArray(), LANES, invalid, invalid);
    return invalid;
  }

  private void checkInGroups(
      List<SignedMessage> all, int[] indexes, int size, BitSet invalid, BitSet suspects) {
    for (int from = 0; from < indexes.length; from += size) {
      int[] group = Arrays.copyOfRange(indexes, from, Math.min(indexes.length, from + size));
      int rowCount = Math.ceilDiv(group.length, LANES);
      Arrays.fill(baseScalars, Scalar.ZERO);
      for (int row = 0; row < rowCount; row++) {
        load(row, all, group, invalid);
      }
      int sound = soundLanes(rowCount);
      for (int i = 0; i < group.length; i++) {
        if ((sound >> (i % LANES) & 1) == 0) {
          (rowCount == 1 ? invalid : suspects).set(group[i]);
        }
      }
    }
  }

  private void load(int number, List<SignedMessage> all, int[] group, BitSet invalid) {
    Row row = rows[number];
    int first = number * LANES;
    int used = Math.min(LANES, group.length - first);
    @Nullable Scalar[] responses = new Scalar[LANES];
    for (int lane = 0; lane < LANES; lane++) {
      SignedMessage signed = lane < used ? all.get(group[first + lane]) : null;
      if (signed != null && responseOf(signed) instanceof Scalar s) {
        responses[lane] = s;
        put(lane, signed.scheme(), signed.key(), signed.signature());
      } else {
        put(lane, SignatureScheme.SR25519, FILLER, FILLER);
      }
    }
    int refused = decode(row.r, row.keys);
    // A bad one in the first row needs a bad one in another to cancel it.
    row.weight = number == 0 ? Weight.ONE : Weight.draw(random);
    Scalar weight = row.weight.scalar();
    for (int lane = 0; lane < used; lane++) {
      int index = group[first + lane];
      if ((refused >> lane & 1) == 0 && responses[lane] instanceof Scalar s) {
        row.keys.setScalar(lane, weight.multiply(challengeOf(all.get(index))));
        baseScalars[lane] = weight.multiplyAndAdd(s, baseScalars[lane]);
      } else {
        invalid.set(index);
        row.keys.setScalar(lane, Scalar.ZERO);
      }
    }
  }

  private void put(int lane, SignatureScheme scheme, byte[] key, byte[] r) {
    keyDecoder.put(lane, scheme, key);
    rDecoder.put(lane, scheme, r);
  }

  /** Gives a bit for each lane in which either is no point. */
  private int decode(Points.Addends r, Multiples keys) {
    PointDecoder.raise(rDecoder, keyDecoder);
    int refused = rDecoder.finish(points);
    points.toAddends(r);
    refused |= keyDecoder.finish(points);
    keys.setPoints(points, addends, scratch);
    return refused;
  }

  private int soundLanes(int rowCount) {
    for (int lane = 0; lane < LANES; lane++) {
      base.setScalar(lane, baseScalars[lane]);
    }
    points.setToIdentity();
    for (int bit = (Multiples.DIGITS - 1) * Multiples.DIGIT_BITS; bit >= 0; bit--) {
      points.twice();
      addWeighted(bit, rowCount);
      if (bit % Multiples.DIGIT_BITS == 0) {
        addChosen(bit / Multiples.DIGIT_BITS, rowCount);
      }
    }
    return points.lanesOfSmallOrder();
  }

  private void addWeighted(int bit, int rowCount) {
    for (int i = 0; i < rowCount; i++) {
      int digit = rows[i].weight.digits()[bit];
      if (digit != 0) {
        points.add(rows[i].r, digit < 0);
      }
    }
  }

  private void addChosen(int place, int rowCount) {
    for (int i = 0; i < rowCount; i++) {
      rows[i].keys.choose(place, addends);
      points.add(addends, false);
    }
    base.choose(place, addends);
    points.add(addends, true);
  }

  /** The signature's s. Null if that, or a length, is wrong. */
  private static @Nullable Scalar responseOf(SignedMessage signed) {
    if (signed.key().length != Key.BYTES || signed.signature().length != Signature.BYTES) {
      return null;
    }
    byte[] encoded = Arrays.copyOfRange(signed.signature(), 32, 64);
    if (signed.scheme() == SignatureScheme.SR25519) {
      encoded[31] ^= (byte) Sr25519.MARKER;
    }
    try {
      return Scalar.fromCanonicalBytes(encoded);
    } catch (IllegalArgumentException notAScalar) {
      return null;
    }
  }

  private Scalar challengeOf(SignedMessage signed) {
    byte[] r = Arrays.copyOf(signed.signature(), 32);
    if (signed.scheme() == SignatureScheme.SR25519) {
      return Scalar.fromBytesModOrderWide(Sr25519.challenge(signed.key(), signed.message(), r));
    }
    sha512.update(r);
    sha512.update(signed.key());
    return Scalar.fromBytesModOrderWide(sha512.digest(signed.message()));
  }
}
