package kestrel.chain;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import kestrel.execution.BuildResult;
import kestrel.execution.Scribe;
import kestrel.execution.host.ProgramCache;
import kestrel.execution.host.Substitutes;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.store.GenesisFile;
import kestrel.store.Store;
import kestrel.store.api.StoreOptions;
import kestrel.trie.KeyValue;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UpgradeRehearsalTest {
  @ParameterizedTest
  @ValueSource(strings = {"validate", "nonce"})
  void aProgramThatRunsBlocksButCannotServeAPoolFails(String entry, @TempDir Path folder) {
    Path file = folder.resolve("genesis");
    List<KeyValue> pairs =
        List.of(
            new KeyValue(ProgramCache.CODE, Scribe.program()),
            new KeyValue(Scribe.SOURCE, new byte[40]));
    Header genesis = GenesisFile.write(file, ChainParams.preset(0, 6000), SmallChain.SET, pairs);
    Store store = Store.open(folder.resolve("db"), file, StoreOptions.defaults().unsynced());
    try (Blockchain chain = Blockchain.of(store, folder, 1, Substitutes.NONE)) {
      var draft =
          (BuildResult.Draft)
              chain
                  .importer()
                  .build(genesis, 1, 0, SmallChain.MEMBER.key(), List.of(Scribe.transaction(1)));
      Header header = draft.header().seal(SmallChain.MEMBER.sign(draft.header().sealMessage()));
      Block block = new Block(header, draft.body());

      assertThat(new UpgradeRehearsal(chain, block, Scribe.program()).faults()).isEmpty();
      assertThat(new UpgradeRehearsal(chain, block, Scribe.programWithout("Tessera_dispatch")))
          .returns(List.of(), UpgradeRehearsal::payers)
          .returns(List.of(Scribe.VALIDITY.sender()), UpgradeRehearsal::spoiled);
      byte[] broken = Scribe.programWithout("Tessera_" + entry);
      assertThat(new UpgradeRehearsal(chain, block, broken).faults())
          .singleElement()
          .asString()
          .startsWith(entry);
    }
  }
}
