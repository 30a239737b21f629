package lab.ledger;

import java.util.function.Function;
import kestrel.crypto.Key;
import kestrel.crypto.SignatureScheme;
import kestrel.crypto.SigningKey;
import kestrel.protocol.block.Transaction;
import kestrel.wallet.Draft;

/** An account, and its way of signing a transaction. */
public record Payer(Key key, Function<Draft, Transaction> signer) {
  public static Payer of(SigningKey key) {
    return new Payer(key.key(), draft -> draft.sign(key));
  }

  static Payer of(Sr25519Signer signer) {
    return new Payer(
        signer.key(),
        draft ->
            draft.withSignature(
                signer.key(), SignatureScheme.SR25519, signer.sign(draft.message()).toBytes()));
  }

  public Transaction sign(Draft draft) {
    return signer.apply(draft);
  }
}
