package kestrel.node.pool;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import kestrel.accepted.AcceptedTransactions;
import kestrel.accepted.Resubmitter;
import kestrel.accepted.SavedTransaction;
import kestrel.accepted.WaitLimit;
import kestrel.chain.NonceIndex;
import kestrel.crypto.Hash;
import kestrel.crypto.Hex;
import kestrel.crypto.Key;
import kestrel.crypto.Signature;
import kestrel.execution.TransactionName;
import kestrel.execution.Validity;
import kestrel.files.MemoryDisk;
import kestrel.node.loop.Clock;
import kestrel.node.loop.NodeThread;
import kestrel.node.loop.SteppedThreads;
import kestrel.protocol.LocalFault;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.RankedTransaction;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.protocol.wire.CopyName;
import kestrel.txpool.PoolLimits;
import kestrel.txpool.SubmitResult;
import kestrel.txpool.TransactionPool;
import kestrel.txpool.TransactionValidator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AcceptedSaverTest implements TransactionValidator, TransactionPool.Listener {
  private static final Header GENESIS =
      Header.genesis(
          ChainParams.preset(0, 6000), new ValidatorSet(List.of(senderOf(large(0)))), Hash.ZERO);

  private final MemoryDisk disk = new MemoryDisk();
  private final Set<Transaction> pooled = new HashSet<>();
  private long lastBlock = Validity.Valid.NO_EXPIRY;

  /** Added to each priority, as the shipped program does once the price has changed. */
  private long date;

  private SteppedThreads threads;
  private TransactionPool pool;
  private AcceptedTransactions accepted;
  private AcceptedSaver saver;

  @BeforeEach
  void start() {
    pooled.clear();
    threads = new SteppedThreads();
    pool = new TransactionPool(this, PoolLimits.DEFAULT, GENESIS, this);
    accepted =
        new AcceptedTransactions(
            pool,
            PoolLimits.DEFAULT,
            new WaitLimit(GENESIS.params(), () -> 0, false),
            new AcceptedTransactions.Listener() {});
    saver = new AcceptedSaver(disk, accepted, threads, threads);
  }

  @Test
  void whateverWasCalledSafeSurvivesAFailureAtAnyStepOfTheDisk() {
    for (int operations = 0; operations < 32; operations++) {
      disk.failAfter(operations);
      int first = 100 * operations;
      int[] next = {first};
      assertThatThrownBy(() -> IntStream.range(0, 100).forEach(_ -> save(large(next[0]++))))
          .isInstanceOf(LocalFault.class);
      assertThat(saver.whenSafe()).isNotDone();
      restartAfterAPowerCut();
      assertThat(IntStream.range(first, next[0] - 1).mapToObj(AcceptedSaverTest::large))
          .allMatch(this::isPooled);
    }
  }

  @Test
  void aPauseOfTheProcessDuringAWriteDelaysTheNextByASecondAtMost() {
    AtomicLong readings = new AtomicLong();
    Clock pausing =
        new Clock() {
          @Override
          public long timerMillis() {
            return 15_000 * readings.incrementAndGet();
          }

          @Override
          public long wallMillis() {
            return 0;
          }
        };
    saver = new AcceptedSaver(disk, accepted, threads, pausing);
    save(large(1));

    submit(large(2));
    threads.advance(1000);
    threads.runAll();

    assertThat(saver.whenSafe()).isDone();
  }

  @Test
  void aBusyAcceptedFileGathersForAMomentAndAQuietOneDoesNot() {
    save(large(99));
    IntStream.range(0, 20).forEach(number -> submit(large(number)));
    threads.runAll();
    submit(large(20));
    threads.runAll();
    assertThat(saver.whenSafe()).isNotDone();

    threads.advance(25);
    threads.runAll();
    assertThat(saver.whenSafe()).isDone();
    save(large(21));
  }

  @Test
  void transactionsThatArriveTogetherShareOneSync() {
    submit(large(1));
    CompletableFuture<?> first = saver.whenSafe();
    submit(large(2));
    assertThat(first).isNotDone();
    threads.step(NodeThread.SAVER);
    assertThat(first).isDone();
    assertThat(saver.whenSafe()).isDone();
  }

  @Test
  void aTransactionIsKeptWhileItsBlockIsNotFinalAndNoLonger() {
    IntStream.range(1, 20).forEach(number -> save(large(number)));
    IntStream.range(3, 20).forEach(number -> pool.finalized(enact(large(number))));
    pool.finalized(enact(large(1)));
    enact(large(2));
    save(large(20));
    restartAfterAPowerCut();
    assertThat(isPooled(large(1))).isFalse();
    assertThat(isPooled(large(2))).isTrue();
  }

  @Test
  void aTornRecordSpoilsNothingThatComesBeforeOrAfterIt() throws IOException {
    save(large(1));
    disk.append("journal", Arrays.copyOf(large(2).encode(), 100));
    start();
    save(large(3));
    restartAfterAPowerCut();
    assertThat(List.of(large(1), large(3))).allMatch(this::isPooled);
  }

  @Test
  void whatIsTakenOverFromAnotherClientIsKeptBesideItsOwn() throws IOException {
    save(large(1));
    disk.append("journal", Arrays.copyOf(large(2).encode(), 100));
    new AcceptedFile(disk)
        .takeOver(
            Stream.of(3, 1, 4).map(sender -> Hex.encode(large(sender).encode())),
            "export",
            ExportedNames.NONE);
    restartAfterAPowerCut();
    assertThat(keptOn(disk)).containsExactly(large(1), large(3), large(4));
    assertThat(List.of(large(1), large(3), large(4))).allMatch(this::isPooled);
  }

  @Test
  void anExportCarriesTheNonceThatTheProgramWouldNotNameForASenderWhoCannotPay()
      throws IOException {
    lastBlock = 99;
    save(small(1, 2));
    AcceptedFile next = new AcceptedFile(new MemoryDisk());
    next.takeOver(new AcceptedFile(disk).read().lines(), "export", ExportedNames.NONE);
    assertThat(next.read().kept()).isEqualTo(accepted.toSave());
    assertThat(next.read().kept().getFirst().senderNonce()).isNotNull();
  }

  @Test
  void aFileFromBeforeARewriteCostsNothingThatItsNewerCopyHolds() throws IOException {
    save(large(1));
    byte[] old = Objects.requireNonNull(disk.read("journal"));
    restartAfterAPowerCut();
    save(large(2));
    disk.write("journal", old);
    assertThat(keptOn(disk)).containsExactly(large(1), large(2));
  }

  @Test
  void aRestartDoesNotBringBackWhatWasReplaced() {
    save(small(1, 1));
    save(small(1, 2));
    restartAfterAPowerCut();
    assertThat(pooled).containsExactly(small(1, 2));
  }

  @Test
  void afterARestartNoPeerCanBringBackWhatWasReplaced() {
    save(small(1, 1));
    save(small(1, 2));
    restartAfterAPowerCut();
    date = 50;
    assertThat(pool.offer(small(1, 1))).isInstanceOf(SubmitResult.Outbid.class);
    assertThat(pooled).containsExactly(small(1, 2));
  }

  @Test
  void noFlippedBitBringsBackWhatWasReplaced() throws IOException {
    save(small(1, 1));
    save(small(1, 2));
    MemoryDisk intact = disk.copy();
    byte[] file = requireNonNull(intact.read("journal"));
    for (int bit = 0; bit < Byte.SIZE * file.length; bit++) {
      disk.write("journal", flipped(file, bit));
      disk.write("journal.copy", file);
      start();
      new Resubmitter(accepted, (_, _) -> new NonceIndex.Forgotten(), 500).run();
      assertThat(pooled).containsExactly(small(1, 2));
    }
  }

  @Test
  void aRestartDoesNotBringBackWhatHasExpired() {
    lastBlock = 1;
    save(small(1, 1));
    restartAfterAPowerCut();
    pool.finalized(enact(large(1)));
    new Resubmitter(accepted, (_, _) -> new NonceIndex.Forgotten(), 500).run();
    assertThat(accepted.toSave()).isEmpty();
  }

  @Test
  void whatWasReplacedAndIsAcceptedAgainIsSavedAgain() {
    save(small(1, 1));
    lastBlock = 1;
    save(small(1, 2));
    lastBlock = Validity.Valid.NO_EXPIRY;
    enact(large(1));
    save(small(1, 1));
    assertThat(keptOn(disk)).contains(small(1, 1));
  }

  @Test
  void aFlippedBitCostsAtMostItsOwnRecordAndNeverGoesUnnoticed() throws IOException {
    IntStream.rangeClosed(1, 4).forEach(sender -> save(small(sender, 1)));
    List<SavedTransaction> saved = accepted.toSave();
    byte[] intact = requireNonNull(disk.read("journal"));
    for (int bit = 0; bit < Byte.SIZE * intact.length; bit++) {
      AcceptedFormat.Reader read = readerOf(flipped(intact, bit));
      List<SavedTransaction> kept = AcceptedFormat.merge(read, readerOf(new byte[0]));
      assertThat(kept).isSubsetOf(saved).hasSizeGreaterThanOrEqualTo(3);
      assertThat(kept.equals(saved) || read.damage != AcceptedFormat.Damage.NONE).isTrue();
    }
  }

  @Test
  void aFlippedBitCostsNoTransaction() throws IOException {
    save(small(1, 1));
    byte[] intact = requireNonNull(disk.read("journal"));
    disk.write("journal", flipped(intact, Byte.SIZE * (intact.length / 2)));
    assertThat(keptOn(disk)).containsExactly(small(1, 1));
  }

  @Test
  void aCutBetweenTwoRecordsIsNoticed() throws IOException {
    save(small(1, 1));
    int length = requireNonNull(disk.read("journal")).length;
    save(small(2, 1));
    disk.write("journal", Arrays.copyOf(requireNonNull(disk.read("journal")), length));
    start();
    assertThat(disk.names()).contains("journal.damaged");
  }

  @Test
  void noCutAtAnEdgeOfARecordChangesWhatIsKeptOrGoesUnnoticed() throws IOException {
    saveWithAReplacement();
    for (String name : List.of("journal", "journal.copy")) {
      byte[] intact = requireNonNull(disk.read(name));
      for (int length = 0; length < intact.length; length++) {
        if (length > 0 && intact[length] != '\n') {
          continue;
        }
        MemoryDisk cut = disk.copy();
        cut.write(name, Arrays.copyOf(intact, length));
        assertThat(keptOn(cut)).containsExactly(small(1, 1), small(2, 1), small(1, 2));
        assertThat(cut.names()).contains(name + ".damaged");
      }
    }
  }

  @Test
  void noCutOrFlippedBitInBothFilesTakesATransactionAndLeavesItsStamp() throws IOException {
    save(small(1, 1));
    note(1, 2);
    submit(small(2, 1));
    note(2, 3);
    assertStampStandsForBoth();
    start();
    threads.runAll();
    assertStampStandsForBoth();
    new AcceptedFile(disk).takeOver(Stream.of(), "export", ExportedNames.NONE);
    assertStampStandsForBoth();
  }

  private void note(long present, long next) {
    saver.saveAndNote(() -> new KeeperList.Draft(List.of(present, next), () -> true));
    threads.runAll();
  }

  private void assertStampStandsForBoth() throws IOException {
    assertThat(new AcceptedFile(disk).read().stamps()).containsExactly(2L, 3L);
    byte[] intact = requireNonNull(disk.read("journal"));
    for (int bit = 0; bit < Byte.SIZE * intact.length; bit++) {
      for (byte[] left : List.of(flipped(intact, bit), Arrays.copyOf(intact, bit / Byte.SIZE))) {
        MemoryDisk harmed = new MemoryDisk();
        harmed.write("journal", left);
        harmed.write("journal.copy", left);
        AcceptedFile.Contents read = new AcceptedFile(harmed).read();
        assertThat(read.kept().size() == 2 || !read.stamps().contains(3L)).isTrue();
      }
    }
  }

  @Test
  void damageToBothFilesCostsNothingUnlessItIsToTheSameRecord() throws IOException {
    saveWithAReplacement();
    byte[] intact = requireNonNull(disk.read("journal"));
    byte[] copy = flipped(intact, Byte.SIZE * (intact.length - 3));
    for (int bit = 0; bit < Byte.SIZE * (intact.length / 3 * 2); bit++) {
      assertThat(AcceptedFormat.merge(readerOf(flipped(intact, bit)), readerOf(copy)))
          .extracting(SavedTransaction::transaction)
          .containsExactly(small(1, 1), small(2, 1), small(1, 2));
    }
  }

  @Test
  void aStartMendsALostFileSoThatTheOtherMayBeLostNext() throws IOException {
    save(small(1, 1));
    for (String name : List.of("journal", "journal.copy", "journal")) {
      disk.delete(name);
      start();
      threads.runAll();
    }
    assertThat(keptOn(disk)).containsExactly(small(1, 1));
  }

  @Test
  void aFileThatWasNotYetWrittenAnewBringsNothingBackAndTakesNothingAway() throws IOException {
    saveWithAReplacement();
    byte[] old = requireNonNull(disk.read("journal.copy"));
    start();
    threads.runAll();
    disk.write("journal.copy", old);
    assertThat(keptOn(disk)).containsExactlyInAnyOrder(small(1, 1), small(2, 1), small(1, 2));
  }

  @Test
  void aDamagedFileIsCopiedBeforeItIsWrittenAnew() throws IOException {
    IntStream.rangeClosed(1, 3).forEach(sender -> save(small(sender, 1)));
    byte[] damaged = requireNonNull(disk.read("journal"));
    Arrays.fill(damaged, 0, 16, (byte) 0);
    disk.write("journal", damaged);
    start();
    save(small(4, 1));
    assertThat(disk.read("journal.damaged")).isEqualTo(damaged);
    assertThat(keptOn(disk)).containsExactly(small(1, 1), small(2, 1), small(3, 1), small(4, 1));
  }

  @Test
  void aFileOfTheFirstFormatIsStillRead() throws IOException {
    ScaleWriter old = new ScaleWriter().put(large(1)).u8(1).key(senderOf(large(1))).u64(0);
    disk.write("journal", old.put(large(2)).u8(0).toBytes());
    start();
    save(large(3));
    assertThat(keptOn(disk)).containsExactly(large(1), large(2), large(3));
  }

  @Test
  void theOwnersOfACopyOutlastARestart() {
    CopyName owner = new CopyName(7, 7);
    save(small(1, 1));
    accepted.acceptCopy(small(1, 1), "peer", owner);
    saver.save();
    threads.runAll();
    restartAfterAPowerCut();
    assertThat(accepted.keptFor(owner))
        .extracting(SavedTransaction::owners)
        .containsExactly(List.of(CopyName.SELF, owner));
  }

  @Override
  public Validity validate(Header at, Transaction transaction) {
    byte[] bytes = transaction.encode();
    return transaction.isSmall()
        ? new Validity.Valid(senderOf(large(bytes[1])), 0, 0, date + bytes[2], lastBlock)
        : new Validity.Valid(senderOf(transaction), 0, 0, 1, lastBlock);
  }

  @Override
  public List<@Nullable TransactionName> names(Header at, List<Transaction> transactions) {
    return transactions.stream()
        .<@Nullable TransactionName>map(each -> {
          Validity.Valid valid = (Validity.Valid) validate(at, each);
          return new TransactionName(valid.sender(), 0, (valid.priority() - date) * 10_000_000);
        })
        .toList();
  }

  @Override
  public OptionalLong nonce(Header at, Key account) {
    return OptionalLong.of(0);
  }

  @Override
  public void ranked(RankedTransaction transaction, boolean local) {
    pooled.add(transaction.transaction());
    assertThat(local).as("it is sent to peers unasked").isTrue();
  }

  @Override
  public void gone(Transaction transaction) {}

  @Override
  public void refused(SubmitResult result) {
    assertThat(date).as("only a replay is refused, and not %s", result).isPositive();
  }

  @Override
  public void headLost() {}

  private void restartAfterAPowerCut() {
    disk.cutPower(100);
    start();
    new Resubmitter(accepted, (_, _) -> new NonceIndex.Forgotten(), 500).run();
  }

  private boolean isPooled(Transaction transaction) {
    return pooled.contains(transaction);
  }

  private void submit(Transaction transaction) {
    accepted.accept(transaction, "client", null);
    saver.save();
  }

  private void save(Transaction transaction) {
    submit(transaction);
    threads.runAll();
    assertThat(saver.whenSafe()).isDone();
  }

  private void saveWithAReplacement() {
    save(small(1, 1));
    save(small(2, 1));
    save(small(1, 2));
  }

  private Header enact(Transaction transaction) {
    Header parent = pool.head();
    Body body = new Body(List.of(transaction));
    long number = parent.number() + 1;
    Header header =
        new UnsealedHeader(parent.hash(), number, Hash.ZERO, body.root(), number, 0, null)
            .seal(Signature.fromBytes(new byte[Signature.BYTES]));
    pool.enact(new Block(header, body));
    return header;
  }

  private static AcceptedFormat.Reader readerOf(byte[] file) {
    return new AcceptedFormat.Reader(new ByteArrayInputStream(file));
  }

  private static byte[] flipped(byte[] intact, int bit) {
    byte[] damaged = intact.clone();
    damaged[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
    return damaged;
  }

  private static Transaction small(int sender, int priority) {
    return Transaction.ofContent(new byte[] {(byte) sender, (byte) priority});
  }

  /** A few of these fill the file's slack. */
  private static Transaction large(int number) {
    return Transaction.ofContent(new ScaleWriter().u32(number).raw(new byte[50_000]).toBytes());
  }

  private static Key senderOf(Transaction transaction) {
    return Key.fromBytes(transaction.hash().toBytes());
  }

  private static List<Transaction> keptOn(MemoryDisk disk) {
    return new AcceptedFile(disk)
        .read().kept().stream().map(SavedTransaction::transaction).toList();
  }
}
