package lab.load;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import kestrel.crypto.Hash;
import kestrel.protocol.block.Transaction;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** One transaction on its way to finality. */
public final class Ticket {
  /** Who said that the transaction was final, in which block, and when that was heard. */
  public record Notice(String node, Hash block, long atMillis) {}

  /**
   * Who said that the transaction can never be finalized, in which word, and when that was heard.
   */
  public record Failure(String node, String word, long atMillis) {}

  /** The word of a failure in which the wallet gave up at a refusal. */
  public static final String REFUSED = "refused";

  private final Transaction transaction;
  private final long intendedMillis;
  private final List<Watch> watches = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Watch> acceptance = new CompletableFuture<>();
  private final CompletableFuture<Boolean> taken = new CompletableFuture<>();
  private volatile @Nullable Notice notice;
  private volatile @Nullable Notice found;
  private volatile @Nullable Failure failure;

  Ticket(Transaction transaction, long intendedMillis) {
    this.transaction = transaction;
    this.intendedMillis = intendedMillis;
  }

  public Transaction transaction() {
    return transaction;
  }

  public long intendedMillis() {
    return intendedMillis;
  }

  public @Nullable Notice notice() {
    return notice;
  }

  public @Nullable Failure failure() {
    return failure;
  }

  public boolean hasEnded() {
    return notice != null || failure != null;
  }

  /** Whether the last that a node said is that its best chain holds the transaction. */
  public boolean isInBlock() {
    List<JsonNode> updates = watches.isEmpty() ? List.of() : watches.getLast().updates();
    return !updates.isEmpty() && updates.getLast().has("inBlock");
  }

  void fail(Failure heard) {
    failure = heard;
    taken.complete(false);
  }

  void accept(Watch watch) {
    acceptance.complete(watch);
    taken.complete(true);
  }

  /** Completes with true once a node has it, or with false once its wallet has given it up. */
  public CompletableFuture<Boolean> taken() {
    return taken;
  }

  public boolean wasGivenUp() {
    return failure instanceof Failure ended && ended.word().equals(REFUSED);
  }

  /** One for each time that it was submitted. */
  public List<Watch> watches() {
    return List.copyOf(watches);
  }

  /** Completes with the first watch that gets an update. */
  public CompletableFuture<Watch> acceptance() {
    return acceptance;
  }

  Watch watchAt(String node) {
    Watch watch = new Watch(node);
    watches.add(watch);
    return watch;
  }

  /** Where it was seen in the finalized chain, whatever its watch has said. */
  @Nullable Notice found() {
    return found;
  }

  void foundIn(Notice block) {
    found = block;
  }

  public Wait waited() {
    return new Wait(intendedMillis, notice);
  }

  synchronized void settle(Notice heard) {
    if (notice == null) {
      notice = heard;
    }
    taken.complete(true);
  }
}
