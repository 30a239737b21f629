package lab.scripts;

import static java.util.Objects.requireNonNull;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.crypto.Signature;
import kestrel.crypto.SigningKey;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.protocol.signing.ClaimSecret;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Vote;

/** The keys that scripts draw their members from. They are made once, since that is slow. */
final class Keyring {
  private static final Map<Integer, Key> KEYS = new ConcurrentHashMap<>();
  private static final Map<Key, byte[]> SEEDS = new ConcurrentHashMap<>();
  private static final Map<Key, SigningKey> SECRETS = new ConcurrentHashMap<>();

  private Keyring() {}

  static Key key(int index) {
    return KEYS.computeIfAbsent(index, Keyring::make);
  }

  static byte[] seedOf(Key key) {
    return requireNonNull(SEEDS.get(key));
  }

  static Signature sign(Key key, byte[] message) {
    return requireNonNull(SECRETS.get(key)).sign(message);
  }

  static ClaimSecret claimSecret(Key key, Hash genesisHash) {
    return ClaimSecret.of(message -> sign(key, message), genesisHash);
  }

  static Vote vote(Key key, Ballot ballot) {
    return new Vote(ballot, key, sign(key, ballot.encode()));
  }

  private static Key make(int index) {
    byte[] seed = Hash.of(new ScaleWriter().ascii("scripts").u32(index).toBytes()).toBytes();
    SigningKey secret = SigningKey.fromSeed(seed);
    SEEDS.put(secret.key(), seed);
    SECRETS.put(secret.key(), secret);
    return secret.key();
  }
}
