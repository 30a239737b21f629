package kestrel.execution.speculation;

import static java.util.Objects.requireNonNull;
import static kestrel.execution.host.Storage.Meter.FREE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import kestrel.crypto.Key;
import kestrel.execution.Scribe;
import kestrel.execution.host.BlockContext;
import kestrel.execution.host.ProgramCache;
import kestrel.execution.host.SignatureCache;
import kestrel.execution.host.StorageOverlay;
import kestrel.execution.host.Substitutes;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.scale.ScaleReader;
import kestrel.sandbox.TotalProgram;
import kestrel.trie.KeyValue;
import kestrel.trie.State;
import org.junit.jupiter.api.Test;

class ConflictsTest {
  private final SpeculationPool scouts =
      new SpeculationPool(
          4, new ProgramCache(1, Substitutes.NONE), SignatureCache.UNCACHED, 1 << 20);
  private final BlockContext head = head();
  private final StorageOverlay block = new StorageOverlay(head.state());

  @Test
  void everyCallThatAddsToOneKeyReplaysInTheBlocksOrder() {
    try (var ahead = scouts.aheadOfImporting(scouts.forBlock(head, 500), transactions(0, 500))) {
      ahead.forEachRemaining(trial -> assertThat(replays(trial)).isTrue());
    }

    assertThat(new ScaleReader(requireNonNull(block.get(TotalProgram.key(), FREE))).u64())
        .isEqualTo(500 * TotalProgram.STEP);
  }

  @Test
  void aBuilderThatLeftSomeOutPredictsItsNextBatchFromWhatItTook() {
    Speculator scout = scouts.forBlock(head, 200);
    Conflicts conflicts = new Conflicts(scout, 200);
    for (List<Transaction> batch : List.of(transactions(0, 100), transactions(100, 200))) {
      conflicts.correctBy(block);
      try (var ahead = scouts.aheadOfBuilding(scout, batch, Candidates.of(batch), conflicts)) {
        for (int taken = 0; taken < 50; taken++) {
          assertThat(replays(ahead.next())).isTrue();
        }
      }
    }
  }

  @Test
  void aDifferenceBorrowsAndCarries() {
    assertThat(Conflicts.shifted(new byte[] {1, 5, 0}, new byte[] {9, 0, 1}, new byte[] {4, 0, 2}))
        .containsExactly(-4, 4, 1);
  }

  private boolean replays(SpeculatedTransaction trial) {
    CallRecording call = requireNonNull(trial.dispatch());
    return call.replay(call.program(), call.entry(), call.input(), Scribe.FUEL_LIMIT, block)
        != null;
  }

  private static List<Transaction> transactions(int from, int until) {
    return IntStream.range(from, until).mapToObj(Scribe::transaction).toList();
  }

  private static BlockContext head() {
    State state =
        State.of(
            List.of(
                new KeyValue(TotalProgram.key(), new byte[Long.BYTES]),
                new KeyValue(ProgramCache.CODE, TotalProgram.program())));
    ValidatorSet set = new ValidatorSet(List.of(Key.fromBytes(new byte[Key.BYTES])));
    Header genesis = Header.genesis(ChainParams.preset(0, 6000), set, state.root());
    return new BlockContext(genesis, genesis, state);
  }
}
