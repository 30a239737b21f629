package kestrel.engine.forkchoice;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import kestrel.crypto.Key;
import kestrel.protocol.block.AuthorSchedule;
import kestrel.protocol.block.Header;
import org.jspecify.annotations.Nullable;

/**
 * The order in which a slot's authors may build: first those that say that they are able, or that
 * never speak and have voted lately, so that a slow or dead author costs no time (B8). The order is
 * this node's own opinion. It decides when a block stops being early, and never whether it is
 * valid.
 */
public final class AuthorTurns {
  /** A key that has restarted votes long before it may seal (S5), so its votes mislead. */
  private static final int RETURNING_UNITS = 7;

  /** One author of a slot. */
  public record Turn(int rank, Key author) {}

  /** One author of a slot to come. */
  public record Likely(long slot, Turn turn) {}

  private record Order(Header parent, List<Turn> turns, List<Turn> byVotesAlone) {}

  private final Header genesis;
  private final SlotClock clock;
  private final WordPool words;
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

  private Predicate<Key> isHeard = _ -> true;
  private Predicate<Key> isExpected = isHeard;

  private @Nullable Order lastOrder;
  private @Nullable Order nextOrder;
  private boolean followsVotes = true;
  private boolean hasFollowedAllSlot = true;

  public AuthorTurns(Header genesis, SlotClock clock, WordPool words, IntSupplier threshold) {
    this.words = words;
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
    return orderAfter(parent).turns;
  }

  /** Who goes first in the next slot, by what has been heard and said so far. */
  public @Nullable Likely likelyFirstAfter(LiveBlock parent) {
    if (slot < 0 || parent.header.slot() > slot) {
      return null;
    }
    if (nextOrder == null || !nextOrder.parent.equals(parent.header)) {
      nextOrder = inOrder(parent, slot + 1, words.guessFor(slot + 1, isHeard));
    }
    return new Likely(slot + 1, nextOrder.turns.getFirst());
  }

  public void noteWord() {
    nextOrder = null;
  }

  /** Of a live block of the current slot. Words may be lost, so they never make it later. */
  public int turnOf(LiveBlock block) {
    Order order = orderAfter(block.parent());
    int rank = block.header.rank();
    int turn = 0;
    while (order.turns.get(turn).rank != rank && order.byVotesAlone.get(turn).rank != rank) {
      turn++;
    }
    return turn;
  }

  void noteLive(LiveBlock block) {
    words.noteLive(block);
  }

  private Order orderAfter(LiveBlock parent) {
    if (lastOrder == null || !lastOrder.parent.equals(parent.header)) {
      lastOrder = inOrder(parent, slot, isExpected);
    }
    return lastOrder;
  }

  private Order inOrder(LiveBlock parent, long at, Predicate<Key> goesFirst) {
    List<Key> authors = AuthorSchedule.authors(genesis, parent.nextAuthors, parent.header, at);
    List<Turn> ranked =
        IntStream.range(0, authors.size())
            .mapToObj(rank -> new Turn(rank, authors.get(rank)))
            .toList();
    return new Order(parent.header, ordered(ranked, goesFirst), ordered(ranked, isHeard));
  }

  private List<Turn> ordered(List<Turn> ranked, Predicate<Key> goesFirst) {
    return ranked.stream()
        .sorted(
            Comparator.comparingInt(
                turn -> goesFirst.test(turn.author) ? 0 : isHeard.test(turn.author) ? 1 : 2))
        .toList();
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
      isHeard = isTelling ? able::contains : _ -> true;
      isExpected = words.beginSlot(isHeard);
      hasFollowedAllSlot = followsVotes;
      lastOrder = null;
      nextOrder = null;
      slot = current;
    }
  }
}
