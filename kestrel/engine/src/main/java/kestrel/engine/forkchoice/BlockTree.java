package kestrel.engine.forkchoice;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import kestrel.engine.api.BlockStatus;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.block.Header;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Beat;
import kestrel.protocol.vote.Checkpoint;
import org.jspecify.annotations.Nullable;

/**
 * F and the live blocks, with their verdicts (B5) and the head (B6). Only moving F and giving a
 * rejection cost time in proportion to the tree.
 */
public final class BlockTree {
  /** Parents come before their children, and F is first. */
  private final Map<Hash, LiveBlock> blocks = new LinkedHashMap<>();

  private final Map<Hash, LiveBlock> byFirstHalf = new HashMap<>();

  private final Map<Long, List<LiveBlock>> bySlot = new HashMap<>();
  private final NavigableSet<LiveBlock> validTips = new TreeSet<>(LiveBlock.BEST_FIRST);

  /** By number. */
  private final NavigableMap<Long, Set<LiveBlock>> bodiless = new TreeMap<>();

  /** Those of them that came beyond their authors' allowances (F10). */
  private final Set<LiveBlock> surplus = new LinkedHashSet<>();

  private final List<LiveBlock> changeBlocks = new ArrayList<>();
  private final Set<LiveBlock> executable = new LinkedHashSet<>();

  /** How many blocks of each number have transactions, and are whole with no verdict. */
  private final Map<Long, Integer> unexecuted = new HashMap<>();

  private final SlotClock clock;
  private final AuthorTurns turns;
  private final Freshness freshness;
  private Set<Hash> bans = Set.of();
  private LiveBlock finalized;
  private LiveBlock bestVotable;
  private boolean hasRejected;
  private long version;
  private long headerBytes;
  private int filledBlocks;

  public BlockTree(Checkpoint checkpoint, SlotClock clock, AuthorTurns turns, Freshness freshness) {
    this.turns = turns;
    this.clock = clock;
    this.freshness = freshness;
    finalized = new LiveBlock(checkpoint.header(), checkpoint.set());
    finalized.status = BlockStatus.VALID;
    finalized.oldHeight = finalized.number();
    bestVotable = finalized;
    index(finalized);
  }

  public LiveBlock finalized() {
    return finalized;
  }

  /** F3, as far as a number can tell. */
  public boolean isWithinReach(long number) {
    return number <= finalized.number() + Ballot.REACH_BLOCKS;
  }

  /** B6. */
  public LiveBlock head() {
    return bestValidAbove(finalized);
  }

  public LiveBlock bestVotable() {
    return bestVotable;
  }

  /** The best among a valid block and its valid descendants that are not early (B6, F5). */
  public LiveBlock bestValidAbove(LiveBlock base) {
    LiveBlock best = base;
    for (LiveBlock tip : validTips) {
      if (!tip.isBetterThan(best)) {
        break;
      }
      if (tip.isAtOrAbove(base)) {
        LiveBlock block = tip;
        while (block != base && (block.isBanned || isEarly(block))) {
          block = block.parent();
        }
        best = block.isBetterThan(best) ? block : best;
      }
    }
    return best;
  }

  public boolean isEarly(LiveBlock block) {
    return !block.isFinalized() && turns.opensMillis(block) > clock.nowMillis();
  }

  /** When, on the timer, a valid block may next stop being early. */
  public long nextOpeningMillis() {
    long earliest = Long.MAX_VALUE;
    for (LiveBlock tip : validTips) {
      for (LiveBlock block = tip; isEarly(block); block = block.parent()) {
        earliest = Math.min(earliest, clock.timerAt(turns.opensMillis(block)));
      }
    }
    return earliest;
  }

  /** S7: F or the live block that a heartbeat gives as its head. */
  public @Nullable LiveBlock headOf(Beat beat) {
    return byFirstHalf.get(firstHalfOf(beat.head()));
  }

  public boolean hasFreshHead(Beat beat, int generation) {
    return headOf(beat) instanceof LiveBlock head && head.freshness >= generation;
  }

  private static Hash firstHalfOf(Hash hash) {
    return new Hash(hash.w0(), hash.w1(), 0, 0);
  }

  /** F, or a live block. */
  public @Nullable LiveBlock find(Hash hash) {
    return blocks.get(hash);
  }

  /** The live block with this hash and number. */
  public @Nullable LiveBlock live(BlockId id) {
    LiveBlock block = blocks.get(id.hash());
    return block != null && block != finalized && block.number() == id.number() ? block : null;
  }

  public Collection<LiveBlock> blocks() {
    return blocks.values();
  }

  public List<LiveBlock> inSlot(long slot) {
    return bySlot.getOrDefault(slot, List.of());
  }

  /** Lowest first. */
  Stream<LiveBlock> bodilessUpTo(long number) {
    return bodiless.headMap(number, true).values().stream().flatMap(Set::stream);
  }

  Collection<LiveBlock> surplus() {
    return surplus;
  }

  /** The live ones. */
  public List<LiveBlock> changeBlocks() {
    return changeBlocks;
  }

  public boolean hasRejected() {
    return hasRejected;
  }

  /** The encoded size of all its headers. */
  long headerBytes() {
    return headerBytes;
  }

  /** How many of its blocks have transactions, and have been executed. */
  int filledBlocks() {
    return filledBlocks;
  }

  int unexecutedBodiesAt(long number) {
    return unexecuted.getOrDefault(number, 0);
  }

  /** Rises whenever a block becomes live or F moves. */
  long version() {
    return version;
  }

