package lab.ledger;

import java.util.AbstractList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.crypto.SigningKey;
import kestrel.protocol.scale.ScaleWriter;

/**
 * A numbered family of key pairs, derived from a name and a seed. Families with different names
 * share no key. Keys are derived when first used and then kept; any thread may ask.
 */
public final class Accounts {
  private final String family;
  private final long seed;
  private final AtomicReferenceArray<SigningKey> derived;

  /** By half of their index. It is empty if all use Ed25519. */
  private final AtomicReferenceArray<Sr25519Signer> oddOnes;

  public Accounts(String family, long seed, int count) {
    this(family, seed, count, 0);
  }

  private Accounts(String family, long seed, int count, int onSr25519) {
    this.oddOnes = new AtomicReferenceArray<>(onSr25519);
    this.family = family;
    this.seed = seed;
    this.derived = new AtomicReferenceArray<>(count);
  }

  /** The accounts that send traffic. */
  public static Accounts users(long seed, int count) {
    return new Accounts("user", seed, count);
  }

  /** The same, but every second one is on sr25519, and so signs only as a {@link #payer}. */
  public static Accounts usersOfBothSchemes(long seed, int count) {
    return new Accounts("user", seed, count, count / 2);
  }

  /** Voting keys. */
  public static Accounts validators(long seed, int count) {
    return new Accounts("validator", seed, count);
  }

  /** The accounts of which any two may schedule an upgrade. */
  public static Accounts council(long seed) {
    return new Accounts("authority", seed, 3);
  }

  /** The seed of the account that stakes behind a voting key. */
  public static byte[] ownerSecret(long seed, Key voter) {
    return derive("owner of " + voter, seed, 0);
  }

  public static SigningKey owner(long seed, Key voter) {
    return SigningKey.fromSeed(ownerSecret(seed, voter));
  }

  /** An account whose secret nobody knows. It costs one hash, so there can be very many. */
  public static Key filler(long seed, long index) {
    return Key.fromBytes(derive("filler", seed, index));
  }

  public int count() {
    return derived.length();
  }

  /** The Ed25519 seed, for a node's key file or another wallet. */
  public byte[] secret(int index) {
    return derive(family, seed, index);
  }

  public SigningKey signer(int index) {
    SigningKey signer = derived.get(index);
    if (signer == null) {
      signer = SigningKey.fromSeed(secret(index));
      derived.set(index, signer);
    }
    return signer;
  }

  public Payer payer(int index) {
    if (index % 2 == 0 || oddOnes.length() == 0) {
      return Payer.of(signer(index));
    }
    return Payer.of(
        oddOnes.updateAndGet(
            index / 2, known -> known == null ? Sr25519Signer.fromSeed(secret(index)) : known));
  }

  public Key key(int index) {
    return payer(index).key();
  }

  /** Every key, by index. This derives those still missing, on all cores. */
  public List<Key> keys() {
    IntStream.range(0, count()).parallel().forEach(this::key);
    return new AbstractList<>() {
      @Override
      public Key get(int index) {
        return key(index);
      }

      @Override
      public int size() {
        return count();
      }
    };
  }

  private static byte[] derive(String family, long seed, long index) {
    return Hash.of(new ScaleWriter(64).u64(seed).u64(index).ascii(family).toBytes()).toBytes();
  }
}
