package kestrel.txpool;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import kestrel.crypto.Hash;
import kestrel.execution.Validity;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.txpool.AcceptedTransaction.Ending;
import kestrel.txpool.AcceptedTransaction.Obstacle;
import kestrel.txpool.SavedTransaction.Claim;
import org.jspecify.annotations.Nullable;

/**
 * Every transaction that this node has accepted from a client, until its nonce is used in a
 * finalized block (R5). The pool may evict any of them, and {@link Resubmitter} then offers it
 * again. Nothing is evicted from here, so a client is refused once {@link AcceptedRoom} has no
 * place for it.
 *
 * <p>The pool's lock guards it.
 */
final class AcceptedTransactions {
  /** The program's reasons that a transfer to the sender would cure (R1.1). */
  private static final Set<String> LACK_OF_FUNDS = Set.of("account", "fee");

  private final AcceptedRoom room;
  private final Map<Hash, AcceptedTransaction> byHash = new LinkedHashMap<>();
  private final Map<Claim, List<AcceptedTransaction>> byClaim = new HashMap<>();

  /** Those with no claim, about which the program has not been asked at this head. */
  private final Set<AcceptedTransaction> unexamined = new LinkedHashSet<>();

  /** Those with no claim that it has refused at this head. The next block may fund them. */
  private final Set<AcceptedTransaction> refusedUnclaimed = new LinkedHashSet<>();

  /** Those that were kept or let go since the journal last asked. */
  private final Set<Hash> unsaved = new LinkedHashSet<>();

  /** By the block of their ending, which is not yet final. */
  private final Map<Hash, List<AcceptedTransaction>> byBlock = new HashMap<>();

  private long finalizedNumber;
  private long finalizedSlot;
  private long contestedSlot;
  private long bytes;
  private long upsets;

  AcceptedTransactions(PoolLimits limits, Header finalized) {
    this.room = new AcceptedRoom(limits);
    this.finalizedNumber = finalized.number();
    this.finalizedSlot = finalized.slot();
  }

  @Nullable AcceptedTransaction get(Hash transaction) {
    return byHash.get(transaction);
  }

  /** Oldest first. */
  List<AcceptedTransaction> entries() {
    return List.copyOf(byHash.values());
  }

  long bytes() {
    return bytes;
  }

  long finalizedNumber() {
    return finalizedNumber;
  }

  long finalizedSlot() {
    return finalizedSlot;
  }

  /** Of those with this claim that a child of the head might hold, the likeliest to run. */
  @Nullable AcceptedTransaction claimant(Claim claim, Header head) {
    return byClaim.getOrDefault(claim, List.of()).stream()
        .filter(entry -> !entry.isReplaced && !entry.hasExpiredAt(head.number()))
        .reduce((older, newer) -> older.isDead ? newer : older)
        .orElse(null);
  }

  /** Whether one with this claim has expired at the head, but could run on another fork (R1.1). */
  boolean hasExpiredOnlyAtHead(Claim claim, Header head) {
    return byClaim.getOrDefault(claim, List.of()).stream()
        .filter(entry -> !entry.isReplaced)
        .anyMatch(
            entry -> entry.hasExpiredAt(head.number()) && !entry.hasExpiredAt(finalizedNumber));
  }

  List<AcceptedTransaction> unexamined() {
    return List.copyOf(unexamined);
  }

  /** Whether sending it again is no error, whatever the pool and the program say of it now (R2). */
  boolean isPromised(Hash transaction) {
    return get(transaction) instanceof AcceptedTransaction entry
        && !entry.isReplaced
        && !entry.mayBeFinal;
  }

  boolean hasUnsaved() {
    return !unsaved.isEmpty();
  }

  UnsavedChanges takeUnsaved() {
    UnsavedChanges changes = new UnsavedChanges(new ArrayList<>(), new ArrayList<>());
    for (Hash hash : unsaved) {
      if (get(hash) instanceof AcceptedTransaction entry && !entry.isReplaced) {
        changes.kept().add(entry.saved());
      } else {
        changes.letGo().add(hash);
      }
    }
    unsaved.clear();
    return changes;
  }

  /** For the reserves, of which replacements use none, since one fee buys dozens of them. */
  long depthOf(Claim claim, long accountNonce) {
    return byClaim.containsKey(claim) ? AcceptedRoom.NO_RESERVE : claim.nonce() - accountNonce;
  }

