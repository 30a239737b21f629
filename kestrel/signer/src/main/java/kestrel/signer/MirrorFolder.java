package kestrel.signer;

import java.io.IOException;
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

  /** All of this chain's files. It begins again if one is taken over meanwhile. */
  List<Source> read() throws IOException {
    while (true) {
      List<String> names = names();
      List<Source> sources = names.stream().map(this::source).toList();
      if (names.equals(names())) {
        return sources;
      }
    }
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
        } catch (IOException e) {
          if (names().contains(name)) {
            throw e;
          }
        }
      }
    }
    own.rewrite(snapshot.of(read()));
    for (String name : taken) {
      disk.delete(name);
    }
    if (!taken.isEmpty()) {
      disk.syncFolder();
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

  private boolean mayTakeOver(String name) {
    return isCommonFile(name)
        ? !Mirror.isReadable(source(name))
        : isOfAWriter(name) && !name.equals(ownName);
  }

  private Source source(String name) {
    RecordFile.Contents contents;
    try {
      contents = new RecordFile(disk, name).read();
    } catch (IOException unreadable) {
      contents = null;
    }
    return new Source(
        name,
        isCommonFile(name) || isOfAWriter(name),
        contents != null
            ? contents
            : new RecordFile.Contents(List.of(), RecordFile.Ending.DAMAGED));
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
