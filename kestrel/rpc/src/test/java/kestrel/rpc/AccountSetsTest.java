package kestrel.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.concurrent.TimeUnit;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.rpc.json.RpcError;
import org.junit.jupiter.api.Test;

/** There is room for eight sets, so one address may hold four (R4). */
class AccountSetsTest {
  private long seconds;
  private final AccountSets sets =
      new AccountSets(8 * set(0).heldBytes(), () -> TimeUnit.SECONDS.toNanos(seconds));

  private static AccountSet set(int index) {
    return new AccountSet(List.of(Key.fromBytes(Hash.of(new byte[index]).toBytes())));
  }

  private List<String> fill(String address) {
    return List.of(0, 1, 2, 3).stream().map(index -> sets.define(set(index), address)).toList();
  }

  @Test
  void anAddressThatHasItsShareIsRefusedAndOthersAreNot() {
    List<String> ids = fill("a");

    assertThatThrownBy(() -> sets.define(set(4), "a")).hasMessage("No room");
    sets.define(set(4), "b");
    assertThat(sets.find(ids)).hasSize(4);
  }

  @Test
  void aNewSetTakesThePlaceOfItsOwnersIdleOne() {
    List<String> ids = fill("a");
    seconds = 20;
    sets.find(ids.subList(0, 3));

    sets.define(set(4), "a");
    assertThatThrownBy(() -> sets.find(ids))
        .isInstanceOfSatisfying(
            RpcError.class, error -> assertThat(error.data()).isEqualTo(ids.subList(3, 4)));
  }

  @Test
  void anotherAddressPushesOutOnlyWhatIsAbandoned() {
    List<String> ids = fill("a");
    seconds = 20;
    sets.define(set(4), "b");
    sets.define(set(5), "b");
    assertThatThrownBy(() -> sets.define(set(6), "b")).hasMessage("No room");
    assertThat(sets.find(ids)).hasSize(4);

    seconds = 400;
    sets.define(set(6), "b");
    assertThatThrownBy(() -> sets.find(ids)).hasMessage("unknown account set");
  }
}
