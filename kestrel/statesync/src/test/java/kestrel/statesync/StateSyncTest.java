package kestrel.statesync;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongFunction;
import kestrel.crypto.Hash;
import kestrel.crypto.SigningKey;
import kestrel.execution.host.Substitutes;
import kestrel.protocol.LocalFault;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Checkpoint;
import kestrel.protocol.vote.Justification;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.VoteKind;
import kestrel.protocol.wire.Answer;
import kestrel.protocol.wire.Blocks;
import kestrel.protocol.wire.GetBlocks;
import kestrel.protocol.wire.GetJustifications;
import kestrel.protocol.wire.GetState;
import kestrel.protocol.wire.Justifications;
import kestrel.protocol.wire.Request;
import kestrel.protocol.wire.StateNodes;
import kestrel.protocol.wire.Status;
import kestrel.store.SnapshotFile;
import kestrel.store.StateLoader;
import kestrel.store.Store;
import kestrel.store.api.StoreOptions;
import kestrel.store.disk.RocksDatabase;
import kestrel.store.disk.StoreFolder;
import kestrel.store.state.LoadRecord;
import kestrel.trie.Changes;
import kestrel.trie.KeyValue;
import kestrel.trie.State;
import kestrel.trie.TrieCursor;
import kestrel.trie.range.StateRange;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StateSyncTest {
  private static final SigningKey FIRST = SigningKey.fromSeed(Hash.of(new byte[1]).toBytes());
  private static final SigningKey SECOND = SigningKey.fromSeed(Hash.of(new byte[2]).toBytes());
  private static final Header GENESIS =
      Header.genesis(ChainParams.preset(0, 6000), setOf(FIRST), State.EMPTY_ROOT);
  private static final long FIRST_SET = Position.first(GENESIS.hash()).setId();

  private static final Pacing HASTY =
      new Pacing(Duration.ZERO, Duration.ofMillis(30), Duration.ofMinutes(10));

  private final List<KeyValue> pairs = somePairs();
  private final State state = State.of(pairs);
  private final Header change = header(10, setOf(SECOND));
  private final Header pivot = header(20, null);
  private final List<String> blames = new CopyOnWriteArrayList<>();

  private Pacing pacing = HASTY;
  private StateSync.Voucher voucher = _ -> true;

  @TempDir Path folder;

  @Test
  void strangersThatProveNothingAndNameLaterSetsDoNotStopAJoin() throws InterruptedException {
    Status truth = new Status(pivot.id(), pivot.id(), new Position(FIRST_SET + 1, 1));
    Status lie = new Status(pivot.id(), pivot.id(), new Position(FIRST_SET + 9, 1));
    SyncPeers.Peer boot = new SyncPeers.Peer("boot:1", true, truth, this::honest);

    join(
        new SyncPeers() {
          @Override
          public Reply ask(LongFunction<Request> withId) {
            return withId.apply(1) instanceof GetState
                ? honest(withId)
                : new Reply(withId.apply(1).emptyAnswer(), blames::add);
          }

          @Override
          public List<Peer> peers() {
            return List.of(
                boot, new Peer("liar:1", false, lie, this), new Peer("liar:2", false, lie, this));
          }

          @Override
          public List<Peer> named() {
            return List.of(boot);
          }
        });

    assertJoined();
  }

  @Test
  @Timeout(120)
  void aJoinGivesUpIfNoPeerServesAnyState() {
    pacing = new Pacing(Duration.ZERO, HASTY.refusals(), Duration.ZERO);
    SyncPeers refusing =
        withId ->
            withId.apply(1) instanceof GetState get
                ? new SyncPeers.Reply(get.emptyAnswer(), blames::add)
                : honest(withId);

    assertThatThrownBy(() -> join(refusing)).hasMessageContaining("no peer serves the state");
  }

  @Test
  @Timeout(120)
  void aJoinGivesUpIfEverySweepOutlastsItsPivot() {
    MovingChain chain = new MovingChain(Integer.MAX_VALUE, 60, 60);
    chain.withholdsClock = false;

    assertThatThrownBy(() -> join(chain)).hasMessageContaining("changes faster");
  }

  @Test
  void followsASetChangeAndFetchesEveryPair() throws InterruptedException {
    join(this::honest);
    assertJoined();
    assertThat(blames).isEmpty();
  }

  @Test
  void aLiarIsBlamedAndChangesNothing() throws InterruptedException {
    AtomicInteger turn = new AtomicInteger();
    join(withId -> turn.getAndIncrement() % 3 == 0 ? lying(withId) : honest(withId));
    assertJoined();
    assertThat(blames)
        .contains("its justification is not valid", "its proof does not match the state root");
  }

  @Test
  void aStateThatNobodyVouchesForAndThatCannotBeReplayedIsNotTaken() {
    voucher = _ -> false;

    assertThatThrownBy(() -> join(this::honest)).hasMessageContaining("--trust-quorum");
    try (Store store = open()) {
      assertThat(store.finalized()).isEqualTo(GENESIS);
    }
  }

  @Test
  void aCheckpointStandsInForTheSetsBeforeIt() throws InterruptedException {
    try (Store store = open()) {
      ValidatorSetProof setProof =
          new ValidatorSetProof(GENESIS.hash(), this::honest, Checkpoint.genesis(GENESIS));
      setProof.trust(FIRST_SET + 1, change.hash());
      new StateSync(store, this::honest, setProof, HASTY, Substitutes.NONE, voucher).run();
      assertThat(store.blocks().justification(change.hash())).isNull();
    }
    assertJoined();
  }

  @Test
  void aSnapshotIsOnlyAHeadStartWhateverItHolds() throws Exception {
    List<KeyValue> forged = new ArrayList<>(pairs.subList(1, pairs.size()));
    forged.add(new KeyValue(new byte[] {7}, new byte[] {7}));
    State other = State.of(forged);
    Path file = folder.resolve("snapshot");
    try (Store store = open()) {
      SnapshotFile.write(file, GENESIS.hash(), header(5, null, other), other, () -> {});
      SnapshotFile.load(file, store);
    }
    join(this::honest);
    assertJoined();
    try (Store store = open()) {
      assertThat(store.state(pivot.hash()).get(new byte[] {7})).isNull();
    }
  }

  @Test
  void aSnapshotThatIsDamagedOrOfAnotherChainIsRefused() throws Exception {
    Path file = folder.resolve("snapshot");
    try (Store store = open()) {
      SnapshotFile.write(file, Hash.ZERO, pivot, state, () -> {});
      assertThatThrownBy(() -> SnapshotFile.load(file, store))
          .hasMessageContaining("another chain");
      SnapshotFile.write(file, GENESIS.hash(), pivot, State.of(pairs.subList(0, 99)), () -> {});
      assertThatThrownBy(() -> SnapshotFile.load(file, store)).hasMessageContaining("root");
    }
  }

  @Test
  void aSnapshotSparesAlmostAllOfTheFetch() throws Exception {
    Path file = folder.resolve("snapshot");
    try (Store store = open()) {
      SnapshotFile.write(file, GENESIS.hash(), change, state, () -> {});
      SnapshotFile.load(file, store);
    }
    AtomicInteger bytes = new AtomicInteger();
    join(withId -> {
      SyncPeers.Reply reply = honest(withId);
      bytes.addAndGet(reply.answer().encode().length);
      return reply;
    });
    assertJoined();
    assertThat(bytes.get()).isLessThan(pairs.size() * 10);
  }

  @Test
  void anInterruptedJoinDoesNotStartOver() throws InterruptedException {
    assertThatThrownBy(() -> join(this::brokenAfterOneRange)).hasRootCauseMessage("broken");
    List<byte[]> starts = new CopyOnWriteArrayList<>();
    join(withId -> {
      if (withId.apply(0) instanceof GetState get) {
        starts.add(get.from());
      }
      return honest(withId);
    });
    assertJoined();
    assertThat(starts).noneMatch(start -> start.length == 0);
  }

  @Test
  void whatWasFetchedOutlivesItsPivot() throws InterruptedException {
    MovingChain chain = new MovingChain(1, 100, 30);
    join(chain);
    chain.assertJoined();
    assertThat(chain.bytesServed).isLessThan(bytesOfOneFetch() * 3 / 2);
  }

  @Test
  void aJoinThatNoPivotOutlastsStillEnds() throws InterruptedException {
    MovingChain chain = new MovingChain(5, 30, 30);
    join(chain);
    chain.assertJoined();
    assertThat(blames).isEmpty();
  }

  @Test
  void expiriesCrashesAndLiesTogetherCostOnlyTime() throws InterruptedException {
    MovingChain chain = new MovingChain(6, 60, 1000);
    AtomicInteger turn = new AtomicInteger();
    SyncPeers troubled =
        withId -> {
          int now = withId.apply(0) instanceof GetState ? turn.incrementAndGet() : -1;
          if (now % 97 == 0 && now < 1000) {
            throw new IllegalStateException("broken");
          }
          return now % 7 == 0 ? chain.fromAnotherState(withId) : chain.ask(withId);
        };
    int crashes = 0;
    while (!joinsWithoutCrashing(troubled)) {
      crashes++;
    }
    chain.assertJoined();
    assertThat(crashes).isGreaterThan(2);
    assertThat(blames).containsOnly("its proof does not match the state root");
  }

  @Test
  void aJoinThatNoPeerCanTakeFurtherChangesNothing() throws InterruptedException {
    join(withId -> new SyncPeers.Reply(withId.apply(1).emptyAnswer(), blames::add));

    try (Store store = open()) {
      assertThat(store.finalized()).isEqualTo(GENESIS);
    }
  }

  @Test
  void aSavedPivotIsGivenUpIfItsSetIsNotProvenAgain() throws InterruptedException {
    assertThatThrownBy(() -> join(this::brokenAfterOneRange)).hasRootCauseMessage("broken");
    Header early = header(5, null);

    join(finalizedAt(early));

    try (Store store = open()) {
      assertThat(store.finalized()).isEqualTo(early);
      assertThat(store.blocks().setId()).isEqualTo(FIRST_SET);
    }
  }

  @ParameterizedTest
  @CsvSource({"5, false", "5, true", "15, true"})
  void aBlockThatAnEarlierAttemptSavedIsGivenUpUnlessTheCheckpointProvesIt(
      long number, boolean announces) throws InterruptedException {
    breakOffAJoinAt(header(number, announces ? setOf(FIRST) : null));

    joinFromCheckpoint(this::honest);

    assertJoined();
  }

  @Test
  void aCheckpointIsTakenFromAPeerThatKeepsNoJustificationOfIt() throws InterruptedException {
    AtomicInteger asked = new AtomicInteger();
    joinFromCheckpoint(withId ->
        switch (withId.apply(1)) {
          case GetJustifications get when get.setId() == FIRST_SET -> {
            assertThat(asked.incrementAndGet()).isOne();
            yield new SyncPeers.Reply(get.emptyAnswer(), blames::add);
          }
          case GetBlocks get ->
              new SyncPeers.Reply(
                  new Blocks(get.id(), List.of(new Blocks.Item(change, null, null))), blames::add);
          default -> honest(withId);
        });

    assertJoined();
  }

  @Test
  void aJoinThatProvesNothingFailsIfPeersAreInLaterSets() {
    Status later = new Status(pivot.id(), pivot.id(), new Position(FIRST_SET + 1, 1));
    SyncPeers joined =
        new SyncPeers() {
          @Override
          public Reply ask(LongFunction<Request> withId) {
            return new Reply(withId.apply(1).emptyAnswer(), blames::add);
          }

          @Override
          public List<Peer> peers() {
            return List.of(new Peer("joined:1", true, later, this));
          }
        };

    assertThatThrownBy(() -> join(joined)).hasMessageContaining("--checkpoint");
  }

  @Test
  void aCheckpointWithAMistypedSetIsNotSaved() {
    Status honest = new Status(pivot.id(), pivot.id(), new Position(FIRST_SET + 1, 1));
    SyncPeers network =
        new SyncPeers() {
          @Override
          public Reply ask(LongFunction<Request> withId) {
            Answer answer =
                switch (withId.apply(1)) {
                  case GetBlocks get ->
                      new Blocks(get.id(), List.of(new Blocks.Item(change, null, null)));
                  case GetState get -> proof(state, get);
                  case Request other -> other.emptyAnswer();
                };
            return new Reply(answer, blames::add);
          }

          @Override
          public List<Peer> peers() {
            return List.of(new Peer("honest:1", true, honest, this));
          }
        };

    assertThatThrownBy(() -> joinFromCheckpoint(network, FIRST_SET + 101))
        .hasMessageContaining("not in the checkpoint's set");
    try (Store store = open()) {
      assertThat(store.finalized()).isEqualTo(GENESIS);
    }
  }

  @Test
  void aSavedPivotIsKeptThoughPeersHaveMovedOn() throws InterruptedException {
    Header saved = header(5, null);
    breakOffAJoinAt(saved);

    join(this::honest);

    try (Store store = open()) {
      assertThat(store.finalized()).isEqualTo(saved);
      assertThat(store.blocks().setId()).isEqualTo(FIRST_SET);
    }
  }

  @ParameterizedTest
  @CsvSource({"65537, 0", "1, 12582913"})
  void aTrueProofWithFarTooMuchBesideItIsBlamed(int entries, int bytesEach)
      throws InterruptedException {
    AtomicBoolean isFirst = new AtomicBoolean(true);

    join(withId -> {
      if (withId.apply(1) instanceof GetState get && isFirst.getAndSet(false)) {
        List<byte[]> nodes = new ArrayList<>(proof(state, get).nodes());
        nodes.addAll(Collections.nCopies(entries, new byte[bytesEach]));
        return new SyncPeers.Reply(new StateNodes(1, nodes), blames::add);
      }
      return honest(withId);
    });

    assertJoined();
    assertThat(blames).containsExactly("it sent far more than was asked for");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRivalChainStopsTheJoinWhetherItShowsBeforeTheFetchOrAfter(boolean isBefore) {
    Header rival = header(pivot.number(), null, State.empty());
    Status status = new Status(rival.id(), rival.id(), Position.first(GENESIS.hash()));
    AtomicBoolean hasFetched = new AtomicBoolean();
    SyncPeers network =
        new SyncPeers() {
          @Override
          public Reply ask(LongFunction<Request> withId) {
            hasFetched.compareAndSet(false, withId.apply(1) instanceof GetState);
            return honest(withId);
          }

          @Override
          public List<Peer> peers() {
            return isBefore || hasFetched.get()
                ? List.of(new Peer("rival:1", false, status, finalizedAt(rival)))
                : List.of();
          }
        };

    assertThatThrownBy(() -> join(network)).hasMessageContaining("finalized two chains");

    assertThat(hasFetched.get()).isEqualTo(!isBefore);
    try (Store store = open()) {
      assertThat(store.finalized()).isEqualTo(GENESIS);
    }
  }

  @Test
  void aSavedPivotInALaterSetIsKeptIfThatSetIsProvenAgain() throws InterruptedException {
    assertThatThrownBy(() -> join(this::brokenAfterOneRange)).hasRootCauseMessage("broken");
    Justifications later =
        new Justifications(
            1,
            List.of(
                justified(change, FIRST, FIRST_SET),
                justified(header(30, null), SECOND, FIRST_SET + 1)));

    join(withId ->
        withId.apply(1) instanceof GetJustifications
            ? new SyncPeers.Reply(later, blames::add)
            : honest(withId));

    assertJoined();
  }

  @Test
  void aChangeBlockCanBeThePivot() throws InterruptedException {
    join(finalizedAt(change));

    try (Store store = open()) {
      assertThat(store.finalized()).isEqualTo(change);
      assertThat(store.blocks().justification(change.hash())).isNotNull();
      assertThat(store.blocks().setId()).isEqualTo(FIRST_SET + 1);
    }
  }

  @Test
  void aSavedChangeBlockIsKeptThoughPeersHaveMovedOn() throws InterruptedException {
    breakOffAJoinAt(change);

    join(this::honest);

    try (Store store = open()) {
      assertThat(store.finalized()).isEqualTo(change);
    }
  }

  @Test
  void aSavedPivotIsGivenUpOnceTheStoreHasReachedIt() throws InterruptedException {
    breakOffAJoinAt(header(1, null));
    Header first =
        new UnsealedHeader(GENESIS.hash(), 1, State.EMPTY_ROOT, Body.EMPTY.root(), 1, 0, null)
            .seal(FIRST.sign(new byte[0]));
    try (Store store = open()) {
      store.blocks().put(new Block(first, Body.EMPTY));
      store.putState(first, store.state(GENESIS.hash()).apply(Changes.builder().build()));
      store.finalize(first.hash(), null);
    }

    join(this::honest);

    assertJoined();
  }

  @Test
  void aLocalFaultBeforeAnyStateHasComeStaysOneAndLeavesTheJoinOnRecord() {
    LocalFault fault = new LocalFault("the disk is full");
    SyncPeers failing =
        withId -> {
          if (withId.apply(1) instanceof GetState) {
            throw fault;
          }
          return honest(withId);
        };

    assertThatThrownBy(() -> join(failing)).isSameAs(fault);

    try (Store store = open();
        StateLoader loader = store.loader(true)) {
      assertThat(loader.progress()).isNotEmpty();
    }
  }

  @Test
  @Timeout(120)
  void aDamagedLoadThatAWholeSweepCannotMendEndsTheJoin() {
    try (Store store = open();
        StateLoader loader = store.loader(false)) {
      loader.add(Changes.setting(pairs));
      loader.checkpoint(new byte[0]);
    }
    try (var database =
        new RocksDatabase(new StoreFolder(folder).state(), StoreOptions.defaults())) {
      LoadRecord load = requireNonNull(LoadRecord.read(database));
      LoadRecord withWrongRoot =
          new LoadRecord(
              load.firstSerial(),
              load.nextSerial(),
              load.topRow(),
              pivot.hash(),
              load.replaced(),
              load.progress(),
              load.adopted());
      database.writeDurably(withWrongRoot::write);
    }

    assertThatThrownBy(() -> join(this::honest)).hasMessageContaining("state is damaged");
  }

  @Test
  @Timeout(120)
  void aJoinThatFailsWaitsForItsWorkersBeforeItClosesTheStore() {
    Semaphore onlyWorker = new Semaphore(1);
    SyncPeers source =
        withId -> {
          if (withId.apply(1) instanceof GetState) {
            if (!onlyWorker.tryAcquire()) {
              throw new IllegalStateException("broken");
            }
            try {
              Thread.sleep(100);
            } catch (InterruptedException _) {
              Thread.sleep(500);
            }
            onlyWorker.release();
          }
          return honest(withId);
        };

    assertThatThrownBy(() -> join(source)).hasRootCauseMessage("broken");

    assertThat(onlyWorker.availablePermits()).isOne();
  }

  private void breakOffAJoinAt(Header block) {
    SyncPeers broken =
        withId ->
            withId.apply(1) instanceof GetState
                ? brokenAfterOneRange(withId)
                : finalizedAt(block).ask(withId);
    assertThatThrownBy(() -> join(broken)).hasRootCauseMessage("broken");
  }

  /** An honest peer, but that the first set has finalized this block last. */
  private SyncPeers finalizedAt(Header block) {
    Justifications last = new Justifications(1, List.of(justified(block, FIRST, FIRST_SET)));
    return withId ->
        withId.apply(1) instanceof GetJustifications
            ? new SyncPeers.Reply(last, blames::add)
            : honest(withId);
  }

  /**
   * Serves only its newest state, and makes another after so many answers, so many times. Each move
   * changes one key that is withheld until the last, so no join can end before that.
   */
  private final class MovingChain implements SyncPeers {
    private static final byte[] CLOCK_KEY = {-1, -1};

    private final SplittableRandom random = new SplittableRandom(2);
    private final int answersEach;
    private final int changesEach;
    private boolean withholdsClock = true;
    private int movesLeft;
    private int answers;
    private long bytesServed;
    private State newest;
    private Header finalized;

    MovingChain(int moves, int answersEach, int changesEach) {
      this.changesEach = changesEach;
      this.movesLeft = moves;
      this.answersEach = answersEach;
      this.newest = state.apply(Changes.builder().put(CLOCK_KEY, clock()).build());
      this.finalized = header(1, null, newest);
    }

    private byte[] clock() {
      return Arrays.copyOf(new byte[] {(byte) movesLeft}, 100);
    }

    @Override
    public synchronized Reply ask(LongFunction<Request> withId) {
      if (!(withId.apply(1) instanceof GetState get)) {
        return new Reply(
            new Justifications(1, List.of(justified(finalized, FIRST, FIRST_SET))), blames::add);
      }
      if (!get.block().equals(finalized.hash())) {
        return new Reply(get.emptyAnswer(), blames::add);
      }
      StateNodes answer = proof(newest, get);
      if (withholdsClock
          && movesLeft > 0
          && answer.nodes().stream().anyMatch(node -> Arrays.equals(node, clock()))) {
        answer = new StateNodes(get.id(), List.of());
      }
      bytesServed += answer.encode().length;
      if (++answers % answersEach == 0 && movesLeft > 0) {
        movesLeft--;
        move();
      }
      return new Reply(answer, blames::add);
    }

    Reply fromAnotherState(LongFunction<Request> withId) {
      return new Reply(proof(state, (GetState) withId.apply(1)), blames::add);
    }

    /** Rewrites, deletes and adds. */
    private void move() {
      Changes.Builder changes = Changes.builder();
      for (int i = 0; i < changesEach; i++) {
        byte[] key = pairs.get(random.nextInt(pairs.size())).key().clone();
        key[key.length - 1] += (byte) (i % 3 / 2);
        changes.put(key, i % 3 == 0 ? null : Hash.of(key).toBytes());
      }
      changes.put(CLOCK_KEY, clock());
      newest = newest.apply(changes.build());
      finalized = header(finalized.number() + 300, null, newest);
    }

    void assertJoined() {
      assertThat(movesLeft).isZero();
      try (Store store = open()) {
        assertThat(store.finalized()).isEqualTo(finalized);
        assertThat(pairsOf(store.state(finalized.hash()).checked())).isEqualTo(pairsOf(newest));
      }
    }
  }

  private static StateNodes proof(State of, GetState get) {
    long maxBytes = Math.min(get.maxBytes(), 10_000);
    return new StateNodes(get.id(), StateRange.prove(of, get.from(), get.until(), maxBytes));
  }

  private long bytesOfOneFetch() throws InterruptedException {
    Store.delete(folder);
    MovingChain still = new MovingChain(0, 1, 0);
    join(still);
    return still.bytesServed;
  }

  private static List<KeyValue> pairsOf(State state) {
    List<KeyValue> found = new ArrayList<>();
    for (TrieCursor cursor = new TrieCursor(state, new byte[0], null); cursor.advance(); ) {
      found.add(new KeyValue(cursor.key(), cursor.value()));
    }
    return found;
  }

  private boolean joinsWithoutCrashing(SyncPeers source) throws InterruptedException {
    try {
      join(source);
      return true;
    } catch (IllegalStateException crash) {
      assertThat(crash).hasRootCauseMessage("broken");
      return false;
    }
  }

  private SyncPeers.Reply brokenAfterOneRange(LongFunction<Request> withId) {
    if (withId.apply(0) instanceof GetState get && get.from().length > 0) {
      throw new IllegalStateException("broken");
    }
    return honest(withId);
  }

  private void join(SyncPeers source) throws InterruptedException {
    try (Store store = open()) {
      new StateSync(
              store,
              source,
              new ValidatorSetProof(GENESIS.hash(), source, Checkpoint.genesis(GENESIS)),
              pacing,
              Substitutes.NONE,
              voucher)
          .run();
    }
  }

  private void joinFromCheckpoint(SyncPeers source) throws InterruptedException {
    joinFromCheckpoint(source, FIRST_SET + 1);
  }

  private void joinFromCheckpoint(SyncPeers source, long setId) throws InterruptedException {
    try (Store store = open()) {
      ValidatorSetProof setProof =
          new ValidatorSetProof(GENESIS.hash(), source, Checkpoint.genesis(GENESIS));
      setProof.trust(setId, change.hash());
      new StateSync(store, source, setProof, HASTY, Substitutes.NONE, voucher).run();
    }
  }

  private void assertJoined() {
    try (Store store = open()) {
      assertThat(store.finalized()).isEqualTo(pivot);
      assertThat(store.blocks().setId()).isEqualTo(FIRST_SET + 1);
      assertThat(store.authorsAfter(pivot.hash())).isEqualTo(setOf(SECOND));
      State joined = store.state(pivot.hash());
      pairs.forEach(pair -> assertThat(joined.get(pair.key())).isEqualTo(pair.value()));
    }
  }

  private Store open() {
    return Store.open(folder, StoreOptions.defaults(), _ -> GENESIS);
  }

  private SyncPeers.Reply honest(LongFunction<Request> withId) {
    Answer answer =
        switch (withId.apply(1)) {
          case GetJustifications(long id, long setId) -> {
            var all =
                List.of(
                    justified(change, FIRST, FIRST_SET), justified(pivot, SECOND, FIRST_SET + 1));
            yield new Justifications(id, all.subList((int) (setId - FIRST_SET), 2));
          }
          case GetState get -> proof(state, get);
          case Request other -> other.emptyAnswer();
        };
    return new SyncPeers.Reply(answer, blames::add);
  }

  private SyncPeers.Reply lying(LongFunction<Request> withId) {
    SigningKey stranger = SigningKey.fromSeed(new byte[32]);
    Answer answer =
        withId.apply(1) instanceof GetState get
            ? new StateNodes(
                1,
                StateRange.prove(State.of(pairs.subList(0, 99)), get.from(), get.until(), 20_000))
            : new Justifications(1, List.of(justified(header(99, null), stranger, FIRST_SET)));
    return new SyncPeers.Reply(answer, blames::add);
  }

  static Justifications.Item justified(Header header, SigningKey voter, long setId) {
    byte[] ballot = new Ballot(new Position(setId, 1), VoteKind.PRECOMMIT, header.id()).encode();
    var precommit = new Justification.Precommit(header.id(), voter.sign(ballot), voter.key());
    return new Justifications.Item(
        header, new Justification(1, header.id(), List.of(precommit), List.of()));
  }

  private Header header(long number, @Nullable ValidatorSet announcement) {
    return header(number, announcement, state);
  }

  private static Header header(long number, @Nullable ValidatorSet announcement, State state) {
    return new UnsealedHeader(Hash.ZERO, number, state.root(), Hash.ZERO, number, 0, announcement)
        .seal(FIRST.sign(new byte[0]));
  }

  private static ValidatorSet setOf(SigningKey member) {
    return new ValidatorSet(List.of(member.key()));
  }

  /** Three maps, far apart, as a program would keep them. */
  private static List<KeyValue> somePairs() {
    SplittableRandom random = new SplittableRandom(1);
    List<KeyValue> pairs = new ArrayList<>();
    for (int i = 0; i < 9_000; i++) {
      byte[] key = new byte[40];
      byte[] value = new byte[random.nextInt(80)];
      random.nextBytes(key);
      random.nextBytes(value);
      Hash.of(new byte[i % 3]).write(key, 0);
      pairs.add(new KeyValue(key, value));
    }
    return pairs;
  }
}
