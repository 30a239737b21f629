package kestrel.node.activity;

import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.concurrent.atomic.LongAdder;
import kestrel.rpc.json.RpcMeter;

/** The metrics of what RPC clients ask. */
public final class RpcLoad implements RpcMeter {
  public record Figures(long connections, long calls) {}

  private final LongAdder callCount = new LongAdder();
  private final Histogram calls;
  private final Gauge connections;

  RpcLoad(PrometheusRegistry registry) {
    calls =
        Histogram.builder()
            .name("kestrel_rpc_call_seconds")
            .help("The time spent on an RPC call, without its waits for a turn or for a copy.")
            .labelNames("method")
            .classicOnly()
            .classicExponentialUpperBounds(0.0001, 10, 5)
            .withoutExemplars()
            .register(registry);
    connections =
        Gauge.builder()
            .name("kestrel_rpc_connections")
            .help("Open RPC connections.")
            .withoutExemplars()
            .register(registry);
  }

  public Figures figures() {
    return new Figures((long) connections.get(), callCount.sum());
  }

  @Override
  public void answered(String method, long nanos) {
    callCount.increment();
    calls.labelValues(method).observe(nanos / 1e9);
  }

  @Override
  public void connectionsChanged(int by) {
    connections.inc(by);
  }
}
