package kestrel.engine.validator;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import kestrel.crypto.Key;
import kestrel.engine.api.Drop;
import kestrel.engine.api.News;
import kestrel.engine.api.Outbox;
import kestrel.engine.forkchoice.BlockTree;
import kestrel.engine.forkchoice.LiveBlock;
import kestrel.engine.forkchoice.SlotClock;
import kestrel.engine.grandpa.VotePool;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.block.Header;
import kestrel.protocol.vote.Beat;
import kestrel.protocol.vote.Heartbeat;
import org.jspecify.annotations.Nullable;

/** S7: the latest heartbeats of each member of the current set, and of each incoming key. */
public final class HeartbeatPool {
  /** So that a key which is in two places shows in both, though one is a pair of nodes. */
  private static final int PER_MEMBER = 3;

  /** Or one signed by a clock that was far ahead would go on leading others there. */
  private static final int KEPT_UNITS = 4;

  /** Longer than it takes a stall to make every led member beat. */
  private static final int STALL_UNITS_TO_GO_BACK = 5;

  private record Held(Heartbeat heartbeat, long sinceMillis, long serial) {
    Beat beat() {
      return heartbeat.beat();
    }
  }

  /** All that decides whether a heartbeat is near, and whether it agrees. */
  private record Nearness(long slot, long satOutSlot, long anyFromSlot) {}

  private final ChainParams params;
  private final long keptMillis;
  private final long nearSlots;
  private final long echoedSlotsBehind;
  private final SlotClock clock;
  private final BlockTree tree;
  private final VotePool votes;
  private final Outbox outbox;

  /** In a stall, with no key. Its own clock must not then keep the members apart. */
  private final BooleanSupplier onlyRelays;

  /** No list is empty. */
  private final Map<Key, List<Held>> byMember = new LinkedHashMap<>();

  /** S7: likewise, of keys that are not members. These only show a twin, or ask to be in a roll. */
  private final Map<Key, List<Held>> calls = new LinkedHashMap<>();

  /** The members that have a heartbeat which agrees. */
  private final Set<Key> agreeing = new HashSet<>();

  /** By which all that are held were last judged, or null if they must be judged again. */
  private @Nullable Nearness judged;

  /** None has been held for too long before then, on the timer. */
  private long expiryMillis = Long.MAX_VALUE;

  private long lastSerial;

  public HeartbeatPool(
      ChainParams params,
      SlotClock clock,
      BlockTree tree,
      VotePool votes,
      Outbox outbox,
      BooleanSupplier onlyRelays) {
    this.params = params;
    this.keptMillis = KEPT_UNITS * params.unitMillis();
    this.nearSlots = clock.nearSlots();
    this.echoedSlotsBehind = 2 * SlotClock.CLOCK_ERROR_MILLIS / params.slotMillis();
    this.clock = clock;
    this.tree = tree;
    this.votes = votes;
    this.outbox = outbox;
    this.onlyRelays = onlyRelays;
  }

  /** Whoever is told no drops the heartbeat, so the reason is noted here. */
  public boolean wouldHold(Heartbeat heartbeat) {
    Drop reason = reasonToDrop(heartbeat);
    if (reason != null) {
      outbox.reasons().dropped(reason, heartbeat);
    }
    return reason == null;
  }

  private @Nullable Drop reasonToDrop(Heartbeat heartbeat) {
    Beat beat = heartbeat.beat();
    if (!isNear(beat)) {
      return Drop.HEARTBEAT_FAR_SLOT;
    }
    if (!votes.set().contains(heartbeat.member()) && !isIncoming(heartbeat.member())) {
      return Drop.HEARTBEAT_NOT_A_MEMBER;
    }
    List<Beat> rivals =
        of(heartbeat.member()).stream()
            .filter(held -> held.slot() >= beat.slot() && (agrees(held) || !agrees(beat)))
            .toList();
    boolean isNew =
        rivals.size() < PER_MEMBER
            && rivals.stream().allMatch(held -> held.slot() == beat.slot() && !held.equals(beat));
    return isNew ? null : Drop.HEARTBEAT_SURPLUS;
  }

