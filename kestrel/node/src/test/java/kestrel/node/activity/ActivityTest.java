package kestrel.node.activity;

import static org.assertj.core.api.Assertions.assertThat;

import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import java.util.List;
import java.util.concurrent.CompletionException;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.crypto.Signature;
import kestrel.protocol.LocalFault;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.pair.SignerMessage.Sealed;
import kestrel.protocol.pair.SignerMessage.Voted;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.Vote;
import kestrel.protocol.vote.VoteKind;
import kestrel.store.api.Damage;
import kestrel.store.api.UnknownState;
import org.junit.jupiter.api.Test;

class ActivityTest {
  private final Activity activity = new Activity();

  @Test
  void damageThatAReadMetIsRemembered() {
    activity.readFailed(new CompletionException(new Damage("a row is missing")));
    assertThat(activity.hasLocalFault(0)).isTrue();
    assertThat(activity.hasLocalFault(Long.MAX_VALUE)).isTrue();
  }

  @Test
  void aFaultThatHasPassedIsReportedForSomeMinutes() {
    activity.readFailed(new LocalFault("too many open files"));
    assertThat(activity.hasLocalFault(0)).isTrue();
    assertThat(activity.hasLocalFault(ReadFaults.LAPSE_MILLIS - 1)).isTrue();
    assertThat(activity.hasLocalFault(ReadFaults.LAPSE_MILLIS)).isFalse();
  }

  @Test
  void whatASignerSignsIsCountedOnce() {
    Signature signature = Signature.fromBytes(new byte[Signature.BYTES]);
    Ballot ballot = new Ballot(new Position(1, 1), VoteKind.PREVOTE, new BlockId(Hash.ZERO, 1));
    Voted voted = new Voted(new Vote(ballot, Key.fromBytes(new byte[32]), signature));
    Header header =
        new UnsealedHeader(Hash.ZERO, 1, Hash.ZERO, Hash.ZERO, 1, 0, null).seal(signature);

    activity.heardFromSigner(List.of(voted, new Sealed(header), voted));

    assertThat(total("kestrel_votes_cast")).isOne();
    assertThat(total("kestrel_blocks_authored")).isOne();
  }

  private double total(String name) {
    return activity.registry().scrape().stream()
        .filter(metric -> metric.getMetadata().getName().equals(name))
        .flatMap(metric -> ((CounterSnapshot) metric).getDataPoints().stream())
        .mapToDouble(CounterSnapshot.CounterDataPointSnapshot::getValue)
        .sum();
  }

  @Test
  void aStateThatIsMerelyGoneIsNoFault() {
    activity.readFailed(new UnknownState(Hash.ZERO));
    activity.readFailed(new IllegalStateException());
    assertThat(activity.hasLocalFault(0)).isFalse();
  }
}
