package kestrel.node.service;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import kestrel.protocol.LocalFault;
import kestrel.protocol.signing.SigningResult;
import kestrel.protocol.vote.Vote;
import kestrel.protocol.vote.VoteKind;
import kestrel.rpc.json.Refusal;
import kestrel.store.api.PrunedState;
import kestrel.store.api.UnknownState;
import kestrel.txpool.SubmitResult;
import org.jspecify.annotations.Nullable;

/** Counts what the node has done since it started. */
public final class Activity {
  /** A finalized block: from its arrival to its root, and from its slot's start to finality. */
  public record Timing(long number, @Nullable Long importMillis, long finalityMillis) {}

  private static final int RECENT_BLOCKS = 60;

  private final PrometheusRegistry registry = new PrometheusRegistry();
  private final Deque<Timing> recent = new ArrayDeque<>();

  private final Histogram importSeconds =
      histogram("import", "From a block's arrival to its verified root.", 0.005);
  private final Histogram finalitySeconds =
      histogram("finality", "From the start of a block's slot to its finality here.", 0.125);
  private final Counter executed = counter("blocks_executed", "Blocks executed.", "verdict");
  private final Counter authored = counter("blocks_authored", "Blocks sealed by this node.");
  private final Counter votes = counter("votes_cast", "Votes signed by this node.", "kind");
  private final Counter checked =
      counter("signatures_checked", "Peers' consensus signatures that were found good.");
  private final Counter poolRefusals =
      counter("pool_refusals", "Transactions that the pool did not take.", "reason");
  private final Counter rpcRefusals =
      counter("rpc_refusals", "RPC clients and requests that were refused.", "reason");

  private volatile boolean metLocalFault;

  public Activity() {
    // A series that appears only with its first increase hides that increase from rate().
    executed.initLabelValues("valid");
    executed.initLabelValues("rejected");
    for (VoteKind kind : VoteKind.values()) {
      votes.initLabelValues(label(kind));
    }
    List.of("refused", "outbid", "full").forEach(poolRefusals::initLabelValues);
    for (Refusal refusal : Refusal.values()) {
      rpcRefusals.initLabelValues(label(refusal));
    }
  }

  public void refused(SubmitResult admission) {
    switch (admission) {
      case SubmitResult.Refused _ -> poolRefusals.labelValues("refused").inc();
      case SubmitResult.Outbid _ -> poolRefusals.labelValues("outbid").inc();
      case SubmitResult.Full _ -> poolRefusals.labelValues("full").inc();
      case SubmitResult.Added _, SubmitResult.Known _ -> {}
    }
  }

  public void refused(Refusal refusal) {
    rpcRefusals.labelValues(label(refusal)).inc();
  }

  /**
   * Remembers a local fault (X6) that a client's read met. The node is not stopped for it, or any
   * client that had found one bad row could keep a validator down.
   */
  public void readFailed(RuntimeException failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      boolean merelyGone = cause instanceof PrunedState || cause instanceof UnknownState;
      if (cause instanceof LocalFault && !merelyGone) {
        metLocalFault = true;
      }
    }
  }

  public boolean hasMetLocalFault() {
    return metLocalFault;
  }

  public void executed(boolean valid, @Nullable Long importMillis) {
    executed.labelValues(valid ? "valid" : "rejected").inc();
    if (importMillis != null) {
      importSeconds.observe(importMillis / 1e3);
    }
  }

  public void signed(SigningResult signatures) {
    authored.inc(signatures.sealed().size());
    for (Vote vote : signatures.cast()) {
      votes.labelValues(label(vote.ballot().kind())).inc();
    }
  }

  public void checked(int signatures) {
    checked.inc(signatures);
  }

  public synchronized void finalized(Timing timing) {
    finalitySeconds.observe(timing.finalityMillis() / 1e3);
    recent.addLast(timing);
    if (recent.size() > RECENT_BLOCKS) {
      recent.removeFirst();
    }
  }

  public synchronized List<Timing> recent() {
    return List.copyOf(recent);
  }

  public PrometheusRegistry registry() {
    return registry;
  }

  private static String label(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }

  private Counter counter(String name, String help, String... labels) {
    return Counter.builder()
        .name("kestrel_" + name + "_total")
        .help(help)
        .labelNames(labels)
        .withoutExemplars()
        .register(registry);
  }

  private Histogram histogram(String name, String help, double firstBound) {
    return Histogram.builder()
        .name("kestrel_" + name + "_seconds")
        .help(help)
        .classicOnly()
        .classicExponentialUpperBounds(firstBound, Math.sqrt(2), 20)
        .withoutExemplars()
        .register(registry);
  }
}