  /** Those that may wait for ever would otherwise grow without end, as they vacate (R5.1). */
  boolean refusesAsLasting(Transaction transaction, long lastBlock, long depth, Header head) {
    return room.isOverfull()
        && depth != 0
        && get(transaction.hash()) == null
        && Long.compareUnsigned(lastBlock, head.number() + AcceptedTransaction.LIFETIME_BLOCKS) > 0;
  }

  /** A block of this slot or before, which is off the head's chain, may have begun an era. */
  void contest(long slot) {
    contestedSlot = Math.max(contestedSlot, slot);
  }

  /** Whether a dead transaction may come back to life, since such a block can still win (R1.1). */
  boolean isContested() {
    return finalizedSlot < contestedSlot;
  }

  /** Where the transaction is kept, or can be. Null if there is no room. */
  AcceptedRoom.@Nullable Place placeFor(
      Transaction transaction, long depth, String address, boolean isBehindGap) {
    if (get(transaction.hash()) instanceof AcceptedTransaction entry) {
      return entry.isReplaced && entry.isRevived ? null : entry.place;
    }
    return room.find(transaction, address, depth, isBehindGap);
  }

  AcceptedTransaction keep(Transaction transaction, AcceptedRoom.Place place) {
    AcceptedTransaction entry = byHash.get(transaction.hash());
    if (entry == null) {
      entry = add(transaction, place);
      unsaved.add(transaction.hash());
    } else if (entry.isReplaced) {
      entry.isReplaced = false;
      entry.isRevived = true;
      entry.meet(Obstacle.NONE);
      unsaved.add(transaction.hash());
    }
    return entry;
  }

  void restore(SavedTransaction saved) {
    AcceptedTransaction entry = add(saved.transaction(), room.forRestored(saved.transaction()));
    entry.mayBeFinal = true;
    entry.lastBlock = saved.lastBlock();
    entry.bid = saved.bid();
    if (saved.claim() instanceof Claim claim) {
      setClaim(entry, claim);
    } else {
      unexamined.add(entry);
    }
  }

  /** A reorg or an upgrade may have killed any of them. */
  void suspectAll() {
    upsets++;
  }

  /** Whether only the program can say if it holds its nonce. */
  boolean isSuspect(AcceptedTransaction entry) {
    return entry.isDead || entry.examinedAfterUpsets < upsets;
  }

  /** The program has been asked about it at the head. */
  void examined(AcceptedTransaction entry, Validity validity) {
    unexamined.remove(entry);
    entry.isDead =
        validity instanceof Validity.Refused(String reason) && !LACK_OF_FUNDS.contains(reason);
    entry.examinedAfterUpsets = upsets;
    if (validity instanceof Validity.Valid valid) {
      identified(entry, valid);
    } else if (isWaiting(entry)) {
      entry.meet(Obstacle.REFUSED);
      if (entry.claim == null) {
        refusedUnclaimed.add(entry);
      }
    }
  }

  /** The program has called it valid, at a block from which the pool has seen all that followed. */
  void identified(AcceptedTransaction entry, Validity.Valid valid) {
    if (isKept(entry)) {
      if (entry.claim == null) {
        entry.bid = new Bid(valid.priority(), List.of());
        // After a restart the program may refuse it, and so name no sender.
        unsaved.add(entry.transaction.hash());
      }
      setClaim(entry, new Claim(valid.sender(), valid.nonce()));
      entry.lastBlock = valid.lastBlock();
      entry.mayBeFinal = false;
      if (entry.obstacle == Obstacle.REFUSED) {
        entry.meet(Obstacle.NONE);
      }
    }
  }

  /** It has entered the pool, or has become ready there or stopped being so. */
  void pooled(PooledTransaction pooled) {
    if (get(pooled.transaction.hash()) instanceof AcceptedTransaction entry && isWaiting(entry)) {
      setClaim(entry, new Claim(pooled.sender, pooled.nonce));
      entry.lastBlock = pooled.lastBlock;
      entry.bid = pooled.bid;
      entry.isDead = false;
      entry.mayBeFinal = false;
      entry.meet(pooled.ready ? Obstacle.NONE : Obstacle.GAP);
      entry.tell(pooled.ready ? new TransactionStatus.Ready() : new TransactionStatus.Future());
    }
  }

  void replaced(Transaction transaction, TransactionStatus.Usurped status) {
    if (get(transaction.hash()) instanceof AcceptedTransaction entry) {
      entry.isReplaced = true;
      entry.meet(Obstacle.REPLACED);
      unsaved.add(transaction.hash());
      entry.tell(status);
    }
  }

