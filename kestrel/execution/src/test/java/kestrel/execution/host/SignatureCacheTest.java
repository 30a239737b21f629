package kestrel.execution.host;

import static org.assertj.core.api.Assertions.assertThat;

import kestrel.crypto.SignatureScheme;
import kestrel.crypto.SigningKey;
import org.junit.jupiter.api.Test;

class SignatureCacheTest {
  @Test
  void aRememberedAnswerIsOnlyForTheSameKeyMessageAndSignature() {
    SignatureCache signatures = new SignatureCache(new AnswerTable(800));
    SigningKey secret = SigningKey.fromSeed(new byte[32]);
    byte[] key = secret.key().toBytes();
    byte[] stranger = SigningKey.fromSeed(key).key().toBytes();
    for (int i = 0; i < 20; i++) {
      byte[] message = {(byte) (i / 2)};
      byte[] other = {(byte) (i / 2), 0};
      byte[] signature = secret.sign(message).toBytes();
      assertThat(signatures.verify(SignatureScheme.ED25519, key, message, signature)).isTrue();
      assertThat(signatures.verify(SignatureScheme.ED25519, stranger, message, signature))
          .isFalse();
      assertThat(signatures.verify(SignatureScheme.ED25519, key, other, signature)).isFalse();
      assertThat(
              signatures.verify(
                  SignatureScheme.ED25519, key, message, secret.sign(other).toBytes()))
          .isFalse();
    }
  }
}
