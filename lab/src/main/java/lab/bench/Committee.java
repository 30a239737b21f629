package lab.bench;

import static java.util.Comparator.comparingLong;

import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.crypto.SigningKey;
import kestrel.execution.BuildResult;
import kestrel.protocol.block.AuthorSchedule;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Body;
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
 * The validators. The measured node has the first one's key, unless it is given others. The lab
 * signs for the rest, which are a quorum, and never for the node. They finalize block n in round n.
 */
final class Committee {
  private final Header genesis;
  private final Accounts validators;
  private final ValidatorSet set;
  private final BitSet nodes;

  Committee(Workload workload, Header genesis) {
    this(workload.genesis().validators(), genesis, BitSet.valueOf(new long[] {1}));
  }

  private Committee(Accounts validators, Header genesis, BitSet nodes) {
    this.genesis = genesis;
    this.validators = validators;
    this.set = new ValidatorSet(validators.keys());
    this.nodes = nodes;
  }

  /** The node gets the keys that author most often in these slots, and next in those before. */
  Committee givingNode(int keys, long firstSlot, long endSlot) {
    long[] scores = new long[set.size()];
    for (long slot = 1; slot < endSlot; slot++) {
      scores[set.indexOf(author(slot))] += slot < firstSlot ? 2 : 3;
    }
    BitSet chosen = new BitSet();
    IntStream.range(0, set.size())
        .boxed()
        .sorted(comparingLong(member -> -scores[member]))
        .limit(keys)
        .forEach(chosen::set);
    return new Committee(validators, genesis, chosen);
  }

  ValidatorSet set() {
    return set;
  }

  int nodeKeys() {
    return nodes.cardinality();
  }

  List<byte[]> nodeSecrets() {
    return nodes.stream().mapToObj(validators::secret).toList();
  }

  /** The index of the nth member that the lab signs for. */
  int emulatedMember(int n) {
    return emulated().stream().skip(n).findFirst().orElseThrow();
  }

  SigningKey signer(int member) {
    return validators.signer(member);
  }

  Header genesis() {
    return genesis;
  }

  byte[] nodeSecret() {
    return nodeSecrets().getFirst();
  }

  Key author(long slot) {
    return AuthorSchedule.authors(genesis, set, genesis, slot).getFirst();
  }

  boolean isNodeFirstBackup(long slot) {
    return isNodes(AuthorSchedule.authors(genesis, set, genesis, slot).get(1));
  }

  /** The next slot that is not the node's own. */
  long slotAfter(long slot) {
    long next = slot + 1;
    while (isNodes(author(next))) {
      next++;
    }
    return next;
  }

  Header seal(UnsealedHeader header) {
    return header.seal(
        validators.signer(set.indexOf(author(header.slot()))).sign(header.sealMessage()));
  }

  /** A block that fails only the last step of its execution. */
  Block sealWithWrongRoot(Header parent, BuildResult.Draft draft) {
    Body body = draft.body();
    long slot = draft.header().slot();
    UnsealedHeader header =
        new UnsealedHeader(
                parent.hash(), parent.number() + 1, Hash.ZERO, body.root(), slot, 0, null)
            .with(null, parent.seed())
            .over(body, draft.header().inherent());
    return new Block(seal(header), body);
  }

  Position positionOf(BlockId finalized) {
    return new Position(Position.first(genesis.hash()).setId(), Math.max(1, finalized.number()));
  }

  Votes votes(VoteKind kind, BlockId target) {
    List<Vote> votes = cast(kind, target);
    BitSet voters = emulated();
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
    return isNodes(AuthorSchedule.authorOf(genesis, set, genesis, header));
  }

  boolean isNodes(Key member) {
    return nodes.get(set.indexOf(member));
  }

  boolean hasNodesVote(Votes votes) {
    return BitSet.valueOf(votes.included()).intersects(nodes);
  }

  List<Vote> cast(VoteKind kind, BlockId target) {
    Ballot ballot = new Ballot(positionOf(target), kind, target);
    return others().map(key -> new Vote(ballot, key.key(), key.sign(ballot.encode()))).toList();
  }

  private Stream<SigningKey> others() {
    return emulated().stream().mapToObj(validators::signer);
  }

  private BitSet emulated() {
    BitSet members = new BitSet();
    members.set(0, set.size());
    members.andNot(nodes);
    return members;
  }
}
