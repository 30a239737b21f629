package kestrel.signer;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.crypto.Signature;
import kestrel.files.MemoryDisk;
import kestrel.files.RecordFile;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.protocol.signing.SavedRounds;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.FinalityProof;
import kestrel.protocol.vote.Justification;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.Vote;
import kestrel.protocol.vote.VoteKind;
import org.junit.jupiter.api.Test;

class RoundsLogTest {
  private static final Body LARGE = new Body(List.of(Transaction.ofContent(new byte[1 << 20])));

  private static final Signature BLANK = Signature.fromBytes(new byte[64]);

  private final MemoryDisk disk = new MemoryDisk();
  private final List<RoundsLog.SavedBlock> found = new ArrayList<>();

  @Test
  void aBlockComesBackWithABodyThatArrivedAfterItsHeader() throws IOException {
    RoundsLog log = reopen();
    log.save(rounds(0), List.of(header(1)), List.of(), _ -> null);
    log.save(rounds(0), List.of(header(1)), List.of(), _ -> LARGE);
    disk.cutPower(0);

    assertThat(reopen().rounds()).isEqualTo(rounds(0));
    assertThat(found.getLast()).isEqualTo(new RoundsLog.SavedBlock(header(1), LARGE));
  }

  @Test
  void roundsThatAnEarlierVersionSavedWithNoProofAreRead() throws IOException {
    for (int count : List.of(0, 1, 64)) {
      List<RoundsLog.SavedBlock> blocks =
          LongStream.rangeClosed(8, 7 + count)
              .mapToObj(number -> new RoundsLog.SavedBlock(header(number), Body.EMPTY))
              .toList();
      ScaleWriter old = new ScaleWriter().bool(true).u64(7).put(rounds(7).position());
      old.list(rounds(7).votes(), ScaleWriter::put).list(blocks, ScaleWriter::put);
      new RecordFile(disk, "rounds-1").rewrite(old.toBytes());

      assertThat(reopen().rounds()).isEqualTo(rounds(7));
      assertThat(found).containsAll(blocks);
    }
  }

  @Test
  void aPowerCutAtAnyMomentKeepsEveryFinishedSave() throws IOException {
    for (int operations = 0; operations < 12; operations++) {
      MemoryDisk failing = new MemoryDisk();
      RoundsLog log = RoundsLog.open(failing, _ -> {});
      failing.failAfter(operations);
      long finished = 0;
      try {
        while (true) {
          log.save(rounds(finished), List.of(header(finished + 1)), List.of(), _ -> Body.EMPTY);
          finished++;
        }
      } catch (IOException _) {
        failing.cutPower(20);
      }
      RoundsLog after = RoundsLog.open(failing, _ -> {});
      assertThat(after.rounds()).isEqualTo(finished == 0 ? null : rounds(finished - 1));
      assertThat(after.covers(header(Math.max(finished, 1)).id())).isEqualTo(finished > 0);
    }
  }

  @Test
  void whatAKilledProcessLeftUnsyncedIsSyncedBeforeItIsReliedOn() throws IOException {
    RoundsLog log = reopen();
    log.save(rounds(0), List.of(), List.of(), _ -> null);
    disk.failAfter(1);
    assertThatThrownBy(() -> log.save(rounds(0), List.of(header(1)), List.of(), _ -> LARGE));
    disk.failAfter(Long.MAX_VALUE);
    reopen().save(rounds(0), List.of(header(1)), List.of(), _ -> LARGE);
    disk.cutPower(0);

    assertThat(reopen().covers(header(1).id())).isTrue();
  }

