package lab.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import kestrel.crypto.Hex;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.wallet.Amounts;
import kestrel.wallet.Call;
import org.junit.jupiter.api.Test;

class LedgerTest {
  @Test
  void amountsTakeTheShortestCompactForm() {
    assertThat(compact(BigInteger.valueOf((1 << 30) - 1))).isEqualTo("0xfeffffff");
    assertThat(compact(BigInteger.valueOf(1 << 30))).isEqualTo("0x0300000040");
    assertThat(compact(BigInteger.valueOf(1L << 32))).isEqualTo("0x070000000001");
    assertThat(compact(Amounts.MAX)).isEqualTo("0x33" + "ff".repeat(16));
  }

  @Test
  void keysThatShareTheirFirstBytesAreStillOrdered() {
    IntFunction<byte[]> keyOf = i -> new byte[] {(byte) (i * 64), 0, 0, 0, (byte) -i};
    KeyOrder order = new KeyOrder(200, 0, keyOf);
    List<byte[]> keys = IntStream.range(0, 200).map(order::at).mapToObj(keyOf).toList();
    assertThat(keys).isSortedAccordingTo(Arrays::compareUnsigned);
    assertThat(keys.stream().map(Hex::encode).distinct()).hasSize(200);
  }

  @Test
  void aFewAccountsAreHotAndThenOthersAre() {
    SkewedPicker picker = new SkewedPicker(100_000, 1, 20_000, new SplittableRandom(1));
    Map.Entry<Integer, Long> first = hottest(picker);
    assertThat(first.getValue()).isGreaterThan(800);
    assertThat(hottest(picker).getKey()).isNotEqualTo(first.getKey());
  }

  @Test
  void trafficCountsNoncesAndAFifthOfItIsNotTransfers() {
    TrafficMix mix = mix();
    int[] nonces = new int[100];
    List<TrafficMix.Order> orders = Stream.generate(mix::next).limit(5000).toList();
    for (TrafficMix.Order order : orders) {
      assertThat(order.draft().nonce()).isEqualTo(nonces[order.sender()]++);
    }
    assertThat(orders)
        .filteredOn(order -> !(order.draft().call() instanceof Call.Transfer))
        .hasSizeGreaterThan(1000);
  }

  @Test
  void oneSeedGivesOneTraffic() {
    assertThat(mix().take(200)).isEqualTo(mix().take(200)).doesNotHaveDuplicates();
  }

  private static TrafficMix mix() {
    return new TrafficMix(Accounts.users(1, 100), 1, Hash.ZERO, TrafficMix.Shape.of(100, 50), 2);
  }

  private static Map.Entry<Integer, Long> hottest(SkewedPicker picker) {
    return Stream.generate(picker::next)
        .limit(20_000)
        .collect(Collectors.groupingBy(index -> index, Collectors.counting()))
        .entrySet()
        .stream()
        .max(Comparator.comparing(Map.Entry::getValue))
        .orElseThrow();
  }

  private static String compact(BigInteger amount) {
    return Hex.encode(Amounts.writeCompact(new ScaleWriter(), amount).toBytes());
  }
}
