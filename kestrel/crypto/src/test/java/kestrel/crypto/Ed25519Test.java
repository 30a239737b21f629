package kestrel.crypto;

import static org.assertj.core.api.Assertions.assertThat;
import static org.bouncycastle.util.Arrays.concatenate;

import cafe.cryptography.curve25519.CompressedEdwardsY;
import cafe.cryptography.curve25519.Constants;
import cafe.cryptography.curve25519.EdwardsPoint;
import cafe.cryptography.curve25519.InvalidEncodingException;
import cafe.cryptography.curve25519.Scalar;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.OS;

class Ed25519Test {
  private static final boolean HAS_NATIVE =
      OS.LINUX.isCurrentOs() && System.getProperty("os.arch").equals("amd64");

  private static final String ORDER_8 =
      "0x26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05";

  private static final List<String> SMALL_POINTS =
      List.of(
          "0x01" + "00".repeat(31),
          "0x01" + "00".repeat(30) + "80",
          "0x" + "00".repeat(32),
          "0xec" + "ff".repeat(31),
          "0xed" + "ff".repeat(30) + "7f",
          "0xee" + "ff".repeat(31));

  private static final SigningKey RFC_KEY =
      SigningKey.fromSeed(
          Hex.decode("0x9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60"));

  @Test
  void signsAsRfc8032Does() {
    assertThat(RFC_KEY.key().toString()).startsWith("0xd75a980182b10ab7d54bfed3c964073a");
    assertThat(RFC_KEY.sign(new byte[0]).toString())
        .startsWith("0xe5564300c360ac729086e2cc806e828a");
  }

  @Test
  void bothLibrariesSignAlike() {
    Random random = new Random(1);
    for (int length = 0; length < 300; length++) {
      byte[] message = new byte[length];
      random.nextBytes(message);
      SigningKey secret = SigningKey.fromSeed(Hash.of(message).toBytes());
      assertThat(secret.sign(message)).isEqualTo(secret.signPortably(message));
    }
  }

  @Test
  void bothPathsAcceptAnHonestSignatureAndRefuseAnotherMessage() {
    byte[] key = RFC_KEY.key().toBytes();
    byte[] signature = RFC_KEY.sign(new byte[] {1}).toBytes();
    assertThat(Ed25519.verify(key, new byte[] {1}, signature)).isTrue();
    assertThat(Zip215.verify(key, new byte[] {1}, signature)).isTrue();
    assertThat(Ed25519.verify(key, new byte[] {2}, signature)).isFalse();
    assertThat(Ed25519.verify(key, new byte[] {1}, Arrays.copyOf(signature, 65))).isFalse();
  }

  @Test
  void acceptsSmallOrderPointsInEveryEncoding() {
    for (String a : SMALL_POINTS) {
      for (String r : SMALL_POINTS) {
        byte[] signature = Arrays.copyOf(Hex.decode(r), 64);
        assertThat(Ed25519.verify(Hex.decode(a), new byte[] {7}, signature)).isTrue();
      }
    }
  }

  /** A library's "no" is final for ordinary points, so a new version must not be stricter. */
  @Test
  void acceptsEveryPartOfSmallOrderInTheKeyAndInR() throws InvalidEncodingException {
    Random random = new Random(1);
    EdwardsPoint generator = new CompressedEdwardsY(Hex.decode(ORDER_8)).decompress();
    List<EdwardsPoint> torsion =
        Stream.iterate(EdwardsPoint.IDENTITY, generator::add).limit(8).toList();
    for (int i = 0; i < 4 * 64; i++) {
      Scalar secret = i / 64 % 2 == 0 ? scalar(random) : Scalar.ZERO;
      Scalar nonce = i / 128 == 0 ? scalar(random) : Scalar.ZERO;
      byte[] key = timesBasePlus(secret, torsion.get(i % 8));
      byte[] r = timesBasePlus(nonce, torsion.get(i / 8 % 8));
      Scalar s = Zip215.challenge(r, key, new byte[] {7}).multiplyAndAdd(secret, nonce);

      assertThat(Ed25519.verify(key, new byte[] {7}, concatenate(r, s.toByteArray()))).isTrue();
      byte[] wrong = concatenate(r, s.add(Scalar.ONE).toByteArray());
      assertThat(Ed25519.verify(key, new byte[] {7}, wrong)).isFalse();
    }
  }

  @Test
  void acceptsAnOrdinaryKeyWithAnOddlyEncodedR() {
    Scalar secret = scalar(new Random(1));
    byte[] key = timesBasePlus(secret, EdwardsPoint.IDENTITY);
    for (String point : SMALL_POINTS) {
      byte[] r = Hex.decode(point);
      Scalar s = Zip215.challenge(r, key, new byte[0]).multiply(secret);
      assertThat(Ed25519.verify(key, new byte[0], concatenate(r, s.toByteArray()))).isTrue();
    }
  }

  static Scalar scalar(Random random) {
    byte[] wide = new byte[64];
    random.nextBytes(wide);
    return Scalar.fromBytesModOrderWide(wide);
  }

  private static byte[] timesBasePlus(Scalar scalar, EdwardsPoint point) {
    return Constants.ED25519_BASEPOINT_TABLE.multiply(scalar).add(point).compress().toByteArray();
  }

  @Test
  void refusesAScalarEqualToTheGroupOrder() {
    String identity = "01" + "00".repeat(31);
    String order = "edd3f55c1a631258d69cf7a2def9de14" + "00".repeat(15) + "10";
    byte[] signature = Hex.decode("0x" + identity + order);
    assertThat(Ed25519.verify(Hex.decode("0x" + identity), new byte[0], signature)).isFalse();
  }

  @Test
  void aSignatureOfTheEmptyMessageIsOfNoOther() {
    SigningKey secret = SigningKey.fromSeed(new byte[32]);
    byte[] signature = secret.sign(new byte[0]).toBytes();

    assertThat(Ed25519.verify(secret.key().toBytes(), new byte[1], signature)).isFalse();
  }

  @Test
  void eachFastLibraryAcceptsAnHonestSignatureAndRefusesAnotherMessageOrKey() {
    byte[] key = RFC_KEY.key().toBytes();
    byte[] noPoint = Hex.decode("0x02" + "00".repeat(31));
    byte[] message = {1};
    byte[] signature = RFC_KEY.sign(message).toBytes();

    assertThat(Ed25519.nativeAccepts(key, message, signature)).isEqualTo(HAS_NATIVE);
    assertThat(Ed25519.nativeAccepts(key, new byte[] {2}, signature)).isFalse();
    assertThat(Ed25519.nativeAccepts(noPoint, message, signature)).isFalse();
    assertThat(Ed25519.portableAccepts(key, message, signature)).isTrue();
    assertThat(Ed25519.portableAccepts(key, new byte[] {2}, signature)).isFalse();
    assertThat(Ed25519.portableAccepts(noPoint, message, signature)).isFalse();
  }

  /** Corretto is not known to throw, but the JDK's provider does. */
  @Test
  void aKeyThatMakesTheProviderThrowIsNotAccepted() throws GeneralSecurityException {
    var throwing =
        new Ed25519.Corretto(
            KeyFactory.getInstance("Ed25519", "SunEC"),
            java.security.Signature.getInstance("Ed25519", "SunEC"));
    byte[] noPoint = Hex.decode("0x02" + "00".repeat(31));

    assertThat(throwing.accepts(noPoint, new byte[1], new byte[Signature.BYTES])).isFalse();
  }
}