  @Test
  void blocksStayThroughAStallAndGoOnceTheyAreFinal() throws IOException {
    List<Header> stalled = LongStream.rangeClosed(1, 40).mapToObj(RoundsLogTest::header).toList();
    reopen().save(rounds(0), stalled, List.of(), _ -> LARGE);
    reopen().save(rounds(0), stalled, List.of(), _ -> LARGE);
    RoundsLog log = reopen();
    assertThat(found).extracting(RoundsLog.SavedBlock::header).isEqualTo(stalled);

    log.save(rounds(39), List.of(), List.of(), _ -> null);
    reopen();
    assertThat(found).hasSizeLessThan(20).last().extracting("header").isEqualTo(header(40));
    reopen().save(rounds(40), List.of(), List.of(), _ -> null);
    assertThat(disk.names()).hasSize(1);
  }

  @Test
  void spareBlocksLeaveTheDiskThoughFinalityIsFarBelowThem() throws IOException {
    RoundsLog log = reopen();
    log.save(rounds(0), List.of(header(1)), List.of(), _ -> LARGE);
    for (long number = 2; number <= 100; number++) {
      List<BlockId> spare = number > 2 ? List.of(header(number - 1).id()) : List.of();
      log.save(rounds(0), List.of(header(number)), spare, _ -> LARGE);
    }

    assertThat(disk.names()).as("the first block's file, and the last").hasSize(2);
    reopen();
    assertThat(found).extracting(RoundsLog.SavedBlock::header).contains(header(1), header(100));
  }

  @Test
  void aBareHeaderComesBackOnlyIfTheLastVotesNeedIt() throws IOException {
    Header parent = header(2);
    Header named =
        new UnsealedHeader(parent.hash(), 3, Hash.ZERO, Hash.ZERO, 3, 0, null).seal(BLANK);
    Ballot ballot = new Ballot(new Position(1, 1), VoteKind.PREVOTE, named.id());
    Vote vote = new Vote(ballot, Key.fromBytes(new byte[32]), BLANK);
    SavedRounds rounds =
        new SavedRounds(
            1,
            ballot.position(),
            List.of(vote),
            new FinalityProof(null, new Justification(1, parent.id(), List.of(), List.of())));
    reopen().save(rounds, List.of(parent, named, header(60)), List.of(), _ -> null);

    assertThat(reopen().rounds()).isEqualTo(rounds);
    assertThat(found).extracting(RoundsLog.SavedBlock::header).containsExactly(parent, named);
  }

  @Test
  void aBlockIsCoveredOnceItsBodyIsSavedOrItIsFinal() throws IOException {
    RoundsLog log = reopen();
    log.save(
        rounds(1),
        List.of(header(2), header(3)),
        List.of(),
        header -> header.number() == 2 ? LARGE : null);

    for (RoundsLog each : List.of(log, reopen())) {
      assertThat(LongStream.rangeClosed(1, 4).filter(number -> each.covers(header(number).id())))
          .containsExactly(1L, 2L);
      assertThat(each.warnings()).isEmpty();
    }
  }

  @Test
  void aDamagedFileIsToldOf() throws IOException {
    reopen().save(rounds(0), List.of(), List.of(), _ -> null);
    disk.write(disk.names().getFirst(), new byte[100]);

    assertThat(reopen().warnings()).singleElement().asString().contains("damaged");
  }

  @Test
  void aBlockIsCoveredByItsBodyWhetherItsBareHeaderWasSavedBeforeOrAfter() throws IOException {
    Header block = header(1);
    Ballot ballot = new Ballot(new Position(1, 1), VoteKind.PREVOTE, block.id());
    Vote vote = new Vote(ballot, Key.fromBytes(new byte[32]), BLANK);
    SavedRounds rounds =
        new SavedRounds(0, ballot.position(), List.of(vote), FinalityProof.GENESIS);
    RoundsLog log = reopen();
    log.save(rounds, List.of(block), List.of(), _ -> null);
    log.save(rounds, List.of(block), List.of(), _ -> Body.EMPTY);
    assertThat(log.covers(block.id())).isTrue();

    log.save(rounds(0), List.of(), List.of(block.id()), _ -> null);
    log.save(rounds, List.of(block), List.of(), _ -> null);
    assertThat(reopen().covers(block.id())).isTrue();
  }

