package lab.bench;

import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import kestrel.crypto.Key;
import kestrel.crypto.SigningKey;
import kestrel.protocol.block.AuthorSchedule;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Beat;
import kestrel.protocol.vote.Heartbeat;
import kestrel.protocol.vote.Justification;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.Vote;
import kestrel.protocol.vote.VoteKind;
import kestrel.protocol.wire.Heartbeats;
import kestrel.protocol.wire.Votes;
import lab.ledger.Accounts;

/**
 * The validators. The measured node has the first one's key. The lab signs for the others, which
 * are a quorum, and never for that one. They finalize block n in round n.
 */
final class Committee {
  private static final int NODE = 0;

  private final Header genesis;
  private final Accounts validators;
  private final ValidatorSet set;

  Committee(Workload workload, Header genesis) {
    this.genesis = genesis;
    this.validators = workload.genesis().validators();
    this.set = new ValidatorSet(validators.keys());
  }

  Header genesis() {
    return genesis;
  }

  byte[] nodeSecret() {
    return validators.secret(NODE);
  }

  Key author(long slot) {
    return AuthorSchedule.authors(genesis, set, genesis, slot).getFirst();
  }

  boolean isNodeFirstBackup(long slot) {
    return AuthorSchedule.authors(genesis, set, genesis, slot).get(1).equals(set.member(NODE));
  }

  /** The next slot that is not the node's own. */
  long slotAfter(long slot) {
    long next = slot + 1;
    while (author(next).equals(set.member(NODE))) {
      next++;
    }
    return next;
  }

  Header seal(UnsealedHeader header) {
    return header.seal(
        validators.signer(set.indexOf(author(header.slot()))).sign(header.sealMessage()));
  }

  Position positionOf(BlockId finalized) {
    return new Position(Position.first(genesis.hash()).setId(), Math.max(1, finalized.number()));
  }

  Votes votes(VoteKind kind, BlockId target) {
    List<Vote> votes = cast(kind, target);
    BitSet voters = new BitSet();
    voters.set(NODE + 1, set.size());
    return Votes.of(
        votes.getFirst().ballot(),
        set.size(),
        voters,
        voters,
        votes.stream().map(Vote::signature).toList());
  }

  Heartbeats heartbeats(Position position, long slot, BlockId head) {
    Beat beat = new Beat(position, slot, head.hash(), new Challenge(0, 0), Beat.Standing.VOTING);
    byte[] message = beat.message(genesis.hash());
    return new Heartbeats(
        others().map(key -> new Heartbeat(beat, key.key(), key.sign(message))).toList());
  }

  Justification justify(BlockId target) {
    List<Justification.Precommit> precommits =
        cast(VoteKind.PRECOMMIT, target).stream().map(Justification.Precommit::of).toList();
    return new Justification(positionOf(target).round(), target, precommits, List.of());
  }

  boolean isNodes(Header header) {
    return AuthorSchedule.authors(genesis, set, genesis, header.slot())
        .get(header.rank())
        .equals(set.member(NODE));
  }

  boolean hasNodesVote(Votes votes) {
    return BitSet.valueOf(votes.included()).get(NODE);
  }

  private List<Vote> cast(VoteKind kind, BlockId target) {
    Ballot ballot = new Ballot(positionOf(target), kind, target);
    return others().map(key -> new Vote(ballot, key.key(), key.sign(ballot.encode()))).toList();
  }

  private Stream<SigningKey> others() {
    return IntStream.range(NODE + 1, set.size()).mapToObj(validators::signer);
  }
}
