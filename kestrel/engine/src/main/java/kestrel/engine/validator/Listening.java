package kestrel.engine.validator;

import java.util.Collections;
import java.util.List;
import java.util.Set;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.vote.Beat;
import kestrel.protocol.wire.BoundedMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a key that is not admitted from signing beside a twin that it can hear (S6.2). Twins cast
 * the same votes, so only their heartbeats tell them apart. Times are on the timer.
 */
final class Listening {
  private static final long NEVER = Long.MAX_VALUE / 2;
  private static final long LONG_AGO = Long.MIN_VALUE / 2;
  private static final int REMEMBERED_BEATS = 64;

  private static final int REMEMBERED_VALUES = 8;

  private final long answerMillis;

  /** A twin that is still there beats again within this time. */
  private final long twoBeatsMillis;

  private final Set<Beat> signed = BoundedMap.newSet(REMEMBERED_BEATS);
  private final Set<Challenge> values = BoundedMap.newSet(REMEMBERED_VALUES);
  private @Nullable Beat last;
  private long shownMillis = NEVER;
  private long heardUntilMillis = LONG_AGO;
  private long yieldsUntilMillis = LONG_AGO;
  private long provedUntilMillis = LONG_AGO;

  Listening(ChainParams params) {
    this.answerMillis = 2 * params.gossipMillis();
    this.twoBeatsMillis = 2 * params.unitMillis();
  }

  void noteSigned(Beat beat, long timerMillis) {
    signed.add(beat);
    if (!beat.challenge().equals(Challenge.NONE)) {
      values.remove(beat.challenge());
      values.add(beat.challenge());
    }
    last = beat;
    shownMillis =
        beat.standing() == Beat.Standing.UNTRUSTED ? NEVER : Math.min(shownMillis, timerMillis);
  }

  boolean hasSigned(Beat beat) {
    return signed.contains(beat);
  }

  /** S8: whether this ascending list has a value that a heartbeat of the key has carried. */
  boolean isHeardIn(List<Challenge> list) {
    return values.stream().anyMatch(value -> Collections.binarySearch(list, value) >= 0);
  }

  /** Negative until its first heartbeat. */
  long lastSlot() {
    return last == null ? -1 : last.slot();
  }

  void waitAgain(long timerMillis) {
    shownMillis = Math.max(shownMillis, timerMillis);
  }

  void beginAgain() {
    shownMillis = NEVER;
  }

  /** A heartbeat that names a fresh head cannot be an earlier run's, which proves the twin. */
  void hear(boolean namesFreshHead, long timerMillis) {
    heardUntilMillis = timerMillis + twoBeatsMillis;
    if (namesFreshHead) {
      provedUntilMillis = heardUntilMillis;
    }
  }

  void yieldUnlessItOutranks(Beat twins, boolean isVoting, long timerMillis) {
    boolean outranks =
        isVoting == (twins.standing() == Beat.Standing.VOTING)
            ? last != null && last.challenge().compareTo(twins.challenge()) > 0
            : isVoting;
    if (!outranks) {
      yieldsUntilMillis = timerMillis + twoBeatsMillis;
    }
  }

  void stopYielding() {
    yieldsUntilMillis = LONG_AGO;
  }

  long yieldsUntilMillis() {
    return yieldsUntilMillis;
  }

  boolean hasProofOfTwin(long timerMillis) {
    return timerMillis < provedUntilMillis;
  }

  /** By then a twin has answered the heartbeat that showed the key. */
  long answeredMillis() {
    return shownMillis == NEVER ? LONG_AGO : shownMillis + answerMillis;
  }

  /** Peers ignore a non-member's heartbeat until their own heads have reached its set. */
  long endMillis(boolean isMember) {
    return Math.max(shownMillis + (isMember ? answerMillis : twoBeatsMillis), heardUntilMillis);
  }
}
