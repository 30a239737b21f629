package kestrel.node.signer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import kestrel.node.config.Config;
import kestrel.node.monitor.PageServer;
import kestrel.node.monitor.PageServer.Answer;
import kestrel.pair.signer.SignerStatus;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** A signer's {@code /status.json}, {@code /metrics} and {@code /health}. It changes nothing. */
final class SignerPage implements AutoCloseable {
  private static final String PREFIX = "kestrel_signer_";

  private final Config config;
  private final Supplier<SignerStatus> status;
  private final BooleanSupplier isStuck;
  private final PageServer server;

  SignerPage(Config config, Supplier<SignerStatus> status, BooleanSupplier isStuck)
      throws IOException {
    this.config = config;
    this.status = status;
    this.isStuck = isStuck;
    this.server = new PageServer(config.http(), this::serve);
  }

  @Override
  public void close() {
    server.close();
  }

  private Answer serve(@Nullable String host, String path) throws IOException {
    if (!config.rpc().access().allowsHost(host)) {
      return answer(403, "text/plain", "This Host is not in rpc.hosts.\n");
    }
    SignerStatus now = status.get();
    return switch (path) {
      case "/", "/status.json" -> answer(200, "application/json", json(now));
      case "/health" -> answer(isReady(now) ? 200 : 503, "application/json", json(now));
      case "/metrics" -> answer(200, PrometheusTextFormatWriter.CONTENT_TYPE, metrics(now));
      default -> answer(404, "text/plain", "Try /, /metrics or /health.\n");
    };
  }

  private static Answer answer(int status, String type, String body) {
    return new Answer(status, type, body.getBytes(UTF_8));
  }

  private boolean isReady(SignerStatus now) {
    return !isStuck.getAsBoolean()
        && now.keys() > 0
        && now.untrustedKeys() == 0
        && now.missingKeys() == 0
        && now.presentNodes() > 0;
  }

  /** The worst thing that is true of the signer. */
  private String condition(SignerStatus now) {
    if (isStuck.getAsBoolean()) {
      return "stuck";
    }
    if (now.keys() == 0) {
      return "no_keys";
    }
    if (now.presentNodes() == 0) {
      return "no_node";
    }
    if (now.untrustedKeys() > 0) {
      return "untrusted";
    }
    if (!now.dispute().isEmpty()) {
      return "dispute";
    }
    if (now.missingKeys() > 0) {
      return "missing_keys";
    }
    return now.oneClient() ? "one_client" : "healthy";
  }

  private String json(SignerStatus now) {
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    json.put("ready", isReady(now))
        .put("condition", condition(now))
        .put("fail_over", config.serving().failOver())
        .put("keys", now.keys())
        .put("untrusted_keys", now.untrustedKeys())
        .put("missing_keys", now.missingKeys())
        .put("signed_by_both", now.signedByBoth())
        .put("signed_alone", now.signedAlone())
        .put("dispute", now.dispute().isEmpty() ? null : now.dispute());
    ArrayNode nodes = json.putArray("nodes");
    for (SignerStatus.Node node : now.nodes()) {
      String identity = config.serving().nodes().get(nodes.size()).toString();
      ArrayNode bans =
          nodes
              .addObject()
              .put("identity", identity)
              .put("client", node.client())
              .put("connected", node.connected())
              .put("present", node.present())
              .put("drafts", node.drafts())
              .put("chosen", node.chosen())
              .put("finalized_slot", node.finalizedSlot())
              .putArray("bans");
      node.bans().forEach(block -> bans.add(block.toString()));
    }
    return json.toPrettyString() + "\n";
  }

  private static String metrics(SignerStatus now) throws IOException {
    long bans = now.nodes().stream().mapToLong(node -> node.bans().size()).sum();
    MetricSnapshots all =
        MetricSnapshots.of(
            gauge("nodes", "Nodes in the settings.", now.nodes().size()),
            gauge("present_nodes", "Nodes whose consent is waited for.", now.presentNodes()),
            gauge("one_client", "1 while no second client checks.", now.oneClient() ? 1 : 0),
            gauge("keys", "Keys that may sign.", now.keys()),
            gauge("untrusted_keys", "Keys that must rejoin first.", now.untrustedKeys()),
            gauge("missing_keys", "Seated keys that were not found.", now.missingKeys()),
            gauge("bans", "Blocks that a node has refused.", bans),
            gauge("in_dispute", "1 while the nodes disagree.", now.dispute().isEmpty() ? 0 : 1),
            counter("signed_by_both", "Wishes that both nodes agreed to.", now.signedByBoth()),
            counter("signed_alone", "Wishes signed on one node's word.", now.signedAlone()));
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    PrometheusTextFormatWriter.create().write(out, all);
    return out.toString(UTF_8);
  }

  private static MetricSnapshot gauge(String name, String help, long value) {
    var point = GaugeSnapshot.GaugeDataPointSnapshot.builder().value((double) value).build();
    return GaugeSnapshot.builder().name(PREFIX + name).help(help).dataPoint(point).build();
  }

  private static MetricSnapshot counter(String name, String help, long value) {
    var point = CounterSnapshot.CounterDataPointSnapshot.builder().value((double) value).build();
    return CounterSnapshot.builder().name(PREFIX + name).help(help).dataPoint(point).build();
  }
}
