package kestrel.execution.speculation;

import static java.util.Objects.requireNonNull;
import static kestrel.execution.host.Storage.Meter.FREE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import kestrel.crypto.Key;
import kestrel.execution.CallSession;
import kestrel.execution.Scribe;
import kestrel.execution.host.BlockContext;
import kestrel.execution.host.CallTrace.Detail;
import kestrel.execution.host.SignatureCache;
import kestrel.execution.host.StorageOverlay;
import kestrel.execution.speculation.CallRecording.Access;
import kestrel.execution.speculation.CallRecording.Kind;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.ValidatorSet;
import kestrel.sandbox.CallResult;
import kestrel.sandbox.Entry;
import kestrel.sandbox.Program;
import kestrel.trie.KeyValue;
import kestrel.trie.State;
import org.junit.jupiter.api.Test;

class CallRecordingTest {
  private static final Program PROGRAM = Program.compile(Scribe.program());
  private static final State PARENT = State.of(List.of(new KeyValue(Scribe.SOURCE, new byte[40])));

  private final StorageOverlay storage = new StorageOverlay(PARENT);
  private final CallRecording copying = recordDispatch();

  @Test
  void aReplayWritesWhatTheProgramWouldAndUsesTheSameFuel() {
    CallSession real =
        new CallSession(
            PROGRAM, SignatureCache.UNCACHED, new StorageOverlay(PARENT), Detail.NOTHING);
    CallResult result = real.call(Entry.DISPATCH, copying.input(), Scribe.FUEL_LIMIT);
    assertThat(replays(copying, result.fuelUsed())).isTrue();
    assertThat(copying.result()).usingRecursiveComparison().isEqualTo(result);
    assertThat(storage.commit().root()).isEqualTo(real.storage.commit().root());
  }

  @Test
  void itDoesNotReplayOnceAValueThatItReadHasChangedOrGone() {
    storage.set(Scribe.SOURCE, new byte[41], FREE);
    assertThat(replays(copying, Scribe.FUEL_LIMIT)).isFalse();
    storage.clear(Scribe.SOURCE, FREE);
    assertThat(replays(copying, Scribe.FUEL_LIMIT)).isFalse();
    storage.set(Scribe.SOURCE, new byte[40], FREE);
    assertThat(replays(copying, Scribe.FUEL_LIMIT)).isTrue();
  }

  @Test
  void itDoesNotReplayForAnotherProgramEntryOrInputOrWithTooLittleFuel() {
    byte[] input = copying.input();
    long fuel = copying.result().fuelUsed();
    Program another = Program.compile(Scribe.program());
    assertThat(copying.replay(another, Entry.DISPATCH, input, fuel, storage)).isNull();
    assertThat(copying.replay(PROGRAM, Entry.ADMIT, input, fuel, storage)).isNull();
    assertThat(copying.replay(PROGRAM, Entry.DISPATCH, new byte[input.length], fuel, storage))
        .isNull();
    assertThat(replays(copying, fuel - 1)).isFalse();
    assertThat(replays(doing(), 0)).isFalse();
    assertThat(storage.get(Scribe.COPY, FREE)).isNull();
  }

  @Test
  void whatItKnowsOfOneStateIsNotBelievedOfAnother() {
    StorageOverlay elsewhere = new StorageOverlay(State.empty());
    assertThat(
            copying.replay(PROGRAM, Entry.DISPATCH, copying.input(), Scribe.FUEL_LIMIT, elsewhere))
        .isNull();
  }

  @Test
  void aReplayThatFailsHalfwayLeavesNoWrite() {
    CallRecording stale =
        doing(
            new Access(Kind.WRITE, Scribe.COPY, new byte[1], null),
            new Access(Kind.GET, Scribe.SOURCE, null, null));
    assertThat(replays(stale, Scribe.FUEL_LIMIT)).isFalse();
    assertThat(storage.get(Scribe.COPY, FREE)).isNull();
  }

  @Test
  void anEmptyValueIsNotAnAbsentOne() {
    storage.set(Scribe.COPY, new byte[0], FREE);
    assertThat(replays(doing(new Access(Kind.GET, Scribe.COPY, null, null)), Scribe.FUEL_LIMIT))
        .isFalse();
  }

  @Test
  void aReplayAddsTheSkipsAndTollsOfWhereItIsMadeAndFailsIfTheyDoNotFit() {
    StorageOverlay deep = new StorageOverlay(Scribe.comb(new byte[0], 18));
    deep.clear(new byte[17], FREE);
    CallRecording scan = doing(new Access(Kind.NEXT_KEY, new byte[16], null, null));
    long fuel = scan.result().fuelUsed() + 20_000 + 50_000 + 40_000;

    assertThat(scan.replay(PROGRAM, Entry.DISPATCH, scan.input(), fuel - 1, deep)).isNull();
    assertThat(scan.replay(PROGRAM, Entry.DISPATCH, scan.input(), fuel + 1, deep))
        .extracting(CallResult::fuelUsed)
        .isEqualTo(fuel);
  }

  @Test
  void aNextKeyDoesNotReplayOnceAKeyIsWrittenInBetween() {
    CallRecording scan = doing(new Access(Kind.NEXT_KEY, new byte[0], Scribe.SOURCE, null));
    assertThat(replays(scan, Scribe.FUEL_LIMIT)).isTrue();
    storage.set(Scribe.COPY, new byte[1], FREE);
    assertThat(replays(scan, Scribe.FUEL_LIMIT)).isFalse();
  }

  private boolean replays(CallRecording recording, long fuel) {
    return recording.replay(PROGRAM, Entry.DISPATCH, recording.input(), fuel, storage) != null;
  }

  private CallRecording doing(Access... accesses) {
    return new CallRecording(
        PROGRAM, Entry.DISPATCH, copying.input(), List.of(accesses), copying.result());
  }

  private static CallRecording recordDispatch() {
    ValidatorSet set = new ValidatorSet(List.of(Key.fromBytes(new byte[Key.BYTES])));
    Header genesis = Header.genesis(ChainParams.preset(0, 6000), set, PARENT.root());
    Speculator scout =
        new Speculator(
            new BlockContext(genesis, genesis, PARENT),
            new ReadCache(PARENT, 1),
            PROGRAM,
            SignatureCache.UNCACHED,
            0,
            Scribe.FUEL_LIMIT);
    List<SpeculatedTransaction> speculations =
        scout.explore(List.of(SpeculatedTransaction.untried(Scribe.transaction(0))));
    return requireNonNull(speculations.getFirst().dispatch());
  }
}
