package kestrel.node.divergence;

import static kestrel.chain.SmallChain.FIRST_SET;
import static kestrel.chain.SmallChain.GENESIS;
import static kestrel.chain.SmallChain.SET;
import static kestrel.chain.SmallChain.child;
import static kestrel.chain.SmallChain.justification;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import kestrel.chain.Blockchain;
import kestrel.chain.SmallChain;
import kestrel.engine.api.Event;
import kestrel.engine.api.SignatureCheck;
import kestrel.engine.consensus.Consensus;
import kestrel.node.Engines;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Header;
import kestrel.protocol.vote.Justification;
import kestrel.protocol.vote.Position;
import kestrel.protocol.wire.Blocks;
import kestrel.protocol.wire.Justifications;
import kestrel.protocol.wire.Message;
import kestrel.protocol.wire.PeerId;
import kestrel.protocol.wire.Status;
import kestrel.store.StateLoader;
import kestrel.store.api.FinalHeader;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The node has finalized three blocks, of which the second ended the first set. */
class ConflictWatchTest {
  private static final PeerId PEER = new PeerId(1);

  private final Header rival = child(GENESIS, 7, null);
  private final List<Event> asked = new ArrayList<>();
  private final List<Justification> found = new ArrayList<>();
  private final SmallChain chain;
  private final Header own;
  private final ConflictWatch watch;
  private long nowMillis = 600_000;

  ConflictWatchTest(@TempDir Path folder) {
    chain = new SmallChain(folder);
    own = chain.finalizeNext(1, null);
    chain.finalizeNext(2, SET);
    chain.finalizeNext(3, null);
    watch =
        new ConflictWatch(
            chain.store, Runnable::run, asked::add, valid -> found.add(valid.justification()));
  }

  @AfterEach
  void close() {
    chain.close();
  }

  @Test
  void aPeerThatNamesAnotherChainIsAskedFurtherAndFurtherBack() {
    hear(new Status(rival.id(), rival.id(), new Position(FIRST_SET + 1, 1)));
    handle(new Event.Tick(), consensus());
    assertThat(asked)
        .containsExactly(
            new Event.Doubted(PEER, FIRST_SET + 1), new Event.Doubted(PEER, FIRST_SET));
    assertThat(found).isEmpty();
  }

  @Test
  void neitherAPeerThatIsBehindNorAForgeryRaisesAnything() {
    hear(new Status(own.id(), own.id(), new Position(FIRST_SET, 1)));
    show(own, FIRST_SET);
    show(rival, FIRST_SET + 9);
    assertThat(asked).isEmpty();
    assertThat(found).isEmpty();
  }

  @Test
  void anEarlierSetsRivalIsFoundAmongJustificationsOrAmongBlocks() {
    Justification proof = justification(rival, FIRST_SET);
    show(rival, FIRST_SET);
    hear(
        new Blocks(
            1,
            List.of(
                new Blocks.Item(own, null, justification(own, FIRST_SET)),
                new Blocks.Item(rival, null, proof))));
    assertThat(found).containsExactly(proof, proof);
  }

  @Test
  void strangersThatShowForgeriesCannotCrowdOutAProof() {
    handle(new Event.Tick(), consensus());
    Message forgery =
        new Justifications(
            1, List.of(new Justifications.Item(rival, justification(rival, FIRST_SET + 9))));
    for (int stranger = 2; stranger < 30; stranger++) {
      watch.handled(new Event.Received(new PeerId(stranger), forgery, 0), consensus(), nowMillis);
    }
    show(rival, FIRST_SET);
    assertThat(found).containsExactly(justification(rival, FIRST_SET));
  }

  @Test
  void anEarlierSetThatWentOnPastItsEndIsFound() {
    Header far = child(child(child(rival, 8, null), 9, null), 10, null);
    hear(new Status(far.id(), far.id(), new Position(FIRST_SET, 9)));
    show(far, FIRST_SET);
    assertThat(found).containsExactly(justification(far, FIRST_SET));
  }

  @Test
  void aDeadHeadersJustificationIsFound() {
    Header dead = child(child(child(rival, 8, null), 9, null), 10, null);
    Consensus consensus = consensus();
    consensus.header(dead);
    consensus.settle(nowMillis);
    handle(checked(dead), consensus);
    assertThat(found).containsExactly(justification(dead, FIRST_SET + 1));
  }

  @Test
  void oneThatSyncProvedIsJudgedOnceFinalityHasGoneAnotherWay() {
    Header sibling = child(chain.store.finalized(), 8, null);
    handle(checked(sibling), consensus());
    assertThat(found).isEmpty();

    chain.finalizeNext(4, null);
    handle(new Event.Finalized(), consensus());
    assertThat(found).containsExactly(justification(sibling, FIRST_SET + 1));
  }

  @Test
  void onlyAPeerInAnEarlierSetIsDoubtedForBeingAhead() {
    BlockId ahead = child(chain.store.finalized(), 8, null).id();
    BlockId level = chain.store.finalized().id();

    hear(new Status(ahead, ahead, new Position(FIRST_SET + 1, 1)));
    hear(new Status(level, level, new Position(FIRST_SET, 1)));
    assertThat(asked).isEmpty();

    hear(new Status(ahead, ahead, new Position(FIRST_SET, 1)));
    handle(new Event.Tick(), consensus());
    assertThat(asked)
        .containsExactly(new Event.Doubted(PEER, FIRST_SET), new Event.Doubted(PEER, FIRST_SET));
  }

