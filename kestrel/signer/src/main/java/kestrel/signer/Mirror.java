package kestrel.signer;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.Encodable;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.protocol.signing.Claim;
import kestrel.protocol.signing.SigningLog;
import org.jspecify.annotations.Nullable;

/**
 * S10: a whole copy of each key's log, kept outside the data folder.
 *
 * <p>Many nodes may share the folder. Each writes one file, named after its chain and its keys, so
 * that a batch is one sync; and reads them all, so that adding a key does not lose the others'.
 *
 * <p>A standby may even share the file. So a write only adds, and a copy that is behind has no say
 * in whether the key is trusted.
 */
final class Mirror {
  private static final String SUFFIX = ".mirror";

  private static final Comparator<SigningLog> PROGRESS =
      Comparator.<SigningLog, Claim>comparing(log -> log.term().claim(), Claim.ORDER)
          .thenComparing(SigningLog::reached);

  /**
   * One record of a file.
   *
   * @param generation counts the rewrites of this chain's files. Trust comes and goes, so of
   *     several files with one key, only the latest can tell it
   */
  private record Change(long generation, SigningHistory history) implements Encodable {
    static Change read(ScaleReader in) {
      return new Change(in.u64(), Migrations.readHistory(in));
    }

    @Override
    public void write(ScaleWriter out) {
      out.u64(generation).put(history);
    }
  }

  private final Disk disk;
  private final Hash genesisHash;
  private final Collection<Key> keys;
  private final String name;
  private final RecordFile file;
  private final Map<Key, SigningHistory.Entry> copies = new TreeMap<>();
  private final List<RecordFile> unreadableFiles = new ArrayList<>();
  private long generation;
  private boolean isTorn;
  private boolean hasWritten;

  /** Whether its own file is unreadable. Another file's word on its keys may be out of date. */
  private boolean isDamaged;

  Mirror(Disk disk, Hash genesisHash, Collection<Key> keys) throws IOException {
    Hash keysHash =
        Hash.of(new ScaleWriter().list(new TreeSet<>(keys), ScaleWriter::key).toBytes());
    this.disk = disk;
    this.genesisHash = genesisHash;
    this.keys = keys;
    this.name = shortName(genesisHash) + "-" + shortName(keysHash) + SUFFIX;
    this.file = new RecordFile(disk, name);
    read();
  }

  private void read() throws IOException {
    copies.clear();
    unreadableFiles.clear();
    isDamaged = false;
    isTorn = false;
    String chain = shortName(genesisHash) + "-";
    List<Change> changes = new ArrayList<>();
    for (String other : disk.names()) {
      if (other.startsWith(chain) && other.endsWith(SUFFIX)) {
        RecordFile source = new RecordFile(disk, other);
        if (!load(source, changes)) {
          unreadableFiles.add(source);
          isDamaged |= other.equals(name);
        }
      }
    }
    changes.sort(Comparator.comparingLong(Change::generation));
    for (Change change : changes) {
      generation = change.generation() + 1;
      change.history().logs().stream()
          .filter(entry -> keys.contains(entry.log().key()))
          .forEach(entry -> copies.merge(entry.log().key(), entry, Mirror::followedBy));
    }
  }

  /**
   * All that could be read of the key's copy at the opening or the last {@link #rewrite}, or null.
   */
  SigningHistory.@Nullable Entry find(Key key) {
    return copies.get(key);
  }

  RecordFile file() {
    return file;
  }

  /** This chain's files that are damaged, or of an earlier format. */
  List<RecordFile> unreadableFiles() {
    return unreadableFiles;
  }

  boolean isDamaged() {
    return isDamaged;
  }

  /** Whether opening had to drop the last change of a file that has one of these keys. */
  boolean isTorn() {
    return isTorn;
  }

  /** Adds these logs to what the mirror holds now, and writes that as a snapshot. */
  void rewrite(Collection<SigningHistory.Entry> added) throws IOException {
    if (added.isEmpty()) {
      return;
    }
    while (!tryToRewrite(added)) {
      // Another process is at work on the file, and a slow disk might never get ahead of it.
      if (file.read() instanceof RecordFile.Contents now
          && now.ending() == RecordFile.Ending.WHOLE) {
        file.append(encode(List.copyOf(added)));
        disk.syncFolder();
        break;
      }
    }
    hasWritten = true;
  }

  private boolean tryToRewrite(Collection<SigningHistory.Entry> added) throws IOException {
    byte[] before = file.bytesIfReadable();
    read();
    if (isDamaged) {
      copies.replaceAll(
          (_, copy) -> new SigningHistory.Entry(copy.log().withTrust(false), copy.retired()));
    }
    added.forEach(entry -> copies.merge(entry.log().key(), entry, Mirror::followedBy));
    return file.rewriteShared(before, encode(List.copyOf(copies.values())));
  }

  /**
   * @param all what a snapshot would have to add, these changes included
   */
  void append(List<SigningHistory.Entry> changed, Supplier<List<SigningHistory.Entry>> all)
      throws IOException {
    if (!hasWritten || !file.appendIfRoom(encode(changed))) {
      rewrite(all.get());
    }
  }

  private boolean load(RecordFile source, List<Change> changes) {
    try {
      RecordFile.Contents contents = source.read();
      if (contents == null) {
        return false;
      }
      long latest = 0;
      for (byte[] record : contents.records()) {
        Change change = ScaleReader.decode(record, Change::read);
        // An earlier process may have appended to a later one's snapshot.
        latest = Math.max(latest, change.generation());
        changes.add(new Change(latest, change.history()));
        isTorn |=
            contents.ending() == RecordFile.Ending.TORN
                && change.history().logs().stream()
                    .anyMatch(each -> keys.contains(each.log().key()));
      }
      return contents.ending() != RecordFile.Ending.DAMAGED;
    } catch (IOException | DecodeException unreadable) {
      return false;
    }
  }

  private static SigningHistory.Entry followedBy(
      SigningHistory.Entry earlier, SigningHistory.Entry later) {
    SigningLog both = later.log().joining(earlier.log());
    SigningHistory.Entry further =
        PROGRESS.compare(earlier.log(), later.log()) > 0 ? earlier : later;
    return new SigningHistory.Entry(both.withTrust(further.log().trusted()), further.retired());
  }

  private byte[] encode(List<SigningHistory.Entry> entries) {
    return new Change(generation, new SigningHistory(genesisHash, entries)).encode();
  }

  private static String shortName(Hash hash) {
    return hash.toString().substring(2, 26);
  }
}
