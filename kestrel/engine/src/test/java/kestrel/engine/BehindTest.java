package kestrel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import kestrel.engine.api.Effect;
import kestrel.engine.api.Event;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.RankedTransaction;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.VoteKind;
import kestrel.protocol.wire.Announce;
import kestrel.protocol.wire.Origin;
import kestrel.protocol.wire.PeerId;
import kestrel.protocol.wire.Route;
import kestrel.protocol.wire.Status;
import kestrel.protocol.wire.Transactions;
import kestrel.protocol.wire.Wants;
import org.junit.jupiter.api.Test;

/** N13: a member that imports more slowly than half of the others leaves their payments alone. */
class BehindTest {
  private static final long SLOT = 400;
  private static final long SLOW = 300;
  private static final long QUICK = 100;
  private static final int LARGE = 300;

  private PeerStory story = PeerStory.fastMember(4, "test");
  private PeerId peer = story.member(1);
  private Header head = story.genesis;

  @Test
  void afterFiveSlowBlocksInEightItWantsOnlyReportsButStillWantsVotes() {
    importBlocks(4, LARGE, QUICK);
    importBlocks(4, LARGE, SLOW, 1, 2);
    assertThat(isShedding()).isFalse();

    importBlocks(1, LARGE, SLOW, 1, 2);
    importBlocks(1, LARGE, QUICK);

    assertThat(isShedding()).isTrue();
    assertThat(wantedOf(peer).members().names(2)).isTrue();
  }

  @Test
  void blocksThatAreAsHeavyForMostOfTheOthersPutNobodyBehind() {
    importBlocks(12, LARGE, SLOW, 1);

    assertThat(isShedding()).isFalse();
  }

  @Test
  void withSmallBlocksItGoesOnPooling() {
    importBlocks(12, 10, SLOW, 1, 2);

    assertThat(isShedding()).isFalse();
  }

  @Test
  void soDoesANodeWithNoVoteToSave() {
    story = PeerStory.fastFullNode();
    peer = story.member(1);

    importBlocks(12, LARGE, SLOW, 1, 2);

    assertThat(isShedding()).isFalse();
  }

  @Test
  void itStillTakesFromAPeerThatAsksAndSendsItsOwnClientsPayments() {
    PeerId wallets = story.greetedPeer();
    story.hear(wallets, new Route(1, true));
    fallBehind();
    List<Transaction> own = story.transactions(1);

    story.handle(new Event.Pooled(RankedTransaction.equally(own), true));
    importBlocks(2, LARGE, QUICK);

    assertThat(isShedding()).isTrue();
    assertThat(wantedOf(wallets).takes(1)).isTrue();
    assertThat(wantedOf(wallets).offers()).isTrue();
    assertThat(story.sentTo(peer, Transactions.class)).containsExactly(new Transactions(own));
  }

  @Test
  void aCentralMemberSendsThoseWhoAskToOthers() {
    peer = story.greetedPeer(Origin.named("two"), story.members.get(1), story.members.get(2));
    importBlocks(4, LARGE, QUICK);
    assertThat(story.sentTo(peer, Route.class).getLast()).isEqualTo(new Route(0, false));

    fallBehind();
    importBlocks(3, LARGE, QUICK);

    assertThat(story.sentTo(peer, Route.class).getLast()).isEqualTo(new Route(1, false));
  }

  @Test
  void itStaysForEightUnitsAndTwiceAsLongAfterEachRelapse() {
    for (int slots : new int[] {20, 40, 80}) {
      fallBehind();
      importBlocks(slots - 3, LARGE, QUICK);
      assertThat(isShedding()).isTrue();
      importBlocks(4, LARGE, QUICK);
      assertThat(isShedding()).isFalse();
    }
  }

  @Test
  void aStayEndsOnceBlocksHaveShrunk() {
    fallBehind();

    importBlocks(4, 0, QUICK);

    assertThat(isShedding()).isFalse();
  }

  private void fallBehind() {
    importBlocks(3, LARGE, QUICK);
    importBlocks(5, LARGE, SLOW, 1, 2);
    importBlocks(1, LARGE, QUICK);
    assertThat(isShedding()).isTrue();
  }

  /** One in each slot. These members prevote it during the import, and a quorum does after. */
  private void importBlocks(int count, int transactions, long millis, int... ahead) {
    for (int i = 0; i < count; i++) {
      story.pass(SLOT - story.now() % SLOT);
      Block block =
          story.block(head, story.now() / SLOT, new Body(story.transactions(transactions)));
      head = block.header();
      Position round = story.engine.consensus().position();
      story.hear(peer, new Status(story.genesis.id(), story.genesis.id(), round));
      story.hear(
          peer,
          new Announce(
              head,
              block.body().transactions().stream()
                  .<Announce.Entry>map(Announce.Whole::new)
                  .toList()));
      vote(round, VoteKind.PREVOTE, ahead);
      story.pass(millis);
      story.handle(new Event.Executed(head.hash(), true));
      vote(round, VoteKind.PREVOTE, 1, 2, 3);
      vote(round, VoteKind.PRECOMMIT, 1, 2, 3);
      story.take(Effect.Finalize.class).forEach(_ -> story.handle(new Event.Finalized()));
      story.take(Effect.Persist.class).forEach(_ -> story.handle(new Event.Persisted()));
    }
  }

  private void vote(Position round, VoteKind kind, int... voters) {
    story.hear(peer, story.votes(new Ballot(round, kind, head.id()), voters));
    story.verify();
  }

  private boolean isShedding() {
    return !wantedOf(peer).takes(1L << 40);
  }

  private Wants wantedOf(PeerId source) {
    return story.sentTo(source, Wants.class).getLast();
  }
}
