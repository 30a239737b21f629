package kestrel.node.monitor;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import kestrel.node.activity.Activity;
import kestrel.protocol.wire.Tag;
import kestrel.transport.Traffic;

/** Writes Prometheus' text format: the counts of {@link Activity}, and gauges from an overview. */
final class Metrics {
  private final Activity activity;
  private final Traffic traffic;
  private final PrometheusRegistry process = new PrometheusRegistry();

  Metrics(Activity activity, Traffic traffic) {
    this.activity = activity;
    this.traffic = traffic;
    ProcessMetrics.builder().register(process);
    JvmMemoryMetrics.builder().register(process);
    JvmGarbageCollectorMetrics.builder().register(process);
  }

  byte[] scrape(Overview now) throws IOException {
    List<MetricSnapshot> all = new ArrayList<>(gauges(now));
    all.addAll(new KeyMetrics(now.duties(), now.keyNames()).all());
    all.add(bytes("sent", traffic::sentBytes));
    all.add(bytes("received", traffic::receivedBytes));
    activity.registry().scrape().forEach(all::add);
    process.scrape().forEach(all::add);
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    PrometheusTextFormatWriter.create().write(out, new MetricSnapshots(all));
    return out.toByteArray();
  }

  private static List<MetricSnapshot> gauges(Overview now) {
    FinalityReport finality = now.finality();
    return List.of(
        gauge("head_number", "The best valid block.", finality.head().number()),
        gauge("finalized_number", "The last finalized block.", finality.finalized().number()),
        gauge(
            "finality_lag_slots",
            "Slots since that of the finalized block.",
            now.slot() - finality.finalized().slot()),
        gauge(
            "clock_offset_millis",
            "The clock, less the median of the peers'.",
            now.clock().offsetMillis()),
        gauge(
            "clock_led_millis",
            "How far the finalized chain's time is ahead of the clock.",
            now.clock().ledMillis()),
        gauge("clock_jumps", "Jumps of the clock since the node started.", now.clock().jumps()),
        gauge(
            "contested_keys",
            "Keys that another process is using.",
            count(now, Overview.Duty::contested)),
        gauge(
            "conflicting_finality",
            "1 if the node holds proof that two chains were finalized.",
            now.conflict() == null ? 0 : 1),
        gauge(
            "last_round_voters",
            "Members who voted in the last counted round.",
            now.participation().voted()),
        gauge("spare_voters", "How many more of those may fail.", now.participation().spare()),
        gauge(
            "safe_to_stop",
            "1 if finality would go on without this node's keys.",
            now.safeToStop() ? 1 : 0),
        gauge(
            "missed_votes",
            "Rounds that lacked one of this node's keys, since it started.",
            now.participation().missedVotes()),
        gauge(
            "missed_blocks",
            "First turns of this node's keys that gave no final block, since it started.",
            now.missedBlocks()),
        stake("stake_tsr", "Bonded behind this node's keys.", now, StakeReport::bonded),
        stake(
            "slashed_tsr",
            "Taken from the accounts of this node's keys.",
            now,
            StakeReport::slashed),
        gauge(
            "pinned_peers",
            "Pinned peers that are connected.",
            now.peers().connected().stream().filter(PeerReport.Present::pinned).count()),
        gauge(
            "partner_present",
            "1 if the signer waits for the other node of this pair.",
            now.pair() != null && now.pair().partnerPresent() ? 1 : 0),
        gauge(
            "disputes",
            "Disagreements with the partner, counted once a slot at most.",
            now.pair() == null ? 0 : now.pair().disputes()),
        gauge(
            "disk_free_bytes", "Left on the fullest disk that the node uses.", now.freeDiskBytes()),
        gauge("slot_millis", "The length of a slot.", now.slotMillis()),
        gauge(
            "program_scheduled",
            "1 while a new program waits to be enacted.",
            now.chain() != null && now.chain().scheduledProgram() != null ? 1 : 0),
        counter(
            "database_stall_seconds",
            "Time for which the database has put its writers to sleep.",
            now.storage().stallMicros() / 1e6),
        gauge("round", "The voting round.", finality.round()),
        gauge("validators", "Members of the current set.", finality.members()),
        gauge("threshold_votes", "Votes that make a quorum.", finality.threshold()),
        gauge("forks", "Tips of unfinalized chains.", finality.forks().size()),
        gauge("pooled_transactions", "Transactions in the pool.", now.pooled()),
        gauge(
            "throttle_transactions",
            "Allowed for in a slot. Below a full block means overload.",
            now.throttle()),
        gauge("member_peers", "Peers that are validators.", now.memberPeers()),
        gauge(
            "absent_pinned_peers",
            "Pinned peers that are not connected.",
            now.peers().absentPinned()),
        gauge(
            "shared_identity",
            "1 if another node with this one's identity was met in the last hour.",
            now.peers().sharedIdentity() ? 1 : 0),
        gauge("version", "1 for the version that runs.", "version", Map.of(now.version(), 1L)),
        gauge("genesis", "1 for the chain that it follows.", "hash", Map.of(now.genesis(), 1L)),
        gauge("peers", "Connected peers.", "client", now.peersByClient()),
        gauge("round_votes", "Members who have voted in this round.", "kind", voters(finality)),
        gauge("keys", "This node's validator keys.", "state", keys(now)),
        gauge(
            "condition",
            "1 for each thing that is true of the node.",
            "condition",
            conditions(now)));
  }

