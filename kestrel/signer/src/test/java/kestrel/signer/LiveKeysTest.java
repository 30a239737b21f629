package kestrel.signer;

import static kestrel.signer.Machine.GENESIS;
import static kestrel.signer.Machine.KEY;
import static kestrel.signer.Machine.SEED;
import static kestrel.signer.Machine.ballot;
import static kestrel.signer.Machine.prevote;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.files.MemoryDisk;
import kestrel.protocol.signing.SigningLog;
import kestrel.protocol.signing.SigningRequest;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.VoteKind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** S11.1: one key moves between two signers that each go on signing with another. */
class LiveKeysTest {
  private static final byte[] STAYING = Hash.of(new byte[1]).toBytes();
  private static final byte[] RESIDENT = Hash.of(new byte[2]).toBytes();
  private static final KeyChange EXPORT = new KeyChange.Export(List.of(KEY));

  private Machine from = new Machine();
  private Machine to = new Machine();

  /** The disks of both machines fail in turn, at each of their operations. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMoveThatIsCutShortAnywhereNeverLetsBothSignAndCanBeFinished(boolean sharesMirror)
      throws SignerException {
    int cuts = 0;
    for (int disk = 0; disk < 4; disk++) {
      for (int operations = 0; isCutShort(sharesMirror, disk, operations); operations++) {
        cuts++;
      }
    }
    assertThat(cuts).isGreaterThan(30);
  }

  private boolean isCutShort(boolean sharesMirror, int disk, int operations)
      throws SignerException {
    from = new Machine();
    to = new Machine();
    to.mirrorDisk = sharesMirror ? from.mirrorDisk : to.mirrorDisk;
    Signer old = launch(from, SEED, STAYING);
    Signer next = launch(to, RESIDENT);
    old.carryOut(prevote(5, 1));
    MemoryDisk failing =
        List.of(from.logDisk, from.mirrorDisk, to.logDisk, to.mirrorDisk).get(disk);

    boolean hasReachedNext = false;
    boolean isCut = false;
    try {
      failing.failAfter(disk < 2 ? operations : Long.MAX_VALUE);
      SigningHistory history = old.change(EXPORT).history();
      failing.failAfter(disk < 2 ? Long.MAX_VALUE : operations);
      hasReachedNext = true;
      next.change(new KeyChange.Add(List.of(SEED), history));
    } catch (SignerException _) {
      isCut = true;
      assertThat((disk < 2 ? old : next).hasFailed()).isTrue();
    }

    from.cutPower(operations);
    to.cutPower(operations);
    old = open(from, SEED, STAYING);
    next = hasReachedNext ? open(to, RESIDENT, SEED) : open(to, RESIDENT);
    assertThat(mayVote(old, KEY, 6) && mayVote(next, KEY, 6)).isFalse();
    assertThat(mayVote(old, KEY, 5) || mayVote(next, KEY, 5)).isFalse();

    next.change(new KeyChange.Add(List.of(SEED), old.change(EXPORT).history()));
    assertThat(mayVote(old, KEY, 6) || mayVote(next, KEY, 5)).isFalse();
    assertThat(mayVote(next, KEY, 6)).isTrue();
    assertThat(mayVote(old, Signer.keyOf(STAYING), 6)).isTrue();
    assertThat(mayVote(next, Signer.keyOf(RESIDENT), 6)).isTrue();
    return isCut;
  }

  @Test
  void theMirrorFollowsAKeyThatWasAddedSoAnOldLogGetsItsVotesBack() throws SignerException {
    Signer signer = launch(to, RESIDENT);
    signer.change(new KeyChange.Generate(List.of(SEED)));
    MemoryDisk backup = to.logDisk.copy();
    signer.carryOut(prevote(5, 1));

    to.logDisk = backup;
    Signer restored = open(to, RESIDENT, SEED);
    assertThat(mayVote(restored, KEY, 5)).isFalse();
    assertThat(mayVote(restored, KEY, 6)).isTrue();
  }

  @Test
  void addingKeysLeavesOneFileInTheMirror() throws SignerException {
    Signer signer = launch(to, RESIDENT);
    for (int count = 0; count < 5; count++) {
      signer.change(new KeyChange.Generate(List.of(KeyFile.newSeed())));
    }

    assertThat(signer.logs()).hasSize(6).allMatch(SigningLog::trusted);
    assertThat(to.mirrorDisk.names()).hasSize(1);
  }

  @Test
  void aKeyIsUntrustedWithoutItsHistoryOrWithAutoResumeOffAndNoOtherIs() throws SignerException {
    SigningHistory history = launch(from, SEED).change(EXPORT).history();
    Signer wary = Signer.open(GENESIS, List.of(RESIDENT), to.logDisk, to.mirrorDisk, false);
    wary.carryOut(List.of(new SigningRequest.Trust(Signer.keyOf(RESIDENT), Position.ZERO, 0)));

    wary.change(new KeyChange.Add(List.of(SEED), history));
    wary.change(new KeyChange.Add(List.of(STAYING), null));

    assertThat(wary.logs().stream().filter(SigningLog::trusted).map(SigningLog::key))
        .containsExactly(Signer.keyOf(RESIDENT));
  }

  @Test
  void aRepeatedImportLeavesAWorkingKeyAloneAndAnExportedKeyNeedsItsHistory()
      throws SignerException {
    KeyChange add = new KeyChange.Add(List.of(SEED), launch(from, SEED).change(EXPORT).history());
    Signer signer = launch(to, RESIDENT);
    assertThat(signer.change(add).come()).containsExactly(KEY);
    signer.carryOut(prevote(5, 1));
    assertThat(signer.change(add).come()).isEmpty();

    signer.change(EXPORT);
    assertThat(signer.change(new KeyChange.Add(List.of(SEED), null)).come()).isEmpty();
    assertThat(signer.logOf(KEY)).isNull();
    signer.change(new KeyChange.Generate(List.of(SEED)));
    assertThat(mayVote(signer, KEY, 6)).isFalse();
  }

  @Test
  void aRefusedChangeStopsNothing() throws SignerException {
    Signer signer = launch(to, RESIDENT);
    KeyChange foreign = new KeyChange.Add(List.of(SEED), new SigningHistory(Hash.ZERO, List.of()));

    assertThatThrownBy(() -> signer.change(EXPORT)).hasMessageContaining("does not have the key");
    assertThatThrownBy(() -> signer.change(foreign)).hasMessageContaining("another chain");
    assertThat(signer.hasFailed()).isFalse();
    assertThat(signer.logs()).extracting(SigningLog::key).containsExactly(Signer.keyOf(RESIDENT));
  }

  private static boolean mayVote(Signer signer, Key key, long round) {
    return signer.allows(new SigningRequest.Cast(key, ballot(round, VoteKind.PREVOTE, 2)));
  }

  private static Signer launch(Machine machine, byte[]... seeds) throws SignerException {
    Signer signer = open(machine);
    signer.change(new KeyChange.Generate(List.of(seeds)));
    return signer;
  }

  private static Signer open(Machine machine, byte[]... seeds) throws SignerException {
    return Signer.open(GENESIS, List.of(seeds), machine.logDisk, machine.mirrorDisk, true);
  }
}
