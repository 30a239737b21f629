package lab.sim.scale;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import kestrel.engine.api.Event;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.wire.Address;
import kestrel.signer.Signer;
import kestrel.signer.SignerException;
import lab.Dice;

/** A network that starts from three boot nodes, warms up for a slot, and is then measured. */
public final class Cluster implements Supplier<Map<String, Object>> {
  static final List<Address> BOOT_NODES = List.of(addressOf(0), addressOf(1), addressOf(2));

  private static final long GENESIS_MILLIS = 24_000;
  private static final int START_MICROS = 10_000_000;
  private static final int FIRST_MEASURED_SLOT = 2;

  final ChainParams params = ChainParams.preset(GENESIS_MILLIS, 6000);
  final Header genesis;
  final long megabits;
  final int slowness;
  private final Dice dice;
  private final int validators;
  private final int offline;
  private final int rate;
  private final int slots;
  private final List<TimedNode> nodes = new ArrayList<>();
  private long nowMicros;

  /** The last {@code offline} validators lose power as the first slot starts. */
  public Cluster(
      long seed,
      int validators,
      int fullNodes,
      int offline,
      int rate,
      int slots,
      long megabits,
      int slowness)
      throws SignerException {
    this.dice = new Dice(seed, 0);
    this.validators = validators;
    this.offline = offline;
    this.rate = rate;
    this.slots = slots;
    this.megabits = megabits;
    this.slowness = slowness;
    List<byte[]> seeds = Stream.generate(() -> dice.hash().toBytes()).limit(validators).toList();
    this.genesis =
        Header.genesis(
            params, new ValidatorSet(seeds.stream().map(Signer::keyOf).toList()), Hash.ZERO);
    for (int i = 0; i < validators + fullNodes; i++) {
      nodes.add(new TimedNode(this, i, i < validators ? List.of(seeds.get(i)) : List.of(), dice));
    }
  }

  static Address addressOf(int index) {
    return new Address("node", index + 1);
  }

  static int serialOf(Transaction transaction) {
    return ByteBuffer.wrap(transaction.encode())
        .getInt(transaction.encodedLength() - Integer.BYTES);
  }

  TimedNode nodeAt(Address address) {
    return nodes.get(address.port() - 1);
  }

  boolean isMeasured(long slot) {
    return slot >= FIRST_MEASURED_SLOT && slot < FIRST_MEASURED_SLOT + slots;
  }

  @Override
  public Map<String, Object> get() {
    for (TimedNode node : nodes) {
      long micros = node.index < BOOT_NODES.size() ? 0 : dice.nextInt(START_MICROS);
      node.timeline.at(micros, () -> node.handle(new Event.Tick()));
    }
    runUntilSlot(0);
    long cutMicros = 1000 * (params.slotStartMillis(FIRST_MEASURED_SLOT) + dice.nextInt(6000));
    nodes
        .subList(validators - offline, validators)
        .forEach(node -> node.timeline.at(cutMicros, node::goOffline));
    scheduleLoad();
    runUntilSlot(FIRST_MEASURED_SLOT);
    nodes.forEach(node -> node.meter.isOn = true);
    runUntilSlot(FIRST_MEASURED_SLOT + slots);
    nodes.forEach(node -> node.meter.isOn = false);
    runUntilSlot(FIRST_MEASURED_SLOT + slots + 4);
    return report();
  }

  /** What is measured was submitted in whole slots that leave two more for it to be finalized. */
  private void scheduleLoad() {
    List<TimedNode> online = nodes.subList(0, validators - offline);
    long count = rate * params.slotMillis() / 1000 * (FIRST_MEASURED_SLOT + slots);
    for (int serial = 0; serial < count; serial++) {
      long micros = GENESIS_MILLIS * 1000 + serial * 1_000_000L / rate;
      ByteBuffer content = ByteBuffer.allocate(Costs.TRANSACTION_BYTES);
      Transaction transaction =
          Transaction.ofContent(content.putInt(content.limit() - Integer.BYTES, serial).array());
      long slot = params.slotAt(micros / 1000);
      TimedNode node = dice.oneOf(online);
      node.timeline.at(
          micros, () -> node.submit(transaction, isMeasured(slot + 1) && isMeasured(slot + 2)));
    }
  }

  private void runUntilSlot(long slot) {
    while (nowMicros < params.slotStartMillis(slot) * 1000) {
      long endMicros = nowMicros + Costs.NEAREST;
      nodes.parallelStream().forEach(node -> node.timeline.runBefore(endMicros));
      nowMicros = endMicros;
      if (endMicros % (params.slotMillis() * 1000) == 0) {
        System.err.printf("%d s simulated%n", endMicros / 1_000_000);
      }
    }
  }

  private Map<String, Object> report() {
    Map<String, Object> report = new LinkedHashMap<>();
    report.put("validators", summary(nodes.subList(0, validators - offline)));
    report.put("full nodes", summary(nodes.subList(validators, nodes.size())));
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
    return all.summary((long) group.size() * slots);
  }
}
