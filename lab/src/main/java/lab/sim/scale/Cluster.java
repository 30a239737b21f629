package lab.sim.scale;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import kestrel.engine.api.Event;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.wire.Address;
import kestrel.protocol.wire.Tree;
import kestrel.signer.Signer;
import kestrel.signer.SignerException;
import lab.Dice;

/** A network that starts from three boot nodes, warms up, and is then measured. */
public final class Cluster implements Supplier<Map<String, Object>> {

  static final List<Address> BOOT_NODES = List.of(addressOf(0), addressOf(1), addressOf(2));

  private static final long GENESIS_MILLIS = 24_000;
  private static final int START_MICROS = 10_000_000;

  final Conditions conditions;
  final ChainParams params;
  final Header genesis;
  private final Dice dice;
  private final List<TimedNode> nodes = new ArrayList<>();
  private long nowMicros;

  /** The options are those of {@link Conditions}, with spaces between. */
  public Cluster(String options) throws SignerException {
    this.conditions = Conditions.parse(options);
    this.params = conditions.preset.params(GENESIS_MILLIS, conditions.slotMillis);
    this.dice = new Dice(conditions.seed, 0);
    int validators = conditions.validators;
    List<byte[]> seeds = Stream.generate(() -> dice.hash().toBytes()).limit(validators).toList();
    this.genesis =
        Header.genesis(
            params, new ValidatorSet(seeds.stream().map(Signer::keyOf).toList()), Hash.ZERO);
    for (int i = 0; i < validators + conditions.fullNodes; i++) {
      nodes.add(new TimedNode(this, i, i < validators ? List.of(seeds.get(i)) : List.of(), dice));
    }
  }

  /** The slow ones are spread evenly, and so are those that lose power, which are the last. */
  int slownessOf(int index) {
    boolean isSlow =
        (index + 1) * conditions.slowPercent / 100 > index * conditions.slowPercent / 100;
    return conditions.slowness * (isSlow ? 3 : 1);
  }

  /** What a node that is to stay a leaf is told of its ticks, on top of the truth (N17). */
  long latenessOf(int index) {
    return staysLeaf(index) ? params.gossipMillis() / 50 : 0;
  }

  /** What one transaction of this slot's block costs the node. */
  long executeMicros(int index, long slot, boolean isBuilding) {
    if (conditions.leafExecuteMicros == 0 || !staysLeaf(index)) {
      return conditions.executeMicros;
    }
    double luck = new SplittableRandom(slot << 16 | index).nextGaussian(0, 0.4);
    return Math.round(conditions.leafExecuteMicros * Math.exp(luck) * (isBuilding ? 1.5 : 1));
  }

  private boolean staysLeaf(int index) {
    return index * 37 % 100 < conditions.leafPercent;
  }

  static Address addressOf(int index) {
    return new Address("node", index + 1);
  }

  static int serialOf(Transaction transaction) {
    return ByteBuffer.wrap(transaction.encode())
        .getInt(transaction.encodedLength() - Integer.BYTES);
  }

  long submitMicros(int serial) {
    return GENESIS_MILLIS * 1000 + serial * 1_000_000L / conditions.rate;
  }

  TimedNode nodeAt(Address address) {
    return nodes.get(address.port() - 1);
  }

  boolean isMeasured(long slot) {
    return slot >= conditions.warmupSlots && slot < conditions.warmupSlots + conditions.slots;
  }

  @Override
  public Map<String, Object> get() {
    for (TimedNode node : nodes) {
      long micros = node.index < BOOT_NODES.size() ? 0 : dice.nextInt(START_MICROS);
      node.timeline.at(micros, () -> node.handle(new Event.Tick()));
    }
    runUntilSlot(0);
    long cutMillis =
        params.slotStartMillis(conditions.offlineSlot)
            + (conditions.offlineSlot == 0 ? 0 : params.slotMillis() / 2);
    doomed().forEach(node -> node.timeline.at(cutMillis * 1000, node::goOffline));
    scheduleLoad();
    runUntilSlot(conditions.warmupSlots);
    nodes.forEach(node -> node.meter.isOn = true);
    runUntilSlot(conditions.warmupSlots + conditions.slots);
    nodes.forEach(node -> node.meter.isOn = false);
    return report();
  }

  /** What is measured was submitted in whole slots that leave 2U for it to be finalized. */
  private void scheduleLoad() {
    List<TimedNode> online =
        new ArrayList<>(
            nodes.subList(conditions.viaFullNodes ? conditions.validators : 0, nodes.size()));
    online.removeAll(doomed());
    long count =
        conditions.rate * params.slotMillis() * (conditions.warmupSlots + conditions.slots) / 1000;
    int first = (int) (conditions.rate * params.slotMillis() * conditions.idleSlots / 1000);
    for (int serial = first; serial < count; serial++) {
      long micros = submitMicros(serial);
      ByteBuffer content = ByteBuffer.allocate(Costs.TRANSACTION_BYTES);
      Transaction transaction =
          Transaction.ofContent(content.putInt(content.limit() - Integer.BYTES, serial).array());
      long slot = params.slotAt(micros / 1000);
      TimedNode node = dice.oneOf(online);
      node.timeline.at(
          micros,
          () ->
              node.submit(
                  transaction, isMeasured(slot + 1) && isMeasured(slot + params.slotsIn(2))));
    }
  }

  private List<TimedNode> doomed() {
    return nodes.subList(conditions.validators - conditions.offline, conditions.validators);
  }

  private void runUntilSlot(long slot) {
    while (nowMicros < params.slotStartMillis(slot) * 1000) {
      long endMicros = nowMicros + Costs.NEAREST;
      nodes.parallelStream().forEach(node -> node.timeline.runBefore(endMicros));
      nowMicros = endMicros;
      if ((endMicros - GENESIS_MILLIS * 1000) % (params.slotMillis() * 1000) == 0) {
        nodes.stream()
            .filter(node -> node.meter.isOn && !node.isOffline())
            .forEach(node -> {
              node.meter.sample("slots of lag", node.lagSlots(params.slotAt(endMicros / 1000) - 1));
              node.meter.count("fed", node.place().isFed() ? 1 : 0);
              node.meter.count("parents", node.place().parents());
            });
      }
      if (endMicros % 6_000_000 == 0) {
        System.err.printf("%d s simulated%n", endMicros / 1_000_000);
      }
    }
  }

  private Map<String, Object> report() {
    Map<String, Object> report = new LinkedHashMap<>();
    report.put("validators", summary(nodes.subList(0, conditions.validators - conditions.offline)));
    report.put("full nodes", summary(nodes.subList(conditions.validators, nodes.size())));
    for (Tree.Role role : Tree.Role.values()) {
      List<TimedNode> group =
          nodes.subList(0, conditions.validators - conditions.offline).stream()
              .filter(node -> node.place().role() == role)
              .toList();
      if (!group.isEmpty() && group.size() < conditions.validators - conditions.offline) {
        report.put("validators that end as " + role, summary(group));
      }
    }
    report.put(
        "transactions not finalized",
        nodes.stream().mapToInt(TimedNode::unfinalizedSubmissions).sum());
    return report;
  }

  private Map<String, Object> summary(List<TimedNode> group) {
    Meter all = new Meter();
    for (TimedNode node : group) {
      all.addAll(node.meter);
      all.sample("peers", node.peerCount());
    }
    Map<String, Object> summary = all.summary((long) group.size() * conditions.slots);
    summary.put("nodes", group.size());
    return summary;
  }
}
