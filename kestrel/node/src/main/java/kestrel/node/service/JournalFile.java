package kestrel.node.service;

import java.io.IOException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import kestrel.protocol.LocalFault;
import kestrel.protocol.OperatorError;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.scale.DecodeException;
import kestrel.signer.Disk;
import kestrel.txpool.SavedTransaction;
import kestrel.txpool.UnsavedChanges;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * The file of accepted transactions (R5), and a copy of it, so that damage to either costs nothing
 * and a cut of either shows. Each write is durable in both when it returns.
 */
public record JournalFile(Disk disk) implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(JournalFile.class);
  private static final String FILE = "journal";
  private static final String COPY = "journal.copy";
  private static final List<String> BOTH = List.of(FILE, COPY);
  private static final String NEXT = ".new";
  private static final String DAMAGED = ".damaged";

  /** Keeps other processes out until it is closed. */
  public static JournalFile lock(Disk disk) throws IOException {
    if (!disk.lock()) {
      throw new OperatorError(disk + " is in use. Stop the node first.");
    }
    return new JournalFile(disk);
  }

  /** The lines of an export (R5.2), oldest first. Some may be final by now. */
  public List<String> lines() {
    return read().stream().map(SavedTransaction::toLine).toList();
  }

  /** Adds what another client had accepted (R5.2). The file may end in a torn record. */
  public void takeOver(List<String> lines, String source) throws IOException {
    List<SavedTransaction> transactions = lines.stream().map(line -> parse(line, source)).toList();
    Map<Transaction, SavedTransaction> all = new LinkedHashMap<>();
    read().forEach(saved -> all.put(saved.transaction(), saved));
    transactions.forEach(each ->
        all.merge(each.transaction(), each, (own, given) -> own.claim() == null ? given : own));
    replace(List.copyOf(all.values()));
  }

  private static SavedTransaction parse(String line, String source) {
    try {
      return SavedTransaction.parse(line.strip());
    } catch (DecodeException | IllegalArgumentException e) {
      throw new OperatorError(source + " has a line that is no transaction, so none was taken", e);
    }
  }

  /** A file that cannot be read stops the node, which would otherwise write over it. */
  List<SavedTransaction> read() {
    try {
      byte[] file = disk.read(FILE) instanceof byte[] all ? all : new byte[0];
      // Earlier versions wrote no copy.
      if (!(disk.read(COPY) instanceof byte[] copy) || Arrays.equals(file, copy)) {
        return inspect(FILE, file, file.length);
      }
      inspect(FILE, file, copy.length);
      inspect(COPY, copy, file.length);
      return JournalFormat.merge(file, copy);
    } catch (IOException e) {
      throw new LocalFault("cannot read clients' transactions in " + disk + ": " + e, e);
    }
  }

  /** Gives what one file holds, and reports it if it is damaged, or shorter than the other. */
  private List<SavedTransaction> inspect(String name, byte[] bytes, int otherLength)
      throws IOException {
    JournalFormat.Contents contents = JournalFormat.decode(bytes);
    if (contents.damage() != JournalFormat.Damage.NONE || bytes.length < otherLength) {
      disk.write(name + DAMAGED, bytes);
      boolean isWithin = contents.damage() == JournalFormat.Damage.WITHIN;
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
    return contents.kept();
  }

  void append(UnsavedChanges changes) throws IOException {
    if (changes.kept().isEmpty() && changes.letGo().isEmpty()) {
      return;
    }
    byte[] records = JournalFormat.encode(changes.kept(), changes.letGo());
    for (String name : BOTH) {
      disk.append(name, records);
    }
    for (String name : BOTH) {
      disk.sync(name);
    }
  }

  void replace(List<SavedTransaction> transactions) throws IOException {
    byte[] records = JournalFormat.encode(transactions, List.of());
    for (String name : BOTH) {
      disk.write(name + NEXT, records);
      disk.sync(name + NEXT);
    }
    for (String name : BOTH) {
      disk.rename(name + NEXT, name);
    }
    disk.syncFolder();
  }

  @Override
  public void close() throws IOException {
    disk.close();
  }
}
