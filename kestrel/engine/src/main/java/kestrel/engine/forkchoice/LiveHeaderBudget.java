package kestrel.engine.forkchoice;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.Stream;
import kestrel.crypto.Key;
import kestrel.engine.api.BlockStatus;
import kestrel.engine.api.Drop;
import kestrel.engine.api.Effect;
import kestrel.engine.api.EngineLimits;
import kestrel.engine.api.Outbox;
import kestrel.protocol.block.AuthorSchedule;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.ValidatorSet;

/**
 * F10: bounds the live blocks that nothing needs, and that cannot be executed or have lost. For
 * every slot since F, a member can seal a large header and never show a body, or fill a block on a
 * fork.
 */
public final class LiveHeaderBudget {
  /** An executed block with transactions keeps a body, and so many make one budget. */
  private static final int FILLED_BLOCKS = 64;

  /** An author's blocks of slots after the next count apart, in case this node's clock is slow. */
  private record Contender(Key author, boolean isOfLaterSlot) {}

  private final Header genesis;
  private final BlockTree tree;
  private final SlotClock clock;
  private final Predicate<LiveBlock> isNeeded;
  private final Outbox outbox;
  private final long maxBytes;
  private final long filledBytes;

  /** The least that the tree has held since it was last trimmed. */
  private long lowBytes;

  /** The tops of the valid forks that were left then. */
  private Set<BlockId> oldTops = Set.of();

  public LiveHeaderBudget(
      Header genesis,
      EngineLimits limits,
      BlockTree tree,
      SlotClock clock,
      Predicate<LiveBlock> isNeeded,
      Outbox outbox) {
    this.genesis = genesis;
    this.tree = tree;
    this.clock = clock;
    this.isNeeded = isNeeded;
    this.outbox = outbox;
    this.maxBytes = limits.headerBytes();
    this.filledBytes = Math.min(maxBytes, Integer.MAX_VALUE) / FILLED_BLOCKS;
  }

  /** It goes through the whole tree, and so only once that has grown by a budget. */
  public void trim() {
    lowBytes = Math.min(lowBytes, treeBytes());
    if (treeBytes() - lowBytes <= maxBytes) {
      return;
    }
    dropIfOverBudget(
        spareBlocks(block -> block.status == BlockStatus.HEADER || block.rejected != null));
    Set<LiveBlock> leading = leadingBlocks();
    // After a long split the top of a better fork is never live, so one that grows may yet lead.
    validTops()
        .filter(top -> !leading.contains(top) && !oldTops.contains(top.header.id()))
        .min(LiveBlock.BEST_FIRST)
        .ifPresent(top -> addChain(top, leading));
    dropIfOverBudget(spareBlocks(block -> block.isValid() && !leading.contains(block)));
    oldTops = validTops().map(top -> top.header.id()).collect(toSet());
    lowBytes = treeBytes();
  }

  private long treeBytes() {
    return tree.headerBytes() + tree.filledBlocks() * filledBytes;
  }

  private long bytesOf(LiveBlock block) {
    return block.header.size() + (block.isExecutedAndFilled() ? filledBytes : 0);
  }

  /** The head's chain, and those that may yet overtake it. */
  private Set<LiveBlock> leadingBlocks() {
    LiveBlock head = tree.head();
    List<LiveBlock> tops = new ArrayList<>(authorsBestsAbove(head));
    tops.add(head);
    Set<LiveBlock> leading = new HashSet<>();
    tops.forEach(top -> addChain(top, leading));
    return leading;
  }

  private static void addChain(LiveBlock top, Set<LiveBlock> blocks) {
    LiveBlock block = top;
    while (blocks.add(block)) {
      block = block.parent();
    }
  }

  private Stream<LiveBlock> validTops() {
    return tree.blocks().stream()
        .filter(block -> block.isValid() && block.children.stream().noneMatch(LiveBlock::isValid));
  }

