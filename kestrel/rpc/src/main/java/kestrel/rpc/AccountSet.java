package kestrel.rpc;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;

/** The accounts that a feed follows, in a table that is tried for every account in a block. */
final class AccountSet {
  /** In a table this sparse nearly every try ends at once, however few the accounts. */
  private static final int LEAST_PLACES = 1024;

  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  /** Anybody can choose an account's bytes, but not knowing these cannot make many collide. */
  private static final long[] FACTORS =
      new SecureRandom().longs(Key.BYTES / Integer.BYTES + 1).toArray();

  private final byte[] keys;

  /** One more than where an account begins in {@link #keys}, or 0. */
  private final int[] places;

  AccountSet(List<Key> accounts) {
    keys = new byte[accounts.size() * Key.BYTES];
    places = new int[Math.max(LEAST_PLACES, 4 * Integer.highestOneBit(accounts.size()))];
    for (int i = 0; i < accounts.size(); i++) {
      int start = i * Key.BYTES;
      System.arraycopy(accounts.get(i).toBytes(), 0, keys, start, Key.BYTES);
      places[placeOf(fingerprint(keys, start), keys, start)] = start + 1;
    }
  }

  /** Multiply-shift hashing, which is strongly universal. */
  static int fingerprint(byte[] bytes, int start) {
    long sum = FACTORS[0];
    for (int i = 1; i < FACTORS.length; i++) {
      int word = (int) WORD.get(bytes, start + (i - 1) * Integer.BYTES);
      sum += FACTORS[i] * Integer.toUnsignedLong(word);
    }
    return (int) (sum >>> Integer.SIZE);
  }

  /** Tells the start of each of those accounts that is in this set. */
  void findAll(int[] fingerprints, byte[] bytes, int[] starts, IntConsumer found) {
    int mask = places.length - 1;
    for (int i = 0; i < fingerprints.length; i++) {
      if (places[fingerprints[i] & mask] != 0
          && places[placeOf(fingerprints[i], bytes, starts[i])] != 0) {
        found.accept(starts[i]);
      }
    }
  }

  /** The account's place, or the empty one that would be its. */
  private int placeOf(int fingerprint, byte[] bytes, int start) {
    int mask = places.length - 1;
    int place = fingerprint & mask;
    for (int held; (held = places[place]) != 0; place = (place + 1) & mask) {
      if (Arrays.equals(keys, held - 1, held - 1 + Key.BYTES, bytes, start, start + Key.BYTES)) {
        break;
      }
    }
    return place;
  }

  /** R6.4: H of the accounts, in the order given. */
  Hash hash() {
    return Hash.of(keys);
  }

  long heldBytes() {
    return keys.length + (long) places.length * Integer.BYTES;
  }
}
