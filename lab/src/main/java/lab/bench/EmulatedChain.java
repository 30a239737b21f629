package lab.bench;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.random.RandomGenerator;
import kestrel.chain.BlockImporter;
import kestrel.chain.ImportResult;
import kestrel.crypto.Hash;
import kestrel.execution.BuildResult;
import kestrel.execution.ExecutionOptions;
import kestrel.execution.Verdict;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.vote.VoteKind;
import kestrel.protocol.wire.Announce;
import kestrel.store.Store;
import lab.bench.PaymentStream.Payment;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * The emulated members' chain. It builds each of their blocks a slot ahead, executes the node's,
 * and signs the votes for both.
 */
final class EmulatedChain implements Shelf {
  /** From a slot's start until its block reaches the node. */
  private static final long BLOCK_DELAY_NANOS = MILLISECONDS.toNanos(100);

  /** A payment that is so old has been offered to the node, and has reached the other authors. */
  private static final long GOSSIP_NANOS = MILLISECONDS.toNanos(150);

  /** A late block puts the next off, so that each has at least this much of a slot. */
  private static final double LEAST_SHARE_OF_SLOT = 0.9;

  /** What a lost turn left over is spread over the next blocks, so that all have about one size. */
  private static final double MOST_SLOTS_IN_A_BLOCK = 1.25;

  private static final long PATIENCE_NANOS = MINUTES.toNanos(3);
  private static final int BLOCKS_IN_MEMORY = 16;

  private final Emulation emulation;
  private final Committee committee;
  private final Timetable timetable;
  private final Conduct conduct;
  private final Store store;
  private final BlockImporter importer;
  private final RandomGenerator random;
  private final PaymentStream.Reader payments;
  private final Map<Hash, Payment> pending = new LinkedHashMap<>();
  private final List<Header> chain = new ArrayList<>();
  private final Map<Hash, Header> headers = new ConcurrentHashMap<>();
  private final Map<Hash, Block> recent = new ConcurrentHashMap<>();
  private final Turns turns = new Turns();
  private final Timings lateness = new Timings("emulation_late");
  private long slot;
  private long lastBlockNanos;
  private long transactions;

  EmulatedChain(Emulation emulation, Store store) {
    this.emulation = emulation;
    this.committee = emulation.committee();
    this.timetable = emulation.timetable();
    this.conduct = emulation.conduct();
    this.store = store;
    this.importer = new BlockImporter(store, ExecutionOptions.defaults());
    this.random = emulation.random("votes");
    this.payments = emulation.payments().new Reader();
    this.lastBlockNanos = timetable.originNanos();
    chain.add(store.genesis());
  }

  @Override
  public @Nullable Header header(Hash hash) {
    return headers.get(hash);
  }

  @Override
  public Block block(Hash hash) {
    return recent.get(hash) instanceof Block block
        ? block
        : requireNonNull(store.blocks().block(hash));
  }

  /**
   * Plays the measured slots, and goes on until the node has finalized them. It then shows the node
   * a block with a wrong root, for which one that really executes will not vote.
   */
  void run(Neighbours peers) throws InterruptedException {
    while (slot + 1 < timetable.endSlot()) {
      playSlot(peers);
    }
    playUntilFinalized(chain.getLast().number(), peers);
    while (committee.isNodes(committee.author(slot + 1))) {
      playSlot(peers);
    }
    slot++;
    Block trap = committee.sealWithWrongRoot(chain.getLast(), draft(List.of()));
    shelve(trap);
    peers.announce(Announce.inShort(trap), nextBlockNanos(), false);
    playUntilFinalized(chain.getLast().number() + 2, peers);
  }

  void report(ObjectNode report) {
    report.put("transactions_per_s", transactions / timetable.measuredSeconds());
    turns.report(report);
    lateness.summarize(report);
  }

  private void playUntilFinalized(long number, Neighbours peers) throws InterruptedException {
    for (long start = System.nanoTime(); conduct.finalizedNumber() < number; playSlot(peers)) {
      if (System.nanoTime() - start > PATIENCE_NANOS) {
        throw new IllegalStateException("the node did not finalize block " + number);
      }
    }
  }

  private void playSlot(Neighbours peers) throws InterruptedException {
    conduct.throwIfFailed();
    Timetable.sleepUntil(timetable.startOf(slot++));
    if (committee.isNodes(committee.author(slot))) {
      awaitNodesBlock(peers);
    } else {
      author(peers);
    }
  }

