package kestrel.wallet;

import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.crypto.SigningKey;
import kestrel.protocol.block.Transaction;

/** A secret that signs only for the program, and so never a vote or a block. */
public final class AccountKey {
  private final SigningKey secret;

  public AccountKey(byte[] seed) {
    secret = SigningKey.fromSeed(seed);
  }

  /** A voting key's consent to serve an account. */
  public static Call.Register consent(byte[] votingSeed, Hash genesis, Key account) {
    return Call.Register.of(genesis, account, SigningKey.fromSeed(votingSeed));
  }

  public Key key() {
    return secret.key();
  }

  public Transaction sign(Draft draft) {
    return draft.sign(secret);
  }
}
