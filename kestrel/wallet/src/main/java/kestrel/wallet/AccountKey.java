package kestrel.wallet;

import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.crypto.Signature;
import kestrel.crypto.SigningKey;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.scale.ScaleWriter;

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

  /**
   * A voting key's consent to found a network on these terms, which no other message looks like.
   */
  public static Signature signEntry(byte[] votingSeed, byte[] terms) {
    return SigningKey.fromSeed(votingSeed).sign(entryMessage(terms));
  }

  public static byte[] entryMessage(byte[] terms) {
    return new ScaleWriter().ascii("tessera/entry").raw(terms).toBytes();
  }

  public Key key() {
    return secret.key();
  }

  public Transaction sign(Draft draft) {
    return draft.sign(secret);
  }

  /** Loads the libraries that sign, on another thread, for a command that first opens its key. */
  public static void loadAhead() {
    byte[] blank = new byte[SigningKey.SEED_BYTES];
    Thread.ofPlatform().daemon().start(() -> SigningKey.fromSeed(blank).sign(blank));
  }
}
