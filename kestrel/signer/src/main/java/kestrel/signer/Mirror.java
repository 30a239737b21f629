package kestrel.signer;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.Encodable;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.protocol.signing.SigningLog;
import org.jspecify.annotations.Nullable;

/**
 * S10: a whole copy of each key's log, kept outside the data folder.
 *
 * <p>Many nodes may share the folder. Each writes one file, named after its chain and its keys, so
 * that a batch is one sync; and reads them all, so that adding a key does not lose the others'.
 */
final class Mirror {
  private static final String SUFFIX = ".mirror";

  /**
   * One record of a file.
   *
   * @param generation counts the processes that have opened the folder. Trust comes and goes, so of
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

  private final Hash genesisHash;
  private final RecordFile file;
  private final Map<Key, SigningHistory.Entry> copies = new TreeMap<>();
  private final List<RecordFile> unreadableFiles = new ArrayList<>();
  private long generation;
  private boolean isTorn;

  /** Whether its own file is unreadable. Another file's word on its keys may be out of date. */
  private boolean isDamaged;

  Mirror(Disk disk, Hash genesisHash, Collection<Key> keys) throws IOException {
    String chain = shortName(genesisHash) + "-";
    Hash keysHash =
        Hash.of(new ScaleWriter().list(new TreeSet<>(keys), ScaleWriter::key).toBytes());
    String name = chain + shortName(keysHash) + SUFFIX;
    this.genesisHash = genesisHash;
    this.file = new RecordFile(disk, name);
    List<Change> changes = new ArrayList<>();
    for (String other : disk.names()) {
      if (other.startsWith(chain) && other.endsWith(SUFFIX)) {
        RecordFile source = new RecordFile(disk, other);
        if (!load(source, keys, changes)) {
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

  /** All that could be read of the key's copy when the mirror was opened, or null. */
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

  /** The logs must have taken up all that the mirror held. */
  void rewrite(List<SigningHistory.Entry> all) throws IOException {
    file.rewrite(encode(all));
  }

  void append(List<SigningHistory.Entry> changed, List<SigningHistory.Entry> all)
      throws IOException {
    file.append(encode(changed), () -> encode(all));
  }

  private boolean load(RecordFile source, Collection<Key> keys, List<Change> changes) {
    try {
      RecordFile.Contents contents = source.read();
      if (contents == null) {
        return false;
      }
      for (byte[] record : contents.records()) {
        Change change = ScaleReader.decode(record, Change::read);
        changes.add(change);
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
    return new SigningHistory.Entry(both, later.retired());
  }

  private byte[] encode(List<SigningHistory.Entry> entries) {
    return new Change(generation, new SigningHistory(genesisHash, entries)).encode();
  }

  private static String shortName(Hash hash) {
    return hash.toString().substring(2, 26);
  }
}
