package kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.HashMap;
import java.util.Map;
import kestrel.crypto.Hex;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.wallet.Staker;
import kestrel.wallet.StorageItem;
import org.junit.jupiter.api.Test;

class StakerStatusTest {
  private final Map<String, String> state = new HashMap<>();

  @Test
  void aLockEndsAsMuchLaterAsTheChainWasPaused() throws Exception {
    try (var chain = new CannedNode(asked -> state.get(asked.get(0).asString()))) {
      var status = new StakerStatus(new RemoteBlock(chain.node(), "0x", 1, null), Staker.NO_KEY);
      var staker = new Staker(BigInteger.TEN, BigInteger.ZERO, Staker.NO_KEY, 90, 0, false);
      store(StorageItem.LAST_BLOCK, new ScaleWriter().u64(100).key(Staker.NO_KEY).u32(5).u64(0));
      assertThat(status.withoutKey(staker)).startsWith("free");

      store(StorageItem.PAUSED, new ScaleWriter().u64(11));
      assertThat(status.withoutKey(staker)).isEqualTo("locked until slot 101");
    }
  }

  private void store(StorageItem item, ScaleWriter value) {
    state.put(Hex.encode(item.key()), Hex.encode(value.toBytes()));
  }
}
