package lab.diff;

import java.math.BigInteger;
import java.util.List;
import kestrel.crypto.Hash;
import kestrel.crypto.SigningKey;
import kestrel.wallet.Call;
import lab.ledger.Genesis;
import lab.ledger.Sender;

/** An account that stakes, the voting key that it starts with, and one to rotate to. */
record Operator(Sender account, SigningKey voter, SigningKey spare) {
  Call register(Hash genesis, SigningKey key) {
    return Call.Register.of(genesis, account.key(), key);
  }

  Call stand(Hash genesis, long stakes) {
    Call bond = new Call.Bond(BigInteger.valueOf(stakes * Genesis.STAKE));
    return new Call.Batch(List.of(bond, register(genesis, voter)));
  }
}
