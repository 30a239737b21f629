package kestrel.node.activity;

import static java.util.Objects.requireNonNull;

import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import kestrel.engine.api.Drop;
import kestrel.engine.api.ParentLoss;
import kestrel.engine.api.Reasons;
import kestrel.engine.api.TreePlace;
import kestrel.engine.api.VoteCause;
import kestrel.protocol.LocalFault;
import kestrel.protocol.Setback;
import kestrel.protocol.pair.SignerMessage;
import kestrel.protocol.signing.SigningResult;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Vote;
import kestrel.protocol.vote.VoteKind;
import kestrel.protocol.wire.BoundedMap;
import kestrel.rpc.json.Refusal;
import kestrel.store.api.Damage;
import kestrel.txpool.SubmitResult;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts what the node has done since it started, and at DEBUG logs why. */
public final class Activity implements Reasons {
  /** A finalized block: from its arrival to its root, and from its slot's start to finality. */
  public record Timing(long number, @Nullable Long importMillis, long finalityMillis) {}

  private static final Logger log = LoggerFactory.getLogger(Activity.class);
  private static final int RECENT_BLOCKS = 60;

  /** More than the logs of 600 keys hold (S3). */
  private static final int SIGNERS_VOTES = 8192;

  private final PrometheusRegistry registry = new PrometheusRegistry();
  private final RpcLoad rpcLoad = new RpcLoad(registry);
  private final TreeActivity trees = new TreeActivity(registry);
  private final Deque<Timing> recent = new ArrayDeque<>();
  private final Set<Vote> signersVotes = BoundedMap.newSet(SIGNERS_VOTES);

  private final Histogram importSeconds =
      histogram("import", "From a block's arrival to its verified root.", 0.005);
  private final Histogram finalitySeconds =
      histogram("finality", "From the start of a block's slot to its finality here.", 0.125);
  private final Counter executed = counter("blocks_executed", "Blocks executed.", "verdict");
  private final Counter authored =
      counter("blocks_authored", "Blocks sealed by this node or its signer.");
  private final Counter votes =
      counter("votes_cast", "Votes signed by this node or its signer.", "kind");
  private final Counter checked =
      counter("signatures_checked", "Peers' consensus signatures that were found good.");
  private final Counter poolRefusals =
      counter("pool_refusals", "Transactions that the pool did not take.", "reason");
  private final Counter rpcRefusals =
      counter("rpc_refusals", "RPC clients and requests that were refused.", "reason");

  private final Counter voteCauses =
      counter("vote_causes", "Ballots, by the clause that made each due.", "kind", "cause");
  private final Map<Drop, CounterDataPoint> drops = new EnumMap<>(Drop.class);
  private final ReadFaults faults = new ReadFaults();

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
    Counter dropped = counter("dropped", "Things that the node was given and let go.", "reason");
    for (Drop reason : Drop.values()) {
      drops.put(reason, dropped.labelValues(label(reason)));
    }
    CounterWithCallback.builder()
        .name("kestrel_setbacks_total")
        .help("Exceptions that the node carried on after without a warning.")
        .labelNames("kind")
        .callback(series ->
            Stream.of(Setback.values())
                .forEach(kind -> series.call((double) kind.count(), label(kind))))
        .register(registry);
    CounterWithCallback.builder()
        .name("kestrel_log_lines_dropped_total")
        .help("Lines of the log that were dropped, because it was read too slowly.")
        .callback(series -> series.call((double) LogQueue.DROPPED.sum()))
        .register(registry);
    CounterWithCallback.builder()
        .name("kestrel_log_lines_total")
        .help("Warnings and errors logged.")
        .labelNames("level")
        .callback(series -> {
          series.call((double) LogCounter.WARNINGS.sum(), "warn");
          series.call((double) LogCounter.ERRORS.sum(), "error");
        })
        .register(registry);
  }

  @Override
  public void voting(Ballot ballot, VoteCause cause) {
    voteCauses.labelValues(label(ballot.kind()), label(cause)).inc();
    log.debug(
        "Voting: {} for {} in round {}, because: {}",
        label(ballot.kind()),
        ballot.target(),
        ballot.position().round(),
        label(cause));
  }

  @Override
  public void dropped(Drop reason, Object what) {
    requireNonNull(drops.get(reason)).inc();
    if (log.isDebugEnabled()) {
      log.debug("Dropped, because {}: {}", label(reason), what);
    }
  }

  @Override
  public void placed(TreePlace place) {
    trees.placed(place);
  }

  @Override
  public void lostParent(ParentLoss why, String address) {
    trees.lostParent(why, address);
  }

  public void watchBacklog(LongSupplier backlog) {
    GaugeWithCallback.builder()
        .name("kestrel_backlog_transactions")
        .help("Transactions that are ready, or in a block that is not final.")
        .callback(out -> out.call((double) backlog.getAsLong()))
        .register(registry);
  }

  public void watchGaps(LongSupplier waiting) {
    GaugeWithCallback.builder()
        .name("kestrel_waiting_transactions")
        .help("Pooled transactions that wait behind a nonce which is missing.")
        .callback(out -> out.call((double) waiting.getAsLong()))
        .register(registry);
  }

  public void refused(SubmitResult result) {
    log.debug("The pool refused a transaction: {}", result);
    switch (result) {
      case SubmitResult.Refused _ -> poolRefusals.labelValues("refused").inc();
      case SubmitResult.Outbid _ -> poolRefusals.labelValues("outbid").inc();
      case SubmitResult.Full _ -> poolRefusals.labelValues("full").inc();
      case SubmitResult.Busy _ -> poolRefusals.labelValues("busy").inc();
      case SubmitResult.Added _, SubmitResult.Known _ -> {}
    }
  }

  public void refused(Refusal refusal) {
    log.debug("RPC refused a client or a request: {}", label(refusal));
    rpcRefusals.labelValues(label(refusal)).inc();
  }

  /**
   * Remembers a local fault (X6) that a client's read met. The node is not stopped for it, or any
   * client that had found one bad row could keep a validator down.
   */
  public void readFailed(RuntimeException failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof LocalFault) {
        faults.met(cause instanceof Damage);
      }
    }
  }

  public boolean hasLocalFault(long nowMillis) {
    return faults.holds(nowMillis);
  }

  public void executed(boolean valid, @Nullable Long importMillis) {
    executed.labelValues(valid ? "valid" : "rejected").inc();
    if (importMillis != null) {
      importSeconds.observe(importMillis / 1e3);
    }
  }

  public void signed(SigningResult signatures) {
    authored.inc(signatures.sealed().size());
    signatures.cast().forEach(this::cast);
  }

  /** A signer repeats the votes in its logs, on each connection and to each late wish (G1, G11). */
  public void heardFromSigner(List<SignerMessage> messages) {
    for (SignerMessage message : messages) {
      switch (message) {
        case SignerMessage.Sealed _ -> authored.inc();
        case SignerMessage.Voted(Vote vote) when signersVotes.add(vote) -> cast(vote);
        default -> {}
      }
    }
  }

  private void cast(Vote vote) {
    votes.labelValues(label(vote.ballot().kind())).inc();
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

  public RpcLoad rpcLoad() {
    return rpcLoad;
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