  /** Says whether it is newly held. */
  public boolean hold(Heartbeat heartbeat) {
    boolean isNew = wouldHold(heartbeat);
    if (isNew) {
      List<Held> held =
          placeOf(heartbeat.member()).computeIfAbsent(heartbeat.member(), _ -> new ArrayList<>());
      Beat beat = heartbeat.beat();
      // One from far ahead, which anyone can replay, must not hide those that agree.
      held.removeIf(
          older -> older.beat().slot() < beat.slot() && (agrees(beat) || !agrees(older.beat())));
      held.add(new Held(heartbeat, clock.timerMillis(), ++lastSerial));
      expiryMillis = Math.min(expiryMillis, clock.timerMillis() + keptMillis);
      if (!nearness().equals(judged)) {
        judged = null;
      } else if (agrees(beat) && byMember.containsKey(heartbeat.member())) {
        agreeing.add(heartbeat.member());
      }
      outbox.tell(new News.HeartbeatHeld(heartbeat));
    }
    return isNew;
  }

  /**
   * S7: whether the key is no member yet, but may author a child of the head, or be in the next
   * set.
   */
  public boolean isIncoming(Key key) {
    return !votes.set().contains(key)
        && (tree.head().nextAuthors.contains(key)
            || pendingChanges().anyMatch(change -> change.nextAuthors.contains(key)));
  }

  /** S7. */
  private Stream<LiveBlock> pendingChanges() {
    long round = votes.position().round();
    return Stream.of(votes.view(round - 1).estimate(), votes.view(round).ghost(), tree.head())
        .flatMap(block -> Stream.ofNullable(block == null ? null : block.firstChange()));
  }

  private Map<Key, List<Held>> placeOf(Key key) {
    return votes.set().contains(key) ? byMember : calls;
  }

  /** It is asked before every rule, so it looks at the heartbeats only when one may be stale. */
  public void dropStale() {
    Nearness now = nearness();
    if (now.equals(judged) && clock.timerMillis() < expiryMillis) {
      return;
    }
    judged = now;
    expiryMillis = Long.MAX_VALUE;
    dropStale(byMember);
    dropStale(calls);
    agreeing.clear();
    byMember.keySet().stream()
        .filter(key -> of(key).stream().anyMatch(this::agrees))
        .forEach(agreeing::add);
  }

  private Nearness nearness() {
    long satOutSlot = clock.satOutMillis() == 0 ? clock.slot() : clock.wallSlot();
    return new Nearness(clock.slot(), satOutSlot, takesAnySlot() ? clock.finalizedSlot() : -1);
  }

  private void dropStale(Map<Key, List<Held>> byKey) {
    for (List<Held> held : byKey.values()) {
      held.removeIf(each -> isStale(each.beat(), each.sinceMillis));
      held.forEach(each -> expiryMillis = Math.min(expiryMillis, each.sinceMillis + keptMillis));
    }
    byKey.values().removeIf(List::isEmpty);
  }

  /**
   * Chain clocks start at different moments, so a led node joins the slot that more than f members
   * have reached. Says if it did.
   *
   * <p>It goes back only in a stall, when every led member beats. Their latest heartbeats then hide
   * any old ones that a stranger replays.
   */
  public boolean leadClock(long slotsSinceFinality) {
    int tolerated = votes.set().tolerated();
    if (!clock.isLed() || byMember.size() <= tolerated) {
      return false;
    }
    long[] slots = byMember.values().stream().mapToLong(HeartbeatPool::slotOf).sorted().toArray();
    long reached = slots[slots.length - 1 - tolerated];
    boolean isAloneAhead =
        reached < clock.slot() - params.slotsIn(1)
            && slots.length >= votes.set().threshold()
            && slotsSinceFinality >= params.slotsIn(STALL_UNITS_TO_GO_BACK);
    if (reached <= clock.slot() && !isAloneAhead) {
      return false;
    }
    clock.leadTo(reached);
    return true;
  }

  /** B1.3: takes note of whether t members bear out the current slot, after {@link #dropStale}. */
  public void confirmClock() {
    if (agreeing.size() >= votes.set().threshold()) {
      clock.confirm();
    }
  }

