package kestrel.node.monitor;

import java.math.BigDecimal;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongFunction;
import kestrel.crypto.Key;
import kestrel.protocol.block.AuthorSchedule;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.vote.Checkpoint;
import org.jspecify.annotations.Nullable;

/**
 * Counts the slots in which one of this node's keys had the first turn, and of which the finalized
 * chain has no block by any of them; and the final blocks that each has made, with their rewards.
 * It reads the chain when it is asked, and costs nothing between.
 */
public final class MissedBlocks {
  /** So that one look stays short after a long catch-up or stall. Earlier slots are not counted. */
  private static final int MAX_SLOTS_PER_LOOK = 4096;

  record Counts(Map<Key, Long> authored, Map<Key, Long> missed, Map<Key, BigDecimal> rewards) {
    long allMissed() {
      return missed.values().stream().mapToLong(Long::longValue).sum();
    }
  }

  private final Header genesis;
  private final LongFunction<@Nullable Header> finalizedAt;
  private final Function<Header, BigDecimal> rewardOf;
  private Checkpoint counted;
  private final Map<Key, Long> missed = new HashMap<>();
  private final Map<Key, Long> authored = new HashMap<>();
  private final Map<Key, BigDecimal> rewards = new HashMap<>();

  public MissedBlocks(
      Header genesis,
      Checkpoint start,
      LongFunction<@Nullable Header> finalizedAt,
      Function<Header, BigDecimal> rewardOf) {
    this.rewardOf = rewardOf;
    this.genesis = genesis;
    this.counted = start;
    this.finalizedAt = finalizedAt;
  }

  synchronized Counts upTo(Checkpoint finalized, Set<Key> own) {
    long last = finalized.header().number();
    long fromSlot = finalized.header().slot() - MAX_SLOTS_PER_LOOK;
    while (counted.header().number() < last) {
      long number = counted.header().number() + 1;
      if (!own.isEmpty()
          && last - number < MAX_SLOTS_PER_LOOK
          && finalizedAt.apply(number) instanceof Header block) {
        count(block, fromSlot, own);
        counted = counted.movedTo(block);
      } else {
        counted = finalized;
      }
    }
    return new Counts(Map.copyOf(authored), Map.copyOf(missed), Map.copyOf(rewards));
  }

  private void count(Header block, long fromSlot, Set<Key> own) {
    Header parent = counted.header();
    ValidatorSet set = counted.set();
    Key author = AuthorSchedule.authorOf(genesis, set, parent, block);
    boolean isOwn = own.contains(author);
    if (isOwn) {
      rewards.merge(author, rewardOf.apply(block), BigDecimal::add);
      authored.merge(author, 1L, Long::sum);
    }
    long endSlot = block.slot() + (isOwn ? 0 : 1);
    for (long slot = Math.max(fromSlot, parent.slot() + 1); slot < endSlot; slot++) {
      Key first = AuthorSchedule.authors(genesis, set, parent, slot).getFirst();
      if (own.contains(first)) {
        missed.merge(first, 1L, Long::sum);
      }
    }
  }
}
