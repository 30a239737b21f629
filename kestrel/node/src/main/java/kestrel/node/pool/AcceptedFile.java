package kestrel.node.pool;

import static java.util.stream.Collectors.toSet;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import kestrel.accepted.SavedTransaction;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.files.Disk;
import kestrel.files.Existence;
import kestrel.files.RecordFile;
import kestrel.protocol.LocalFault;
import kestrel.protocol.OperatorError;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * The file of accepted transactions (R5), and a copy of it, so that damage to either costs nothing
 * and a cut of either shows. Each write is durable in both when it returns. Stamps end the write
 * that they stand for, so no cut takes a transaction and leaves its stamp.
 */
public record AcceptedFile(Disk disk) implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(AcceptedFile.class);
  private static final String FILE = "journal";
  private static final String COPY = "journal.copy";
  private static final List<String> BOTH = List.of(FILE, COPY);
  private static final String HEIR_OF = "heir-of";
  private static final String NEXT = ".new";
  private static final String DAMAGED = ".damaged";

  /** A file can outgrow the largest array, so it is read and written in pieces. */
  private static final int PIECE_BYTES = 1 << 20;

  /**
   * @param kept oldest first
   * @param stamps all that was saved before these is there (R5.4)
   */
  public record Contents(List<SavedTransaction> kept, List<Long> stamps) {
    /** The lines of an export (R5.2). Some may be final by now. */
    public Stream<String> lines() {
      return kept.stream().map(SavedTransaction::toLine);
    }
  }

  /** Keeps other processes out until it is closed. */
  public static AcceptedFile lock(Disk disk) throws IOException {
    if (!disk.lock()) {
      throw new OperatorError(disk + " is in use. Stop the node first.");
    }
    return new AcceptedFile(disk);
  }

  /** Whether a node, or an import, has saved anything in this folder. */
  public static boolean isIn(Path folder) throws IOException {
    return Existence.isThere(folder.resolve(FILE)) || Existence.isThere(folder.resolve(COPY));
  }

  /** The identities whose copies were imported (R5.2). If that is damaged, peers only wait. */
  public List<Key> heirOf() throws IOException {
    RecordFile.Contents contents = new RecordFile(disk, HEIR_OF).read();
    return contents == null || contents.records().isEmpty()
        ? List.of()
        : ScaleReader.decode(contents.records().getFirst(), in -> in.list(ScaleReader::key));
  }

  /** Adds what another client had accepted (R5.2), and says how many lines that was. */
  public int takeOver(Stream<String> lines, String source, ExportedNames names) throws IOException {
    List<SavedTransaction> given = lines.map(line -> names.addTo(parse(line, source))).toList();
    Map<Transaction, SavedTransaction> all = new LinkedHashMap<>();
    Contents before = read();
    Stream.concat(before.kept.stream(), given.stream())
        .forEach(each -> all.merge(each.transaction(), each, AcceptedFormat::combine));
    replace(List.copyOf(all.values()), before.stamps);
    Set<Hash> hashes = given.stream().map(each -> each.transaction().hash()).collect(toSet());
    // An heir's empty page ends a recall, so it must have all that those keepers had.
    if (!names.keepers().isEmpty() && hashes.equals(names.byTransaction().keySet())) {
      List<Key> keepers =
          Stream.concat(heirOf().stream(), names.keepers().stream()).distinct().toList();
      new RecordFile(disk, HEIR_OF)
          .rewrite(new ScaleWriter().list(keepers, ScaleWriter::key).toBytes());
    }
    return given.size();
  }

  private static SavedTransaction parse(String line, String source) {
    try {
      return SavedTransaction.parse(line.strip());
    } catch (DecodeException | IllegalArgumentException e) {
      throw new OperatorError(source + " has a line that is no transaction, so none was taken", e);
    }
  }

  /** A file that cannot be read stops the node, which would otherwise write over it. */
  public Contents read() {
    try {
      return read(disk.names().contains(COPY));
    } catch (IOException e) {
      throw new LocalFault("cannot read clients' transactions in " + disk + ": " + e, e);
    }
  }

  private Contents read(boolean hasCopy) throws IOException {
    if (!hasCopy && isFirstFormat()) {
      return readFirstFormat();
    }
    try (var file = new AcceptedFormat.Reader(disk.open(FILE));
        var copy = new AcceptedFormat.Reader(disk.open(COPY))) {
      List<SavedTransaction> kept = AcceptedFormat.merge(file, copy);
      inspect(FILE, file, copy.length);
      if (hasCopy) {
        inspect(COPY, copy, file.length);
      }
      return new Contents(
          kept, Stream.concat(file.stamps.stream(), copy.stamps.stream()).distinct().toList());
    }
  }

  private boolean isFirstFormat() throws IOException {
    try (InputStream in = disk.open(FILE)) {
      return AcceptedFormat.isFirstFormat(in.readNBytes(4));
    }
  }

  /** That format had no copy, and its writer held it in one array. The next save replaces it. */
  private Contents readFirstFormat() throws IOException {
    AtomicBoolean isTorn = new AtomicBoolean();
    List<SavedTransaction> kept;
    try (InputStream in = disk.open(FILE)) {
      kept =
          AcceptedFormat.decodeFirstFormat(
              new ScaleReader(in.readAllBytes()), () -> isTorn.set(true));
    }
    if (isTorn.get()) {
      report(FILE, false);
    }
    return new Contents(kept, List.of());
  }

  /** Reports a file if it is damaged, or shorter than the other. */
  private void inspect(String name, AcceptedFormat.Reader read, long otherLength)
      throws IOException {
    if (read.damage != AcceptedFormat.Damage.NONE || read.length < otherLength) {
      report(name, read.damage == AcceptedFormat.Damage.WITHIN);
    }
  }

  private void report(String name, boolean isWithin) throws IOException {
    disk.write(name + DAMAGED, new byte[0]);
    try (InputStream in = disk.open(name)) {
      for (byte[] piece = in.readNBytes(PIECE_BYTES);
          piece.length > 0;
          piece = in.readNBytes(PIECE_BYTES)) {
        disk.append(name + DAMAGED, piece);
      }
    }
    disk.sync(name + DAMAGED);
    log.atLevel(isWithin ? Level.ERROR : Level.WARN)
        .log(
            "The file {} of clients' transactions in {} {}, and is copied to {}. All that are"
                + " intact in either of {} are kept. If one that was accepted is missing, its"
                + " sender must submit the same bytes again.",
            name,
            disk,
            isWithin ? "is damaged: check the disk" : "is cut short, as after a power cut",
            name + DAMAGED,
            BOTH);
  }

  void append(List<SavedTransaction> transactions, List<Long> stamps) throws IOException {
    if (!transactions.isEmpty() || !stamps.isEmpty()) {
      appendDurably(transactions, stamps, "");
    }
  }

  void replace(List<SavedTransaction> transactions, List<Long> stamps) throws IOException {
    for (String name : BOTH) {
      disk.write(name + NEXT, new byte[0]);
    }
    appendDurably(transactions, stamps, NEXT);
    for (String name : BOTH) {
      disk.rename(name + NEXT, name);
    }
    disk.syncFolder();
  }

  private void appendDurably(List<SavedTransaction> transactions, List<Long> stamps, String suffix)
      throws IOException {
    ByteArrayOutputStream piece = new ByteArrayOutputStream();
    for (SavedTransaction transaction : transactions) {
      if (piece.size() >= PIECE_BYTES) {
        appendToBoth(piece.toByteArray(), suffix);
        piece.reset();
      }
      AcceptedFormat.encode(transaction, piece);
    }
    if (!stamps.isEmpty()) {
      AcceptedFormat.encodeStamps(stamps, piece);
    }
    appendToBoth(piece.toByteArray(), suffix);
    for (String name : BOTH) {
      disk.sync(name + suffix);
    }
  }

  private void appendToBoth(byte[] piece, String suffix) throws IOException {
    for (String name : BOTH) {
      disk.append(name + suffix, piece);
    }
  }

  @Override
  public void close() throws IOException {
    disk.close();
  }
}
