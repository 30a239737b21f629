package kestrel.engine.forkchoice;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntSupplier;
import kestrel.crypto.Key;
import kestrel.protocol.block.AuthorSchedule;
import kestrel.protocol.block.Header;
import org.jspecify.annotations.Nullable;

/**
 * The order in which a slot's authors may build: first those that have voted lately, so that a dead
 * author costs no time (B8). The order is this node's own opinion. It decides when a block stops
 * being early, and never whether it is valid.
 */
public final class AuthorTurns {
  /** A key that has restarted votes long before it may seal (S5), so its votes mislead. */
  private static final int RETURNING_UNITS = 7;

  /** One author of a slot. */
  public record Turn(int rank, Key author) {}

  /** One author of a slot to come. */
  public record Likely(long slot, Turn turn) {}

  private record Order(Header parent, List<Turn> turns) {}

  private final Header genesis;
  private final SlotClock clock;
  private final IntSupplier threshold;

  private long slot;

  /** Counts the changes of the current slot. A span runs from one to the next. */
  private long span;

  /** The last span in which each key's vote arrived, for as long as that counts. */
  private final Map<Key, Long> lastHeard = new HashMap<>();

  /** The last slot in which each key said that it was silent, for as long as that counts. */
  private final Map<Key, Long> silentIn = new HashMap<>();

  /** The last span in which the set changed, or that ended with a jump of the clock. */
  private long disturbedSpan = Long.MIN_VALUE;

  /** Null while all count as heard. */
  private @Nullable Set<Key> heard;

  private @Nullable Order lastOrder;
  private @Nullable Order nextOrder;
  private boolean followsVotes = true;
  private boolean hasFollowedAllSlot = true;

  public AuthorTurns(Header genesis, SlotClock clock, IntSupplier threshold) {
    this.genesis = genesis;
    this.clock = clock;
    this.threshold = threshold;
    this.slot = clock.slot();
    clock.onChange(this::followClock);
  }

  public void noteVoteOf(Key voter) {
    lastHeard.put(voter, span);
  }

  public void noteSilent(Key member) {
    silentIn.put(member, slot);
  }

  /** The old set's last votes are dropped, sooner on some nodes than on others. */
  public void noteSetChanged() {
    disturbedSpan = span;
  }

  /**
   * A node that hears no votes cannot know the order, and so takes every window to be open. They
   * stay open until the slot ends, or its head could step back (B8).
   */
  public void setFollowsVotes(boolean follows) {
    followsVotes = follows;
    hasFollowedAllSlot &= follows;
  }

  /** The current slot's authors for a child of this block, earliest first. */
  public List<Turn> after(LiveBlock parent) {
    if (lastOrder == null || !lastOrder.parent.equals(parent.header)) {
      lastOrder = new Order(parent.header, inOrder(parent, slot));
    }
    return lastOrder.turns;
  }

  /** Who goes first in the next slot, if the same members have been heard by then. */
  public @Nullable Likely likelyFirstAfter(LiveBlock parent) {
    if (slot < 0 || parent.header.slot() > slot) {
      return null;
    }
    if (nextOrder == null || !nextOrder.parent.equals(parent.header)) {
      nextOrder = new Order(parent.header, inOrder(parent, slot + 1));
    }
    return new Likely(slot + 1, nextOrder.turns.getFirst());
  }

  private List<Turn> inOrder(LiveBlock parent, long at) {
    List<Key> authors = AuthorSchedule.authors(genesis, parent.nextAuthors, parent.header, at);
    List<Turn> voters = new ArrayList<>();
    List<Turn> others = new ArrayList<>();
    for (int rank = 0; rank < authors.size(); rank++) {
      Key author = authors.get(rank);
      (heard == null || heard.contains(author) ? voters : others).add(new Turn(rank, author));
    }
    voters.addAll(others);
    return List.copyOf(voters);
  }

  /** The place in that order of a live block of the current slot. */
  public int turnOf(LiveBlock block) {
    List<Turn> turns = after(block.parent());
    int turn = 0;
    while (turns.get(turn).rank != block.header.rank()) {
      turn++;
    }
    return turn;
  }

  /** When a live block's window opens. For another slot than this one, its start will do. */
  long opensMillis(LiveBlock block) {
    int turn = hasFollowedAllSlot && block.header.slot() == slot ? turnOf(block) : 0;
    return genesis.params().windowMillis(block.header.slot(), turn);
  }

  private void followClock() {
    long current = clock.slot();
    if (current != slot) {
      if (current != slot + 1) {
        disturbedSpan = span;
      }
      span++;
      long firstSpan = span - genesis.params().heardSlots();
      lastHeard.values().removeIf(each -> each < firstSpan);
      boolean isTelling = disturbedSpan < firstSpan && lastHeard.size() >= threshold.getAsInt();
      long firstSlot = current - genesis.params().slotsIn(RETURNING_UNITS);
      silentIn.values().removeIf(each -> each < firstSlot);
      Set<Key> able = new HashSet<>(lastHeard.keySet());
      able.removeAll(silentIn.keySet());
      heard = isTelling ? able : null;
      hasFollowedAllSlot = followsVotes;
      lastOrder = null;
      nextOrder = null;
      slot = current;
    }
  }
}
