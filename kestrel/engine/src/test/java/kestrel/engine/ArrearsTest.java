package kestrel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import kestrel.crypto.Hash;
import kestrel.engine.api.Effect;
import kestrel.engine.api.Event;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Header;
import kestrel.protocol.wire.Announce;
import kestrel.protocol.wire.GetJustifications;
import kestrel.protocol.wire.Justifications;
import kestrel.protocol.wire.PeerId;
import kestrel.protocol.wire.Route;
import kestrel.protocol.wire.Status;
import kestrel.protocol.wire.Wants;
import org.junit.jupiter.api.Test;

/** N13: a node that a quorum has left behind does nothing but import. */
class ArrearsTest {
  private PeerStory story = new PeerStory();
  private final List<Header> chain = new ArrayList<>(List.of(story.genesis));
  private PeerId peer = meetLate();

  private PeerId meetLate() {
    story.sleep(100 * PeerStory.SLOT_MILLIS);
    return story.peer("test", PeerStory.identity(1), null);
  }

  @Test
  void aFollowerOfVotesAsksAtOnceForTheJustificationOfAPeerThatIsFarAhead() {
    story.hear(peer, new Status(story.genesis.id(), new BlockId(Hash.ZERO, 3), story.firstRound));

    assertThat(story.sentTo(peer, GetJustifications.class)).hasSize(1);
  }

  @Test
  void itRestsAndChecksNoVoteUntilItHasExecutedWhatIsDecided() {
    decide(6, Body.EMPTY);

    assertThat(followsVotes()).isFalse();
    assertThat(story.sentTo(peer, Wants.class).getLast()).isEqualTo(Wants.NOTHING);
    assertThat(story.sentTo(peer, Route.class).getLast()).isEqualTo(new Route(Route.LOST, false));
    story.hear(peer, story.prevotes(0, 1));
    assertThat(story.verify()).isZero();

    execute(1, 5);
    assertThat(followsVotes()).isFalse();

    execute(6, 6);
    assertThat(followsVotes()).isTrue();
    assertThat(story.sentTo(peer, Wants.class).getLast().members().names(0)).isTrue();
  }

  /** S13.2. */
  @Test
  void aRestartedKeyListensForATwinFirstButNotForLong() {
    story = new PeerStory(story.members.getFirst());
    peer = meetLate();
    decide(6, Body.EMPTY);
    assertThat(followsVotes()).isTrue();

    sayFinalized(6);
    sayFinalized(6);
    sayFinalized(6);
    assertThat(followsVotes()).isFalse();
  }

  @Test
  void twoBlocksBehindIsNoReasonToRest() {
    decide(2, Body.EMPTY);

    assertThat(followsVotes()).isTrue();
  }

  @Test
  void aPeersWordIsNoReasonToRest() {
    sayFinalized(1000);

    assertThat(followsVotes()).isTrue();
  }

  @Test
  void itAsksForALaterJustificationOnlyIfThatIsWellAhead() {
    decide(6, Body.EMPTY);
    story.take(Effect.Send.class);

    sayFinalized(6 + 32);
    assertThat(story.sentTo(peer, GetJustifications.class)).isEmpty();

    sayFinalized(6 + 33);
    assertThat(story.sentTo(peer, GetJustifications.class)).hasSize(1);
  }

  @Test
  void anIdleNodeFollowsVotesAgainIfNobodyHasTheBlocks() {
    decide(6, new Body(story.transactions(1)));
    assertThat(followsVotes()).isFalse();

    for (int i = 0; i < 16; i++) {
      sayFinalized(6);
    }
    assertThat(followsVotes()).isTrue();

    Header beside =
        story.block(story.genesis, story.now() / PeerStory.SLOT_MILLIS, Body.EMPTY).header();
    story.hear(peer, new Announce(beside, List.of()));
    story.handle(new Event.Executed(beside.hash(), true));
    story.pass(200);
    assertThat(story.engine.consensus().head()).isEqualTo(beside);
    assertThat(followsVotes()).as("after a block of another chain").isTrue();
  }

  private void decide(int number, Body each) {
    for (long slot = 1; slot <= number; slot++) {
      chain.add(story.block(chain.getLast(), slot, each).header());
    }
    sayFinalized(number);
    chain.forEach(story.engine.consensus()::header);
    Header top = chain.getLast();
    long id = story.sentTo(peer, GetJustifications.class).getLast().id();
    story.hear(
        peer,
        new Justifications(id, List.of(new Justifications.Item(top, story.justify(top.id())))));
    story.verify();
    story.pass(200);
  }

  private void sayFinalized(long number) {
    story.hear(
        peer, new Status(story.genesis.id(), new BlockId(Hash.ZERO, number), story.firstRound));
    story.pass(PeerStory.SLOT_MILLIS / 2);
  }

  private void execute(int from, int to) {
    chain
        .subList(from, to + 1)
        .forEach(block -> story.handle(new Event.Executed(block.hash(), true)));
    story.pass(200);
  }

  private boolean followsVotes() {
    return story.sentTo(peer, Status.class).getLast().followsVotes();
  }
}
