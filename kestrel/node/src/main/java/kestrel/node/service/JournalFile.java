package kestrel.node.service;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import kestrel.protocol.LocalFault;
import kestrel.protocol.OperatorError;
import kestrel.protocol.block.Transaction;
import kestrel.signer.Disk;
import kestrel.txpool.SavedTransaction;
import kestrel.txpool.UnsavedChanges;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** The file of accepted transactions (R5). Each write is durable when it returns. */
public record JournalFile(Disk disk) implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(JournalFile.class);
  private static final String FILE = "journal";
  private static final String NEXT_FILE = "journal.new";
  private static final String DAMAGED_FILE = "journal.damaged";

  /** Keeps other processes out until it is closed. */
  public static JournalFile lock(Disk disk) throws IOException {
    if (!disk.lock()) {
      throw new OperatorError(disk + " is in use. Stop the node first.");
    }
    return new JournalFile(disk);
  }

  /** Oldest first. Some may be final by now. */
  public List<Transaction> transactions() {
    return read().stream().map(SavedTransaction::transaction).toList();
  }

  /** Adds what another client had accepted (R5.2). The file may end in a torn record. */
  public void takeOver(List<Transaction> transactions) throws IOException {
    Map<Transaction, SavedTransaction> all = new LinkedHashMap<>();
    read().forEach(saved -> all.put(saved.transaction(), saved));
    transactions.forEach(each -> all.putIfAbsent(each, SavedTransaction.unclaimed(each)));
    replace(List.copyOf(all.values()));
  }

  /** A file that cannot be read stops the node, which would otherwise write over it. */
  List<SavedTransaction> read() {
    try {
      byte[] bytes = disk.read(FILE) instanceof byte[] all ? all : new byte[0];
      JournalFormat.Contents contents = JournalFormat.decode(bytes);
      if (contents.damage() != JournalFormat.Damage.NONE) {
        disk.write(DAMAGED_FILE, bytes);
        report(contents);
      }
      return contents.kept();
    } catch (IOException e) {
      throw new LocalFault("cannot read clients' transactions in " + disk + ": " + e, e);
    }
  }

  private void report(JournalFormat.Contents contents) {
    boolean isAtEnd = contents.damage() == JournalFormat.Damage.AT_THE_END;
    log.atLevel(isAtEnd ? Level.WARN : Level.ERROR)
        .log(
            "The journal of clients' transactions in {} {}. The {} that are intact are kept, and"
                + " the file is copied to {}. If one that was accepted is missing, its sender must"
                + " submit the same bytes again.",
            disk,
            isAtEnd
                ? "ends in a broken record, as after a power cut"
                : "is damaged: check the disk",
            contents.kept().size(),
            DAMAGED_FILE);
  }

  void append(UnsavedChanges changes) throws IOException {
    if (!changes.kept().isEmpty() || !changes.letGo().isEmpty()) {
      disk.append(FILE, JournalFormat.encode(changes.kept(), changes.letGo()));
      disk.sync(FILE);
    }
  }

  void replace(List<SavedTransaction> transactions) throws IOException {
    disk.write(NEXT_FILE, JournalFormat.encode(transactions, List.of()));
    disk.sync(NEXT_FILE);
    disk.rename(NEXT_FILE, FILE);
    disk.syncFolder();
  }

  @Override
  public void close() throws IOException {
    disk.close();
  }
}
