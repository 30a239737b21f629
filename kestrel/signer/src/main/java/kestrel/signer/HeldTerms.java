package kestrel.signer;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.protocol.signing.Claim;
import kestrel.protocol.signing.SigningLog;
import kestrel.protocol.signing.Term;
import org.jspecify.annotations.Nullable;

/**
 * S10.1: the locks by which a process shows, in a local mirror, that it is at work on a key's term.
 * Each is on an empty file, which stays as the trace when the process ends.
 */
final class HeldTerms implements Closeable {
  /** The lock is null if another process had the term first. */
  private record Hold(Claim term, String name, Disk.@Nullable Lock lock) {}

  private static final String NOTE = "noted-";

  private final Hash genesisHash;
  private final Disk mirrorDisk;
  private final Disk holder;
  private final boolean isLocal;
  private final Map<Key, Hold> holds = new TreeMap<>();

  /** An empty file is named after each, so that a claim by an earlier version shows. */
  private final Map<Key, Term> noted = new TreeMap<>();

  HeldTerms(Hash genesisHash, Disk mirrorDisk, Disk holder) throws IOException {
    this.genesisHash = genesisHash;
    this.mirrorDisk = mirrorDisk;
    this.holder = holder;
    this.isLocal = mirrorDisk.isLocal();
  }

  /** Holds the mirror's term at the opening, if it is free. */
  void tryToTake(Key key, Claim term) throws IOException {
    String name = nameOf(key, term);
    if (isLocal && mirrorDisk.hold(name, holder) instanceof Disk.Lock lock) {
      holds.put(key, new Hold(term, name, lock));
    }
  }

  /**
   * Holds the mirror's term for a superseded log, if all who have had the key are shown to be gone.
   * One of an earlier term may have drawn a claim that the log is about to take for its own.
   *
   * @param names those in the mirror's folder
   */
  boolean tryToInherit(Key key, Term mirrors, List<String> names) throws IOException {
    Claim term = mirrors.claim();
    if (!isLocal || !names.contains(nameOf(key, term)) || !names.contains(noteOf(key, mirrors))) {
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
    List<SigningLog> changed =
        logs.stream()
            .filter(SigningHistory.Entry::isAtWork)
            .map(SigningHistory.Entry::log)
            .filter(log -> isLocal && !log.term().equals(noted.get(log.key())))
            .toList();
    if (changed.isEmpty()) {
      return;
    }
    List<String> names = mirrorDisk.names();
    for (SigningLog log : changed) {
      if (lacks(log.key(), log.term().claim())) {
        moveTo(log.key(), log.term().claim());
      }
      note(log.key(), log.term(), names);
    }
    mirrorDisk.syncFolder();
  }

  /** These logs have been written. In a copy of the mirror, another folder may have inherited. */
  void confirm(List<SigningHistory.Entry> logs) throws IOException {
    for (SigningHistory.Entry entry : logs) {
      if (holds.get(entry.log().key()) instanceof Hold hold
          && hold.lock != null
          && !hold.lock.isInPlace()) {
        throw new IOException(mirrorDisk + " has been replaced while this process ran; restart it");
      }
    }
  }

  private void note(Key key, Term term, List<String> names) throws IOException {
    String prefix = NOTE + prefixOf(key);
    String note = noteOf(key, term);
    for (String name : names) {
      if (name.startsWith(prefix) && !name.equals(note)) {
        mirrorDisk.delete(name);
      }
    }
    try (Closeable _ = mirrorDisk.hold(note, holder)) {
      noted.put(key, term);
    }
  }

  private void moveTo(Key key, Claim term) throws IOException {
    String name = nameOf(key, term);
    Disk.Lock lock = mirrorDisk.hold(name, holder);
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

  private String nameOf(Key key, Claim term) {
    return prefixOf(key) + term.base() + "-" + Long.toHexString(term.run());
  }

  private String noteOf(Key key, Term term) {
    byte[] claims =
        new ScaleWriter().put(term.claim()).list(term.later(), ScaleWriter::put).toBytes();
    return NOTE + prefixOf(key) + Mirror.shortName(Hash.of(claims));
  }

  private String prefixOf(Key key) {
    return "term-" + Mirror.shortName(genesisHash) + "-" + key + "-";
  }
}