  @Test
  void theCurrentSetsJustificationIsProofOnlyIfItsBlockIsDead() {
    Header dead = child(child(child(rival, 8, null), 9, null), 10, null);
    Header ahead = child(chain.store.finalized(), 8, null);
    Consensus consensus = consensus();
    consensus.header(dead);
    consensus.settle(nowMillis);

    for (long claimedSet : List.of(FIRST_SET + 1, FIRST_SET)) {
      hear(new Status(own.id(), own.id(), new Position(claimedSet, 1)));
      handle(new Event.Received(PEER, shown(ahead, FIRST_SET + 1), 0), consensus);
    }
    assertThat(found).isEmpty();

    hear(new Status(own.id(), own.id(), new Position(FIRST_SET + 1, 1)));
    handle(new Event.Received(PEER, shown(dead, FIRST_SET + 1), 0), consensus);
    handle(new Event.Tick(), consensus);
    assertThat(found).containsExactly(justification(dead, FIRST_SET + 1));
  }

  @Test
  void itLooksOnceASlotAndAnAnswerWithNothingDoubtfulDisplacesNoProof() {
    hear(new Status(own.id(), own.id(), new Position(FIRST_SET + 1, 1)));
    Header ahead = child(chain.store.finalized(), 8, null);

    watch.handled(new Event.Received(PEER, shown(rival, FIRST_SET), 0), consensus(), nowMillis + 1);
    watch.handled(new Event.Received(PEER, shown(ahead, FIRST_SET), 0), consensus(), nowMillis + 2);
    assertThat(found).isEmpty();

    handle(new Event.Tick(), consensus());
    assertThat(found).containsExactly(justification(rival, FIRST_SET));
  }

  @Test
  void whatAPeerShowsBeyondItsShareIsNotKept() {
    int copies = (4 << 20) / own.encode().length + 1;
    Justification huge =
        new Justification(1, own.id(), List.of(), Collections.nCopies(copies, own));

    hear(
        new Blocks(
            1,
            List.of(
                new Blocks.Item(own, null, huge),
                new Blocks.Item(rival, null, justification(rival, FIRST_SET)))));

    assertThat(found).isEmpty();
  }

  @Test
  void ofTheJustificationsAboveFTheFirstSevenAndTheLatestAreKept() {
    for (int slot = 10; slot < 30; slot++) {
      handle(checked(child(chain.store.finalized(), slot, null)), consensus());
    }

    chain.finalizeNext(4, null);
    handle(new Event.Finalized(), consensus());

    assertThat(found).hasSize(8);
  }

  @Test
  void aBlockBelowWhereTheNodeJoinedIsNoRival(@TempDir Path folder) {
    try (SmallChain joined = new SmallChain(folder);
        StateLoader loader = joined.store.loader(false)) {
      joined.store.join(loader, List.of(new FinalHeader(child(own, 2, null), null, FIRST_SET)));
      Consensus consensus = Engines.at(GENESIS, Blockchain.checkpointOf(joined.store)).consensus();

      new ConflictWatch(
              joined.store, Runnable::run, asked::add, valid -> found.add(valid.justification()))
          .handled(new Event.Received(PEER, shown(own, FIRST_SET), 0), consensus, nowMillis);

      assertThat(found).isEmpty();
    }
  }

  @Test
  void noLookBeginsWhileTheLastIsStillRunning() {
    List<Runnable> looks = new ArrayList<>();
    ConflictWatch slow = new ConflictWatch(chain.store, looks::add, asked::add, _ -> {});

    slow.handled(new Event.Tick(), consensus(), nowMillis);
    slow.handled(new Event.Tick(), consensus(), 2 * nowMillis);

    assertThat(looks).hasSize(1);
  }

  @Test
  void afterGoing255SetsBackItAsksForTheLatestAgain() {
    hear(new Status(rival.id(), rival.id(), new Position(FIRST_SET + 1, 1)));
    for (int look = 1; look < 10; look++) {
      handle(new Event.Tick(), consensus());
    }

    assertThat(asked)
        .endsWith(new Event.Doubted(PEER, FIRST_SET), new Event.Doubted(PEER, FIRST_SET + 1));
  }

  @Test
  void aSetFromBeforeTheNodeJoinedProvesNothing(@TempDir Path folder) {
    try (SmallChain joined = new SmallChain(folder);
        StateLoader loader = joined.store.loader(false)) {
      Header last = child(own, 2, null);
      joined.store.join(loader, List.of(new FinalHeader(last, null, FIRST_SET + 5)));
      Consensus consensus = Engines.at(GENESIS, Blockchain.checkpointOf(joined.store)).consensus();
      Message shown = shown(child(own, 3, null), FIRST_SET + 2);

      new ConflictWatch(
              joined.store, Runnable::run, asked::add, valid -> found.add(valid.justification()))
          .handled(new Event.Received(PEER, shown, 0), consensus, nowMillis);

      assertThat(found).isEmpty();
    }
  }

  @Test
  void aCheckThatFailedLeavesNothingToJudge() {
    Justification forged = justification(rival, FIRST_SET + 9);

    handle(new SignatureCheck.OfJustification(PEER, forged, FIRST_SET + 1, SET).run(), consensus());

    assertThat(found).isEmpty();
  }

  private static Event checked(Header target) {
    return new SignatureCheck.OfJustification(
            PEER, justification(target, FIRST_SET + 1), FIRST_SET + 1, SET)
        .run();
  }

  private void show(Header target, long setId) {
    hear(shown(target, setId));
  }

  private static Message shown(Header target, long setId) {
    return new Justifications(
        1, List.of(new Justifications.Item(target, justification(target, setId))));
  }

  private void hear(Message message) {
    handle(new Event.Received(PEER, message, 0), consensus());
  }

  private void handle(Event event, Consensus consensus) {
    nowMillis += GENESIS.params().slotMillis();
    watch.handled(event, consensus, nowMillis);
  }

  private Consensus consensus() {
    return Engines.at(GENESIS, Blockchain.checkpointOf(chain.store)).consensus();
  }
}
