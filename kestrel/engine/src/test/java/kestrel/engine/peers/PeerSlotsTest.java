package kestrel.engine.peers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.crypto.Signature;
import kestrel.engine.PeerStory;
import kestrel.engine.api.EngineLimits;
import kestrel.engine.api.Event;
import kestrel.engine.api.NetworkSettings;
import kestrel.engine.api.StartState;
import kestrel.engine.consensus.Consensus;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.vote.Checkpoint;
import kestrel.protocol.vote.FinalityProof;
import kestrel.protocol.wire.Address;
import kestrel.protocol.wire.Hello;
import kestrel.protocol.wire.Origin;
import kestrel.protocol.wire.PeerId;
import org.junit.jupiter.api.Test;

class PeerSlotsTest {
  private final PeerStory bench = new PeerStory();

  @Test
  void aMemberWhoseRoundStandsStillLooksForOtherPeersEvenIfFinalityIsRecent() {
    Key member = bench.members.getFirst().key();

    assertThat(isStalledAfter(4, member)).isFalse();
    assertThat(isStalledAfter(5, member)).isTrue();
    assertThat(isStalledAfter(5, PeerStory.identity(9))).isFalse();
  }

  @Test
  void aFullNodeGivesACallerThePlaceOfItsNewestOnceThatHasHadFiveSlots() {
    PeerContext context = contextOf(PeerStory.identity(9));
    PeerSlots room = new PeerSlots(context, new AddressBook(context));
    List<Peer> callers = IntStream.range(0, 4).mapToObj(i -> caller(context, i)).toList();
    for (Peer caller : callers) {
      caller.standing = room.placeFor(caller);
      context.connections.put(caller.id, caller);
    }

    context.setTime(5 * PeerStory.SLOT_MILLIS - 1);
    assertThat(room.victimFor(caller(context, 4))).isNull();
    context.setTime(5 * PeerStory.SLOT_MILLIS);
    assertThat(room.victimFor(caller(context, 4))).isEqualTo(callers.getLast());
    assertThat(room.victimFor(caller(context, 0))).as("its subnet has a place").isNull();
    assertThat(room.victimFor(caller(context, 3))).isEqualTo(callers.getLast());
  }

  private static Peer caller(PeerContext context, int number) {
    Origin origin = Origin.named("host" + number);
    Event.Connected call =
        new Event.Connected(
            new PeerId(number), PeerStory.identity(number), origin, null, new Address("self", 1));
    return new Peer(call, number, context.ledger.open(origin, null), context.now());
  }

  private boolean isStalledAfter(int slots, Key key) {
    PeerContext context = contextOf(key);
    PeerSlots room = new PeerSlots(context, new AddressBook(context));
    assertThat(room.isStalled()).isFalse();
    context.setTime(slots * PeerStory.SLOT_MILLIS);
    return room.isStalled();
  }

  /** F is of slot 5 throughout, and so never old. */
  private PeerContext contextOf(Key key) {
    Signature any = Signature.fromBytes(new byte[Signature.BYTES]);
    Header recent =
        new UnsealedHeader(bench.genesis.hash(), 1, Hash.ZERO, Hash.ZERO, 5, 0, null).seal(any);
    Checkpoint finalized = Checkpoint.genesis(bench.genesis).movedTo(recent);
    Consensus consensus =
        new Consensus(
            new StartState(
                bench.genesis,
                finalized,
                FinalityProof.GENESIS,
                null,
                List.of(),
                Map.of(),
                0,
                new Challenge(1, 1),
                false),
            EngineLimits.NODE);
    List<Hello.Proof> proofs = List.of(new Hello.Proof(key, any));
    NetworkSettings settings =
        new NetworkSettings(
            PeerStory.identity(1), "test", null, proofs, List.of(), 8, 2, true, true);
    return new PeerContext(consensus, settings, new SplittableRandom(1));
  }
}
