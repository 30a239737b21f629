package kestrel.engine.forkchoice;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import kestrel.crypto.Key;
import kestrel.engine.api.BlockStatus;
import kestrel.engine.api.Drop;
import kestrel.engine.api.Effect;
import kestrel.engine.api.EngineLimits;
import kestrel.engine.api.Outbox;
import kestrel.protocol.block.AuthorSchedule;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Header;

/**
 * F10: bounds the live blocks that cannot be executed and that nothing needs. A member can seal a
 * large header for every slot since F, and never show a body.
 */
public final class LiveHeaderBudget {
  private final Header genesis;
  private final BlockTree tree;
  private final Predicate<LiveBlock> isNeeded;
  private final Outbox outbox;
  private final long maxBytes;

  /** The least that the tree has held since it was last trimmed. */
  private long lowBytes;

  public LiveHeaderBudget(
      Header genesis,
      EngineLimits limits,
      BlockTree tree,
      Predicate<LiveBlock> isNeeded,
      Outbox outbox) {
    this.genesis = genesis;
    this.tree = tree;
    this.isNeeded = isNeeded;
    this.outbox = outbox;
    this.maxBytes = limits.headerBytes();
  }

  /** It goes through the whole tree, and so only once that has grown by a budget. */
  public void trim() {
    lowBytes = Math.min(lowBytes, tree.headerBytes());
    if (tree.headerBytes() - lowBytes <= maxBytes) {
      return;
    }
    List<LiveBlock> spare = spareBlocks();
    if (spare.stream().mapToLong(block -> block.header.size()).sum() / 2 > maxBytes) {
      drop(spare);
    }
    lowBytes = tree.headerBytes();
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

  /** Those nearest to being executed come first, and among equals those of the latest slots. */
  private List<LiveBlock> spareBlocks() {
    Map<LiveBlock, Integer> depths = new LinkedHashMap<>();
    for (LiveBlock block : tree.blocks()) {
      int below = depths.getOrDefault(block.parent(), 0);
      if (below > 0 || block.status == BlockStatus.HEADER || block.rejected != null) {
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
        leftBytes -= block.header.size();
      }
    }
    return beyond;
  }

  private Optional<Key> provenAuthorOf(LiveBlock block) {
    LiveBlock parent = block.parent();
    return block.hasProvenAuthor()
        ? Optional.of(
            AuthorSchedule.authorOf(genesis, parent.nextAuthors, parent.header, block.header))
        : Optional.empty();
  }
}
