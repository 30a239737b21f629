package kestrel.consensus.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import kestrel.codec.Challenge;
import kestrel.codec.Header;
import kestrel.codec.UnsealedHeader;
import kestrel.codec.wire.Hello;
import kestrel.consensus.Checkpoint;
import kestrel.consensus.Consensus;
import kestrel.consensus.Limits;
import kestrel.consensus.Start;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.crypto.Signature;
import org.junit.jupiter.api.Test;

class RoomTest {
  private final Bench bench = new Bench();

  @Test
  void aMemberWhoseRoundStandsStillLooksForOtherPeersEvenIfFinalityIsRecent() {
    Key member = bench.members.getFirst().key();

    assertThat(isStalledAfter(4, member)).isFalse();
    assertThat(isStalledAfter(5, member)).isTrue();
    assertThat(isStalledAfter(5, Bench.identity(9))).isFalse();
  }

  /** F is of slot 5 throughout, and so never old. */
  private boolean isStalledAfter(int slots, Key key) {
    Signature any = Signature.fromBytes(new byte[Signature.BYTES]);
    Header recent =
        new UnsealedHeader(bench.genesis.hash(), 1, Hash.ZERO, Hash.ZERO, 5, 0, null).seal(any);
    Checkpoint finalized = Checkpoint.genesis(bench.genesis).movedTo(recent);
    Consensus consensus =
        new Consensus(
            new Start(bench.genesis, finalized, null, List.of(), 0, new Challenge(1, 1), false),
            Limits.NODE);
    List<Hello.Proof> proofs = List.of(new Hello.Proof(key, any));
    NetworkSettings settings =
        new NetworkSettings(Bench.identity(1), "test", null, proofs, List.of(), 8, 2, true, true);
    Context context = new Context(consensus, settings, new SplittableRandom(1));
    Room room = new Room(context);
    assertThat(room.isStalled()).isFalse();
    context.setTime(slots * Bench.SLOT_MILLIS);
    return room.isStalled();
  }
}
