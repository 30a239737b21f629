package kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.math.BigInteger;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import kestrel.conformance.Json;
import kestrel.crypto.Hex;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.wallet.Staker;
import kestrel.wallet.StorageItem;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

class StakerStatusTest {
  private final Map<String, String> state = new HashMap<>();

  @Test
  void aLockEndsAsMuchLaterAsTheChainWasPaused() throws Exception {
    HttpServer node =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::serve);
    node.start();
    try {
      var block =
          new RemoteBlock(
              RunningNode.at("127.0.0.1:" + node.getAddress().getPort()), "0x", 1, null);
      var status = new StakerStatus(block, Staker.NO_KEY);
      var staker = new Staker(BigInteger.TEN, BigInteger.ZERO, Staker.NO_KEY, 90, 0, false);
      store(StorageItem.LAST_BLOCK, new ScaleWriter().u64(100).key(Staker.NO_KEY).u32(5).u64(0));
      assertThat(status.withoutKey(staker)).startsWith("free");

      store(StorageItem.PAUSED, new ScaleWriter().u64(11));
      assertThat(status.withoutKey(staker)).isEqualTo("locked until slot 101");
    } finally {
      node.stop(0);
    }
  }

  private void store(StorageItem item, ScaleWriter value) {
    state.put(Hex.encode(item.key()), Hex.encode(value.toBytes()));
  }

  private void serve(HttpExchange call) throws IOException {
    String key = JsonMapper.shared().readTree(call.getRequestBody()).at("/params/0").asString();
    call.sendResponseHeaders(200, 0);
    JsonMapper.shared()
        .writeValue(call.getResponseBody(), Json.object().put("result", state.get(key)));
  }
}
