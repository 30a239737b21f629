package lab.diff;

import java.util.function.Function;
import kestrel.crypto.Key;
import kestrel.crypto.Signature;
import kestrel.crypto.SigningKey;
import kestrel.protocol.block.Transaction;
import lab.ledger.Draft;

/** An account and a way to sign for it, which need not be RFC 8032's. */
record Sender(Key key, Function<byte[], Signature> signer) {
  static Sender of(SigningKey secret) {
    return new Sender(secret.key(), secret::sign);
  }

  Transaction sign(Draft draft) {
    return draft.withSignature(key, signer.apply(draft.message()));
  }
}
