package lab.bench;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import kestrel.crypto.Key;
import kestrel.store.Store;
import kestrel.trie.State;
import lab.ledger.Accounts;
import lab.ledger.SkewedPicker;
import lab.ledger.Storage;

/** Clients reading balances at the finalized block, on a fixed schedule, until they are stopped. */
final class FinalizedReads {
  private static final int READS_PER_SECOND = 200;

  /** A check reads the whole path from disk, so checking all would be a load of its own. */
  private static final int READS_PER_CHECK = 10;

  private final Timings timings = new Timings("read");
  private final CompletableFuture<Void> reader;
  private volatile boolean stopped;

  FinalizedReads(Store store, Workload workload) {
    reader =
        CompletableFuture.runAsync(
            () -> read(store, workload), Thread.ofPlatform().name("reads").daemon()::start);
  }

  private void read(Store store, Workload workload) {
    SkewedPicker accounts =
        new SkewedPicker(workload.fillers(), 0.9, 200, new SplittableRandom(workload.seed()));
    Pace pace = new Pace(TimeUnit.SECONDS.toNanos(1) / READS_PER_SECOND);
    for (long count = 0; !stopped; count++) {
      Key account = Accounts.filler(workload.seed(), accounts.next());
      byte[] key = Storage.account(account);
      long due = pace.await();
      State state = store.state(store.finalized().hash());
      byte[] value = state.get(key);
      timings.addSince(due);
      if (count % READS_PER_CHECK == 0 && !Arrays.equals(value, state.checked().get(key))) {
        throw new IllegalStateException("a read of " + account + " disagrees with the root");
      }
    }
  }

  /** Throws if any read failed or was wrong. */
  Timings stop() {
    stopped = true;
    reader.join();
    return timings;
  }
}