  private static Map<String, Long> voters(FinalityReport finality) {
    return finality.tallies().stream()
        .collect(
            Collectors.toMap(
                FinalityReport.Tally::kind,
                tally -> (long) finality.members() - tally.missing().size()));
  }

  private static Map<String, Long> keys(Overview now) {
    return Map.of(
        "voting", count(now, duty -> duty.member() && duty.voting()),
        "silent", count(now, duty -> duty.member() && !duty.voting()),
        "unelected", count(now, duty -> !duty.member()));
  }

  private static long count(Overview now, Predicate<Overview.Duty> test) {
    return now.duties().stream().filter(test).count();
  }

  private static Map<String, Long> conditions(Overview now) {
    return Arrays.stream(Condition.values())
        .collect(
            Collectors.toMap(
                Condition::toString, each -> now.conditions().contains(each) ? 1L : 0L));
  }

  /** Two keys of one account, as during a rotation, count once. */
  private static MetricSnapshot stake(
      String name, String help, Overview now, Function<StakeReport, BigDecimal> amount) {
    return gauge(
        name,
        help,
        now.duties().stream()
            .map(Overview.Duty::stake)
            .filter(Objects::nonNull)
            .collect(Collectors.toMap(StakeReport::account, amount, (first, _) -> first))
            .values()
            .stream()
            .reduce(BigDecimal.ZERO, BigDecimal::add));
  }

  private static MetricSnapshot counter(String name, String help, double value) {
    var point = CounterSnapshot.CounterDataPointSnapshot.builder().value(value).build();
    return CounterSnapshot.builder().name("kestrel_" + name).help(help).dataPoint(point).build();
  }

  private static MetricSnapshot gauge(String name, String help, Number value) {
    var point = GaugeSnapshot.GaugeDataPointSnapshot.builder().value(value.doubleValue()).build();
    return GaugeSnapshot.builder().name("kestrel_" + name).help(help).dataPoint(point).build();
  }

  private static MetricSnapshot gauge(
      String name, String help, String label, Map<String, Long> values) {
    var gauge = GaugeSnapshot.builder().name("kestrel_" + name).help(help);
    values.forEach((key, value) ->
        gauge.dataPoint(
            GaugeSnapshot.GaugeDataPointSnapshot.builder()
                .labels(Labels.of(label, key))
                .value(value.doubleValue())
                .build()));
    return gauge.build();
  }

  private static MetricSnapshot bytes(String direction, ToLongFunction<Tag> total) {
    var counter =
        CounterSnapshot.builder()
            .name("kestrel_" + direction + "_bytes")
            .help("Bytes of messages " + direction + ", before framing and TLS.");
    for (Tag tag : Tag.values()) {
      counter.dataPoint(
          CounterSnapshot.CounterDataPointSnapshot.builder()
              .labels(Labels.of("message", tag.name().toLowerCase(Locale.ROOT)))
              .value((double) total.applyAsLong(tag))
              .build());
    }
    return counter.build();
  }
}
