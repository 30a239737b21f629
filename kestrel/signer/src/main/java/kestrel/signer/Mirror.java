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
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.files.Disk;
import kestrel.files.RecordFile;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.Encodable;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.protocol.signing.Claim;
import kestrel.protocol.signing.SigningLog;
import kestrel.protocol.signing.Term;
import org.jspecify.annotations.Nullable;

/**
 * S10: a whole copy of each key's log, kept outside the data folder.
 *
 * <p>Many nodes may share the folder. Each writes one file ({@link MirrorFolder}), so that a batch
 * is one sync; and reads them all, so that adding a key does not lose the others'.
 *
 * <p>A standby may even have the same keys. So a write only adds, and a copy that is behind has no
 * say in whether the key is trusted.
 */
final class Mirror {
  private static final Comparator<SigningLog> PROGRESS =
      Comparator.comparing(SigningLog::reached)
          .thenComparing(log -> log.term().claim(), Claim.ORDER);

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

  private final MirrorFolder folder;
  private final Hash genesisHash;
  private final Collection<Key> keys;
  private final Map<Key, SigningHistory.Entry> copies = new TreeMap<>();
  private final List<MirrorFolder.Source> unreadableFiles = new ArrayList<>();
  private long generation;
  private boolean isTorn;
  private boolean hasWritten;

  /** Whether a file of its list of keys is unreadable. Another's word may be out of date. */
  private boolean isDamaged;

  Mirror(Disk disk, Hash genesisHash, Collection<Key> keys) throws IOException {
    Hash keysHash =
        Hash.of(new ScaleWriter().list(new TreeSet<>(keys), ScaleWriter::key).toBytes());
    this.folder = new MirrorFolder(disk, genesisHash, keysHash);
    this.genesisHash = genesisHash;
    this.keys = keys;
    load(folder.read());
  }

  private void load(List<MirrorFolder.Source> sources) {
    copies.clear();
    unreadableFiles.clear();
    isDamaged = false;
    isTorn = false;
    // The common file is never mended, so its torn end is news only until a snapshot follows it.
    boolean isCommonFileLatest =
        sources.stream().filter(MirrorFolder.Source::isOfTheseKeys).count() == 1;
    List<Change> changes = new ArrayList<>();
    for (MirrorFolder.Source source : sources) {
      List<Change> found = changesIn(source);
      changes.addAll(found);
      if (!isWhole(source, found)) {
        unreadableFiles.add(source);
        isDamaged |= source.isOfTheseKeys();
      }
      isTorn |=
          source.contents().ending() == RecordFile.Ending.TORN
              && (isCommonFileLatest || !folder.isCommonFile(source.name()))
              && found.stream().anyMatch(this::hasOneOfTheKeys);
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

  /** This chain's files that are damaged, or of an earlier format. */
  List<MirrorFolder.Source> unreadableFiles() {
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
    folder.rewrite(sources -> snapshot(sources, added));
    hasWritten = true;
  }

  /**
   * Deletes the file that this process wrote for fewer keys, if a snapshot now has all that it
   * held. Files would otherwise pile up, one for each key that is added.
   */
  void supersede(Mirror earlier) throws IOException {
    if (hasWritten) {
      earlier.folder.deleteOwn();
    }
  }

  private byte[] snapshot(
      List<MirrorFolder.Source> sources, Collection<SigningHistory.Entry> added) {
    load(sources);
    if (isDamaged) {
      copies.replaceAll(
          (_, copy) -> new SigningHistory.Entry(copy.log().withTrust(false), copy.retired()));
    }
    added.forEach(entry -> copies.merge(entry.log().key(), entry, Mirror::followedBy));
    return encode(List.copyOf(copies.values()));
  }

  /**
   * @param all what a snapshot would have to add, these changes included
   */
  void append(List<SigningHistory.Entry> changed, Supplier<List<SigningHistory.Entry>> all)
      throws IOException {
    if (!hasWritten || !folder.append(encode(changed))) {
      rewrite(all.get());
    }
  }

  static boolean isReadable(MirrorFolder.Source source) {
    return isWhole(source, changesIn(source));
  }

  private static boolean isWhole(MirrorFolder.Source source, List<Change> changes) {
    return source.contents().ending() != RecordFile.Ending.DAMAGED
        && changes.size() == source.contents().records().size();
  }

  /** Those before the first that is of another format. */
  private static List<Change> changesIn(MirrorFolder.Source source) {
    List<Change> changes = new ArrayList<>();
    long latest = 0;
    for (byte[] record : source.contents().records()) {
      try {
        Change change = ScaleReader.decode(record, Change::read);
        // In the common file, an earlier process may have appended to a later one's snapshot.
        latest = Math.max(latest, change.generation());
        changes.add(new Change(latest, change.history()));
      } catch (DecodeException unreadable) {
        break;
      }
    }
    return changes;
  }

  private boolean hasOneOfTheKeys(Change change) {
    return change.history().logs().stream().anyMatch(each -> keys.contains(each.log().key()));
  }

  private static SigningHistory.Entry followedBy(
      SigningHistory.Entry earlier, SigningHistory.Entry later) {
    SigningHistory.Entry further =
        PROGRESS.compare(earlier.log(), later.log()) > 0 ? earlier : later;
    // The further one's term may have fallen (S13.4).
    List<Claim> claims =
        Stream.of(earlier, later).flatMap(each -> each.log().term().later().stream()).toList();
    Term term = new Term(further.log().term().claim(), claims);
    SigningLog both = later.log().joining(earlier.log()).withTerm(term);
    return new SigningHistory.Entry(both.withTrust(further.log().trusted()), further.retired());
  }

  private byte[] encode(List<SigningHistory.Entry> entries) {
    return new Change(generation, new SigningHistory(genesisHash, entries)).encode();
  }
}