  private void author(Neighbours peers) throws InterruptedException {
    // Any that the node has made as a backup, or too late, must still be valid.
    while (conduct.nextAuthored(System.nanoTime()) instanceof Conduct.Authored stray) {
      execute(stray);
    }
    long plannedNanos = timetable.startOf(slot) + BLOCK_DELAY_NANOS;
    List<Transaction> due = pendingBy(plannedNanos - GOSSIP_NANOS);
    int most = (int) Math.ceil(MOST_SLOTS_IN_A_BLOCK * emulation.payments().inASlot());
    BuildResult.Draft draft = draft(due.subList(0, Math.min(due.size(), most)));
    Block block =
        importer.adopt(draft, committee.seal(draft.header().echoing(conduct.takeEchoes())));
    Announce announcement = Announce.inShort(block);
    lastBlockNanos = Math.max(nextBlockNanos(), System.nanoTime());
    if (timetable.isMeasured(slot) && !committee.isNodes(committee.author(slot - 1))) {
      lateness.add(Timings.millisBetween(plannedNanos, lastBlockNanos));
    }
    shelve(block);
    peers.announce(announcement, lastBlockNanos, true);
    extend(block, lastBlockNanos, timetable.slotNanos(), peers);
  }

  /**
   * Its round is shortened so as to end in time, or its lateness would count for the next block.
   */
  private void awaitNodesBlock(Neighbours peers) throws InterruptedException {
    long startNanos = timetable.startOf(slot);
    long endNanos = timetable.startOf(slot + 1);
    while (conduct.nextAuthored(endNanos) instanceof Conduct.Authored authored) {
      Header header = authored.header();
      Block block = execute(authored);
      if (block != null
          && header.slot() == slot
          && header.parentHash().equals(chain.getLast().hash())) {
        int offered = pendingBy(startNanos - GOSSIP_NANOS).size();
        pendingBy(System.nanoTime());
        long fromNanos = Math.max(nextBlockNanos(), System.nanoTime());
        long spanNanos = Math.max(0, endNanos + BLOCK_DELAY_NANOS - fromNanos);
        shelve(block);
        extend(block, fromNanos, spanNanos, peers);
        if (timetable.isMeasured(slot)) {
          turns.taken(
              Timings.millisBetween(startNanos, authored.announcedNanos()),
              block.body().size(),
              offered,
              pendingBy(startNanos - GOSSIP_NANOS).size());
        }
        return;
      }
    }
    if (timetable.isMeasured(slot)) {
      turns.missed();
    }
  }

  /** Throws unless the block is valid. Null if its parent is too old, or unknown, to tell. */
  private @Nullable Block execute(Conduct.Authored authored) {
    Body body = new Body(authored.entries().stream().map(this::transactionOf).toList());
    Block block = new Block(authored.header(), body);
    return switch (importer.importBlock(block)) {
      case ImportResult.Executed(Verdict.Valid _, var _) -> block;
      case ImportResult.Orphaned _ -> null;
      case ImportResult wrong ->
          throw new IllegalStateException(
              "the node's block " + block.header() + " is not valid: " + wrong);
    };
  }

  private Transaction transactionOf(Announce.Entry entry) {
    return switch (entry) {
      case Announce.Whole whole -> whole.transaction();
      case Announce.ShortId id
          when emulation.payments().find(id.value()) instanceof Transaction known ->
          known;
      case Announce.ShortId _ ->
          throw new IllegalStateException(
              "the node's block names a payment that nobody has sent lately");
    };
  }

  private void extend(Block block, long startNanos, long spanNanos, Neighbours peers) {
    BlockId id = block.header().id();
    Round round =
        new Round.Pace(committee.set(), startNanos, spanNanos, random)
            .of(
                block.header(),
                committee.cast(VoteKind.PREVOTE, id),
                committee.cast(VoteKind.PRECOMMIT, id));
    chain.add(block.header());
    conduct.noteValid(block.header());
    conduct.noteRound(round);
    peers.vote(round);
    block.body().transactions().forEach(transaction -> pending.remove(transaction.hash()));
    transactions += timetable.isMeasured(slot) ? block.body().size() : 0;
    if (chain.size() > BLOCKS_IN_MEMORY + 1) {
      Hash old = chain.get(chain.size() - 1 - BLOCKS_IN_MEMORY).hash();
      store.finalize(old, null);
      recent.remove(old);
    }
  }

  private void shelve(Block block) {
    recent.put(block.hash(), block);
    headers.put(block.hash(), block.header());
  }

  /** Those that no block has, in the order in which they were sent. */
  private List<Transaction> pendingBy(long nanos) throws InterruptedException {
    emulation.payments().awaitSigned(nanos);
    payments.dueBy(nanos).forEach(payment -> pending.put(payment.transaction().hash(), payment));
    return pending.values().stream()
        .takeWhile(payment -> payment.dueNanos() <= nanos)
        .map(Payment::transaction)
        .toList();
  }

  private BuildResult.Draft draft(List<Transaction> candidates) {
    Header tip = chain.getLast();
    if (importer.build(tip, slot, 0, committee.author(slot), candidates)
        instanceof BuildResult.Draft draft) {
      return draft;
    }
    throw new IllegalStateException("no block can follow " + tip);
  }

  private long nextBlockNanos() {
    return Math.max(
        timetable.startOf(slot) + BLOCK_DELAY_NANOS,
        lastBlockNanos + (long) (LEAST_SHARE_OF_SLOT * timetable.slotNanos()));
  }
}
