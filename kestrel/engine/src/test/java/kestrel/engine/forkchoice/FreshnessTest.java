package kestrel.engine.forkchoice;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import kestrel.crypto.Hash;
import kestrel.crypto.Signature;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.wire.Folded;
import kestrel.protocol.wire.PeerId;
import org.junit.jupiter.api.Test;

/**
 * S2 and N12: a block is fresh only by a value that nobody could know before this process began.
 */
class FreshnessTest {
  private static final PeerId PEER = new PeerId(1);
  private static final Challenge OWN = new Challenge(1, 1);
  private static final Challenge OLD = new Challenge(2, 2);

  private final Freshness freshness = new Freshness(OWN);
  private final Folded told = new Folded(List.of(OLD, OWN));

  @Test
  void aPeersFoldCountsOnlyIfItHoldsTheChallengeOrAFoldOfIt() {
    Folded ofOthers = new Folded(List.of(OLD));
    Folded ofFold = new Folded(List.of(told.fold()));
    List.of(ofOthers, told, ofFold).forEach(folded -> freshness.learn(PEER, folded));

    assertThat(List.of(OWN, told.fold(), ofFold.fold())).allMatch(this::makesFresh);
    assertThat(List.of(OLD, ofOthers.fold())).noneMatch(this::makesFresh);
  }

  @Test
  void itsOwnFoldsCountAndAPeersGoWithThePeer() {
    Folded made = freshness.foldWith(List.of(new Challenge(3, 3)));
    freshness.learn(PEER, told);

    freshness.forget(PEER);

    assertThat(makesFresh(made.fold())).isTrue();
    assertThat(makesFresh(told.fold())).isFalse();
  }

  @Test
  void aSignersNewRunLeavesNoEarlierValueFresh() {
    Folded made = freshness.foldWith(List.of(new Challenge(3, 3)));
    freshness.learn(PEER, told);

    freshness.renew(OLD);

    assertThat(List.of(OWN, OLD, made.fold(), told.fold())).noneMatch(this::makesFresh);
    assertThat(makesFresh(freshness.challenge())).isTrue();
  }

  @Test
  void aBlockMayEchoChallengesThatDifferOnlyInEitherHalf() {
    List<Challenge> ascending =
        List.of(new Challenge(1, 2), new Challenge(1, -1), new Challenge(2, 1));

    assertThat(echoing(ascending.reversed()).echo()).isEqualTo(ascending);
  }

  @Test
  void ofMoreChallengesThanAHeaderHoldsTheLowestAreEchoed() {
    List<Challenge> ascending =
        IntStream.rangeClosed(1, 3000).mapToObj(low -> new Challenge(1, low)).sorted().toList();

    assertThat(echoing(ascending.reversed()).echo()).isEqualTo(ascending.subList(0, 2000));
  }

  private boolean makesFresh(Challenge value) {
    return freshness.generationOf(echoing(List.of(value))) > 0;
  }

  private static Header echoing(List<Challenge> values) {
    return new UnsealedHeader(Hash.ZERO, 1, Hash.ZERO, Hash.ZERO, 1, 0, null)
        .echoing(values)
        .seal(Signature.fromBytes(new byte[Signature.BYTES]));
  }
}
