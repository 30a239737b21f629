package kestrel.protocol;

import static kestrel.protocol.wire.Feature.ACCOUNTS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import kestrel.protocol.wire.Feature;
import org.junit.jupiter.api.Test;

class FeatureTest {
  @Test
  void featuresEndTheClientsName() {
    assertThat(Feature.append("kestrel/0.3.0", Set.of(ACCOUNTS))).isEqualTo("kestrel/0.3.0 +17");
    assertThat(Feature.listedIn("kestrel/0.2.0 +7")).isEmpty();
    assertThat(Feature.listedIn(Version.CLIENT)).isEqualTo(Feature.OURS);
  }

  @Test
  void unknownBitsAreIgnored() {
    assertThat(Feature.listedIn("ordo/9 +f000000000000010")).containsExactly(ACCOUNTS);
  }

  @Test
  void anyOtherEndingListsNone() {
    for (String client :
        List.of(
            "",
            "ordo/0.2.0",
            "a+17",
            "a +",
            "a +1F",
            "a +17 ",
            "a +17\n",
            "a +10000000000000017")) {
      assertThat(Feature.listedIn(client)).as(client).isEmpty();
    }
  }
}
