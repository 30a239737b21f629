package lab.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import kestrel.conformance.Json;
import kestrel.conformance.compare.TargetProcess;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.wallet.LastBlock;
import kestrel.wallet.ProgramEvent;
import kestrel.wallet.StorageItem;
import lab.network.Client;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The ledger's genesis, traffic and decoders, against the real program on the other client. */
class FullBlockTest {
  private static final int TRANSACTIONS = 2000;

  @TempDir private Path folder;

  @Test
  void aFullBlockOfTrafficFitsAndSucceeds() {
    Genesis genesis =
        new Genesis(5, ChainParams.preset(0, 6000), 4, 1000).fillers(3000).userStorage(1500, 3, 40);
    Header first = genesis.write(folder.resolve("genesis"));
    TrafficMix mix =
        new TrafficMix(genesis.users(), 5, first.hash(), TrafficMix.Shape.of(1000, 3000), 6);
    List<byte[]> transactions = mix.take(TRANSACTIONS).stream().map(Transaction::encode).toList();
    List<byte[]> seeds = IntStream.range(0, 4).mapToObj(genesis.validators()::secret).toList();

    try (TargetProcess ordo = TargetProcess.start("ordo", Client.ORDO.conformCommand())) {
      ordo.ask(
          Json.request("init")
              .put("genesis_file", folder.resolve("genesis").toString())
              .set("seeds", Json.hexArray(seeds)));
      JsonNode built =
          ordo.ask(
              Json.request("build")
                  .put("parent", first.hash().toString())
                  .put("slot", 9)
                  .put("rank", 0)
                  .set("transactions", Json.hexArray(transactions)));
      assertThat(Block.decode(Json.bytes(built.path("block"))).body().size())
          .isEqualTo(TRANSACTIONS);

      List<byte[]> keys = List.of(StorageItem.EVENTS.key(), StorageItem.LAST_BLOCK.key());
      JsonNode values =
          ordo.ask(
                  Json.request("read")
                      .put("at", built.path("hash").asString())
                      .set("keys", Json.hexArray(keys)))
              .path("values");
      // The inherent has one too.
      assertThat(ProgramEvent.decodeAll(Json.bytes(values.get(0))))
          .filteredOn(event -> event.kind() == ProgramEvent.Kind.EXTRINSIC_SUCCESS)
          .hasSize(TRANSACTIONS + 1);
      assertThat(LastBlock.decode(Json.bytes(values.get(1))).slot()).isEqualTo(9);
    }
  }
}
