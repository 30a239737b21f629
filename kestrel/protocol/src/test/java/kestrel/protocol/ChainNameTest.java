package kestrel.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import kestrel.crypto.Hex;
import kestrel.protocol.block.ChainName;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChainNameTest {
  @Test
  void theSpecsExampleIsHarbour() {
    assertThat(ChainName.of(Hex.decode("0x1c486172626f75720c484252")))
        .isEqualTo(new ChainName("Harbour", "HBR"));
  }

  /** Empty, cut short, a stray byte, no name, no token, not UTF-8, and a space in the token. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "0x",
        "0x0441",
        "0x0441044100",
        "0x000441",
        "0x044100",
        "0x04ff0441",
        "0x04410420"
      })
  void anyOtherValueLeavesTheChainUnnamed(String value) {
    assertThat(ChainName.of(Hex.decode(value))).isEqualTo(ChainName.UNNAMED);
  }
}
