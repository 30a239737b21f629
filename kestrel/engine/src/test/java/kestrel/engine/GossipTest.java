package kestrel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import kestrel.crypto.Signature;
import kestrel.engine.api.Effect;
import kestrel.engine.api.Event;
import kestrel.engine.api.PeerSummary;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.RankedTransaction;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.protocol.vote.Position;
import kestrel.protocol.wire.Announce;
import kestrel.protocol.wire.GetBlocks;
import kestrel.protocol.wire.GetMissing;
import kestrel.protocol.wire.HaveTransactions;
import kestrel.protocol.wire.Missing;
import kestrel.protocol.wire.PeerId;
import kestrel.protocol.wire.Request;
import kestrel.protocol.wire.Status;
import kestrel.protocol.wire.Transactions;
import kestrel.protocol.wire.Votes;
import kestrel.protocol.wire.WantTransactions;
import org.junit.jupiter.api.Test;

class GossipTest {
  private static final Transaction FIRST = Transaction.ofContent(new byte[] {1});
  private static final Transaction SECOND = Transaction.ofContent(new byte[] {2});

  private final PeerStory bench = new PeerStory();
  private final PeerId alice = bench.greetedPeer();
  private final PeerId bob = bench.greetedPeer();
  private final Block block = bench.blockOfSlotOne(FIRST, SECOND);
  private final Announce inShort = Announce.inShort(block);

  @Test
  void aVoteIsCheckedOnceAndSentOnlyToThoseWhoLackIt() {
    bench.hear(alice, bench.prevotes(0, 1));
    bench.hear(bob, bench.prevotes(1));

    assertThat(bench.verify()).isEqualTo(2);
    bench.pass(50);
    assertThat(bench.sentTo(alice, Votes.class)).isEmpty();
    assertThat(bench.sentTo(bob, Votes.class))
        .flatExtracting(votes -> votes.votes(bench.set))
        .isEqualTo(bench.prevotes(0).votes(bench.set));
  }

  @Test
  void aForgerCannotHideAVoteThatAnotherPeerSentToo() {
    Votes good = bench.prevotes(0, 1);
    List<Signature> firstForged = List.of(good.signatures().get(1), good.signatures().get(1));
    bench.hear(alice, new Votes(good.ballot(), good.have(), good.included(), firstForged));
    bench.hear(bob, bench.prevotes(1));
    bench.verify();

    assertThat(bench.punished()).containsExactly(alice);
    assertThat(bench.engine.consensus().heldVotes(1))
        .extracting(held -> held.members().toString())
        .containsExactly("{1}");
  }

  @Test
  void aBitmapWithASpareBitSetDoesNotDecode() {
    Votes votes = bench.prevotes(0);
    bench.hear(
        alice, new Votes(votes.ballot(), new byte[] {0x11}, votes.included(), votes.signatures()));

    assertThat(bench.punished()).containsExactly(alice);
  }

  @Test
  void anAnnouncedBlockIsFilledFromThePoolAndRelayedBeforeItIsExecuted() {
    bench.handle(new Event.Pooled(RankedTransaction.equally(List.of(FIRST)), false));
    bench.pass(1000);
    bench.hear(alice, inShort);
    GetMissing request = bench.sentTo(alice, GetMissing.class).getFirst();
    bench.hear(alice, new Missing(request.id(), List.of(SECOND)));

    assertThat(request.indices()).containsExactly(1);
    assertThat(bench.take(Effect.Store.class)).containsExactly(new Effect.Store(block));
    assertThat(bench.sentTo(alice, Announce.class)).isEmpty();
    assertThat(bench.sentTo(bob, Announce.class).getFirst().entries())
        .containsExactly(Announce.ShortId.of(block.hash(), FIRST), new Announce.Whole(SECOND));
  }

  @Test
  void aWithheldBodyIsFetchedFromAnotherPeer() {
    bench.hear(alice, inShort);
    bench.hear(bob, inShort);
    assertThat(bench.sentTo(bob, Request.class)).isEmpty();

    bench.pass(1000);
    long id = bench.sentTo(bob, GetMissing.class).getFirst().id();
    bench.hear(bob, new Missing(id, block.body().transactions()));

    assertThat(bench.take(Effect.Store.class)).containsExactly(new Effect.Store(block));
  }

