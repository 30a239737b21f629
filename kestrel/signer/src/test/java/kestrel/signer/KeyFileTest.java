package kestrel.signer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Base64;
import javax.crypto.EncryptedPrivateKeyInfo;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;
import kestrel.crypto.Key;
import org.junit.jupiter.api.Test;

class KeyFileTest {
  private static final char[] PASSWORD = "sésame".toCharArray();

  @Test
  void aSeedComesBackOnlyWithItsPassword() {
    byte[] seed = KeyFile.newSeed();
    String file = KeyFile.encrypt(seed, PASSWORD);

    assertThat(KeyFile.decrypt(file, PASSWORD)).get().isEqualTo(seed);
    assertThat(KeyFile.decrypt(file, "sesame".toCharArray())).isEmpty();
    assertThat(KeyFile.decrypt(file.replaceFirst("\n.", "\n"), PASSWORD)).isEmpty();
  }

  @Test
  void filesWithOneSaltAreStillOpenedByTheRuntimesOwnScheme() throws Exception {
    KeyPassword password = new KeyPassword(PASSWORD);
    byte[] salt = KeyFile.newSalt();
    byte[] seed = KeyFile.newSeed();
    String file = KeyFile.encrypt(seed, password, salt);
    var sealed =
        new EncryptedPrivateKeyInfo(Base64.getMimeDecoder().decode(file.replaceAll("-----.*", "")));
    var factory = SecretKeyFactory.getInstance(sealed.getAlgName());

    assertThat(sealed.getKeySpec(factory.generateSecret(new PBEKeySpec(PASSWORD))).getEncoded())
        .endsWith(seed);
    assertThat(KeyFile.saltOf(file)).get().isEqualTo(salt);
    assertThat(KeyFile.encrypt(seed, password, salt)).isNotEqualTo(file);
  }

  /** Made for this test by: openssl genpkey -algorithm ed25519 -aes-256-cbc. */
  @Test
  void itReadsWhatOpenSslWrites() {
    String file =
        """
        -----BEGIN ENCRYPTED PRIVATE KEY-----
        MIGbMFcGCSqGSIb3DQEFDTBKMCkGCSqGSIb3DQEFDDAcBAgHhoJ/zFu1JwICCAAw
        DAYIKoZIhvcNAgkFADAdBglghkgBZQMEASoEELeTuMIWX2OSjvPM1RUqF4EEQIWV
        K8iIO0QZxHkZP8JiNx/kSmUB56zrWUi2SLVSuC5BR4Jqev78Wqts/ML383TiOEjs
        PPKPGU2pOtpU0fNWGhQ=
        -----END ENCRYPTED PRIVATE KEY-----
        """;

    assertThat(KeyFile.decrypt(file, PASSWORD).map(Signer::keyOf))
        .contains(
            Key.fromHex("0x73e2329c23fa4181c8b0c00e9ffd2a43ca404971cd576003ba5bc786b936f3e0"));
  }
}
