package kestrel.crypto;

import static java.math.BigInteger.ONE;
import static kestrel.crypto.Field.LANES;
import static kestrel.crypto.Field.LIMBS;
import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LaneVerifierTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void itsVerdictsAreTheLibrariesOnHonestOddAndBrokenSignatures() {
    SignatureComparison comparison = new SignatureComparison();
    comparison.compareGenerated(1, 20_000);
    assertThat(comparison.invalid).isBetween(500L, 10_000L);
  }

  @Test
  void twoErrorsInOneLaneDoNotCancel() {
    SignatureCases cases = new SignatureCases(2);
    LaneVerifier verifier = new LaneVerifier();
    List<SignedMessage> honest =
        Stream.generate(() -> cases.honest(SignatureScheme.ED25519)).limit(3L * LANES).toList();
    for (int first : new int[] {0, LANES + 1}) {
      int second = first + LANES;
      List<SignedMessage> batch = new ArrayList<>(honest);
      batch.set(first, SignatureCases.shifted(batch.get(first), ONE));
      batch.set(second, SignatureCases.shifted(batch.get(second), ONE.negate()));
      assertThat(verifier.invalidAmong(batch).stream()).containsExactly(first, second);
    }
  }

  @Test
  void aWeightHasTwoDozenDigitsOfBothSignsAnywhereButSideBySide() {
    SecureRandom secret = new SecureRandom();
    BitSet seen = new BitSet();
    for (int i = 0; i < 2_000; i++) {
      byte[] digits = Weight.draw(secret).digits();
      int[] places = IntStream.range(0, digits.length).filter(at -> digits[at] != 0).toArray();
      assertThat(IntStream.of(places)).hasSize(24).allMatch(at -> digits[at + 1] == 0);
      IntStream.of(places).forEach(at -> seen.set(2 * at + (digits[at] + 1) / 2));
    }
    assertThat(seen.cardinality()).isEqualTo(500).isEqualTo(seen.length());
  }

  /** Signatures that are drawn at random never come near these. */
  @Test
  void productsAreExactAtTheLargestSizesAllowed() {
    double[] product = Field.zero();
    for (int i = 0; i < 1_000; i++) {
      double[] f = largest(i % 2 == 0);
      double[] g = largest(i % 4 < 2);
      Field.multiply(product, f, g);
      assertIsProduct(product, f, g);
      Field.square(product, f);
      assertIsProduct(product, f, f);
    }
  }

  private double[] largest(boolean hasOneSign) {
    double[] number = Field.zero();
    for (int at = 0; at < number.length; at++) {
      int limb = at / LANES;
      double unit = Math.scalb(1.0, Field.lowBit(limb));
      double units = Math.floor(Math.sqrt(Field.MAX_SIZES) * sizeOne(limb) / unit);
      int sign = hasOneSign || random.nextBoolean() ? 1 : -1;
      number[at] = sign * (units - random.nextInt(16)) * unit;
    }
    return number;
  }

  private static void assertIsProduct(double[] product, double[] f, double[] g) {
    assertThat(IntStream.range(0, product.length))
        .allMatch(at -> Math.abs(product[at]) <= sizeOne(at / LANES));
    for (int lane = 0; lane < LANES; lane++) {
      BigInteger expected = valueOf(f, lane).multiply(valueOf(g, lane)).mod(Field.P);
      assertThat(valueOf(product, lane)).isEqualTo(expected);
      assertThat(Field.residue(product, lane))
          .isEqualTo(expected.testBit(0) ? Field.Residue.ODD : Field.Residue.EVEN);
    }
  }

  private static double sizeOne(int limb) {
    return Math.scalb(0.502, Field.lowBit(limb + 1));
  }

  private static BigInteger valueOf(double[] number, int lane) {
    return IntStream.range(0, LIMBS)
        .mapToObj(limb -> new BigDecimal(number[limb * LANES + lane]).toBigIntegerExact())
        .reduce(BigInteger.ZERO, BigInteger::add)
        .mod(Field.P);
  }
}
