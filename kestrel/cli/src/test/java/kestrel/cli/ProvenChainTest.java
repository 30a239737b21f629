package kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatException;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import kestrel.crypto.Hash;
import kestrel.crypto.Signature;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.block.UnsealedHeader;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProvenChainTest {
  @ParameterizedTest
  @CsvSource({"true, false, false", "true, true, true", "false, false, true"})
  void theParentIsNeededOnlyIfTheBlockMayUpgrade(
      boolean hasInherent, boolean hasMark, boolean needsParent) throws IOException {
    Transaction inherent = hasInherent ? Transaction.ofContent(new byte[1]) : null;
    Header block =
        new UnsealedHeader(
                Hash.ZERO, 9, Hash.ZERO, Hash.ZERO, 9, 0, List.of(), null, null, inherent, null,
                hasMark)
            .seal(Signature.fromBytes(new byte[Signature.BYTES]));
    List<String> named = new CopyOnWriteArrayList<>();
    try (var node = new CannedNode(asked -> named.add(asked.get(asked.size() - 1).asString()))) {
      var chain = new ProvenChain(node.node(), block, ChainParams.preset(0, 6000), Duration.ZERO);
      assertThatException().isThrownBy(() -> chain.ledgerAt(block));
    }
    assertThat(named).containsExactly((needsParent ? Hash.ZERO : block.hash()).toString());
  }
}
