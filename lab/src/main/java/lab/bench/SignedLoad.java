package lab.bench;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Transaction;
import lab.ledger.TrafficMix;
import me.tongfei.progressbar.ProgressBar;

/**
 * Payments that are signed before a benchmark, and the blocks in which a node said they were final.
 */
record SignedLoad(List<Payment> payments, Map<Hash, Hash> notices) {
  record Payment(int sender, Transaction transaction) {}

  private static final int SIGNED_AT_ONCE = 20_000;

  static SignedLoad of(Workload workload, Hash genesis, int count) {
    TrafficMix mix = workload.traffic(workload.genesis().users(), genesis, workload.seed());
    List<Payment> payments = new ArrayList<>(count);
    try (ProgressBar bar = Progress.of("Signing", count)) {
      while (payments.size() < count) {
        List<TrafficMix.Order> orders =
            Stream.generate(mix::next)
                .limit(Math.min(SIGNED_AT_ONCE, count - payments.size()))
                .toList();
        payments.addAll(
            orders.parallelStream()
                .map(order -> new Payment(order.sender(), mix.sign(order)))
                .toList());
        bar.stepTo(payments.size());
      }
    }
    return new SignedLoad(payments, new ConcurrentHashMap<>(count));
  }

  /** Each notice serves once, so a payment that is in the chain twice fails too. */
  void requireNoticesOf(Block block) {
    for (Transaction transaction : block.body().transactions()) {
      Hash named = notices.remove(transaction.hash());
      if (!block.hash().equals(named)) {
        throw new IllegalStateException(
            "%s is final in %s, but its notice named %s"
                .formatted(transaction.hash(), block.header(), named));
      }
    }
  }

  void requireNoOtherNotice() {
    if (!notices.isEmpty()) {
      throw new IllegalStateException(
          notices.size() + " payments were called final, and are in no finalized block");
    }
  }
}
