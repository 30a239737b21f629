package kestrel.engine.validator;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import kestrel.engine.forkchoice.BlockTree;
import kestrel.engine.grandpa.VotePool;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Beat;
import kestrel.protocol.wire.BoundedMap;

/**
 * Tells what this process has signed with one key from what another has (S6).
 *
 * <p>Two processes with one key cast the same votes, so neither would notice the other until their
 * seals differed. A member therefore first shows itself, by a heartbeat that names a fresh head and
 * carries its own challenge, and listens for the same from a twin. Times are on the timer.
 */
final class TwinWatch {
  private static final long NEVER = Long.MAX_VALUE / 2;
  private static final long LONG_AGO = Long.MIN_VALUE / 2;
  private static final int REMEMBERED_BEATS = 64;

  private final ChainParams params;

  /** The key's held votes that its log did not know. */
  private final List<Ballot> unknownVotes = new ArrayList<>();

  /** This process's heartbeats, until it has acted. */
  private final Set<Beat> beats = new HashSet<>();

  /** Its latest, whether or not it has acted. */
  private final Set<Beat> recentBeats = BoundedMap.newSet(REMEMBERED_BEATS);

  /** The one that showed the key, and those since, until it has acted. */
  private final Set<Beat> beatsSinceShown = new HashSet<>();

  private long shownMillis = NEVER;
  private long shownSlot = Long.MAX_VALUE;
  private long foreignMillis = LONG_AGO;
  private boolean hasActed;
  private boolean hasNoEarlierRun;

  /** The highest slot of the heartbeat that showed the key, and of its partner's since. */
  private long askedSlot;

  private long highestSlot = -1;

  /**
   * Up to this slot, a heartbeat that anyone replays may be one that this process has forgotten.
   */
  private long ownUntilSlot = -1;

  private long joinedSetId;
  private long joinedMillis = LONG_AGO;

  TwinWatch(ChainParams params) {
    this.params = params;
  }

  /** At a launch the first block should not have to wait. */
  void skipListening() {
    shownMillis = LONG_AGO;
    hasNoEarlierRun = true;
  }

  boolean isLaunched() {
    return shownMillis == LONG_AGO;
  }

  /** No run came before a launch, so such a heartbeat needs no fresh head to be a twin's (S6.3). */
  boolean needsNoFreshHead(Beat foreign) {
    return isLaunched() ? foreign.slot() == 0 : hasNoEarlierRun;
  }

  /** The key has joined or left the set. A twin could have been started unseen while it was out. */
  void startOver(long setId, long timerMillis) {
    listenAgain();
    ownUntilSlot = -1;
    joinedSetId = setId;
    joinedMillis = timerMillis;
  }

  void listenAgain() {
    shownMillis = NEVER;
    hasActed = false;
    beats.clear();
  }

  /** The node has been away, but is the same process with the same challenge. */
  void listenAfterAbsence() {
    if (hasActed) {
      ownUntilSlot = highestSlot;
    }
    shownMillis = NEVER;
    shownSlot = Long.MAX_VALUE;
    hasActed = false;
  }

  /** Peers ignore a new member's heartbeat until they have entered its set. */
  long mayBeatMillis() {
    return joinedMillis + params.gossipMillis();
  }

  boolean hasShownItself() {
    return shownMillis != NEVER;
  }

  long listenedMillis() {
    return shownMillis + 2 * params.gossipMillis();
  }

  void noteBeat(Beat beat, boolean isHeadFresh, long timerMillis) {
    recentBeats.add(beat);
    highestSlot = Math.max(highestSlot, beat.slot());
    if ((isHeadFresh || hasNoEarlierRun) && !hasShownItself()) {
      askedSlot = beat.slot();
      shownMillis = timerMillis;
      shownSlot = beat.slot();
      beatsSinceShown.clear();
    }
    if (!hasActed) {
      beats.add(beat);
      beatsSinceShown.add(beat);
    }
  }

  /** S6.4: a call is this process's own, but does not show the key. */
  void noteCall(Beat call) {
    recentBeats.add(call);
    beats.add(call);
    highestSlot = Math.max(highestSlot, call.slot());
  }

  /** One of the same or a later slot may have hidden the key's own, or a twin's answer (S7.2). */
  void noteAgreeing(Beat held) {
    if (!hasActed && held.slot() >= shownSlot && !beatsSinceShown.contains(held)) {
      shownMillis = NEVER;
    }
  }

  /** The partner's may have hidden a twin's answer, and the twin now answers that one (G8.1). */
  void notePartners(Beat held, long timerMillis) {
    if (hasShownItself() && timerMillis < listenedMillis() && held.slot() > askedSlot) {
      askedSlot = held.slot();
      shownMillis = timerMillis;
    }
  }

  void noteForeign(long timerMillis) {
    foreignMillis = timerMillis;
  }

  /**
   * The key's next heartbeat drops a twin's last (S7.2), and the answer needs time to come (S4).
   * Joining or leaving the set hides a twin too, which may not beat again until the next slot.
   */
  long quietMillis() {
    long hiddenMillis = foreignMillis <= joinedMillis ? params.slotMillis() : 0;
    return foreignMillis + hiddenMillis + 2 * params.gossipMillis();
  }

  /** The key signs a vote or a seal. Of two processes, the one that is at work carries on. */
  void noteActed() {
    hasActed = true;
    beatsSinceShown.clear();
    beats.clear();
  }

  void noteUnknown(Ballot vote) {
    unknownVotes.add(vote);
  }

  boolean hasSigned(Beat beat) {
    return recentBeats.contains(beat);
  }

  boolean isForeign(Beat beat) {
    return !hasActed
        && beat.slot() > ownUntilSlot
        && beat.position().setId() >= joinedSetId
        && !beats.contains(beat);
  }

  boolean hasForeignFreshVote(VotePool votes, BlockTree tree) {
    unknownVotes.removeIf(vote -> !votes.holdsRoundOf(vote));
    return unknownVotes.stream().anyMatch(vote -> tree.isFresh(vote.target().hash()));
  }
}
