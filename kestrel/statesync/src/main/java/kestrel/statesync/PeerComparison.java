package kestrel.statesync;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import kestrel.crypto.Hash;
import kestrel.execution.BlockExecutor;
import kestrel.execution.ExecutionOptions;
import kestrel.execution.Verdict;
import kestrel.execution.host.CallTrace.Detail;
import kestrel.execution.host.Substitutes;
import kestrel.protocol.LocalFault;
import kestrel.protocol.OperatorError;
import kestrel.protocol.block.AuthorSchedule;
import kestrel.protocol.block.BlockFault;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Witness;
import kestrel.protocol.vote.Checkpoint;
import kestrel.protocol.wire.Blocks;
import kestrel.protocol.wire.GetBlocks;
import kestrel.protocol.wire.GetWitness;
import kestrel.protocol.wire.WitnessAnswer;
import kestrel.store.api.FinalHeader;
import kestrel.store.api.StoreOptions;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sets the pivot beside what each peer has finalized. A peer's word only says where to look: a join
 * is stopped by a quorum's signatures, or by this node's own execution of a finalized block.
 */
final class PeerComparison {
  private static final Logger log = LoggerFactory.getLogger(PeerComparison.class);
  private static final int FEW_PEERS = 3;
  private static final int EMPTY_ANSWERS_BEFORE_GIVING_UP = 24;

  /** Of the blocks after a peer's F. The one after its head is tried as well. */
  private static final int BLOCKS_TRIED = 32;

  private final Header genesis;
  private final SyncPeers source;
  private final Checkpoint trusted;
  private final BlockExecutor executor;
  private final Set<Hash> foundValid = new HashSet<>();

  /** Whom a replay asks, of whom the first has served last. */
  private final Deque<SyncPeers.Peer> witnesses = new ArrayDeque<>();

  /** Some of the pivot's chain, from which the rest is reached by following parents' hashes. */
  private final NavigableMap<Long, Header> known = new TreeMap<>();

  PeerComparison(Header genesis, SyncPeers source, Checkpoint trusted, Substitutes substitutes) {
    this.executor = new BlockExecutor(new ExecutionOptions(1, true), substitutes);
    this.genesis = genesis;
    this.source = source;
    this.trusted = trusted;
  }

  /**
   * @param proven the change blocks since the trusted one, and last the pivot
   * @throws OperatorError if the pivot must not be joined
   */
  void check(List<FinalHeader> proven) throws InterruptedException {
    known.clear();
    proven.forEach(block -> known.put(block.header().number(), block.header()));
    Header pivot = proven.getLast().header();
    List<SyncPeers.Peer> peers = new ArrayList<>(source.peers());
    // From the top down, so that no stretch of headers is fetched twice.
    peers.sort(Comparator.comparingLong(peer -> -peer.status().finalized().number()));
    for (SyncPeers.Peer peer : peers) {
      if (namesAnotherChain(peer, pivot)) {
        refuseIfProven(peer, pivot);
      } else if (peer.isKestrel()) {
        executeWhereItStands(peer, pivot);
      }
    }
    long kestrels = peers.stream().filter(SyncPeers.Peer::isKestrel).count();
    log.info("Compared {} with {} peers, of which {} run Kestrel", pivot, peers.size(), kestrels);
    if (peers.size() < FEW_PEERS || kestrels == 0) {
      log.warn("That is little to go on. Name more peers, and Kestrels, in network.boot_nodes.");
    }
  }

  /**
   * Checks and executes every block from the trusted one to the pivot, from peers' witnesses. Says
   * whether they were all to be had.
   */
  boolean replay(Header pivot) throws InterruptedException {
    long last = pivot.number();
    known.clear();
    known.put(last, pivot);
    if (last - trusted.header().number()
        > genesis.params().slotsIn(StoreOptions.MIN_HISTORY_BLOCKS)) {
      return false;
    }
    for (Checkpoint at = trusted; at.header().number() < last; ) {
      Header block = finalizedAt(at.header().number() + 1);
      if (block == null
          || !block.parentHash().equals(at.header().hash())
          || !executeFromAnyPeer(block)) {
        return false;
      }
      if (AuthorSchedule.faultOf(genesis, at.set(), at.header(), block)
          instanceof BlockFault fault) {
        throw new OperatorError(
            "not joining: a quorum finalized %s, whose header does not pass: %s"
                .formatted(block, fault.explanation()));
      }
      at = at.movedTo(block);
    }
    return true;
  }

  private boolean executeFromAnyPeer(Header block) throws InterruptedException {
    // A peer is passed over once it has used up its time, and gets more by being listed anew.
    for (int round = 0; round < 2; round++) {
      for (; !witnesses.isEmpty(); witnesses.removeFirst()) {
        if (execute(witnesses.getFirst(), block.number())) {
          return true;
        }
      }
      witnesses.addAll(source.peers());
    }
    return false;
  }

