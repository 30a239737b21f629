package kestrel.execution.speculation;

import static java.util.Objects.requireNonNull;
import static kestrel.execution.host.Storage.Meter.FREE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import kestrel.crypto.Key;
import kestrel.execution.CallSession;
import kestrel.execution.Scribe;
import kestrel.execution.host.BlockContext;
import kestrel.execution.host.SignatureCache;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.ValidatorSet;
import kestrel.sandbox.Entry;
import kestrel.sandbox.Program;
import kestrel.trie.Changes;
import kestrel.trie.KeyValue;
import kestrel.trie.State;
import kestrel.trie.Subtree;
import kestrel.trie.TrieNode;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SpeculatorTest {
  private static final long AMPLE_FUEL = 50_000_000;

  private final OnDisk parent =
      new OnDisk(State.of(List.of(new KeyValue(Scribe.SOURCE, new byte[40]))), new ArrayList<>());
  private final Speculator scout = scoutOn(parent);

  @Test
  void aGroupAsksTheDiskForItsKeysTogetherAndRecordsTheTrueValues() {
    List<SpeculatedTransaction> speculations = explore(5);
    assertThat(parent.batchSizes).containsExactly(5 * 3);
    assertThat(speculations)
        .allSatisfy(speculation ->
            assertThat(requireNonNull(speculation.dispatch()).accesses().getFirst().value())
                .hasSize(40));
  }

  /** With ample fuel the call is first tried again, and with little it is simply run. */
  @ParameterizedTest
  @ValueSource(longs = {Scribe.FUEL_LIMIT, AMPLE_FUEL})
  void aCallWhoseRecordingHasGoneStaleSeesTheBlocksOwnWrites(long fuel) {
    CallRecording stale = requireNonNull(explore(1).getFirst().dispatch());
    CallSession session = new CallSession(scout, 1, false);
    session.storage.set(Scribe.SOURCE, new byte[7], FREE);
    long used = session.call(Entry.DISPATCH, 0, stale.input(), fuel, stale).fuelUsed();
    assertThat(session.storage.get(Scribe.COPY, FREE)).hasSize(2 + 7);
    assertThat(used).isLessThan(stale.result().fuelUsed());
  }

  @Test
  void aWrongGuessOnTheBlocksOwnThreadIsNeverWritten() {
    CallSession session = new CallSession(scout, 1, false);
    session.call(Entry.DISPATCH, new byte[1], AMPLE_FUEL);
    assertThat(parent.batchSizes).containsExactly(2);
    assertThat(session.storage.get(Scribe.COPY, FREE)).hasSize(2 + 40);
  }

  private List<SpeculatedTransaction> explore(int count) {
    List<SpeculatedTransaction> untried = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      untried.add(SpeculatedTransaction.untried(Scribe.transaction(i)));
    }
    return scout.explore(untried);
  }

  private static Speculator scoutOn(State state) {
    ValidatorSet set = new ValidatorSet(List.of(Key.fromBytes(new byte[Key.BYTES])));
    Header genesis = Header.genesis(ChainParams.preset(0, 6000), set, State.EMPTY_ROOT);
    return new Speculator(
        new BlockContext(genesis, genesis, state),
        new ReadCache(state, 1),
        Program.compile(Scribe.program()),
        SignatureCache.UNCACHED,
        0,
        Scribe.FUEL_LIMIT);
  }

  /** A state whose top node is not at hand until it has been prefetched. */
  private record OnDisk(State held, List<Integer> batchSizes) implements State {
    @Override
    public Subtree top() {
      return new Subtree(held.root().toBytes()) {
        @Override
        public TrieNode open() {
          return requireNonNull(held.top()).open();
        }

        @Override
        public @Nullable TrieNode openIfAtHand() {
          return batchSizes.isEmpty() ? null : open();
        }
      };
    }

    @Override
    public void prefetch(List<Subtree> subtrees) {
      batchSizes.add(subtrees.size());
    }

    @Override
    public State apply(Changes changes) {
      return held.apply(changes);
    }
  }
}
