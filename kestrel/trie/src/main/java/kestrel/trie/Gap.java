package kestrel.trie;

import org.jspecify.annotations.Nullable;

/**
 * Keys in which a state that is held may differ from one that is wanted: those from {@code from}
 * on, below {@code until} if there is one.
 *
 * @param held how many of them the held state has, which says how best to ask for them
 */
public record Gap(byte[] from, byte @Nullable [] until, Held held) {
  public static final Gap ALL = new Gap(new byte[0], null, Held.MANY);

  public enum Held {
    NONE,
    /** Fetching them all again costs less than finding out which of them differ. */
    FEW,
    /** Or it is not known. One path's hashes will rule out most of them. */
    MANY
  }

  public Gap startingAt(byte[] key) {
    return new Gap(key, until, held);
  }

  public Gap endingAt(byte @Nullable [] key) {
    return new Gap(from, key, held);
  }

  /** Whether every key with this prefix is inside. */
  boolean covers(Nibbles prefix) {
    byte[] end = prefix.endKey();
    return State.KEY_ORDER.compare(from, prefix.firstKey()) <= 0
        && (until == null || (end != null && State.KEY_ORDER.compare(end, until) <= 0));
  }

  /** Whether a key that is not below the start is inside. */
  public boolean reaches(byte[] key) {
    return until == null || State.KEY_ORDER.compare(key, until) < 0;
  }
}
