package lab.ledger;

import java.util.function.Function;
import kestrel.crypto.Key;
import kestrel.crypto.Signature;
import kestrel.crypto.SignatureScheme;
import kestrel.crypto.SigningKey;
import kestrel.protocol.block.Transaction;
import kestrel.wallet.Draft;

/** An account and a way to sign for it, which need not be RFC 8032's. */
public record Sender(Key key, SignatureScheme scheme, Function<byte[], Signature> signer) {
  public Sender(Key key, Function<byte[], Signature> signer) {
    this(key, SignatureScheme.ED25519, signer);
  }

  public static Sender of(SigningKey secret) {
    return new Sender(secret.key(), secret::sign);
  }

  public Transaction sign(Draft draft) {
    return draft.withSignature(key, scheme, signer.apply(draft.message()));
  }
}
