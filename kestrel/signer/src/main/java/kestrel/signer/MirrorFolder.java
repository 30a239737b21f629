package kestrel.signer;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import kestrel.crypto.Hash;
import kestrel.files.Disk;
import kestrel.files.RecordFile;

/**
 * The files of a mirror (S10), which processes on several machines may write at once, with no lock.
 *
 * <p>Each process writes only a file of its own, whose name nobody else ever has. A copy of a data
 * folder has all that the original has, so the name is drawn at each opening.
 *
 * <p>So that files do not pile up, a snapshot <em>takes over</em> the others of its list of keys:
 * it renames them, reads them, and deletes them once it is durable itself. A process that appends
 * looks afterwards whether its file still has its name. If so, any rename comes later, and the
 * snapshot will have the change. If not, the process writes a snapshot itself.
 */
final class MirrorFolder {
  private static final String SUFFIX = ".mirror";
  private static final String DAMAGED = ".damaged";

  /** A file that is listed and yet absent so often is a broken link, and no lost race. */
  private static final int MAX_TRIES = 1000;

  /**
   * A file as it was read.
   *
   * @param isOfTheseKeys whether it was written for exactly this process's list of keys
   */
  record Source(String name, boolean isOfTheseKeys, RecordFile.Contents contents) {}

  private final Disk disk;
  private final String chain;
  private final String keyList;
  private final String ownName;
  private final RecordFile own;

  MirrorFolder(Disk disk, Hash genesisHash, Hash keysHash) {
    this.disk = disk;
    this.chain = shortName(genesisHash) + "-";
    this.keyList = chain + shortName(keysHash);
    this.ownName = freshName();
    this.own = new RecordFile(disk, ownName);
  }

  /**
   * All of this chain's files. It begins again if one is taken over meanwhile.
   *
   * @throws IOException if one cannot be read, which is no reason to take it for damaged (S1)
   */
  List<Source> read() throws IOException {
    for (int tries = 1; ; tries++) {
      List<String> names = names();
      try {
        List<Source> sources = sources(names);
        if (names.equals(names())) {
          return sources;
        }
      } catch (IOException e) {
        // A network's file system has an error of its own for a file that another has deleted.
        boolean hasGone = e instanceof NoSuchFileException || !names.equals(names());
        if (!hasGone || tries >= MAX_TRIES) {
          throw e;
        }
      }
    }
  }

  private List<Source> sources(List<String> names) throws IOException {
    List<Source> sources = new ArrayList<>();
    for (String name : names) {
      try {
        sources.add(source(name));
      } catch (AccessDeniedException e) {
        // Other users' nodes may share the folder, with keys of their own.
        if (isOfTheseKeys(name)) {
          throw e;
        }
      }
    }
    return sources;
  }

  /** Makes the change durable, and says whether it did. If not, a snapshot must take its place. */
  boolean append(byte[] change) throws IOException {
    try {
      return own.appendIfRoom(change) && writersNames().equals(List.of(ownName));
    } catch (IOException e) {
      List<String> names = writersNames();
      if (names.isEmpty() || names.contains(ownName)) {
        throw e;
      }
      return false;
    }
  }

  /** Makes a snapshot from all that the files hold. */
  interface Snapshot {
    byte[] of(List<Source> sources);
  }

  /** Writes a snapshot, which takes over the other files of this list of keys. */
  void rewrite(Snapshot snapshot) throws IOException {
    List<String> taken = new ArrayList<>();
    for (String name : names()) {
      if (mayTakeOver(name)) {
        String renamed = freshName();
        try {
          disk.rename(name, renamed);
          taken.add(renamed);
        } catch (NoSuchFileException _) {
          // Another process has taken it over. Its writer may since have written that name again.
        } catch (IOException e) {
          if (names().contains(name)) {
            throw e;
          }
        }
      }
    }
    List<Source> sources = read();
    own.rewrite(snapshot.of(sources));
    for (Source source : sources) {
      if (taken.contains(source.name())) {
        letGo(source);
      }
    }
    if (!taken.isEmpty()) {
      disk.syncFolder();
    }
  }

  /** What is left of a damaged file may be all that an operator has to go by. */
  private void letGo(Source taken) throws IOException {
    if (taken.contents().ending() != RecordFile.Ending.DAMAGED) {
      disk.delete(taken.name());
      return;
    }
    try {
      disk.rename(taken.name(), taken.name() + DAMAGED);
    } catch (NoSuchFileException _) {
      // Another process has taken it over in turn.
    }
  }

  void deleteOwn() throws IOException {
    if (names().contains(ownName)) {
      disk.delete(ownName);
      disk.syncFolder();
    }
  }

  /**
   * Up to release 0.2.0, all processes with these keys wrote one file. One of them may still be at
   * work, and would stop without it. So that file stays as it is, unless it is damaged.
   */
  boolean isCommonFile(String name) {
    return name.equals(keyList + SUFFIX);
  }

  private boolean mayTakeOver(String name) throws IOException {
    if (!isCommonFile(name)) {
      return isOfAWriter(name) && !name.equals(ownName);
    }
    try {
      return !Mirror.isReadable(source(name));
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  private Source source(String name) throws IOException {
    if (new RecordFile(disk, name).read() instanceof RecordFile.Contents contents) {
      return new Source(name, isOfTheseKeys(name), contents);
    }
    throw new NoSuchFileException(disk + "/" + name);
  }

  private boolean isOfTheseKeys(String name) {
    return isCommonFile(name) || isOfAWriter(name);
  }

  /** A listing, since a network's file system may answer for a single name from its cache. */
  private List<String> names() throws IOException {
    return disk.names().stream()
        .filter(name -> name.startsWith(chain) && name.endsWith(SUFFIX))
        .toList();
  }

  private List<String> writersNames() throws IOException {
    return names().stream().filter(this::isOfAWriter).toList();
  }

  private boolean isOfAWriter(String name) {
    return name.startsWith(keyList + "-");
  }

  private String freshName() {
    return keyList + "-" + disk.uniqueWord() + SUFFIX;
  }

  private static String shortName(Hash hash) {
    return hash.toString().substring(2, 26);
  }
}
