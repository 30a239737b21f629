package kestrel.execution;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import kestrel.codec.Block;
import kestrel.codec.Header;
import kestrel.codec.Params;
import kestrel.codec.Transaction;
import kestrel.codec.UnsealedHeader;
import kestrel.codec.ValidatorSet;
import kestrel.codec.Witness;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.crypto.Signature;
import kestrel.execution.Build.LeftOut;
import kestrel.execution.CallTrace.Detail;
import kestrel.store.GenesisFile;
import kestrel.store.Store;
import kestrel.store.StoreOptions;
import kestrel.trie.Changes;
import kestrel.trie.LocalFault;
import kestrel.trie.Pair;
import kestrel.trie.State;
import kestrel.trie.Subtree;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ImporterTest {
  private static final Key AUTHOR = Key.fromBytes(new byte[32]);
  private static final Signature SEAL = Signature.fromBytes(new byte[64]);

  private final BlockExecutor executor = new BlockExecutor(new Importer.Options(4, true));
  private Store store;
  private Importer importer;
  private Header genesis;

  @BeforeEach
  void open(@TempDir Path folder) {
    List<Pair> pairs =
        List.of(new Pair(Programs.CODE, Scribe.program()), new Pair(Scribe.SOURCE, new byte[40]));
    Path file = folder.resolve("genesis");
    genesis =
        GenesisFile.write(file, Params.preset(0, 6000), new ValidatorSet(List.of(AUTHOR)), pairs);
    store = Store.open(folder.resolve("db"), file, StoreOptions.defaults().unsynced());
    importer = new Importer(store, executor);
  }

  @AfterEach
  void close() {
    store.close();
  }

  @Test
  void aBuiltBlockImportsToTheSameRootWithAnyThreadsAndWithNoCaches() {
    Build.Draft draft = draft(transactions(8));
    for (Importer.Options options :
        List.of(
            new Importer.Options(1, false),
            new Importer.Options(1, true),
            new Importer.Options(8, true))) {
      assertThat(new Importer(store, options).importBlock(sealed(draft), AUTHOR))
          .usingRecursiveComparison()
          .isEqualTo(draft.verdict());
    }
  }

  @Test
  void trialsLeaveNothingInTheBlock() {
    Build.Draft draft = draft(transactions(8));
    importer.validate(genesis, Scribe.transaction(9));
    importer.rehearse(sealed(draft), AUTHOR);
    assertThat(store.hasState(sealed(draft).hash())).isFalse();
    assertThat(importer.importBlock(sealed(draft), AUTHOR))
        .usingRecursiveComparison()
        .isEqualTo(draft.verdict());
  }

  @Test
  void aDraftIsStoredOnlyOnceItIsAdopted() {
    Build.Draft draft = draft(transactions(2));
    Header header = sealed(draft).header();
    assertThat(store.hasState(header.hash())).isFalse();
    importer.adopt(draft, header);
    assertThat(store.state(header.hash()).get(Scribe.COPY)).hasSize(42);
    assertThatThrownBy(() -> importer.adopt(draft(transactions(1)), header))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void aRefusedCandidateIsLeftOutWithItsReasonAndLeavesNoWrite() {
    Build.Draft draft = draft(List.of(Scribe.REFUSED, Scribe.transaction(0)));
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
    Build build = importer.build(genesis, 1, 0, AUTHOR, candidates, () -> false);
    assertThat(((Build.Draft) build).body().transactions()).containsExactly(Scribe.transaction(1));
  }

  @Test
  void whileEndFailsTheBuilderKeepsTheFirstHalf() {
    Build.Draft draft = draft(transactions(19));
    assertThat(draft.body().transactions()).isEqualTo(transactions(4));
    assertThat(draft.leftOut()).hasSize(15).allMatch(left -> left.rule() == Rule.END);
  }

  @Test
  void theBuilderTakesNoCandidateOnceToldToStop() {
    List<Transaction> pool = transactions(8);
    AtomicInteger polls = new AtomicInteger();
    Build build =
        importer.build(
            genesis, 1, 0, AUTHOR, Candidates.of(pool), () -> polls.incrementAndGet() > 2);
    assertThat(((Build.Draft) build).body().transactions()).isEqualTo(transactions(2));
    assertThat(((Build.Draft) build).leftOut()).isEmpty();
  }

  @Test
  void aWrongRootIsRejectedWithTheRightOneAndNotStored() {
    Build.Draft draft = draft(transactions(2));
    UnsealedHeader wrong =
        new UnsealedHeader(genesis.hash(), 1, Hash.ZERO, draft.body().root(), 1, 0, null);
    Block block = new Block(wrong.seal(SEAL), draft.body());
    assertThat((Verdict.Rejected) importer.importBlock(block, AUTHOR))
        .returns(Rule.STATE_ROOT, Verdict.Rejected::rule)
        .returns(draft.verdict().root(), Verdict.Rejected::root);
    assertThat(store.hasState(block.hash())).isFalse();
  }

  @Test
  void aCorruptCacheIsALocalFaultAndNotARejection() {
    Context context = new Context(genesis, genesis, new Corrupt(store.state(genesis.hash())));
    Block block = sealed(draft(transactions(6)));
    assertThatThrownBy(() -> executor.execute(context, block, AUTHOR))
        .isInstanceOf(LocalFault.class)
        .hasMessageContaining("state_root");
  }

  @Test
  void aWitnessExecutesWithNoDatabaseAndAMissingNodeIsALocalFault() {
    Build.Draft draft = draft(transactions(3));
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
    Build.Draft draft = draft(transactions(1));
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

  private Build.Draft draft(List<Transaction> candidates) {
    return (Build.Draft) importer.build(genesis, 1, 0, AUTHOR, candidates);
  }

  private static Block sealed(Build.Draft draft) {
    return new Block(draft.header().seal(SEAL), draft.body());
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
