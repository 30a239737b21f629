package lab.samples;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import kestrel.conformance.Json;
import kestrel.crypto.Hash;
import kestrel.crypto.Hex;
import lab.run.LiveNode;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Today's nodes and signer, on the folders that earlier commits wrote. */
class StoredFormatsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "eb5758e0",
        "25bae47e",
        "5d4a5efb",
        "a0af39e1",
        "b36d2ba3",
        "7cca5b06",
        "c8d815de",
        "4ade88f4"
      })
  void theFoldersOpenWholeAndTheirChainGoesOn(
      String commit, @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws Exception {
    JsonNode expected =
        Json.parse(Files.readString(SampleNetwork.SAMPLES.resolve(commit + ".json")));
    Path archive = SampleNetwork.SAMPLES.resolve(commit + ".tar.gz");
    SampleNetwork.tar("--extract", "--file=" + archive, "--directory=" + folder);
    List<JsonNode> pending = expected.get("pending").valueStream().toList();

    try (SampleNetwork network = new SampleNetwork(folder, List.of())) {
      JsonNode found = network.describe();
      assertThat(found).isEqualTo(expected.get("nodes"));
      assertThat(found.findValues("trusted").stream().flatMap(JsonNode::valueStream))
          .hasSize(5)
          .allMatch(JsonNode::booleanValue);
      for (LiveNode node : network.nodes("pair")) {
        assertThat(SampleNetwork.keptBy(node))
            .contains(expected.get("pending").get(node.name()).asString());
      }

      for (LiveNode node : network.nodes("kestrel", "ordo", "pair", "new")) {
        node.start(List.of());
      }
      for (LiveNode node : network.sampled()) {
        SampleNetwork.awaitVoting(node);
      }
      for (LiveNode node : network.nodes("new")) {
        SampleNetwork.await(
            node,
            "finalize the pending payments",
            status -> extrinsicsUpTo(node, SampleNetwork.finalizedIn(status)).containsAll(pending));
        assertThat(SampleNetwork.call(node, "tessera_status").get("divergence").isNull()).isTrue();
      }
      assertOldReceipts(
          network.nodes("kestrel").getFirst(),
          expected.at("/nodes/kestrel-0/finalized/number").asLong());
    }
  }

  /** No earlier commit kept events apart from states, so these come from the states. */
  private static void assertOldReceipts(LiveNode node, long finalized) {
    List<JsonNode> receipts =
        extrinsicsUpTo(node, finalized).stream()
            .map(each -> Hash.of(Hex.decode(each.asString())).toString())
            .map(hash -> SampleNetwork.call(node, "tessera_receipt", hash).get("receipt"))
            .filter(receipt -> receipt.hasNonNull("fee"))
            .toList();
    assertThat(receipts).isNotEmpty();
    for (JsonNode receipt : receipts) {
      assertThat(receipt.get("outcome").asString()).isIn("succeeded", "failed");
      List<String> payer = List.of(receipt.findValue("who").asString());
      JsonNode page =
          SampleNetwork.call(node, "tessera_events", payer, receipt.at("/block/number"));
      assertThat(page.findValues("transaction")).contains(receipt.get("transaction"));
    }
  }

  /** A node that had joined by a shorter way than replaying would lack the first of these. */
  private static List<JsonNode> extrinsicsUpTo(LiveNode node, long finalized) {
    List<JsonNode> all = new ArrayList<>();
    for (long number = 1; number <= finalized; number++) {
      String hash = SampleNetwork.call(node, "chain_getBlockHash", number).asString();
      SampleNetwork.call(node, "chain_getBlock", hash)
          .requiredAt("/block/extrinsics")
          .forEach(all::add);
    }
    return all;
  }
}
