package kestrel.protocol;

import static kestrel.protocol.wire.Feature.CLAIMS;
import static kestrel.protocol.wire.Feature.KEEPERS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import kestrel.protocol.wire.Feature;
import org.junit.jupiter.api.Test;

class FeatureTest {
  @Test
  void featuresEndTheClientsName() {
    assertThat(Feature.append("kestrel/0.2.0", Set.of(CLAIMS, KEEPERS)))
        .isEqualTo("kestrel/0.2.0 +3");
    assertThat(Feature.listedIn("kestrel/0.2.0 +2")).containsExactly(KEEPERS);
    assertThat(Feature.listedIn(Version.CLIENT)).isEqualTo(Feature.OURS);
  }

  @Test
  void unknownBitsAreIgnored() {
    assertThat(Feature.listedIn("ordo/9 +f000000000000001")).containsExactly(CLAIMS);
  }

  @Test
  void anyOtherEndingListsNone() {
    for (String client :
        List.of(
            "", "ordo/0.2.0", "a+3", "a +", "a +F", "a +3 ", "a +3\n", "a +10000000000000003")) {
      assertThat(Feature.listedIn(client)).as(client).isEmpty();
    }
  }
}
