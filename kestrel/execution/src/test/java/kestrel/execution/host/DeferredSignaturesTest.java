package kestrel.execution.host;

import static kestrel.crypto.SignatureScheme.ED25519;
import static org.assertj.core.api.Assertions.assertThat;

import kestrel.crypto.SigningKey;
import org.junit.jupiter.api.Test;

class DeferredSignaturesTest {
  @Test
  void settlingNamesTheCallersWithABadSignatureWhoThenGetTheTruth() {
    SignatureCache cache = new SignatureCache(new AnswerTable(100_000));
    SigningKey secret = SigningKey.fromSeed(new byte[32]);
    byte[] key = secret.key().toBytes();
    byte[] signature = secret.sign(new byte[1]).toBytes();

    DeferredSignatures deferred = new DeferredSignatures(cache);
    deferred.forCaller(3).verify(ED25519, key, new byte[1], signature);
    deferred.forCaller(5).verify(ED25519, key, new byte[2], signature);
    deferred.forCaller(5).verify(ED25519, key, new byte[1], signature);
    assertThat(cache.verify(ED25519, key, new byte[2], signature)).isFalse();
    assertThat(deferred.settle().stream()).containsExactly(5);

    SignatureJudge later = new DeferredSignatures(cache).forCaller(0);
    assertThat(later.verify(ED25519, key, new byte[1], signature)).isTrue();
    assertThat(later.verify(ED25519, key, new byte[2], signature)).isFalse();
  }
}
