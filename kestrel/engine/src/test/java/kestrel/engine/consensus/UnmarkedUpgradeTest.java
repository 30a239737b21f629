package kestrel.engine.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import kestrel.crypto.SigningKey;
import kestrel.engine.PeerStory;
import kestrel.engine.api.Effect;
import kestrel.engine.api.Event;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Header;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Vote;
import kestrel.protocol.vote.VoteKind;
import org.junit.jupiter.api.Test;

/** X2: a valid block that nodes of 25bae47e reject. */
class UnmarkedUpgradeTest {
  @Test
  void itIsNoHeadAndHoldsUpNoOtherBlockUntilItIsBacked() {
    PeerStory story = new PeerStory();
    Consensus node = story.engine.consensus();
    story.pass(10 * PeerStory.SLOT_MILLIS);
    Header upgrade = story.block(story.genesis, 1, Body.EMPTY).header();
    Header rival = story.block(story.genesis, 2, Body.EMPTY).header();

    for (Header block : List.of(upgrade, rival)) {
      node.header(block);
      node.body(block.hash());
      story.handle(new Event.WallClockMoved(0));
      assertThat(story.take(Effect.Execute.class)).containsExactly(new Effect.Execute(block));
      story.handle(
          block.equals(upgrade)
              ? new Event.ValidOnceBacked(block.hash())
              : new Event.Executed(block.hash(), true));
    }
    prevote(story, upgrade, 0);
    assertThat(node.head()).isEqualTo(rival);

    prevote(story, upgrade, 1);
    assertThat(node.head()).isEqualTo(upgrade);
  }

  private static void prevote(PeerStory story, Header block, int member) {
    Ballot ballot = new Ballot(story.firstRound, VoteKind.PREVOTE, block.id());
    SigningKey key = story.members.get(member);
    story.engine.consensus().votes(List.of(new Vote(ballot, key.key(), key.sign(ballot.encode()))));
    story.handle(new Event.WallClockMoved(0));
  }
}
