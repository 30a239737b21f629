package kestrel.consensus;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import kestrel.codec.Ballot;
import kestrel.codec.Heartbeat;
import kestrel.codec.Params;
import kestrel.codec.Position;
import kestrel.codec.UnsealedHeader;
import kestrel.codec.Vote;
import kestrel.codec.VoteKind;
import kestrel.crypto.Key;
import org.jspecify.annotations.Nullable;

/** This node's keys: whether each is silent or voting, and how it comes back (S2 to S8). */
final class OwnKeys {
  /** S2: twice the most by which two honest clocks differ. */
  private static final long FRESH_AFTER_MILLIS = 2000;

  private static final class OwnKey {
    final Key key;
    KeyLog log;
    long sinceMillis;
    boolean voting;
    @Nullable Position anchor;
    long lastBeatSlot = -1;

    OwnKey(KeyLog log, long sinceMillis) {
      this.key = log.key();
      this.log = log;
      this.sinceMillis = sinceMillis;
    }
  }

  private final Params params;
  private final HeldVotes votes;
  private final HeldHeartbeats heartbeats;
  private final Writes writes;
  private final Map<Key, OwnKey> keys = new TreeMap<>();
  private boolean failed;

  OwnKeys(Start start, HeldVotes votes, HeldHeartbeats heartbeats, Writes writes) {
    this.params = start.genesis().params();
    this.votes = votes;
    this.heartbeats = heartbeats;
    this.writes = writes;
    start.logs().forEach(log -> keys.put(log.key(), new OwnKey(log, start.startedMillis())));
    if (isFresh(params, 0, start.startedMillis())) {
      keys.values().forEach(this::startBeforeGenesis);
    }
  }

  /** S2. */
  static boolean isFresh(Params params, long slot, long sinceMillis) {
    return params.slotStartMillis(slot) > sinceMillis + FRESH_AFTER_MILLIS;
  }

  boolean isEmpty() {
    return active().isEmpty();
  }

  boolean hasFailed() {
    return failed;
  }

  /** S3: after a failed write, no key signs again. */
  void fail() {
    failed = true;
    keys.values().forEach(own -> own.voting = false);
  }

  /** S3: on starting and on entering a set, the logs' votes for it are held. */
  void repeatLoggedVotes() {
    for (OwnKey own : active()) {
      for (Ballot ballot : own.log.votes()) {
        if (ballot.position().setId() == votes.position().setId()) {
          order(own, new Order.Repeat(own.key, ballot));
        }
      }
    }
  }

  /** Casts a vote with every key that may, and that the rule applies to. */
  boolean cast(VoteKind kind, LiveBlock target, Predicate<KeyLog> applies) {
    Position position = votes.position();
    boolean any = false;
    for (OwnKey own : active()) {
      if (own.voting && own.log.maySign(position, kind) && isMember(own) && applies.test(own.log)) {
        order(own, new Order.Cast(own.key, new Ballot(position, kind, target.header.id())));
        any = true;
      }
    }
    return any;
  }

  /** S4, for the current slot. */
  boolean mayAuthor(Key key, long slot) {
    OwnKey own = keys.get(key);
    return own != null
        && !failed
        && isFresh(params, slot, own.sinceMillis)
        && slot > own.log.lastSlot();
  }

  void seal(Key key, UnsealedHeader header) {
    order(requireNonNull(keys.get(key)), new Order.Seal(key, header));
  }

  /** S5: F has moved to a block of this slot, marked at this position. */
  void noteMark(long slot, Position mark) {
    for (OwnKey own : active()) {
      if (!own.voting && own.anchor == null && isFresh(params, slot, own.sinceMillis)) {
        own.anchor = mark;
      }
    }
  }

  /** S5. */
  boolean rejoin() {
    boolean any = false;
    for (OwnKey own : active()) {
      if (own.anchor != null && votes.position().isAfter(own.anchor)) {
        order(own, new Order.Trust(own.key, own.anchor));
        startVoting(own);
        any = true;
      }
    }
    return any;
  }

  /** S6: a vote has come to be held, which may be one that this node does not remember signing. */
  void noteHeld(Vote vote, long nowMillis) {
    OwnKey own = keys.get(vote.voter());
    if (own != null && !failed && own.log.misses(vote.ballot())) {
      order(own, new Order.Distrust(own.key, vote.ballot()));
      own.voting = false;
      own.anchor = null;
      own.sinceMillis = nowMillis;
    }
  }

  /** S7. */
  boolean beat(long finalizedSlot, long nowMillis) {
    long slot = params.slotAt(nowMillis);
    if (slot < finalizedSlot + Heartbeat.STALL_SLOTS) {
      return false;
    }
    boolean any = false;
    for (OwnKey own : active()) {
      if (own.lastBeatSlot < slot && own.log.trusted() && isMember(own)) {
        own.lastBeatSlot = slot;
        order(own, new Order.Beat(own.key, votes.position(), slot));
        any = true;
      }
    }
    return any;
  }

  /** S8. */
  boolean resume(long nowMillis) {
    if (params.slotAt(nowMillis) < 0 || nowMillis < resumeMillis(nowMillis)) {
      return false;
    }
    boolean any = false;
    for (OwnKey own : active()) {
      if (!own.voting && own.log.trusted() && heartbeats.hasQuorum(beat -> vouches(beat, own))) {
        startVoting(own);
        any = true;
      }
    }
    return any;
  }

  /** When S8 may first apply in the current slot: its heartbeats have had 2T to arrive. */
  long resumeMillis(long nowMillis) {
    return params.slotStartMillis(params.slotAt(nowMillis)) + 2 * params.gossipMillis();
  }

  List<ConsensusStatus.KeyState> states() {
    return keys.values().stream()
        .map(own ->
            new ConsensusStatus.KeyState(own.key, isMember(own), own.log.trusted(), own.voting))
        .toList();
  }

  private void startBeforeGenesis(OwnKey own) {
    if (!own.log.trusted()) {
      order(own, new Order.Trust(own.key, Position.ZERO));
    }
    startVoting(own);
  }

  private boolean vouches(Heartbeat heartbeat, OwnKey own) {
    return isFresh(params, heartbeat.slot(), own.sinceMillis)
        && !heartbeat.position().isAfter(votes.position());
  }

  private boolean isMember(OwnKey own) {
    return votes.set().contains(own.key);
  }

  /** In ascending order, as F9 signs. */
  private Collection<OwnKey> active() {
    return failed ? List.of() : keys.values();
  }

  private static void startVoting(OwnKey own) {
    own.voting = true;
    own.anchor = null;
  }

  private void order(OwnKey own, Order order) {
    own.log = own.log.after(order);
    writes.queue(order);
  }
}