  @Test
  void aVoteIsWrittenOnceInAFileAndEverySaveComesBackWhole() throws IOException {
    RoundsLog log = RoundsLog.open(disk, _ -> {});
    Justification handover = new Justification(1, header(1).id(), List.of(), List.of());
    List<Vote> votes = new ArrayList<>();
    for (int save = 1; save <= 40; save++) {
      for (int voter = 0; voter < 100; voter++) {
        Ballot ballot = new Ballot(new Position(1, save), VoteKind.PREVOTE, header(voter).id());
        votes.addFirst(new Vote(ballot, Key.fromBytes(new byte[32]), BLANK));
      }
      votes.subList(Math.min(400, votes.size()), votes.size()).clear();
      Justification latest = new Justification(save, header(save).id(), List.of(), List.of());
      SavedRounds rounds =
          new SavedRounds(
              0, new Position(1, save), List.copyOf(votes), new FinalityProof(handover, latest));
      Body body = save <= 20 ? Body.EMPTY : LARGE;
      log.saveAhead(header(save), _ -> body);
      log.save(rounds, List.of(), List.of(), _ -> null);

      assertThat(reopen().rounds()).isEqualTo(rounds);
      if (save == 10) {
        assertThat(disk.read("rounds-1")).hasSizeLessThan(1200 * votes.getFirst().encode().length);
      }
    }
    assertThat(disk.names()).contains("rounds-2");
  }

  @Test
  void oneBlockIsSavedAheadOfEachSave() throws IOException {
    RoundsLog log = reopen();
    log.saveAhead(header(1), _ -> LARGE);
    log.save(rounds(0), List.of(), List.of(), _ -> null);
    log.saveAhead(header(2), _ -> LARGE);
    log.saveAhead(header(3), _ -> LARGE);
    log.save(rounds(0), List.of(header(2)), List.of(), _ -> Body.EMPTY);
    log.saveAhead(header(4), _ -> LARGE);
    disk.cutPower(0);

    assertThat(reopen().rounds()).isEqualTo(rounds(0));
    assertThat(found)
        .containsExactly(
            new RoundsLog.SavedBlock(header(2), LARGE), new RoundsLog.SavedBlock(header(4), LARGE));
  }

  @Test
  void nothingIsSavedAfterABlockThatCouldNotBeSavedAhead() throws IOException {
    RoundsLog log = reopen();
    log.save(rounds(0), List.of(), List.of(), _ -> null);
    byte[] before = requireNonNull(disk.read("rounds-1"));
    disk.delete("rounds-1");
    log.saveAhead(header(1), _ -> LARGE);
    disk.write("rounds-1", before);

    assertThatThrownBy(() -> log.save(rounds(0), List.of(), List.of(), _ -> null))
        .isInstanceOf(IOException.class);
  }

  @Test
  void otherFilesAndAnUnfinishedOneAreLeftAlone() throws IOException {
    disk.write("signing-log", new byte[1]);
    disk.write("rounds-7.new", new byte[1]);

    reopen().save(rounds(0), List.of(), List.of(), _ -> null);

    assertThat(reopen().warnings()).isEmpty();
    assertThat(disk.names()).containsExactlyInAnyOrder("signing-log", "rounds-7.new", "rounds-1");
  }

  private RoundsLog reopen() throws IOException {
    found.clear();
    return RoundsLog.open(disk, found::add);
  }

  private static SavedRounds rounds(long finalized) {
    return new SavedRounds(
        finalized, new Position(1, finalized + 1), List.of(), FinalityProof.GENESIS);
  }

  private static Header header(long number) {
    return new UnsealedHeader(Hash.ZERO, number, Hash.ZERO, Hash.ZERO, number, 0, null).seal(BLANK);
  }
}
