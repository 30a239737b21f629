package kestrel.execution;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import kestrel.codec.Header;
import kestrel.codec.Params;
import kestrel.codec.ValidatorSet;
import kestrel.crypto.Key;
import kestrel.execution.CallTrace.Detail;
import kestrel.execution.Recording.Access;
import kestrel.execution.Recording.Kind;
import kestrel.sandbox.CallResult;
import kestrel.sandbox.Entry;
import kestrel.sandbox.Program;
import kestrel.trie.Pair;
import kestrel.trie.State;
import org.junit.jupiter.api.Test;

class RecordingTest {
  private static final Program PROGRAM = Program.compile(Scribe.program());
  private static final State PARENT = State.of(List.of(new Pair(Scribe.SOURCE, new byte[40])));

  private final Overlay storage = new Overlay(PARENT);
  private final Recording copying = recordDispatch();

  @Test
  void aReplayWritesWhatTheProgramWouldAndUsesTheSameFuel() {
    Session real = new Session(PROGRAM, Signatures.UNCACHED, new Overlay(PARENT), Detail.NOTHING);
    CallResult result = real.call(Entry.DISPATCH, copying.input(), Scribe.FUEL_LIMIT);
    assertThat(replays(copying, result.fuelUsed())).isTrue();
    assertThat(copying.result()).usingRecursiveComparison().isEqualTo(result);
    assertThat(storage.commit().root()).isEqualTo(real.storage.commit().root());
  }

  @Test
  void itDoesNotReplayOnceAValueThatItReadHasChangedOrGone() {
    storage.set(Scribe.SOURCE, new byte[41]);
    assertThat(replays(copying, Scribe.FUEL_LIMIT)).isFalse();
    storage.clear(Scribe.SOURCE);
    assertThat(replays(copying, Scribe.FUEL_LIMIT)).isFalse();
    storage.set(Scribe.SOURCE, new byte[40]);
    assertThat(replays(copying, Scribe.FUEL_LIMIT)).isTrue();
  }

  @Test
  void itDoesNotReplayForAnotherProgramEntryOrInputOrWithTooLittleFuel() {
    byte[] input = copying.input();
    long fuel = copying.result().fuelUsed();
    Program another = Program.compile(Scribe.program());
    assertThat(copying.replay(another, Entry.DISPATCH, input, fuel, storage)).isFalse();
    assertThat(copying.replay(PROGRAM, Entry.ADMIT, input, fuel, storage)).isFalse();
    assertThat(copying.replay(PROGRAM, Entry.DISPATCH, new byte[input.length], fuel, storage))
        .isFalse();
    assertThat(replays(copying, fuel - 1)).isFalse();
    assertThat(storage.get(Scribe.COPY)).isNull();
  }

  @Test
  void aReplayThatFailsHalfwayLeavesNoWrite() {
    Recording stale =
        doing(
            new Access(Kind.WRITE, Scribe.COPY, new byte[1]),
            new Access(Kind.GET, Scribe.SOURCE, null));
    assertThat(replays(stale, Scribe.FUEL_LIMIT)).isFalse();
    assertThat(storage.get(Scribe.COPY)).isNull();
  }

  @Test
  void anEmptyValueIsNotAnAbsentOne() {
    storage.set(Scribe.COPY, new byte[0]);
    assertThat(replays(doing(new Access(Kind.GET, Scribe.COPY, null)), Scribe.FUEL_LIMIT))
        .isFalse();
  }

  @Test
  void aNextKeyThatMustNowPayToSkipAKeyDoesNotReplayThoughItsAnswerIsTheSame() {
    storage.clear(Scribe.SOURCE);
    assertThat(replays(doing(new Access(Kind.NEXT_KEY, Scribe.SOURCE, null)), Scribe.FUEL_LIMIT))
        .isTrue();
    assertThat(replays(doing(new Access(Kind.NEXT_KEY, Scribe.COPY, null)), Scribe.FUEL_LIMIT))
        .isFalse();
  }

  @Test
  void aNextKeyDoesNotReplayOnceAKeyIsWrittenInBetween() {
    Recording scan = doing(new Access(Kind.NEXT_KEY, new byte[0], Scribe.SOURCE));
    assertThat(replays(scan, Scribe.FUEL_LIMIT)).isTrue();
    storage.set(Scribe.COPY, new byte[1]);
    assertThat(replays(scan, Scribe.FUEL_LIMIT)).isFalse();
  }

  private boolean replays(Recording recording, long fuel) {
    return recording.replay(PROGRAM, Entry.DISPATCH, recording.input(), fuel, storage);
  }

  private Recording doing(Access... accesses) {
    return new Recording(
        PROGRAM, Entry.DISPATCH, copying.input(), List.of(accesses), copying.result());
  }

  private static Recording recordDispatch() {
    ValidatorSet set = new ValidatorSet(List.of(Key.fromBytes(new byte[Key.BYTES])));
    Header genesis = Header.genesis(Params.preset(0, 6000), set, PARENT.root());
    Scout scout =
        new Scout(
            new Context(genesis, genesis, PARENT),
            new FetchedState(PARENT, 1),
            PROGRAM,
            Signatures.UNCACHED,
            0,
            Scribe.FUEL_LIMIT);
    List<Trial> trials = scout.explore(List.of(Trial.untried(Scribe.transaction(0))));
    return requireNonNull(trials.getFirst().dispatch());
  }
}
