package kestrel.cli;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Collections;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Answers each call with what a function makes of its parameters. */
final class CannedNode implements AutoCloseable {
  private final HttpServer server;

  CannedNode(Function<JsonNode, @Nullable Object> answer) throws IOException {
    this((_, parameters) -> answer.apply(parameters));
  }

  CannedNode(BiFunction<String, JsonNode, @Nullable Object> byMethod) throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        call -> {
          JsonNode request = JsonMapper.shared().readTree(call.getRequestBody());
          Object result = byMethod.apply(request.path("method").asString(), request.path("params"));
          call.sendResponseHeaders(200, 0);
          JsonMapper.shared()
              .writeValue(call.getResponseBody(), Collections.singletonMap("result", result));
        });
    server.start();
  }

  RunningNode node() {
    return RunningNode.at("127.0.0.1:" + server.getAddress().getPort());
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
