package kestrel.execution;

import static kestrel.sandbox.Code.code;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import kestrel.crypto.Key;
import kestrel.crypto.Signature;
import kestrel.execution.host.BlockContext;
import kestrel.execution.host.CallTrace;
import kestrel.execution.host.ProgramCache;
import kestrel.execution.speculation.Candidates;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.sandbox.Code;
import kestrel.sandbox.HostFunction;
import kestrel.sandbox.Instance;
import kestrel.sandbox.ModuleSource;
import kestrel.trie.KeyValue;
import kestrel.trie.State;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The upgrade mark and the inherent of a header, and the probation of new code (X2, X3). */
class ProgramItemsTest {
  private static final Key AUTHOR = Key.fromBytes(new byte[Key.BYTES]);
  private static final Signature BLANK = Signature.fromBytes(new byte[Signature.BYTES]);
  private static final int SET = ModuleSource.indexOf(HostFunction.SET);
  private static final int EMPTY_END_INPUT_BYTES = 117;
  private static final long ZERO = Instance.span(0, 1);

  private final BlockExecutor executor = new BlockExecutor(new ExecutionOptions(1, true));

  @Test
  void aBlockIsMarkedJustIfItChangesTheCode() {
    BlockContext upgrading = on(upgradingTo(working().toBytes(), withInherent()));
    BlockContext steady = on(working().toBytes());
    UnsealedHeader marked = build(upgrading).header();
    UnsealedHeader plain = build(steady).header();

    assertThat(marked.upgrades()).isTrue();
    assertThat(plain.upgrades()).isFalse();
    assertThat(outcome(upgrading, marked)).isInstanceOf(Verdict.Valid.class);
    assertThat(outcome(upgrading, marked.upgrading(false))).isEqualTo(Rule.SET_CHANGE);
    assertThat(outcome(steady, plain.upgrading(true))).isEqualTo(Rule.SET_CHANGE);
  }

  @Test
  void aProgramWithNoInherentMayUpgradeWithoutTheMark() {
    BlockContext context = on(upgradingTo(working().toBytes()));
    BuildResult.Draft draft = build(context);

    assertThat(draft.header().upgrades()).isTrue();
    assertThat(outcome(context, draft.header())).isEqualTo(draft.verdict());
    assertThat(outcome(context, draft.header().upgrading(false))).isEqualTo(draft.verdict());
  }

  @ParameterizedTest
  @ValueSource(strings = {"Tessera_begin", "Tessera_end"})
  void codeThatCannotRunABlockIsNotEnacted(String entry) {
    byte[] old = upgradingTo(working().entry(entry, code().trap()).toBytes());
    BlockContext context = on(old);
    BuildResult.Draft draft = build(context);
    Block block = new Block(draft.header().seal(BLANK), Body.EMPTY);

    assertThat(draft.state().get(ProgramCache.CODE)).isEqualTo(old);
    ExecutionTrace trace =
        executor.execute(executor.witness(context, block, AUTHOR), CallTrace.Detail.CALLS);
    assertThat(trace.verdict()).isEqualTo(draft.verdict());
    assertThat(trace.calls()).hasSize(2);
    assertThat(trace.calls().getLast().input()).hasSize(EMPTY_END_INPUT_BYTES + 1).endsWith(1);
  }

  @Test
  void aProbationLeavesNoWrites() {
    Code writing = code().i64(ZERO).i64(ZERO).call(SET).i64(0);
    byte[] next = working().entry("Tessera_begin", writing).toBytes();

    assertThat(build(on(upgradingTo(next))).state().root()).isEqualTo(on(next).state().root());
  }

  @ParameterizedTest
  @CsvSource({"TSRT, 0, true", "TSRT, 31, true", "TSRT, 32, false", "TSRS, 9, false"})
  void aHeaderHasJustTheInherentThatBeginReturns(String tag, int length, boolean counts) {
    Transaction offered = Transaction.ofContent(new byte[length]);
    byte[] output = new ScaleWriter().ascii(tag).put(offered).toBytes();
    Code begin = code().i64(Instance.span(8, output.length));
    BlockContext context = on(working().data(8, output).entry("Tessera_begin", begin).toBytes());
    UnsealedHeader built = build(context).header();
    Header header = ScaleReader.decode(built.seal(BLANK).encode(), Header::readLoosely);
    Block block = new Block(header, Body.EMPTY);

    assertThat(block.extrinsics()).isEqualTo(counts ? List.of(offered) : List.of());
    assertThat(header.bodyRoot()).isEqualTo(new Body(block.extrinsics()).root());
    assertThat(header.hasEmptyBody()).isTrue();
    assertThat(outcome(context, built)).isInstanceOf(Verdict.Valid.class);
    Transaction other = Transaction.ofContent(new byte[] {1});
    assertThat(outcome(context, built.over(Body.EMPTY, other))).isEqualTo(Rule.SET_CHANGE);
    assertThat(outcome(context, built.over(Body.EMPTY, null)) == Rule.SET_CHANGE).isEqualTo(counts);
  }

  private static ModuleSource working() {
    return new ModuleSource().entry("Tessera_end", code().i64(ZERO));
  }

  private static ModuleSource withInherent() {
    byte[] output = new ScaleWriter().ascii("TSRT").compact(1).u8(0).toBytes();
    return new ModuleSource()
        .data(64, output)
        .entry("Tessera_begin", code().i64(Instance.span(64, output.length)));
  }

  private static byte[] upgradingTo(byte[] next) {
    return upgradingTo(next, new ModuleSource());
  }

  /** Its end sets the code, unless it is told that the probation failed. */
  private static byte[] upgradingTo(byte[] next, ModuleSource program) {
    Code end =
        code()
            .returnIfInputOver(EMPTY_END_INPUT_BYTES, code().i64(ZERO))
            .i64(Instance.span(8, ProgramCache.CODE.length))
            .i64(Instance.span(32_000, next.length))
            .call(SET)
            .i64(ZERO);
    return program
        .data(8, ProgramCache.CODE)
        .data(32_000, next)
        .entry("Tessera_end", end)
        .toBytes();
  }

  private static BlockContext on(byte[] program) {
    State state = State.of(List.of(new KeyValue(ProgramCache.CODE, program)));
    ValidatorSet set = new ValidatorSet(List.of(AUTHOR));
    Header genesis = Header.genesis(ChainParams.preset(0, 6000), set, state.root());
    return new BlockContext(genesis, genesis, state);
  }

  private BuildResult.Draft build(BlockContext context) {
    Authorship turn = new Authorship(1, 0, AUTHOR, null);
    return (BuildResult.Draft) executor.build(context, turn, Candidates.of(List.of()), () -> false);
  }

  private Object outcome(BlockContext context, UnsealedHeader header) {
    Header sent = ScaleReader.decode(header.seal(BLANK).encode(), Header::readLoosely);
    assertThat(sent.isMalformed()).isFalse();
    Verdict verdict = executor.execute(context, new Block(sent, Body.EMPTY), AUTHOR).verdict();
    return verdict instanceof Verdict.Rejected rejected ? rejected.rule() : verdict;
  }
}
