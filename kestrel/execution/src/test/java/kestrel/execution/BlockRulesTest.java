package kestrel.execution;

import static kestrel.sandbox.Code.code;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.crypto.Signature;
import kestrel.execution.host.BlockContext;
import kestrel.execution.host.HostFunctions;
import kestrel.execution.host.ProgramCache;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.sandbox.Instance;
import kestrel.sandbox.ModuleSource;
import kestrel.trie.KeyValue;
import kestrel.trie.State;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** X3 at its edges, with programs whose admit and end give fixed answers. */
class BlockRulesTest {
  private static final Key AUTHOR = Key.fromBytes(new byte[Key.BYTES]);
  private static final Transaction TINY = Transaction.ofContent(new byte[1]);
  private static final long PLENTY = 100_000_000;
  private static final String VALID = "valid";

  private final BlockExecutor executor = new BlockExecutor(new ExecutionOptions(1, true));
  private byte[] admission = new ScaleWriter().u8(0).u64(0).compact(0).toBytes();
  private @Nullable ValidatorSet announcement;

  @ParameterizedTest
  @CsvSource({
    "63, 63, 127, true",
    "63, 62, 127, false",
    "63, 63, 126, false",
    "64, 64, 130, true",
    "64, 64, 129, false"
  })
  void aBodyIsHeldToItsLimitsAsAWholeBeforeAnyCall(
      int count, int mostCount, int mostBytes, boolean fits) {
    ChainParams noBegin =
        new ChainParams(0, 6000, 1, mostCount, mostBytes, 0, PLENTY, PLENTY, PLENTY, null);
    Body body = new Body(Collections.nCopies(count, TINY));

    assertThat(outcome(noBegin, body)).isEqualTo(fits ? Rule.BEGIN : Rule.LIMITS);
    assertThat(body.isWithin(noBegin)).isEqualTo(fits);
  }

  @ParameterizedTest
  @CsvSource({"0, true", "1, false"})
  void soIsEachTransaction(int bytesOver, boolean fits) {
    ChainParams noBegin = new ChainParams(0, 6000, 1, 9, 1 << 20, 0, PLENTY, PLENTY, PLENTY, null);
    Body body =
        new Body(List.of(Transaction.ofContent(new byte[Transaction.MAX_BYTES - 4 + bytesOver])));

    assertThat(outcome(noBegin, body)).isEqualTo(fits ? Rule.BEGIN : Rule.LIMITS);
    assertThat(body.isWithin(noBegin)).isEqualTo(fits);
  }

  @Test
  void admitsOwnFuelCountsEvenIfItsLimitIsZero() {
    Body body = new Body(List.of(TINY));
    long used =
        ((Verdict.Valid) verdict(withBlockFuel(PLENTY), body)).receipts().getFirst().admitFuel();

    assertThat(outcome(withBlockFuel(used), body)).isEqualTo(VALID);
    assertThat(outcome(withBlockFuel(used - 1), body)).isEqualTo(Rule.BLOCK_FUEL);
  }

  @Test
  void anAnswerOfAnAdmissionsShapeIsARefusalUnlessItStartsWithZero() {
    admission[0] = 1;

    assertThat(outcome(withBlockFuel(PLENTY), new Body(List.of(TINY)))).isEqualTo(Rule.ADMIT);
  }

  @Test
  void endMayAnnounceTheLargestSetAndNoSetIsLarger() {
    List<Key> keys =
        IntStream.rangeClosed(0, ValidatorSet.MAX_MEMBERS)
            .mapToObj(i -> Key.fromBytes(new Hash(0, 0, 0, i).toBytes()))
            .sorted()
            .toList();
    announcement = new ValidatorSet(keys.subList(1, keys.size()));

    assertThat(outcome(withBlockFuel(PLENTY), Body.EMPTY)).isEqualTo(VALID);
    assertThatThrownBy(() -> new ValidatorSet(keys)).isInstanceOf(DecodeException.class);
  }

  @ParameterizedTest
  @CsvSource({"0, 0, true", "1, 0, false", "0, 1, false"})
  void aPairIsStorableUpToTheSizesOfH2(int keyOver, int valueOver, boolean isStorable) {
    KeyValue pair =
        new KeyValue(
            new byte[HostFunctions.MAX_KEY_BYTES + keyOver],
            new byte[HostFunctions.MAX_VALUE_BYTES + valueOver]);

    assertThat(BlockExecutor.isStorable(pair)).isEqualTo(isStorable);
  }

  private static ChainParams withBlockFuel(long fuel) {
    return new ChainParams(0, 6000, 1, 9, 1000, PLENTY, PLENTY, PLENTY, fuel, null);
  }

  private Object outcome(ChainParams params, Body body) {
    return verdict(params, body) instanceof Verdict.Rejected rejected ? rejected.rule() : VALID;
  }

  private Verdict verdict(ChainParams params, Body body) {
    byte[] ending =
        new ScaleWriter()
            .option(announcement, (out, set) -> out.list(set.members(), ScaleWriter::key))
            .toBytes();
    byte[] program =
        new ModuleSource()
            .data(0, admission)
            .data(32_000, ending)
            .entry("Tessera_admit", code().i64(Instance.span(0, admission.length)))
            .entry("Tessera_end", code().i64(Instance.span(32_000, ending.length)))
            .toBytes();
    State state = State.of(List.of(new KeyValue(ProgramCache.CODE, program)));
    Header genesis = Header.genesis(params, new ValidatorSet(List.of(AUTHOR)), state.root());
    Header header =
        new UnsealedHeader(genesis.hash(), 1, state.root(), body.root(), 1, 0, announcement)
            .seal(Signature.fromBytes(new byte[Signature.BYTES]));
    return executor
        .execute(new BlockContext(genesis, genesis, state), new Block(header, body), AUTHOR)
        .verdict();
  }
}
