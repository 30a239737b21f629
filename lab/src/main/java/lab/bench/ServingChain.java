package lab.bench;

import java.io.IOException;
import java.util.List;
import kestrel.protocol.block.Header;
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

  private final List<BenchNode> validators;
  private final Header genesis;
  private final Wallet wallet;
  private final Thread sender;
  private long timedUpTo;

  ServingChain(List<BenchNode> validators, Header genesis, Workload workload, double perSecond) {
    this.validators = validators;
    this.genesis = genesis;
    this.wallet =
        new Wallet(
            validators.stream().map(BenchNode::endpoint).toList(), Wallet.Resending.UNTIL_FINAL);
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
    for (BenchNode validator : validators) {
      validator.awaitStatus("finalize a block", status -> finalizedNumber(status) > 0);
    }
    sender.start();
    timedUpTo = finalizedNumber() + WARM_UP_BLOCKS;
    first().awaitStatus("keep finalizing", s -> finalizedNumber(s) >= timedUpTo + QUIET_BLOCKS);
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
   * was final.
   */
  void timeFinality(String name, ObjectNode report) {
    Timings timings = new Timings(name);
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
  }

  private void send(Arrivals arrivals) {
    try {
      arrivals.run(wallet, System.currentTimeMillis(), Long.MAX_VALUE, _ -> {});
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public void close() throws IOException {
    sender.interrupt();
    wallet.close();
    for (BenchNode validator : validators) {
      validator.close();
    }
  }
}
