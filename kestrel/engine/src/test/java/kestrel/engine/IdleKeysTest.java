package kestrel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import kestrel.engine.api.Effect;
import kestrel.engine.api.Event;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.signing.SigningResult;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.VoteKind;
import kestrel.protocol.wire.PeerId;
import kestrel.protocol.wire.Status;
import kestrel.protocol.wire.Votes;
import org.junit.jupiter.api.Test;

/** S13.2: when a node that has restarted with member 0's key claims it with no wait. */
class IdleKeysTest {
  private static final long PEERS_ROUND = 10;

  private final PeerStory story = new PeerStory(new PeerStory().members.getFirst());
  private final List<PeerId> members = List.of(story.member(1), story.member(2), story.member(3));
  private BlockId target = story.blockOfSlotOne().header().id();

  @Test
  void threeMembersMustShowARoundThatEndedWithoutIt() {
    show(members.get(0), 9, 1, 2, 3);
    show(members.get(1), 9, 1, 2, 3);
    show(members.get(1), 9, 1, 2, 3);
    show(story.greetedPeer(), 9, 1, 2, 3);
    assertThat(hasClaim()).isFalse();

    show(members.get(2), 9, 1, 2, 3);
    assertThat(hasClaim()).isTrue();
  }

  @Test
  void anyPeerThatShowsItsVoteKeepsItWaiting() {
    show(story.greetedPeer(), 9, 0);
    allShow(9, 1, 2, 3);
    assertThat(hasClaim()).isFalse();
  }

  @Test
  void butNotAVoteOfAnEarlierRound() {
    show(story.greetedPeer(), 1, 0);
    allShow(9, 1, 2, 3);
    assertThat(hasClaim()).isTrue();
  }

  @Test
  void aRoundThatIsOpenOrLacksAQuorumShowsNothing() {
    allShow(PEERS_ROUND, 1, 2, 3);
    allShow(9, 1, 2);
    assertThat(hasClaim()).isFalse();
  }

  @Test
  void norDoesOneThatAnotherOldBackupCouldHaveSaved() {
    target = story.genesis.id();
    allShow(9, 1, 2, 3);
    assertThat(hasClaim()).isFalse();
  }

  private void allShow(long round, int... voters) {
    members.forEach(peer -> show(peer, round, voters));
  }

  private void show(PeerId peer, long round, int... voters) {
    long setId = story.firstRound.setId();
    BlockId genesis = story.genesis.id();
    story.hear(peer, new Status(genesis, genesis, new Position(setId, PEERS_ROUND)));
    BitSet have = new BitSet();
    Arrays.stream(voters).forEach(have::set);
    Ballot ballot = new Ballot(new Position(setId, round), VoteKind.PREVOTE, target);
    story.hear(peer, Votes.of(ballot, story.set.size(), have, new BitSet(), List.of()));
  }

  private boolean hasClaim() {
    while (!story.take(Effect.Sign.class).isEmpty()) {
      story.handle(
          new Event.Signed(
              new SigningResult(List.of(), List.of(), List.of(), List.of(), List.of())));
    }
    return !story.engine.consensus().unechoedClaims().isEmpty();
  }
}
