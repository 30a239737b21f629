package kestrel.node.signer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.util.function.Supplier;
import kestrel.node.config.Config;
import kestrel.node.monitor.MonitorServer;
import kestrel.signer.SignerStatus;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** A signer's {@code /status.json}, {@code /metrics} and {@code /health}. It changes nothing. */
final class SignerPage implements AutoCloseable {
  private final Config config;
  private final Supplier<SignerStatus> status;
  private final HttpServer server;

  SignerPage(Config config, Supplier<SignerStatus> status) throws IOException {
    this.config = config;
    this.status = status;
    this.server = MonitorServer.listen(config.http(), this::serve);
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void serve(HttpExchange exchange) throws IOException {
    try (exchange) {
      SignerStatus now = status.get();
      if (!config.rpc().access().allowsHost(exchange.getRequestHeaders().getFirst("Host"))) {
        answer(exchange, 403, "text/plain", "This Host is not in rpc.hosts.\n");
        return;
      }
      switch (exchange.getRequestURI().getPath()) {
        case "/", "/status.json" -> answer(exchange, 200, "application/json", json(now));
        case "/health" -> answer(exchange, isReady(now) ? 200 : 503, "application/json", json(now));
        case "/metrics" -> answer(exchange, 200, "text/plain; version=0.0.4", metrics(now));
        default -> answer(exchange, 404, "text/plain", "Try /, /metrics or /health.\n");
      }
    }
  }

  private static void answer(HttpExchange exchange, int code, String type, String body)
      throws IOException {
    byte[] bytes = body.getBytes(UTF_8);
    exchange.getResponseHeaders().set("Content-Type", type);
    exchange.sendResponseHeaders(code, bytes.length);
    exchange.getResponseBody().write(bytes);
  }

  private static boolean isReady(SignerStatus now) {
    return now.untrustedKeys() == 0
        && now.nodes().stream().anyMatch(node -> node.connected() && node.progress().caughtUp());
  }

  private String json(SignerStatus now) {
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    json.put("ready", isReady(now))
        .put("fail_over", config.serving().failOver())
        .put("keys", now.keys())
        .put("untrusted_keys", now.untrustedKeys())
        .put("signed_by_both", now.signedByBoth())
        .put("signed_alone", now.signedAlone())
        .put("rejections", now.rejections());
    ArrayNode nodes = json.putArray("nodes");
    for (SignerStatus.Node node : now.nodes()) {
      String identity = config.serving().nodes().get(nodes.size()).toString();
      nodes
          .addObject()
          .put("identity", identity)
          .put("connected", node.connected())
          .put("present", node.present())
          .put("caught_up", node.progress().caughtUp())
          .put("round", node.progress().position().round())
          .put("finalized_slot", node.progress().finalizedSlot());
    }
    ArrayNode bans = json.putArray("bans");
    now.bans().forEach(block -> bans.add(block.toString()));
    return json.toPrettyString() + "\n";
  }

  private static String metrics(SignerStatus now) {
    long present = now.nodes().stream().filter(SignerStatus.Node::present).count();
    return metric("nodes", "Nodes in the settings.", now.nodes().size())
        + metric("present_nodes", "Nodes whose consent is waited for.", present)
        + metric("keys", "Keys that may sign.", now.keys())
        + metric("untrusted_keys", "Keys that must rejoin first.", now.untrustedKeys())
        + metric("bans", "Banned blocks.", now.bans().size())
        + metric("rejections_total", "Blocks and drafts that a node rejected.", now.rejections())
        + metric("signed_by_both_total", "Votes and seals that both agreed to.", now.signedByBoth())
        + metric("signed_alone_total", "Votes and seals on one node's word.", now.signedAlone());
  }

  private static String metric(String name, String help, long value) {
    String type = name.endsWith("_total") ? "counter" : "gauge";
    return "# HELP %1$s %2$s\n# TYPE %1$s %3$s\n%1$s %4$d\n"
        .formatted("kestrel_signer_" + name, help, type, value);
  }
}
