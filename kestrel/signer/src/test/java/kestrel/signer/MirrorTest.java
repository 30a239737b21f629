package kestrel.signer;

import static kestrel.signer.Machine.GENESIS;
import static kestrel.signer.Machine.KEY;
import static kestrel.signer.Machine.SEED;
import static kestrel.signer.Machine.ballot;
import static kestrel.signer.Machine.prevote;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import kestrel.crypto.Hash;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.signing.SigningLog;
import kestrel.protocol.signing.SigningRequest;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.VoteKind;
import org.junit.jupiter.api.Test;

/** S10: what an old or a lost log gets back from its mirror. */
class MirrorTest {
  @Test
  void aLostLogGetsBackEveryVoteAndSlotInWhateverOrderTheyWereSigned() throws SignerException {
    Machine machine = Machine.trusted();
    Signer signer = machine.start();
    signer.carryOut(prevote(5, 1));
    signer.carryOut(List.of(new SigningRequest.Cast(KEY, ballot(5, VoteKind.PROPOSAL, 1))));
    signer.carryOut(List.of(seal(100)));
    signer.carryOut(List.of(seal(90)));
    SigningLog whole = signer.logs().getFirst();

    machine.logDisk = new MemoryDisk();

    assertThat(machine.logAtStart()).isEqualTo(whole.withTrust(false));
  }

  @Test
  void aMirrorThatWasMadeAgainKnowsTheFloors() throws SignerException {
    Machine machine = Machine.trusted();
    MemoryDisk backup = machine.logDisk.copy();
    machine.mirrorDisk = new MemoryDisk();
    machine.start().carryOut(List.of(new SigningRequest.Trust(KEY, new Position(7, 9), 40)));

    machine.logDisk = backup;

    SigningLog log = machine.logAtStart();
    assertThat(log.floor()).isEqualTo(new Position(7, 9));
    assertThat(log.slotFloor()).isEqualTo(40);
  }

  @Test
  void anOldDataFolderDoesNotBringBackAKeyThatWasExported() throws SignerException {
    Machine machine = Machine.trusted();
    MemoryDisk backup = machine.logDisk.copy();
    machine.openLogs().export();

    machine.logDisk = backup;

    assertThat(machine.start().logs()).isEmpty();
  }

  @Test
  void aFolderThatAKeyHasLeftDoesNotRetireItInAnotherWithTheSameMirror() throws SignerException {
    Machine left = Machine.trusted();
    Machine taken = new Machine();
    taken.mirrorDisk = left.mirrorDisk;
    SigningHistory history = left.openLogs().export();
    taken.openLogs().importHistory(history);

    assertThat(left.start().logs()).isEmpty();

    assertThat(taken.start().logs()).singleElement().matches(SigningLog::trusted);
  }

  @Test
  void anOldDataFolderDoesNotBringBackTrust() throws SignerException {
    Machine machine = Machine.trusted();
    MemoryDisk backup = machine.logDisk.copy();
    machine.start().carryOut(List.of(new SigningRequest.Distrust(KEY, null)));

    machine.logDisk = backup;

    assertThat(machine.logAtStart().trusted()).isFalse();
  }

  @Test
  void aMirrorWithAnotherVoteInTheSamePlaceTakesTrustAway() throws SignerException {
    Machine machine = Machine.trusted();
    Machine twin = Machine.trusted();
    machine.start().carryOut(prevote(5, 1));
    twin.start().carryOut(prevote(5, 2));

    machine.mirrorDisk = twin.mirrorDisk;

    assertThat(machine.logAtStart().trusted()).isFalse();
  }

  @Test
  void ofSeveralListsOfKeysTheLatestSaysWhetherALogIsTrusted() throws SignerException {
    Machine machine = new Machine();
    machine.start().close();
    try (Signer signer = startWith(machine, GENESIS)) {
      signer.carryOut(List.of(new SigningRequest.Trust(KEY, Position.ZERO, 0)));
    }

    assertThat(startWith(machine, Hash.of(SEED)).logs())
        .filteredOn(SigningLog::trusted)
        .extracting(SigningLog::key)
        .containsExactly(KEY);
  }

  private static Signer startWith(Machine machine, Hash secondSeed) throws SignerException {
    List<byte[]> seeds = List.of(SEED, secondSeed.toBytes());
    return Signer.open(GENESIS, seeds, machine.logDisk, machine.mirrorDisk, true);
  }

  private static SigningRequest seal(long slot) {
    return new SigningRequest.Seal(
        KEY, new UnsealedHeader(GENESIS, 1, Hash.ZERO, Hash.ZERO, slot, 0, null), 0);
  }
}
