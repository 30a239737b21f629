package kestrel.engine.forkchoice;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import kestrel.crypto.Key;
import kestrel.protocol.block.AuthorSchedule;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.vote.Word;

/** What coming authors have said of themselves, and whose silence means something (B8.1). */
public final class WordPool {
  private record Schedule(Header parent, long slot) {}

  private final Header genesis;
  private final SlotClock clock;
  private final Predicate<Key> isOwn;

  /** By slot and author, whether it is able. */
  private final Map<Long, Map<Key, Boolean>> held = new HashMap<>();

  private final Set<Key> speakers = new HashSet<>();

  /** Drawing a slot's authors copies the set, and each word asks for them. */
  private final Map<Schedule, List<Key>> schedules = new HashMap<>();

  public WordPool(Header genesis, SlotClock clock, Predicate<Key> isOwn) {
    this.genesis = genesis;
    this.clock = clock;
    this.isOwn = isOwn;
  }

  /** B2, for a slot that words may be held for. */
  public List<Key> authorsOf(long slot, LiveBlock head) {
    return schedules.computeIfAbsent(
        new Schedule(head.header, slot),
        _ -> AuthorSchedule.authors(genesis, head.nextAuthors, head.header, slot));
  }

  public boolean wouldHold(Word word, LiveBlock head) {
    long current = clock.slot();
    if (current < 0 || word.slot() <= current || word.slot() > lastSlot()) {
      return false;
    }
    Boolean wasAble = saidFor(word.slot()).get(word.author());
    return (wasAble == null || (word.isAble() && !wasAble))
        && authorsOf(word.slot(), head).contains(word.author());
  }

  /** Says whether the word is newly held. */
  public boolean hold(Word word, LiveBlock head) {
    boolean isNews = wouldHold(word, head);
    if (isNews) {
      held.computeIfAbsent(word.slot(), _ -> new HashMap<>()).put(word.author(), word.isAble());
      speakers.add(word.author());
    }
    return isNews;
  }

  public boolean isAnotherAble(long slot) {
    return saidFor(slot).entrySet().stream()
        .anyMatch(word -> word.getValue() && !isOwn.test(word.getKey()));
  }

  public void noteSetChanged(ValidatorSet set) {
    speakers.removeIf(key -> !set.contains(key));
  }

  /** An author whose block comes without its word has gone back a version, or is out of earshot. */
  void noteLive(LiveBlock block) {
    long slot = block.header.slot();
    if (!speakers.isEmpty() && slot >= clock.slot()) {
      LiveBlock parent = block.parent();
      Key author =
          AuthorSchedule.authorOf(genesis, parent.nextAuthors, parent.header, block.header);
      if (!saidFor(slot).containsKey(author)) {
        speakers.remove(author);
      }
    }
  }

  /**
   * The current slot has changed. Gives B8's {@code expected}, which later words do not change.
   * Unless some word from elsewhere has got through, nobody's silence means anything.
   */
  Predicate<Key> beginSlot(Predicate<Key> isHeard) {
    held.keySet().removeIf(slot -> slot < clock.slot() || slot > lastSlot());
    schedules.clear();
    Map<Key, Boolean> said = saidFor(clock.slot());
    if (said.keySet().stream().allMatch(isOwn)) {
      return isHeard;
    }
    Set<Key> spoken = new HashSet<>(speakers);
    return key -> said.getOrDefault(key, false) || (isHeard.test(key) && !spoken.contains(key));
  }

  /** Who will be expected in a coming slot, if the words that are still on their way are able. */
  Predicate<Key> guessFor(long slot, Predicate<Key> isHeard) {
    return key -> saidFor(slot).getOrDefault(key, isHeard.test(key));
  }

  private Map<Key, Boolean> saidFor(long slot) {
    return held.getOrDefault(slot, Map.of());
  }

  private long lastSlot() {
    return clock.slot() + genesis.params().slotsIn(1);
  }
}