  /** No others count, since headers cost a faulty author nothing, and could make any fork lead. */
  private Collection<LiveBlock> authorsBestsAbove(LiveBlock head) {
    ValidatorSet members = tree.finalized().nextAuthors;
    Map<LiveBlock, LiveBlock> lowestChanges = new HashMap<>();
    Map<Contender, LiveBlock> bests = new LinkedHashMap<>();
    for (LiveBlock block : tree.blocks()) {
      if (!block.isInCurrentSet()) {
        lowestChanges.put(block, lowestChanges.getOrDefault(block.parent(), block.parent()));
      }
      if (block.rejected == null && block.isBetterThan(head)) {
        Key author = authorOf(block);
        if (!block.hasProvenAuthor() && !members.contains(author)) {
          author = authorOf(lowestChanges.getOrDefault(block, block));
        }
        boolean isOfLaterSlot = block.header.slot() > clock.nextSlot();
        bests.merge(
            new Contender(author, isOfLaterSlot),
            block,
            BinaryOperator.minBy(LiveBlock.BEST_FIRST));
      }
    }
    return bests.values();
  }

  private void dropIfOverBudget(List<LiveBlock> spare) {
    if (spare.stream().mapToLong(this::bytesOf).sum() / 2 > maxBytes) {
      drop(spare);
    }
  }

  /** A dropped block frees its author's allowance, so it must leave the disk too. */
  private void drop(List<LiveBlock> spare) {
    tree.drop(beyondShares(spare))
        .forEach(header -> outbox.reasons().dropped(Drop.HEADER_NO_ROOM, header));
    List<BlockId> stored =
        spare.stream()
            .filter(block -> block.status != BlockStatus.HEADER)
            .map(block -> block.header.id())
            .filter(block -> tree.live(block) == null)
            .toList();
    if (!stored.isEmpty()) {
      outbox.ask(new Effect.Forget(stored));
    }
  }

  /** With their descendants. The lowest of each branch come first, and then the latest slots. */
  private List<LiveBlock> spareBlocks(Predicate<LiveBlock> isSpare) {
    Map<LiveBlock, Integer> depths = new LinkedHashMap<>();
    for (LiveBlock block : tree.blocks()) {
      int below = depths.getOrDefault(block.parent(), 0);
      if (below > 0 || isSpare.test(block)) {
        depths.put(block, below + 1);
      }
    }
    for (LiveBlock block : depths.keySet().stream().filter(isNeeded).toList()) {
      LiveBlock kept = block;
      while (depths.remove(kept) != null) {
        kept = kept.parent();
      }
    }
    return depths.keySet().stream()
        .sorted(
            Comparator.<LiveBlock>comparingInt(block -> requireNonNull(depths.get(block)))
                .thenComparingLong(block -> -block.header.slot()))
        .toList();
  }

  /** Each author has an equal share, and all that are not proven have one between them. */
  private Set<LiveBlock> beyondShares(List<LiveBlock> spare) {
    Map<Optional<Key>, List<LiveBlock>> byAuthor = new LinkedHashMap<>();
    spare.forEach(block ->
        byAuthor.computeIfAbsent(provenAuthorOf(block), _ -> new ArrayList<>()).add(block));
    Set<LiveBlock> beyond = new HashSet<>();
    for (List<LiveBlock> blocks : byAuthor.values()) {
      long leftBytes = maxBytes / byAuthor.size();
      for (LiveBlock block : blocks) {
        if (leftBytes < 0) {
          beyond.add(block);
        }
        leftBytes -= bytesOf(block);
      }
    }
    return beyond;
  }

  private Optional<Key> provenAuthorOf(LiveBlock block) {
    return block.hasProvenAuthor() ? Optional.of(authorOf(block)) : Optional.empty();
  }

  private Key authorOf(LiveBlock block) {
    LiveBlock parent = block.parent();
    return AuthorSchedule.authorOf(genesis, parent.nextAuthors, parent.header, block.header);
  }
}
