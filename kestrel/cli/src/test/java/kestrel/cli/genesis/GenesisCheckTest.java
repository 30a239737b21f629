package kestrel.cli.genesis;

import static kestrel.cli.genesis.Founders.STAKE;
import static kestrel.cli.genesis.Founders.owner;
import static kestrel.cli.genesis.Founders.owners;
import static kestrel.cli.genesis.Founders.voter;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.util.List;
import java.util.stream.IntStream;
import kestrel.crypto.Key;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.protocol.stake.StakeRules;
import kestrel.trie.State;
import kestrel.wallet.Amounts;
import kestrel.wallet.Registration;
import kestrel.wallet.Staker;
import kestrel.wallet.StorageItem;
import org.junit.jupiter.api.Test;

class GenesisCheckTest {
  private static final ChainParams PARAMS = ChainParams.preset(0, 6000);

  @Test
  void aSoundGenesisHasNoFlaw() {
    assertThat(sound().flaws()).isEmpty();
  }

  @Test
  void aFirstStateHasItsTotalIssuanceOnlyIfItsProgramKeepsOne() throws IOException {
    byte[] key = StorageItem.TOTAL_ISSUANCE.key();
    FirstState first = sound().fund(owner(9), BigInteger.TEN).put(key, new byte[16]);
    BigInteger staked = STAKE.multiply(BigInteger.valueOf(2L * owners().size()));
    assertThat(State.of(first.pairs()).get(key))
        .isEqualTo(Amounts.writeU128(new ScaleWriter(), staked.add(BigInteger.TEN)).toBytes());

    byte[] older = Files.readAllBytes(Founders.PROGRAM.resolveSibling("tessera-v5.wasm"));
    assertThat(State.of(first.put(StorageItem.CODE.key(), older).pairs()).get(key)).isNull();
  }

  @Test
  void aCouncilMustBeOneThatTheProgramWouldTake() {
    List<Key> many = IntStream.range(0, 17).mapToObj(Founders::owner).toList();
    assertFlaw(sound().council(new Council(9, owners())), "needs 9 of its 4 members");
    assertFlaw(sound().council(new Council(1, owners())), "one stolen key");
    assertFlaw(sound().council(new Council(2, List.of(owner(0), owner(0)))), "twice");
    assertFlaw(sound().council(new Council(9, many)), "at most 16");
    assertFlaw(sound().put(StorageItem.COUNCIL.key(), new byte[3]), "Council does not decode");
    assertFlaw(sound().notice(0xffff_ffffL), "Notice");
  }

  @Test
  void withElectionsEachValidatorNeedsItsStake() {
    byte[] anothers = new Registration(owner(1), 0, 0, Staker.SERVING).encode();
    byte[] unlocked = new Staker(STAKE, BigInteger.ZERO, voter(0), 0, 0, true).encode();
    assertFlaw(sound().put(StorageItem.votingKey(voter(0)), anothers), "has no stake record");
    assertFlaw(sound().put(StorageItem.staker(owner(0)), unlocked), "not recorded as serving");
    assertFlaw(sound().fund(owner(0), STAKE), "has not reserved");
  }

  @Test
  void electionsNeedTheirSettings() {
    assertFlaw(sound().put(StorageItem.VALIDATORS.key(), new byte[1]), "not the header's set");
    assertFlaw(sound().elections(600, 1000, 0, STAKE), "no seats");
    assertFlaw(sound().elections(600, 0, 4, STAKE), "lock is 0");
    assertFlaw(sound().put(StakeRules.KEY, new byte[4]), ":stake does not decode");
  }

  @Test
  void theProgramMustBeToldTheHeadersParameters() {
    byte[] others = ChainParams.preset(1, 6000).encode();
    assertFlaw(sound().put(StorageItem.PARAMS.key(), others), "System.Params differs");
  }

  @Test
  void aValidatorMustBeARealKey() {
    assertFlaw(Founders.sound(PARAMS, List.of(voter(0), Staker.NO_KEY)), "any seed");
  }

  @Test
  void theLimitsMustLeaveRoomForABlockAndAPayment() {
    long ample = 1_000_000_000;
    assertFlaw(limited(2000, 1 << 20, 10, ample, ample), "no first block");
    assertFlaw(limited(2000, 1 << 20, ample, 10, ample), "no room for one payment");
    assertFlaw(limited(2000, 1 << 20, ample, ample, 10), "no room for one payment");
    assertFlaw(limited(2000, 50, ample, ample, ample), "no room for one payment");
    assertFlaw(limited(0, 1 << 20, ample, ample, ample), "max_transactions is 0");
    assertFlaw(sound().put(StorageItem.CODE.key(), new byte[8]), "not a valid program");
  }

  private static FirstState sound() {
    return Founders.sound(PARAMS);
  }

  private static FirstState limited(int count, int bytes, long begin, long admit, long block) {
    return Founders.sound(
        new ChainParams(0, 6000, 6, count, bytes, begin, admit, PARAMS.endFuel(), block, null));
  }

  private static void assertFlaw(FirstState state, String words) {
    assertThat(state.flaws()).anyMatch(flaw -> flaw.contains(words), words);
  }
}
