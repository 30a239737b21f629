package kestrel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import kestrel.engine.api.Event;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.RankedTransaction;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.wire.Announce;
import kestrel.protocol.wire.HaveTransactions;
import kestrel.protocol.wire.PeerId;
import kestrel.protocol.wire.Status;
import kestrel.protocol.wire.Transactions;
import kestrel.protocol.wire.WantTransactions;
import kestrel.protocol.wire.Wants;
import org.junit.jupiter.api.Test;

/** N13: what a node allows for when finality is late, and what it then asks of its peers. */
class LoadTest {
  private final PeerStory story = new PeerStory(40);
  private final List<PeerId> peers = Stream.generate(story::greetedPeer).limit(4).toList();
  private final PeerId peer = peers.getFirst();
  private Header head = story.genesis;

  @Test
  void anIdleNodeShedsNothingHoweverFarBehindItsPeersSayTheyAre() {
    stall(6, 0);

    assertThat(story.engine.throttle()).isEqualTo(2000);
    assertThat(story.sentTo(peer, Wants.class)).allMatch(wants -> wants.takes(0));
  }

  @Test
  void anIdleNodeShedsNothingHoweverSlowlyItsPeersAnswer() {
    for (int delayMillis = 400; delayMillis < 6000; delayMillis += 400) {
      List<Transaction> junk = story.transactions(peers.size());
      for (int i = 0; i < junk.size(); i++) {
        story.hear(peers.get(i), new HaveTransactions(List.of(junk.get(i).shortId())));
      }
      story.pass(delayMillis);
      for (int i = 0; i < junk.size(); i++) {
        story.hear(peers.get(i), new Transactions(List.of(junk.get(i))));
      }
    }

    assertThat(story.sentTo(peer, Wants.class)).allMatch(wants -> wants.takes(0));
  }

  @Test
  void aBlockThatWaitsForItsSecondRunIsNoLoad() {
    assertIdleAfter(block -> new Event.Suspected(block, "state root"));
  }

  private void assertIdleAfter(Function<Hash, Event> firstRun) {
    Header block = story.block(head, 1, Body.EMPTY).header();
    story.hear(peer, new Announce(block, List.of()));
    story.handle(firstRun.apply(block.hash()));
    story.pass(PeerStory.SLOT_MILLIS);

    assertThat(story.sentTo(peer, Wants.class)).allMatch(wants -> wants.takes(0));
  }

  @Test
  void slowImportsWhileFinalityIsLateHalveBlocksEachSlotDownToAQuarter() {
    stall(1, 1500);
    assertThat(story.engine.throttle()).as("it may only be cold").isEqualTo(2000);

    stall(2, 1500);
    assertThat(story.engine.throttle()).isEqualTo(500);

    stall(4, 1500);
    assertThat(story.engine.throttle()).isEqualTo(500);

    stall(5, 0);
    assertThat(story.engine.throttle()).isEqualTo(2000);
  }

  @Test
  void aLongQueueOfEventsShutsTransactionsOutAndOnePauseDoesNot() {
    lateTicks(1);
    assertThat(story.sentTo(peer, Wants.class)).allMatch(wants -> wants.takes(0));

    lateTicks(3);
    assertThat(story.sentTo(peer, Wants.class).getLast().leastPriority())
        .isEqualTo(Wants.REPORT_PRIORITY);
  }

  @Test
  void aLoadedNodeFetchesAShareOfTwoBlocksFromEachPeerAndThenWantsOnlyHigherPriorities() {
    stall(5, 1500);
    List<Transaction> offered = story.transactions(4000);
    story.hear(peer, new HaveTransactions(offered.stream().map(Transaction::shortId).toList()));

    assertThat(story.sentTo(peer, WantTransactions.class))
        .flatExtracting(WantTransactions::shortIds)
        .hasSize(250);

    story.handle(new Event.Pooled(RankedTransaction.equally(offered.subList(0, 1000)), false));
    story.pass(700);

    assertThat(story.sentTo(peer, Wants.class).getLast().leastPriority()).isEqualTo(1);
  }

  @Test
  void aSlowImportLimitsIntakeBeforeAnyBlockShrinks() {
    pool(4000, 0);
    extendHead(400);
    story.pass(PeerStory.SLOT_MILLIS / 2);

    assertThat(story.engine.throttle()).isEqualTo(2000);
    assertThat(story.sentTo(peer, Wants.class).getLast().leastPriority()).isEqualTo(1);
  }

  @Test
  void aBlockThatIsFullOfFuelIsFullHoweverFewItsTransactions() {
    story.handle(new Event.Pooled(RankedTransaction.equally(story.transactions(4000)), false));
    extendHead(0);
    story.pass(PeerStory.SLOT_MILLIS);
    assertThat(story.sentTo(peer, Wants.class)).allMatch(wants -> wants.takes(0));

    extendHead(0, story.genesis.params().blockFuel() * 9 / 10);
    story.pass(PeerStory.SLOT_MILLIS / 2);
    assertThat(story.sentTo(peer, Wants.class).getLast().leastPriority()).isEqualTo(1);
  }

  @Test
  void aNodeThatIsStockedWithTransfersWantsPutsUntilItHasEnoughForTheLastPlaces() {
    long transfer = (9L << 32) + 1;
    long put = (1L << 32) + 9;
    extendHead(0, story.genesis.params().blockFuel());
    pool(4000, transfer);
    pool(62, put);
    assertThat(story.sentTo(peer, Wants.class).getLast())
        .matches(wants -> wants.takes(put) && !wants.takes(transfer));

    pool(1, put);
    assertThat(story.sentTo(peer, Wants.class).getLast())
        .matches(wants -> !wants.takes(put) && wants.takes(transfer + (1L << 32)));
  }

  @Test
  void madeUpOffersDoNotCloseALoadedNodeToRealOnes() {
    stall(5, 1500);
    story.hear(peer, new HaveTransactions(LongStream.range(0, 4000).boxed().toList()));
    story.hear(peers.getLast(), new HaveTransactions(LongStream.range(-50, 0).boxed().toList()));
    story.pass(700);

    assertThat(story.sentTo(peers.getLast(), WantTransactions.class))
        .flatExtracting(WantTransactions::shortIds)
        .hasSize(50);
    assertThat(story.sentTo(peers.getLast(), Wants.class).getLast().leastPriority()).isZero();
  }

  /** This node imports a block in each slot, its peers stay at the first, and nobody votes. */
  private void stall(int slots, long importMillis) {
    BlockId first = story.block(story.genesis, 1, Body.EMPTY).header().id();
    for (int slot = 0; slot < slots; slot++) {
      extendHead(importMillis);
      peers.forEach(
          each -> story.hear(each, new Status(first, story.genesis.id(), story.firstRound)));
      story.pass(PeerStory.SLOT_MILLIS - importMillis);
    }
  }

  private void pool(int count, long priority) {
    List<RankedTransaction> ranked =
        story.transactions(count).stream()
            .map(each -> new RankedTransaction(each, priority, 0))
            .toList();
    story.handle(new Event.Pooled(ranked, false));
    story.pass(700);
  }

  private void lateTicks(int count) {
    for (int tick = 0; tick < count; tick++) {
      story.sleep(600);
      story.handle(new Event.Tick(600));
    }
  }

  private void extendHead(long importMillis) {
    extendHead(importMillis, 0);
  }

  private void extendHead(long importMillis, long fuel) {
    head = story.block(head, head.slot() + 1, Body.EMPTY).header();
    story.hear(peer, new Announce(head, List.of()));
    story.pass(importMillis);
    story.handle(new Event.Executed(head.hash(), true, fuel));
  }
}
