package kestrel.chain;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;
import static kestrel.sandbox.Code.code;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.crypto.Signature;
import kestrel.execution.Authorship;
import kestrel.execution.BlockExecutor;
import kestrel.execution.BuildResult;
import kestrel.execution.BuildResult.LeftOut;
import kestrel.execution.ExecutionOptions;
import kestrel.execution.Rule;
import kestrel.execution.RuntimeVersion;
import kestrel.execution.Scribe;
import kestrel.execution.Validity;
import kestrel.execution.Verdict;
import kestrel.execution.host.BlockContext;
import kestrel.execution.host.CallTrace;
import kestrel.execution.host.CallTrace.Detail;
import kestrel.execution.host.ProgramCache;
import kestrel.execution.speculation.Candidates;
import kestrel.protocol.LocalFault;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.BlockFault;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.block.Witness;
import kestrel.protocol.vote.Position;
import kestrel.sandbox.Code;
import kestrel.sandbox.HostFunction;
import kestrel.sandbox.Instance;
import kestrel.sandbox.ModuleSource;
import kestrel.sandbox.NonceProgram;
import kestrel.store.GenesisFile;
import kestrel.store.Store;
import kestrel.store.api.FinalHeader;
import kestrel.store.api.StoreOptions;
import kestrel.store.api.UnknownState;
import kestrel.trie.Changes;
import kestrel.trie.KeyValue;
import kestrel.trie.State;
import kestrel.trie.Subtree;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BlockImporterTest {
  private static final Key AUTHOR = SmallChain.MEMBER.key();
  private static final KeyValue SOURCE = new KeyValue(Scribe.SOURCE, new byte[40]);

  private final BlockExecutor executor = new BlockExecutor(new ExecutionOptions(4, true));
  private Store store;
  private BlockImporter importer;
  private Header genesis;

  @BeforeEach
  void open(@TempDir Path folder) {
    openWith(Scribe.program(), SOURCE, folder);
  }

  private void openWith(byte[] program, Path folder) {
    openWith(program, SOURCE, folder);
  }

  private void openWith(byte[] program, KeyValue pair, Path folder) {
    List<KeyValue> pairs = List.of(new KeyValue(ProgramCache.CODE, program), pair);
    Path file = folder.resolve("genesis");
    genesis =
        GenesisFile.write(
            file, ChainParams.preset(0, 6000), new ValidatorSet(List.of(AUTHOR)), pairs);
    store = Store.open(folder.resolve("db"), file, StoreOptions.defaults().unsynced());
    importer = new BlockImporter(store, executor);
  }

  @AfterEach
  void close() {
    store.close();
  }

  @Test
  void aBuiltBlockImportsToTheSameRootWithAnyThreadsAndWithNoCaches() {
    BuildResult.Draft draft = draft(transactions(8));
    for (ExecutionOptions options :
        List.of(
            new ExecutionOptions(1, false),
            new ExecutionOptions(1, true),
            new ExecutionOptions(8, true))) {
      assertThat(verdictOf(new BlockImporter(store, options).importBlock(sealed(draft))))
          .usingRecursiveComparison()
          .isEqualTo(draft.verdict());
    }
  }

  @Test
  void speculationsOnAnOlderStateChangeNoVerdictOnABlockThatWaited(@TempDir Path folder) {
    store.close();
    byte[] sender = new byte[Key.BYTES];
    sender[0] = 'z';
    openWith(NonceProgram.program(), new KeyValue(sender, new byte[Long.BYTES]), folder);
    importer = new BlockImporter(store, new ExecutionOptions(8, true));
    BlockExecutor plain = new BlockExecutor(new ExecutionOptions(1, false));
    BlockContext context = new BlockContext(genesis, genesis, store.state(genesis.hash()));
    List<BuildResult.Draft> drafts = new ArrayList<>();
    for (long slot = 1; slot <= 3; slot++) {
      List<Transaction> run =
          LongStream.range(600 * (slot - 1), 600 * slot)
              .mapToObj(nonce -> Transaction.ofContent(NonceProgram.content(sender, nonce, 0)))
              .toList();
      Authorship turn = new Authorship(slot, 0, AUTHOR, null);
      var draft = (BuildResult.Draft) plain.build(context, turn, Candidates.of(run), () -> false);
      drafts.add(draft);
      context = new BlockContext(genesis, sealed(draft).header(), draft.state());
    }
    List<Block> chain = new ArrayList<>(drafts.stream().map(BlockImporterTest::sealed).toList());
    // Its transactions are valid on genesis, where they are first tried.
    Body replayed = chain.getFirst().body();
    Header tip = context.parent();
    var last = new UnsealedHeader(tip.hash(), 4, tip.stateRoot(), replayed.root(), 4, 0, null);
    chain.add(new Block(seal(last), replayed));

    for (BuildResult.Draft draft : drafts) {
      assertThat(draft.body().size()).isEqualTo(600);
      assertThat(verdictOf(importer.importQuickly(chain.removeFirst(), chain)))
          .usingRecursiveComparison()
          .isEqualTo(draft.verdict());
    }
    assertThat(verdictOf(importer.importQuickly(chain.getFirst())))
        .isEqualTo(new Verdict.Rejected(Rule.ADMIT, "transaction 0: stale", null));
  }

  @Test
  void speculationsLeaveNothingInTheBlock() {
    BuildResult.Draft draft = draft(transactions(8));
    importer.validate(genesis, Scribe.transaction(9));
    importer.warmUp(sealed(draft), AUTHOR);
    assertThat(store.hasState(sealed(draft).hash())).isFalse();
    assertThat(verdictOf(importer.importBlock(sealed(draft))))
        .usingRecursiveComparison()
        .isEqualTo(draft.verdict());
  }

  @Test
  void aDraftIsStoredOnlyOnceItIsAdopted() {
    BuildResult.Draft draft = draft(transactions(2));
    Header header = sealed(draft).header();
    assertThat(store.hasState(header.hash())).isFalse();
    importer.adopt(draft, header);
    assertThat(store.state(header.hash()).get(Scribe.COPY)).hasSize(42);
    assertThatThrownBy(() -> importer.adopt(draft(transactions(1)), header))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void aRefusedCandidateIsLeftOutWithItsReasonAndLeavesNoWrite() {
    BuildResult.Draft draft = draft(List.of(Scribe.REFUSED, Scribe.transaction(0)));
    assertThat(draft.leftOut()).containsExactly(new LeftOut(Scribe.REFUSED, Rule.ADMIT, "long"));
    assertThat(draft.header()).isEqualTo(draft(transactions(1)).header());
  }

  @Test
  void theBuilderDoesNotTryWhatIsPassedOverAfterARefusal() {
    Transaction barred = Scribe.transaction(0);
    var batches =
        List.of(List.of(Scribe.REFUSED, barred), List.of(Scribe.transaction(1))).iterator();
    AtomicBoolean refused = new AtomicBoolean();
    Candidates candidates =
        new Candidates() {
          @Override
          public List<Transaction> nextBatch() {
            return batches.hasNext() ? batches.next() : List.of();
          }

          @Override
          public void leftOut(Transaction transaction) {
            refused.set(true);
          }

          @Override
          public boolean isPassedOver(Transaction transaction) {
            return refused.get() && transaction.equals(barred);
          }
        };
    BuildResult build =
        importer.build(genesis, new Authorship(1, 0, AUTHOR, null), candidates, () -> false);
    assertThat(((BuildResult.Draft) build).body().transactions())
        .containsExactly(Scribe.transaction(1));
  }

  @Test
  void whileEndFailsTheBuilderKeepsTheFirstHalf() {
    BuildResult.Draft draft = draft(transactions(19));
    assertThat(draft.body().transactions()).isEqualTo(transactions(4));
    assertThat(draft.leftOut()).hasSize(15).allMatch(left -> left.rule() == Rule.END);
  }

  @Test
  void aRunningNodeKeepsAllThatEndAllows() {
    int most = 19;
    while (!draft(transactions(most)).leftOut().isEmpty()) {
      most--;
    }
    BuildResult.Draft draft = draftKeepingMost(transactions(19), () -> false);
    assertThat(most).isGreaterThan(4);
    assertThat(draft.header()).isEqualTo(draft(transactions(most)).header());
    assertThat(draft.leftOut()).hasSize(19 - most);
  }

  @Test
  void pastItsDeadlineTheBuilderTakesTheFirstSizeThatFits() {
    AtomicInteger polls = new AtomicInteger();
    BuildResult.Draft draft =
        draftKeepingMost(transactions(19), () -> polls.incrementAndGet() > 19);
    assertThat(draft.header()).isEqualTo(draft(transactions(4)).header());
  }

  private BuildResult.Draft draftKeepingMost(List<Transaction> pool, BooleanSupplier stop) {
    Candidates once = Candidates.of(pool);
    Candidates candidates =
        new Candidates() {
          @Override
          public List<Transaction> nextBatch() {
            return once.nextBatch();
          }

          @Override
          public boolean keepsMost() {
            return true;
          }
        };
    return (BuildResult.Draft)
        importer.build(genesis, new Authorship(1, 0, AUTHOR, null), candidates, stop);
  }

  @Test
  void theBuilderTakesNoCandidateOnceToldToStop() {
    List<Transaction> pool = transactions(8);
    AtomicInteger polls = new AtomicInteger();
    BuildResult build =
        importer.build(
            genesis,
            new Authorship(1, 0, AUTHOR, null),
            Candidates.of(pool),
            () -> polls.incrementAndGet() > 2);
    assertThat(((BuildResult.Draft) build).body().transactions()).isEqualTo(transactions(2));
    assertThat(((BuildResult.Draft) build).leftOut()).isEmpty();
  }

  @Test
  void aWrongRootIsRejectedWithTheRightOneAndNotStored() {
    BuildResult.Draft draft = draft(transactions(2));
    UnsealedHeader wrong =
        new UnsealedHeader(genesis.hash(), 1, Hash.ZERO, draft.body().root(), 1, 0, null);
    Block block = new Block(seal(wrong), draft.body());
    assertThat((Verdict.Rejected) verdictOf(importer.importBlock(block)))
        .returns(Rule.STATE_ROOT, Verdict.Rejected::rule)
        .returns(draft.verdict().root(), Verdict.Rejected::root);
    assertThat(store.hasState(block.hash())).isFalse();
  }

  @Test
  void eachCheckRefusesUnderItsOwnNameAndStoresNothing() {
    BuildResult.Draft draft = draft(transactions(2));
    Hash root = draft.header().stateRoot();
    Hash body = draft.body().root();
    Header forged = draft.header().seal(Signature.fromBytes(new byte[Signature.BYTES]));
    assertRefused(
        seal(new UnsealedHeader(genesis.hash(), 2, root, body, 1, 0, null)),
        draft.body(),
        BlockFault.NUMBER);
    assertRefused(
        seal(new UnsealedHeader(genesis.hash(), 1, root, body, 0, 0, null)),
        draft.body(),
        BlockFault.SLOT);
    assertRefused(
        seal(new UnsealedHeader(genesis.hash(), 1, root, body, 1, 1, null)),
        draft.body(),
        BlockFault.RANK);
    assertRefused(forged, draft.body(), BlockFault.SEAL);
    assertRefused(seal(draft.header()), Body.EMPTY, BlockFault.BODY);
    assertThatThrownBy(() -> importer.adopt(draft, forged)).hasMessageContaining("not sealed");
  }

  private void assertRefused(Header header, Body body, BlockFault fault) {
    assertThat(importer.importBlock(new Block(header, body)))
        .isEqualTo(new ImportResult.Refused(fault));
    assertThat(store.blocks().header(header.hash())).isNull();
  }

  @Test
  void aBlockWhoseParentLostToFinalityIsOrphanedAndNoFault() {
    Block loser = sealed(draft(transactions(1)));
    Block winner = sealed(draft(transactions(2)));
    importer.importBlock(loser);
    importer.importBlock(winner);
    Block child =
        sealed((BuildResult.Draft) importer.build(loser.header(), 2, 0, AUTHOR, List.of()));
    store.finalize(winner.hash(), null);
    assertThat(importer.importBlock(child)).isEqualTo(new ImportResult.Orphaned());
    assertThat(importer.confirm(child, AUTHOR, new Verdict.Rejected(Rule.END, "aborted", null)))
        .isEqualTo(new ImportResult.Orphaned());
  }

  @Test
  void aCorruptCacheIsALocalFaultAndNotARejection() {
    BlockContext context =
        new BlockContext(genesis, genesis, new Corrupt(store.state(genesis.hash())));
    Block block = sealed(draft(transactions(6)));
    assertThatThrownBy(() -> executor.execute(context, block, AUTHOR))
        .isInstanceOf(LocalFault.class)
        .hasMessageContaining("state_root");
  }

  @Test
  void aWitnessExecutesWithNoDatabaseAndAMissingNodeIsALocalFault() {
    BuildResult.Draft draft = draft(transactions(3));
    Witness witness = importer.witness(sealed(draft), AUTHOR);
    assertThat(executor.execute(witness, Detail.NOTHING).verdict())
        .usingRecursiveComparison()
        .isEqualTo(draft.verdict());
    for (byte[] lost : witness.nodes()) {
      List<byte[]> rest =
          witness.nodes().stream().filter(node -> !Arrays.equals(node, lost)).toList();
      Witness partial = new Witness(genesis, genesis, witness.block(), AUTHOR, rest);
      assertThatThrownBy(() -> executor.execute(partial, Detail.NOTHING))
          .isInstanceOf(LocalFault.class);
    }
  }

  @Test
  void aTraceHasEachCallsFuelAndWrites() {
    BuildResult.Draft draft = draft(transactions(1));
    List<CallTrace> calls = importer.trace(sealed(draft), AUTHOR).calls();
    assertThat(calls).extracting(CallTrace::transaction).containsExactly(null, 0, 0, null);
    CallTrace dispatch = calls.get(2);
    assertThat(dispatch.writes().list()).map(Changes.Change::key).containsExactly(Scribe.COPY);
    assertThat(dispatch.result().fuelUsed())
        .isEqualTo(draft.verdict().receipts().getFirst().dispatchFuel());
  }

  @Test
  void thePoolAndClientsGetTheProgramsAnswers() {
    assertThat(importer.validate(genesis, Scribe.transaction(0))).isEqualTo(Scribe.VALIDITY);
    assertThat(importer.validate(genesis, Scribe.REFUSED)).isEqualTo(new Validity.Refused("long"));
    assertThat(importer.nonce(genesis, AUTHOR)).hasValue(5);
    assertThat(importer.version(genesis))
        .isEqualTo(new RuntimeVersion("scribe", "", 1, 2, 3, List.of(), 4, 1));
    assertThat(requireNonNull(importer.metadata(genesis))).asString(US_ASCII).isEqualTo("meta1");
  }

  @Test
  void aRejectionThatASecondRunDoesNotRepeatIsALocalFault() {
    Block valid = sealed(draft(transactions(1)));
    Verdict.Rejected suspicion = new Verdict.Rejected(Rule.END, "aborted", null);

    assertThatThrownBy(() -> importer.confirm(valid, AUTHOR, suspicion))
        .isInstanceOf(LocalFault.class);
  }

  @Test
  void aSealOfAnotherHeaderWithTheSameBodyDoesNotAdoptADraft() {
    BuildResult.Draft draft = draft(List.of());
    Header other =
        seal(new UnsealedHeader(genesis.hash(), 1, Hash.ZERO, Body.EMPTY.root(), 1, 0, null));

    assertThatThrownBy(() -> importer.adopt(draft, other))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void aWitnessMustStartAtGenesisAndHoldItsBlocksParent() {
    Witness truth = importer.witness(sealed(draft(List.of())), AUTHOR);
    Header header = truth.block().header();
    Header stepParent =
        Header.genesis(ChainParams.preset(1, 6000), SmallChain.SET, genesis.stateRoot());

    for (Witness witness :
        List.of(
            new Witness(header, genesis, truth.block(), AUTHOR, truth.nodes()),
            new Witness(genesis, stepParent, truth.block(), AUTHOR, truth.nodes()))) {
      assertThatThrownBy(() -> executor.execute(witness, Detail.NOTHING))
          .isInstanceOf(LocalFault.class);
    }
  }

  @Test
  void theCacheOfBlocksAnswersBeforeABlockIsWrittenAndAColdOneFromTheStore() {
    RecentBlockCache warm = new RecentBlockCache(store, importer);
    RecentBlockCache cold = new RecentBlockCache(store, importer);
    Block block = sealed(draft(transactions(2)));

    Runnable write = warm.put(block);
    assertThat(warm.header(block.hash())).isEqualTo(block.header());
    assertThat(warm.body(block.hash())).isEqualTo(block.body());
    assertThat(store.unfinalized()).isEmpty();

    write.run();
    assertThat(store.unfinalized()).hasSize(1);
    assertThat(cold.header(block.hash())).isEqualTo(block.header());
    assertThat(cold.body(block.hash())).isEqualTo(block.body());
    assertThat(cold.witness(block.hash())).extracting(Witness::author).isEqualTo(AUTHOR);
    assertThat(cold.finalizedAt(1)).isNull();
    assertThat(cold.endOfSet(Position.first(genesis.hash()).setId() - 1)).isEqualTo(genesis);
    for (int maxBytes : List.of(1 << 10, 1 << 20)) {
      List<byte[]> proof = cold.proveRange(genesis.hash(), Scribe.SOURCE, null, maxBytes);
      assertThat(State.ofProof(genesis.stateRoot(), proof).get(Scribe.SOURCE)).hasSize(40);
    }
  }

  @Test
  void aBlockWithoutItsParentHasNoAuthorAndNoWitness() {
    RecentBlockCache blocks = new RecentBlockCache(store, importer);
    Header orphan =
        seal(new UnsealedHeader(Hash.ZERO, 2, Hash.ZERO, Body.EMPTY.root(), 2, 0, null));
    blocks.put(new Block(orphan, Body.EMPTY)).run();

    assertThat(blocks.witness(orphan.hash())).isNull();
    assertThatThrownBy(() -> blocks.authorOf(orphan)).isInstanceOf(UnknownState.class);
  }

  @Test
  void aDraftIsJudgedWithoutASealAndIsNotStored() {
    BuildResult.Draft draft = draft(transactions(2));
    Header blank = draft.header().seal(Signature.fromBytes(new byte[Signature.BYTES]));

    assertThat(importer.judge(new Block(blank, draft.body()), AUTHOR))
        .usingRecursiveComparison()
        .isEqualTo(draft.verdict());
    assertThat(store.hasState(blank.hash())).isFalse();
  }

  @Test
  void aProgramNeedNotGiveANonceOrAVersion(@TempDir Path folder) {
    close();
    openWith(new ModuleSource().toBytes(), folder);

    assertThat(importer.nonce(genesis, AUTHOR)).isEmpty();
    assertThat(importer.version(genesis)).isNull();
  }

  @Test
  void whatEndWritesWhileTheBuilderLooksForASizeIsNotInTheBlock(@TempDir Path folder) {
    long zero = Instance.span(0, 1);
    Code end = code().input().i64(zero).call(ModuleSource.indexOf(HostFunction.SET));
    ModuleSource storesEndsInput =
        new ModuleSource()
            .entry("Tessera_admit", code().i64(Instance.span(0, 10)))
            .entry("Tessera_end", end.returnIfInputOver(250, code().trap()).i64(zero));
    close();
    openWith(storesEndsInput.toBytes(), folder);

    BuildResult.Draft draft = draftKeepingMost(transactions(19), () -> false);

    assertThat(draft.body().transactions()).hasSizeBetween(5, 8);
    assertThat(verdictOf(importer.importBlock(sealed(draft)))).isInstanceOf(Verdict.Valid.class);
  }

  @Test
  void anImportReadsPastTheCacheBeforeItRejects() {
    UnsealedHeader wrong =
        new UnsealedHeader(genesis.hash(), 1, Hash.ZERO, Body.EMPTY.root(), 1, 0, null);
    Block block = new Block(seal(wrong), Body.EMPTY);
    importer.importQuickly(block);
    long whenWarm = store.stats().rowsRead();
    importer.importQuickly(block);
    assertThat(store.stats().rowsRead()).isEqualTo(whenWarm);

    importer.importBlock(block);

    assertThat(store.stats().rowsRead()).isGreaterThan(whenWarm);
  }

  @Test
  void aBlockIsOrphanedOnceFinalityHasTakenItsParentsHeaderThoughNotYetItsState() {
    Block loser = sealed(draft(transactions(1)));
    Block winner = sealed(draft(transactions(2)));
    importer.importBlock(loser);
    importer.importBlock(winner);
    Block child =
        sealed((BuildResult.Draft) importer.build(loser.header(), 2, 0, AUTHOR, List.of()));

    store
        .blocks()
        .finalizeAll(List.of(new FinalHeader(winner.header(), null, store.blocks().setId())));

    assertThat(store.hasState(loser.hash())).isTrue();
    assertThat(importer.importBlock(child)).isEqualTo(new ImportResult.Orphaned());
  }

  private BuildResult.Draft draft(List<Transaction> candidates) {
    return (BuildResult.Draft) importer.build(genesis, 1, 0, AUTHOR, candidates);
  }

  private static Block sealed(BuildResult.Draft draft) {
    return new Block(seal(draft.header()), draft.body());
  }

  private static Header seal(UnsealedHeader header) {
    return header.seal(SmallChain.MEMBER.sign(header.sealMessage()));
  }

  private static Verdict verdictOf(ImportResult result) {
    return ((ImportResult.Executed) result).verdict();
  }

  private static List<Transaction> transactions(int count) {
    return IntStream.range(0, count).mapToObj(Scribe::transaction).toList();
  }

  /** A state whose cache has lost a value that its trie still holds. */
  private record Corrupt(State checked) implements State {
    @Override
    public @Nullable Subtree top() {
      return checked.apply(Changes.builder().clear(Scribe.SOURCE).build()).top();
    }

    @Override
    public State apply(Changes changes) {
      return checked.apply(changes);
    }
  }
}
