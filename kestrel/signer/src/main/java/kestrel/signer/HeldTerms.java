package kestrel.signer;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.protocol.signing.Claim;
import org.jspecify.annotations.Nullable;

/**
 * S10.1: the locks by which a process shows, in a local mirror, that it is at work on a key's term.
 * Each is on an empty file, which stays as the trace when the process ends.
 */
final class HeldTerms implements Closeable {
  /** The lock is null if another process had the term first. */
  private record Hold(Claim term, String name, @Nullable Closeable lock) {}

  private final Hash genesisHash;
  private final Disk mirrorDisk;
  private final Disk holder;
  private final boolean isLocal;
  private final Map<Key, Hold> holds = new TreeMap<>();

  HeldTerms(Hash genesisHash, Disk mirrorDisk, Disk holder) throws IOException {
    this.genesisHash = genesisHash;
    this.mirrorDisk = mirrorDisk;
    this.holder = holder;
    this.isLocal = mirrorDisk.isLocal();
  }

  /** Holds the mirror's term at the opening, if it is free. */
  void tryToTake(Key key, Claim term) throws IOException {
    String name = nameOf(key, term);
    if (isLocal && hold(name) instanceof Closeable lock) {
      holds.put(key, new Hold(term, name, lock));
    }
  }

  /**
   * Holds the mirror's term for a superseded log, if all who have had the key are shown to be gone.
   * One of an earlier term may have drawn a claim that the log is about to take for its own.
   *
   * @param names those in the mirror's folder
   */
  boolean tryToInherit(Key key, Claim term, List<String> names) throws IOException {
    if (!isLocal || !names.contains(nameOf(key, term))) {
      return false;
    }
    String prefix = prefixOf(key);
    for (String name : names) {
      if (name.startsWith(prefix)) {
        try (Closeable lock = mirrorDisk.hold(name, holder)) {
          if (lock == null) {
            return false;
          }
        } catch (AccessDeniedException anotherUsers) {
          return false;
        }
      }
    }
    tryToTake(key, term);
    return holds.containsKey(key);
  }

  /** Whether it is known that this process has failed to get that term. */
  boolean lacks(Key key, Claim term) {
    return isLocal
        && !(holds.get(key) instanceof Hold hold && Claim.ORDER.compare(hold.term, term) == 0);
  }

  /** These logs are about to be written to the mirror. */
  void follow(List<SigningHistory.Entry> logs) throws IOException {
    boolean hasMoved = false;
    for (SigningHistory.Entry entry : logs) {
      if (entry.isAtWork() && lacks(entry.log().key(), entry.log().term().claim())) {
        moveTo(entry.log().key(), entry.log().term().claim());
        hasMoved = true;
      }
    }
    if (hasMoved) {
      mirrorDisk.syncFolder();
    }
  }

  private void moveTo(Key key, Claim term) throws IOException {
    String name = nameOf(key, term);
    Closeable lock = hold(name);
    if (lock == null) {
      mirrorDisk.delete(name); // Or the other's end would look like the end of both.
    }
    if (holds.put(key, new Hold(term, name, lock)) instanceof Hold last && last.lock != null) {
      try (Closeable _ = last.lock) {
        mirrorDisk.delete(last.name);
      }
    }
  }

  /** The log has not stayed trusted at the opening, before which the folder had these names. */
  void letGo(Key key, List<String> names) throws IOException {
    if (holds.remove(key) instanceof Hold hold) {
      try (Closeable _ = hold.lock) {
        if (!names.contains(hold.name)) {
          mirrorDisk.delete(hold.name);
        }
      }
    }
  }

  @Override
  public void close() throws IOException {
    for (Hold hold : holds.values()) {
      if (hold.lock != null) {
        hold.lock.close();
      }
    }
    holds.clear();
  }

  /** A command that root has run must not leave a trace that keeps the service from starting. */
  private @Nullable Closeable hold(String name) throws IOException {
    try {
      return mirrorDisk.hold(name, holder);
    } catch (AccessDeniedException anotherUsers) {
      mirrorDisk.delete(name);
      return mirrorDisk.hold(name, holder);
    }
  }

  private String nameOf(Key key, Claim term) {
    return prefixOf(key) + term.base() + "-" + Long.toHexString(term.run());
  }

  private String prefixOf(Key key) {
    return "term-" + Mirror.shortName(genesisHash) + "-" + key + "-";
  }
}
