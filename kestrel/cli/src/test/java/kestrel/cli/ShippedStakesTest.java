package kestrel.cli;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.List;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.trie.KeyValue;
import kestrel.trie.State;
import kestrel.wallet.Amounts;
import kestrel.wallet.Registration;
import kestrel.wallet.Staker;
import kestrel.wallet.StorageItem;
import org.junit.jupiter.api.Test;

class ShippedStakesTest {
  private static final Key VOTER = Key.fromBytes(Hash.of(new byte[1]).toBytes());
  private static final Key OWNER = Key.fromBytes(Hash.of(new byte[2]).toBytes());
  private static final long RELEASED = 500;

  @Test
  void aKeyThatWasOutbidEvictedOrEjectedHasLostItsSeat() {
    assertThat(hasLostSeat(RELEASED, VOTER, 0)).isTrue();
    assertThat(hasLostSeat(RELEASED, Staker.NO_KEY, 3)).isTrue();
  }

  @Test
  void oneThatWaitsIsElectedOrWasGivenUpHasNot() {
    assertThat(hasLostSeat(0, VOTER, 0)).isFalse();
    assertThat(hasLostSeat(Staker.SERVING, VOTER, 0)).isFalse();
    assertThat(hasLostSeat(RELEASED, Staker.NO_KEY, 0)).isFalse();
    assertThat(hasLostSeat(RELEASED, OWNER, 0)).isFalse();
  }

  @Test
  void aRewardIsTheDepositAtTheEndOfABlockOnWhicheverPage() {
    byte[] ofTransaction = deposit(new ScaleWriter().u8(4).u8(0).u32(0), 7);
    byte[] ofBlock = deposit(new ScaleWriter().u8(4).u8(1), 1_500_000_000_000L);

    assertThat(new ShippedStakes().rewardIn(List.of(ofTransaction, ofBlock)))
        .isEqualByComparingTo("1.5");
    assertThat(new ShippedStakes().rewardIn(List.of(new byte[] {4, 1, 99, 99}))).isZero();
  }

  /** Ends a page of one event, whose phase has been written. */
  private static byte[] deposit(ScaleWriter page, long units) {
    return Amounts.writeU128(page.u8(1).u8(7).key(OWNER), BigInteger.valueOf(units))
        .u8(0)
        .toBytes();
  }

  private static boolean hasLostSeat(long freeAt, Key ownersKey, long incident) {
    Staker staker = new Staker(BigInteger.TEN, BigInteger.ZERO, ownersKey, freeAt, incident, false);
    State state =
        State.of(
            List.of(
                new KeyValue(StorageItem.staker(OWNER), staker.encode()),
                new KeyValue(
                    StorageItem.votingKey(VOTER), new Registration(OWNER, 0, 0, freeAt).encode())));
    return requireNonNull(new ShippedStakes().read(VOTER, state::get)).lostSeat();
  }
}
