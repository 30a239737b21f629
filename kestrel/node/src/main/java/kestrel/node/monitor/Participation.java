package kestrel.node.monitor;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import kestrel.crypto.Key;
import kestrel.engine.api.Event;
import kestrel.engine.consensus.ConsensusView;
import kestrel.engine.grandpa.TargetVotes;
import kestrel.engine.validator.KeyState;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.vote.Position;

/**
 * Who has been voting. Votes go on arriving after their round is complete, so a round is counted
 * only once the next has ended too.
 */
public final class Participation {

  /**
   * @param voted how many members voted in the last counted round, or 0 if none is recent
   * @param spare how many more of them may fail before finality stops
   * @param own how many of them are this node's keys, which all fail together
   * @param missedVotes for each of this node's member keys, the counted rounds that lacked it
   * @param blocksWithoutOwnVote how many blocks have been finalized since all those keys last voted
   * @param quorumOfOthers whether the others' votes so far, in the round that has just ended, are a
   *     quorum. The counted round is older, and may have a member that has stopped since
   */
  public record Report(
      int voted,
      int spare,
      int own,
      long missedVotes,
      long blocksWithoutOwnVote,
      boolean quorumOfOthers) {
    /** Whether the last two rounds had a quorum even without this node's keys. */
    boolean canSpareOwn() {
      return voted > 0 && own <= spare && quorumOfOthers;
    }
  }

  /** They have a log here and were never exported, but the node has not found them. */
  private final Supplier<List<Key>> lostKeys;

  private final BitSet voters = new BitSet();
  private final Map<Key, Long> missedByKey = new ConcurrentHashMap<>();
  private Position position = Position.ZERO;
  private int voted;
  private int spare;
  private int own;
  private long missedVotes;
  private long enteredAtNumber;
  private long ownVotesAtNumber;
  private volatile long countedMillis;
  private volatile long finalizedMillis;
  private volatile Report report = new Report(0, 0, 0, 0, 0, false);

  public Participation(Supplier<List<Key>> lostKeys) {
    this.lostKeys = lostKeys;
  }

  /** A round that was counted before this time says nothing of who votes now. */
  Report reportSince(long timerMillis) {
    Report last = report;
    return countedMillis >= timerMillis
        ? last
        : new Report(0, 0, 0, last.missedVotes, last.blocksWithoutOwnVote, false);
  }

  long missedVotesOf(Key key) {
    return missedByKey.getOrDefault(key, 0L);
  }

  long millisSinceFinality(long timerMillis) {
    return timerMillis - finalizedMillis;
  }

  /** Call on the consensus thread, after the engine has handled the event. */
  void follow(Event event, ConsensusView consensus, long timerMillis) {
    if (event instanceof Event.Finalized) {
      finalizedMillis = timerMillis;
    }
    long finalized = consensus.checkpoint().header().number();
    if (!consensus.position().equals(position)) {
      enterRound(consensus, finalized, timerMillis);
    } else if (event instanceof Event.Tick
        || event instanceof Event.Received
        || event instanceof Event.Pooled
        || event instanceof Event.Admitted
        || event instanceof Event.OfCopies) {
      return; // The commonest events, and none brings a checked vote.
    }
    for (TargetVotes held : consensus.heldVotes(position.round() - 1)) {
      voters.or(held.members());
    }
    if (!consensus.isCaughtUp() || consensus.keyStates().stream().noneMatch(KeyState::member)) {
      ownVotesAtNumber = finalized;
    } else if (missingKeys(consensus).findAny().isEmpty()) {
      ownVotesAtNumber = Math.max(ownVotesAtNumber, enteredAtNumber);
    }
    boolean quorumOfOthers =
        voters.cardinality() - ownVoters(consensus) >= consensus.checkpoint().set().threshold();
    report =
        new Report(voted, spare, own, missedVotes, finalized - ownVotesAtNumber, quorumOfOthers);
  }

  /** A new set drops the old one's votes before they are all in, so nobody is blamed for those. */
  private void enterRound(ConsensusView consensus, long finalized, long timerMillis) {
    if (consensus.position().setId() == position.setId()) {
      countRound(consensus, timerMillis);
    } else {
      ownVotesAtNumber = finalized;
    }
    position = consensus.position();
    enteredAtNumber = finalized;
    voters.clear();
  }

  private void countRound(ConsensusView consensus, long timerMillis) {
    ValidatorSet set = consensus.checkpoint().set();
    if (voters.cardinality() >= set.threshold()) {
      countedMillis = timerMillis;
      voted = voters.cardinality();
      spare = voted - set.threshold();
      own = ownVoters(consensus);
      if (consensus.isCaughtUp()) {
        for (Key key : missingKeys(consensus).toList()) {
          missedVotes++;
          missedByKey.merge(key, 1L, Long::sum);
        }
      }
    }
  }

  private int ownVoters(ConsensusView consensus) {
    ValidatorSet set = consensus.checkpoint().set();
    return (int)
        consensus.keyStates().stream()
            .filter(key -> set.contains(key.key()) && voters.get(set.indexOf(key.key())))
            .count();
  }

  private Stream<Key> missingKeys(ConsensusView consensus) {
    ValidatorSet set = consensus.checkpoint().set();
    return Stream.concat(consensus.keyStates().stream().map(KeyState::key), lostKeys.get().stream())
        .filter(key -> set.contains(key) && !voters.get(set.indexOf(key)));
  }
}
