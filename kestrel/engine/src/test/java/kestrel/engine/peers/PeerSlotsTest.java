package kestrel.engine.peers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.crypto.Signature;
import kestrel.engine.PeerStory;
import kestrel.engine.api.EngineLimits;
import kestrel.engine.api.NetworkSettings;
import kestrel.engine.api.StartState;
import kestrel.engine.consensus.Consensus;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.vote.Checkpoint;
import kestrel.protocol.wire.Hello;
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

  /** F is of slot 5 throughout, and so never old. */
  private boolean isStalledAfter(int slots, Key key) {
    Signature any = Signature.fromBytes(new byte[Signature.BYTES]);
    Header recent =
        new UnsealedHeader(bench.genesis.hash(), 1, Hash.ZERO, Hash.ZERO, 5, 0, null).seal(any);
    Checkpoint finalized = Checkpoint.genesis(bench.genesis).movedTo(recent);
    Consensus consensus =
        new Consensus(
            new StartState(
                bench.genesis, finalized, null, List.of(), 0, new Challenge(1, 1), false),
            EngineLimits.NODE);
    List<Hello.Proof> proofs = List.of(new Hello.Proof(key, any));
    NetworkSettings settings =
        new NetworkSettings(
            PeerStory.identity(1), "test", null, proofs, List.of(), 8, 2, true, true);
    PeerContext context = new PeerContext(consensus, settings, new SplittableRandom(1));
    PeerSlots room = new PeerSlots(context);
    assertThat(room.isStalled()).isFalse();
    context.setTime(slots * PeerStory.SLOT_MILLIS);
    return room.isStalled();
  }
}
