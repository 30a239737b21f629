package lab.bench;

import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import kestrel.crypto.Hex;
import kestrel.crypto.Key;
import kestrel.protocol.block.Header;
import kestrel.wallet.StorageItem;
import lab.ledger.Accounts;
import lab.ledger.TrafficMix;
import lab.load.Arrivals;
import lab.load.Wallet;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The validators from which a node joins, and the load that keeps their state changing. */
final class ServingChain implements AutoCloseable {
  /** Validators import their first blocks slowly, which is no fault of a joining node's. */
  private static final int WARM_UP_BLOCKS = 3;

  private static final int QUIET_BLOCKS = 4;

  static final int READS = 1000;

  private final List<BenchNode> validators;
  private final List<BenchNode> walletNodes;
  private final Payments payments = new Payments();
  private final Header genesis;
  private final Wallet wallet;
  private final Thread sender;
  private long timedUpTo;

  /** The load goes through the wallets' nodes, or else straight to the validators. */
  ServingChain(
      List<BenchNode> validators,
      List<BenchNode> walletNodes,
      Header genesis,
      Workload workload,
      double perSecond) {
    this.walletNodes = walletNodes;
    this.validators = validators;
    this.genesis = genesis;
    this.wallet =
        new Wallet(
            (walletNodes.isEmpty() ? validators : walletNodes)
                .stream().map(BenchNode::endpoint).toList(),
            Wallet.Resending.UNTIL_FINAL);
    TrafficMix mix = workload.traffic(workload.genesis().users(), genesis.hash(), workload.seed());
    Arrivals arrivals = new Arrivals(mix, perSecond, workload.seed());
    this.sender = Thread.ofPlatform().name("load").daemon().unstarted(() -> send(arrivals));
  }

  /** Returns once blocks have been finalized under load. */
  void start() throws InterruptedException {
    System.err.println("Starting the validators...");
    for (BenchNode validator : validators) {
      // Genesis is long past, so a key would otherwise wait for others to finalize a block (S2).
      validator.complete("history", "trust");
      validator.start("run");
    }
    walletNodes.forEach(node -> node.start("run"));
    for (BenchNode node : nodes()) {
      node.awaitStatus("finalize a block", status -> finalizedNumber(status) > 0);
    }
    sender.start();
    timedUpTo = finalizedNumber() + WARM_UP_BLOCKS;
    first().awaitStatus("keep finalizing", s -> finalizedNumber(s) >= timedUpTo + QUIET_BLOCKS);
  }

  List<BenchNode> nodes() {
    return Stream.concat(validators.stream(), walletNodes.stream()).toList();
  }

  BenchNode lastValidator() {
    return validators.getLast();
  }

  /** Starts a node, and gives the seconds until it has finalized a block that is not final now. */
  double timeCatchingUp(BenchNode node) throws InterruptedException {
    long startNanos = System.nanoTime();
    long known = finalizedNumber();
    node.start("run");
    node.awaitStatus(
        "catch up", each -> each.get("caughtUp").asBoolean() && finalizedNumber(each) > known);
    return Timings.millisSince(startNanos) / 1000;
  }

  /**
   * The node must have the first validator's block where it has finalized, and read as that does.
   */
  void requireAgreement(BenchNode node, Workload workload) throws InterruptedException {
    JsonNode status = node.call("tessera_status");
    long number = finalizedNumber(status);
    first().awaitStatus("finalize as much", each -> finalizedNumber(each) >= number);
    String hash = status.at("/finalized/hash").asString();
    requireSame(node, "chain_getBlockHash", number);
    requireSame(node, "chain_getHeader", hash);

    SplittableRandom random = new SplittableRandom(workload.seed());
    Accounts users = workload.genesis().users();
    for (int i = 0; i < READS; i++) {
      Key account =
          i % 2 == 0
              ? users.key(random.nextInt(users.count()))
              : Accounts.filler(workload.seed(), random.nextInt(workload.fillers()));
      requireSame(node, "state_getStorage", Hex.encode(StorageItem.account(account)), hash);
    }
  }

  private void requireSame(BenchNode node, String method, Object... params) {
    if (!node.call(method, params).equals(first().call(method, params))) {
      throw node.failure("disagrees on " + method + List.of(params));
    }
  }

  BenchNode first() {
    return validators.getFirst();
  }

  long finalizedNumber() {
    return finalizedNumber(first().call("tessera_status"));
  }

  static long finalizedNumber(JsonNode status) {
    return status.at("/progress/finalized/number").asLong();
  }

  /**
   * For the recent blocks not yet timed, how long after the start of the slot in which it came each
   * was final, and how long the payments of that period waited.
   */
  void timeFinality(String period, ObjectNode report) throws InterruptedException {
    Timings timings = new Timings("finality_" + period);
    long last = finalizedNumber();
    for (long number = timedUpTo + 1; number <= last; number++) {
      String hash = first().call("chain_getBlockHash", number).asString();
      JsonNode times = first().call("tessera_blockTimes", hash);
      if (times.hasNonNull("finalized") && times.hasNonNull("received")) {
        long beganMillis = times.get("received").asLong();
        long slotStartMillis =
            genesis.params().slotStartMillis(genesis.params().slotAt(beganMillis));
        timings.add((double) (times.get("finalized").asLong() - slotStartMillis));
      }
    }
    timedUpTo = last;
    timings.summarize(report);
    payments.report("payment_" + period, report);
  }

  private void send(Arrivals arrivals) {
    try {
      arrivals.run(wallet, System.currentTimeMillis(), Long.MAX_VALUE, payments::add);
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public void close() throws IOException {
    sender.interrupt();
    wallet.close();
    for (BenchNode node : nodes()) {
      node.close();
    }
  }
}
