package lab.ledger;

import java.util.function.Function;
import java.util.function.UnaryOperator;
import kestrel.crypto.Key;
import kestrel.crypto.Signature;
import kestrel.crypto.SignatureScheme;
import kestrel.crypto.SigningKey;
import kestrel.protocol.block.Transaction;
import kestrel.wallet.Draft;

/** An account and a way to sign for it, which need not be RFC 8032's. */
public record Sender(Key key, SignatureScheme scheme, UnaryOperator<byte[]> signer) {
  public Sender(Key key, Function<byte[], Signature> signer) {
    this(key, SignatureScheme.ED25519, message -> signer.apply(message).toBytes());
  }

  public static Sender of(SigningKey secret) {
    return new Sender(secret.key(), secret::sign);
  }

  public static Sender of(Sr25519Signer signer) {
    return new Sender(
        signer.key(), SignatureScheme.SR25519, message -> signer.sign(message).toBytes());
  }

  public Transaction sign(Draft draft) {
    return draft.withSignature(key, scheme, signer.apply(draft.message()));
  }
}