  LiveBlock add(Header header, LiveBlock parent, boolean isSurplus) {
    LiveBlock block = new LiveBlock(header, parent.nextAuthors);
    block.linkTo(parent);
    block.isSurplus = isSurplus;
    block.rejected = parent.rejected;
    block.freshness = Math.max(parent.freshness, freshness.generationOf(header));
    block.oldHeight = freshness.isReloaded(header) ? block.number() : parent.oldHeight;
    parent.children.add(block);
    index(block);
    turns.noteLive(block);
    return block;
  }

  void makeWhole(LiveBlock block) {
    block.status = BlockStatus.WHOLE;
    block.wholeMillis = clock.timerMillis();
    bodiless.computeIfPresent(
        block.number(), (_, same) -> same.remove(block) && same.isEmpty() ? null : same);
    surplus.remove(block);
    countBody(block, 1);
    if (block.parent().isValid()) {
      executable.add(block);
    }
  }

  /** B5: the whole blocks whose parents are valid, oldest first. Remove one to execute it. */
  Set<LiveBlock> executable() {
    return executable;
  }

  /** B5. A verdict on a block that is no longer live, or was not to be executed, is ignored. */
  public void giveVerdict(Hash hash, boolean valid) {
    LiveBlock block = blocks.get(hash);
    if (block == null || block.status != BlockStatus.WHOLE || !block.parent().isValid()) {
      return;
    }
    executable.remove(block);
    countBody(block, -1);
    if (valid) {
      accept(block);
    } else {
      reject(block);
    }
    countBody(block, 1);
  }

  /** Moves F, and returns the headers that are no longer live. */
  public List<Header> finalizeAt(LiveBlock target) {
    finalized = target;
    target.becomeFinalized();
    return keepOnly(block -> block.number() > target.number());
  }

  /** F10: forgets these blocks and their descendants, and returns the headers of all. */
  List<Header> drop(Set<LiveBlock> spare) {
    blocks.values().forEach(block -> block.children.removeIf(spare::contains));
    return keepOnly(block -> !spare.contains(block));
  }

  /** Keeps F, and the wanted blocks whose parents are kept. Returns the headers of the rest. */
  private List<Header> keepOnly(Predicate<LiveBlock> isWanted) {
    List<LiveBlock> before = new ArrayList<>(blocks.values());
    before.remove(finalized);
    blocks.clear();
    byFirstHalf.clear();
    bySlot.clear();
    validTips.clear();
    bodiless.clear();
    surplus.clear();
    unexecuted.clear();
    changeBlocks.clear();
    hasRejected = false;
    headerBytes = 0;
    filledBlocks = 0;
    bestVotable = finalized;
    index(finalized);
    List<Header> left = new ArrayList<>();
    for (LiveBlock block : before) {
      if (isWanted.test(block) && blocks.containsKey(block.header.parentHash())) {
        block.linkTo(block.parent());
        index(block);
      } else {
        left.add(block.header);
      }
    }
    executable.removeIf(block -> block == finalized || !blocks.containsKey(block.header.hash()));
    return left;
  }

  /** G4: these replace the earlier bans, and need not be known yet. Says whether they differ. */
  public boolean ban(Set<Hash> blocksToShun) {
    if (bans.equals(blocksToShun)) {
      return false;
    }
    bans = blocksToShun;
    blocks.values().forEach(this::inheritBan);
    return true;
  }

  /** G8: no block so far is newer than the challenge that this leads to. */
  public void renewChallenge(Challenge run) {
    freshness.renew(run);
    blocks.values().forEach(block -> block.freshness = 0);
  }

  /** G13: a block that echoes a claim of this run is fresh. */
  public void setRun(long run) {
    freshness.setRun(run);
  }

  private void inheritBan(LiveBlock block) {
    block.isBanned =
        block != finalized && (block.parent().isBanned || bans.contains(block.header.hash()));
  }

  private void countBody(LiveBlock block, int change) {
    if (block.isExecutedAndFilled()) {
      filledBlocks += change;
    } else if (block.status == BlockStatus.WHOLE && block.isFilled()) {
      unexecuted.merge(block.number(), change, Integer::sum);
    }
  }

  private void accept(LiveBlock block) {
    block.status = BlockStatus.VALID;
    validTips.remove(block.parent());
    validTips.add(block);
    for (LiveBlock child : block.children) {
      if (child.status == BlockStatus.WHOLE) {
        executable.add(child);
      }
    }
  }

  private void reject(LiveBlock block) {
    block.status = BlockStatus.REJECTED;
    hasRejected = true;
    Deque<LiveBlock> descendants = new ArrayDeque<>(List.of(block));
    while (!descendants.isEmpty()) {
      LiveBlock next = descendants.pop();
      next.rejected = block;
      descendants.addAll(next.children);
    }
  }

  private void index(LiveBlock block) {
    version++;
    headerBytes += block.header.size();
    inheritBan(block);
    blocks.put(block.header.hash(), block);
    byFirstHalf.put(firstHalfOf(block.header.hash()), block);
    bySlot.computeIfAbsent(block.header.slot(), _ -> new ArrayList<>(1)).add(block);
    if (block.isVotable() && block.isBetterThan(bestVotable)) {
      bestVotable = block;
    }
    if (block != finalized && block.header.announcement() != null) {
      changeBlocks.add(block);
    }
    hasRejected |= block.rejected != null;
    countBody(block, 1);
    if (block.status == BlockStatus.HEADER) {
      bodiless.computeIfAbsent(block.number(), _ -> new LinkedHashSet<>()).add(block);
      if (block.isSurplus) {
        surplus.add(block);
      }
    } else if (block.isValid()) {
      validTips.remove(block.parent());
      validTips.add(block);
    }
  }
}