  /** G3: whether more than f members are level, so that the network has not left this node. */
  public boolean anHonestMemberIsLevel(Predicate<Key> isOwn) {
    long level =
        byMember.keySet().stream()
            .filter(key -> !isOwn.test(key) && of(key).stream().anyMatch(this::isLevel))
            .count();
    return level > votes.set().tolerated();
  }

  private boolean isLevel(Beat beat) {
    return agrees(beat)
        && beat.standing() != Beat.Standing.UNTRUSTED
        && !beat.position().isAfter(votes.position());
  }

  /** Whether t members each have a held heartbeat. */
  boolean hasQuorum() {
    return byMember.size() >= votes.set().threshold();
  }

  boolean hasQuorum(Predicate<Beat> counts) {
    return hasQuorum() && countMembers(counts) >= votes.set().threshold();
  }

  long countMembers(Predicate<Beat> counts) {
    return byMember.values().stream()
        .filter(held -> held.stream().map(Held::beat).anyMatch(counts))
        .count();
  }

  /** N12.1. */
  public boolean anyCarries(Challenge value) {
    return beats().anyMatch(beat -> beat.challenge().equals(value));
  }

  /** B7: what a child of this block echoes. */
  List<Challenge> challengesAfter(Header parent) {
    return challengesAfter(parent, Long.MAX_VALUE);
  }

  /** Only of the heartbeats that have been held since then, on the timer. */
  public List<Challenge> challengesAfter(Header parent, long sinceMillis) {
    return byMember.values().stream()
        .flatMap(List::stream)
        .filter(held -> held.sinceMillis() <= sinceMillis)
        .map(Held::beat)
        .filter(beat -> beat.slot() >= parent.slot() - echoedSlotsBehind)
        .map(Beat::challenge)
        .filter(challenge -> !challenge.equals(Challenge.NONE))
        .toList();
  }

  public List<Beat> of(Key key) {
    List<Held> held = placeOf(key).get(key);
    return held == null ? List.of() : held.stream().map(Held::beat).toList();
  }

  /** The members that were heard in this slot, or in the U before it. */
  public List<Key> beating() {
    return byMember.entrySet().stream()
        .filter(entry -> slotOf(entry.getValue()) >= clock.slot() - params.slotsIn(1))
        .filter(entry ->
            clock.isLed() || !onlyRelays.getAsBoolean() || agreeing.contains(entry.getKey()))
        .map(Map.Entry::getKey)
        .toList();
  }

  public List<Heartbeat> all() {
    return byMember.values().stream().flatMap(List::stream).map(Held::heartbeat).toList();
  }

  /** Heartbeats are numbered as they come to be held. */
  long lastSerial() {
    return lastSerial;
  }

  /** The values of the members' heartbeats that came after that one. */
  List<Challenge> valuesAfter(long serial) {
    List<Challenge> values = new ArrayList<>();
    if (serial < lastSerial) {
      for (List<Held> ofMember : byMember.values()) {
        for (Held held : ofMember) {
          if (held.serial() > serial) {
            values.add(held.beat().challenge());
          }
        }
      }
    }
    return values;
  }

  public List<Heartbeat> calls() {
    return calls.values().stream().flatMap(List::stream).map(Held::heartbeat).toList();
  }

  public void noteSetChanged() {
    judged = null;
    calls.clear();
    byMember.keySet().removeIf(key -> !votes.set().contains(key));
  }

  private Stream<Beat> beats() {
    return byMember.values().stream().flatMap(List::stream).map(Held::beat);
  }

  boolean isStale(Beat beat, long heldSinceMillis) {
    return !isNear(beat) || clock.timerMillis() >= heldSinceMillis + keptMillis;
  }

  boolean isNear(Beat beat) {
    return clock.slot() >= 0
        && (agrees(beat)
            || (clock.satOutMillis() != 0 && Math.abs(beat.slot() - clock.wallSlot()) <= nearSlots)
            || (takesAnySlot() && beat.slot() >= clock.finalizedSlot()));
  }

  private boolean takesAnySlot() {
    return clock.isLed() || onlyRelays.getAsBoolean();
  }

  boolean agrees(Beat beat) {
    return Math.abs(beat.slot() - clock.slot()) <= nearSlots;
  }

  private static long slotOf(List<Held> held) {
    return held.stream().mapToLong(each -> each.beat().slot()).max().orElseThrow();
  }
}