  void enact(Block block) {
    unexamined.addAll(refusedUnclaimed);
    refusedUnclaimed.clear();
    for (Transaction transaction : block.body().transactions()) {
      if (get(transaction.hash()) instanceof AcceptedTransaction entry) {
        included(entry, block.header());
      }
    }
  }

  void included(AcceptedTransaction entry, Header block) {
    entry.mayBeFinal = false;
    unexamined.remove(entry);
    entry.tell(new TransactionStatus.InBlock(block.hash()));
    endWith(entry, block, new TransactionStatus.Finalized(block.hash()));
  }

  /**
   * The head's chain has used the transaction's nonce. Whoever watches it began when the nonce was
   * free, and no block since has held it, so a rival must have used the nonce.
   */
  void overtaken(Transaction transaction, Header head) {
    if (get(transaction.hash()) instanceof AcceptedTransaction entry && entry.ending == null) {
      endWith(entry, head, new TransactionStatus.Invalid());
    }
  }

  /** It needs no body, which may be gone if finality has ruled the block out. */
  void retract(Header block) {
    contest(block.slot());
    for (AcceptedTransaction entry : endingIn(block)) {
      if (entry.holder() != null) {
        entry.tell(new TransactionStatus.Retracted(block.hash()));
      }
      entry.ending = null;
      if (entry.claim == null) {
        unexamined.add(entry);
      }
    }
  }

  void finalized(Header block) {
    finalizedNumber = block.number();
    finalizedSlot = block.slot();
    for (AcceptedTransaction entry : endingIn(block)) {
      if (entry.ending instanceof Ending ending) {
        letGo(entry, ending.fate());
      }
    }
  }

  /** Lets go of one whose nonce is unused, which only the journal can keep from coming back. */
  void giveUp(AcceptedTransaction entry, TransactionStatus fate) {
    if (!entry.isReplaced) {
      unsaved.add(entry.transaction.hash());
    }
    letGo(entry, fate);
  }

  private void letGo(AcceptedTransaction entry, TransactionStatus fate) {
    byHash.remove(entry.transaction.hash());
    clearClaim(entry);
    entry.place.release();
    if (fate instanceof TransactionStatus.Finalized && entry.earnsCredit) {
      entry.place.earnCredit();
    }
    bytes -= entry.transaction.encodedLength();
    entry.tell(fate);
  }

  /** Whether it is still kept and wanted, and its nonce is not known to be used. */
  boolean isWaiting(AcceptedTransaction entry) {
    return entry.ending == null && !entry.isReplaced && isKept(entry);
  }

  private boolean isKept(AcceptedTransaction entry) {
    return get(entry.transaction.hash()) == entry;
  }

  private AcceptedTransaction add(Transaction transaction, AcceptedRoom.Place place) {
    AcceptedTransaction entry = new AcceptedTransaction(transaction, place);
    byHash.put(transaction.hash(), entry);
    place.take();
    bytes += transaction.encodedLength();
    return entry;
  }

  private void setClaim(AcceptedTransaction entry, Claim claim) {
    if (!claim.equals(entry.claim)) {
      clearClaim(entry);
      entry.claim = claim;
      byClaim.computeIfAbsent(claim, _ -> new ArrayList<>(1)).add(entry);
    }
  }

  private void clearClaim(AcceptedTransaction entry) {
    unexamined.remove(entry);
    refusedUnclaimed.remove(entry);
    if (byClaim.get(entry.claim) instanceof List<AcceptedTransaction> rivals) {
      rivals.remove(entry);
      if (rivals.isEmpty()) {
        byClaim.remove(entry.claim);
      }
    }
  }

  private void endWith(AcceptedTransaction entry, Header block, TransactionStatus fate) {
    if (block.number() <= finalizedNumber) {
      letGo(entry, fate);
      return;
    }
    entry.meet(entry.isReplaced ? Obstacle.REPLACED : Obstacle.NONE);
    entry.ending = new Ending(block.hash(), fate);
    byBlock.computeIfAbsent(block.hash(), _ -> new ArrayList<>()).add(entry);
  }

  private List<AcceptedTransaction> endingIn(Header block) {
    List<AcceptedTransaction> entries = byBlock.remove(block.hash());
    return entries == null ? List.of() : entries.stream().distinct().filter(this::isKept).toList();
  }
}