  @Test
  void aWrongBodySaysNothingAboutTheBlock() {
    bench.hear(alice, new Announce(block.header(), List.of(new Announce.Whole(FIRST))));

    assertThat(bench.take(Effect.Store.class)).isEmpty();
    assertThat(bench.sentTo(alice, GetBlocks.class)).hasSize(1);
    assertThat(bench.dropped()).isEmpty();
  }

  @Test
  void anOfferedTransactionIsAskedOfOnePeerAndThenOfAnother() {
    HaveTransactions offer = new HaveTransactions(List.of(FIRST.shortId()));
    bench.hear(alice, offer);
    bench.hear(bob, offer);
    assertThat(bench.sentTo(alice, WantTransactions.class)).hasSize(1);
    assertThat(bench.sentTo(bob, WantTransactions.class)).isEmpty();

    bench.pass(PeerStory.SLOT_MILLIS);
    assertThat(bench.sentTo(bob, WantTransactions.class)).hasSize(1);
    bench.hear(bob, new Transactions(List.of(FIRST)));
    bench.hear(alice, new Transactions(List.of(FIRST)));
    assertThat(bench.take(Effect.Admit.class)).containsExactly(new Effect.Admit(List.of(FIRST)));
  }

  @Test
  void aPeerWhoseTransactionsAreAllRefusedStopsReachingThePool() {
    for (int batch = 0; batch < 10; batch++) {
      int first = batch * 4000;
      bench.hear(
          alice,
          new Transactions(
              IntStream.range(first, first + 4000)
                  .mapToObj(i -> Transaction.ofContent(new ScaleWriter().u32(i).toBytes()))
                  .toList()));
      bench.handle(new Event.Admitted(4000));
    }

    assertThat(bench.take(Effect.Admit.class))
        .flatExtracting(Effect.Admit::transactions)
        .hasSize(16_384);
  }

  @Test
  void whatABlockTakesBeforeThePoolHasJudgedItIsNoRefusal() {
    for (int batch = 0; batch < 10; batch++) {
      List<Transaction> sent =
          IntStream.range(batch * 4000, (batch + 1) * 4000)
              .mapToObj(i -> Transaction.ofContent(new ScaleWriter().u32(i).toBytes()))
              .toList();
      bench.hear(alice, new Transactions(sent));
      bench.handle(new Event.Unpooled(sent));
      for (int left = sent.size(); left > 0; left -= 512) {
        bench.handle(new Event.Admitted(Math.min(left, 512)));
      }
    }

    assertThat(bench.take(Effect.Admit.class))
        .flatExtracting(Effect.Admit::transactions)
        .hasSize(40_000);
  }

  @Test
  void aBodyThatNobodyHadIsAskedForAgainInTheNextSlot() {
    bench.hear(alice, new Announce(block.header(), null));
    bench.pass(500);
    bench.hear(bob, bench.sentTo(bob, GetBlocks.class).getFirst().emptyAnswer());
    assertThat(bench.sentTo(bob, GetBlocks.class)).hasSize(1);

    bench.pass(PeerStory.SLOT_MILLIS + 1000);
    assertThat(bench.sentTo(alice, GetBlocks.class)).hasSize(1);
    bench.pass(2000);
    assertThat(bench.sentTo(bob, GetBlocks.class)).hasSize(2);
  }

  @Test
  void aPeerCannotHaveVotesSentOverAndOverByChangingSet() {
    Status elsewhere = new Status(bench.genesis.id(), bench.genesis.id(), Position.ZERO);
    for (int i = 0; i < 100; i++) {
      bench.hear(alice, elsewhere);
      bench.hear(alice, bench.atGenesis);
    }

    List<Effect.Pause> pauses = bench.take(Effect.Pause.class);
    assertThat(pauses).extracting(Effect.Pause::peer).containsOnly(alice);
    assertThat(pauses.getLast().millis()).isGreaterThan(5 * PeerStory.SLOT_MILLIS);
  }

  @Test
  void aPeerThatIsBeingTurnedAwayCanStillHandOverATransaction() {
    PeerId fifth = Stream.generate(bench::greetedPeer).limit(3).toList().getLast();
    bench.hear(fifth, new Transactions(List.of(FIRST)));

    assertThat(bench.engine.peers()).extracting(PeerSummary::id).doesNotContain(fifth);
    assertThat(bench.take(Effect.Admit.class)).containsExactly(new Effect.Admit(List.of(FIRST)));
  }
}