  private boolean namesAnotherChain(SyncPeers.Peer peer, Header pivot) throws InterruptedException {
    BlockId named = peer.status().finalized();
    if (named.number() <= pivot.number()) {
      return named.number() > trusted.header().number() && isOffChain(named);
    }
    return headers(peer.source(), new GetBlocks.UpFrom(pivot.number()), 1).stream()
        .anyMatch(header -> !header.equals(pivot));
  }

  private void refuseIfProven(SyncPeers.Peer peer, Header pivot) throws InterruptedException {
    ValidatorSetProof setProof = new ValidatorSetProof(genesis.hash(), peer.source(), trusted);
    setProof.extend();
    Header theirs = setProof.last().header();
    Header level = descend(peer.source(), theirs, Math.min(theirs.number(), pivot.number()));
    if (level != null && !theirs.equals(trusted.header()) && isOffChain(level.id())) {
      throw new OperatorError(
          ("not joining: validators have finalized two chains. One leads to %s, and %s proves"
                  + " another that leads to %s. Find out which the network keeps, and get a"
                  + " checkpoint on it from a node that you trust.")
              .formatted(pivot, peer.address(), theirs));
    }
  }

  /** A Kestrel that has diverged (D3) stays just below the block, and can serve its witness. */
  private void executeWhereItStands(SyncPeers.Peer peer, Header pivot) throws InterruptedException {
    long first = Math.max(peer.status().finalized().number(), trusted.header().number()) + 1;
    // Its head is no bound, since one that restarts diverged gives F as its head.
    long last = Math.min(first + BLOCKS_TRIED - 1, pivot.number());
    long afterHead = Math.min(peer.status().head().number() + 1, pivot.number());
    if (afterHead > last) {
      execute(peer, afterHead);
    }
    for (long number = first; number <= last; number++) {
      if (!execute(peer, number)) {
        return;
      }
    }
  }

  /** Says whether the finalized block of this number could be executed, from the peer's witness. */
  private boolean execute(SyncPeers.Peer peer, long number) throws InterruptedException {
    Header block = finalizedAt(number);
    if (block == null || foundValid.contains(block.hash())) {
      return block != null;
    }
    SyncPeers.Reply reply = peer.source().ask(id -> new GetWitness(id, block.hash()));
    Verdict verdict = verdictOn(block, ((WitnessAnswer) reply.answer()).witness());
    if (verdict instanceof Verdict.Rejected rejected) {
      throw new OperatorError(
          ("not joining: a quorum finalized %s, which this node rejects by rule %s: %s. Its witness"
                  + " came from %s. See \"When the node has diverged\" in"
                  + " docs/recovery.md.")
              .formatted(block, rejected.rule(), rejected.detail(), peer.address()));
    }
    return verdict != null && foundValid.add(block.hash());
  }

  /** Null for a witness that is missing, incomplete, or of anything but this block. */
  private @Nullable Verdict verdictOn(Header block, @Nullable Witness witness) {
    if (witness == null
        || !witness.genesis().equals(genesis)
        || !witness.block().header().equals(block)
        || !block.isSealedBy(witness.author())) {
      return null;
    }
    try {
      return executor.execute(witness, Detail.NOTHING).verdict();
    } catch (LocalFault e) {
      log.warn("Could not execute {} from a peer's witness: {}", block, e.getMessage());
      return null;
    }
  }

  private boolean isOffChain(BlockId block) throws InterruptedException {
    Header own = finalizedAt(block.number());
    return own != null && !own.id().equals(block);
  }

  private @Nullable Header finalizedAt(long number) throws InterruptedException {
    Header header = descend(source, known.ceilingEntry(number).getValue(), number);
    if (header == null) {
      log.warn("No peer serves the headers down to #{}, so a peer there goes uncompared", number);
    } else {
      known.put(number, header);
    }
    return header;
  }

  /** The ancestor with this number, or null if the headers down to it are not served. */
  private static @Nullable Header descend(SyncPeers from, Header top, long number)
      throws InterruptedException {
    Header lowest = top;
    for (int empty = 0; lowest.number() > number; ) {
      Header before = lowest;
      int count = (int) Math.min(lowest.number() - number, GetBlocks.MAX_COUNT);
      for (Header header : headers(from, new GetBlocks.DownFrom(lowest.parentHash()), count)) {
        if (lowest.number() > number && header.hash().equals(lowest.parentHash())) {
          lowest = header;
        }
      }
      empty = lowest.equals(before) ? empty + 1 : 0;
      if (empty == EMPTY_ANSWERS_BEFORE_GIVING_UP) {
        return null;
      }
    }
    return lowest;
  }

  static List<Header> headers(SyncPeers from, GetBlocks.Start start, int count)
      throws InterruptedException {
    Blocks answer = (Blocks) from.ask(id -> new GetBlocks(id, start, count, false)).answer();
    return answer.items().stream().map(Blocks.Item::header).toList();
  }
}
