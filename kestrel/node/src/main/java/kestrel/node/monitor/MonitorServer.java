package kestrel.node.monitor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import java.io.IOException;
import java.io.InputStream;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;
import kestrel.node.activity.Activity;
import kestrel.node.monitor.PageServer.Answer;
import kestrel.protocol.wire.Address;
import kestrel.rpc.json.Refusal;
import kestrel.rpc.json.RpcAccess;
import kestrel.transport.Traffic;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/**
 * Serves {@code /}, {@code /status.json}, {@code /metrics} and {@code /health}. It changes nothing.
 */
public final class MonitorServer implements AutoCloseable {
  private static final String JSON = "application/json";

  private final PageServer server;
  private final Supplier<Overview> overview;
  private final Metrics metrics;
  private final RpcAccess access;
  private final Activity activity;

  public MonitorServer(
      Address address,
      RpcAccess access,
      Supplier<Overview> overview,
      Activity activity,
      Traffic traffic)
      throws IOException {
    this.access = access;
    this.activity = activity;
    this.overview = overview;
    this.metrics = new Metrics(activity, traffic);
    this.server = new PageServer(address, this::serve);
  }

  @Override
  public void close() {
    server.close();
  }

  private Answer serve(@Nullable String host, String path) throws IOException {
    return access.allowsHost(host) ? answer(path) : refuseHost();
  }

  private Answer refuseHost() {
    activity.refused(Refusal.HOST);
    return new Answer(403, "text/plain", "This Host is not in rpc.hosts.\n".getBytes(UTF_8));
  }

  private Answer answer(String path) throws IOException {
    return switch (path) {
      case "/" -> asset("status.html", "text/html");
      case "/status.css" -> asset("status.css", "text/css");
      case "/status.js" -> asset("status.js", "text/javascript");
      case "/status.json" ->
          new Answer(200, JSON, JsonMapper.shared().writeValueAsBytes(overview.get()));
      case "/metrics" ->
          new Answer(200, PrometheusTextFormatWriter.CONTENT_TYPE, metrics.scrape(overview.get()));
      case "/health" -> health(overview.get());
      default -> new Answer(404, "text/plain", "Try /, /metrics or /health.\n".getBytes(UTF_8));
    };
  }

  private static Answer health(Overview now) {
    Map<String, @Nullable Object> body = new LinkedHashMap<>();
    body.put("ready", now.ready());
    body.put("condition", now.condition());
    body.put("conditions", now.conditions());
    body.put("advice", now.advice());
    body.put("participation", now.participation());
    body.put("safeToStop", now.safeToStop());
    body.put("launch", now.launch());
    body.put("clock", now.clock());
    body.put(
        "contested",
        now.duties().stream().filter(Overview.Duty::contested).map(Overview.Duty::key).toList());
    body.put("conflict", now.conflict());
    body.put("divergence", now.divergence());
    body.put("pair", now.pair());
    return new Answer(now.ready() ? 200 : 503, JSON, JsonMapper.shared().writeValueAsBytes(body));
  }

  private static Answer asset(String name, String type) throws IOException {
    try (InputStream in = requireNonNull(MonitorServer.class.getResourceAsStream(name))) {
      return new Answer(200, type + "; charset=utf-8", in.readAllBytes());
    }
  }
}
