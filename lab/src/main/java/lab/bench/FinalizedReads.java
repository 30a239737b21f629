package lab.bench;

import java.net.URI;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Phaser;
import java.util.concurrent.TimeUnit;
import kestrel.crypto.Hash;
import kestrel.crypto.Hex;
import kestrel.trie.State;
import kestrel.wallet.StorageItem;
import lab.ledger.Accounts;
import lab.ledger.SkewedPicker;
import lab.network.RpcClient;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Clients reading balances at the finalized block over RPC, on a fixed schedule, until stopped. */
final class FinalizedReads {
  private static final int READS_PER_SECOND = 200;
  private static final int READS_PER_LOOK_AT_FINALITY = 50;

  /** A check asks for a proof, so checking all would be a load of its own. */
  private static final int READS_PER_CHECK = 10;

  private record Final(String hash, Hash root) {}

  private final RpcClient rpc;
  private final Timings catchingUp = new Timings("catch_up_read");
  private final Timings paced = new Timings("read");
  private final Phaser asked = new Phaser(1);
  private final CompletableFuture<Void> reader;
  private volatile Timings current = catchingUp;
  private volatile Final finalized;
  private volatile boolean stopped;
  private volatile @Nullable Throwable failure;

  FinalizedReads(URI node, Workload workload) {
    this.rpc = new RpcClient(node);
    this.finalized = askFinalized().join();
    reader =
        CompletableFuture.runAsync(
            () -> read(workload), Thread.ofPlatform().name("reads").daemon()::start);
  }

  /** Later reads are counted apart from those made while the node was catching up. */
  void caughtUp() {
    current = paced;
  }

  private void read(Workload workload) {
    SkewedPicker accounts =
        new SkewedPicker(workload.fillers(), 0.9, 200, new SplittableRandom(workload.seed()));
    Pace pace = new Pace(TimeUnit.SECONDS.toNanos(1) / READS_PER_SECOND);
    for (long count = 0; !stopped; count++) {
      byte[] key = StorageItem.account(Accounts.filler(workload.seed(), accounts.next()));
      long due = pace.await();
      Final at = finalized;
      CompletableFuture<JsonNode> value = rpc.call("state_getStorage", Hex.encode(key), at.hash);
      Timings timings = current;
      track(value.thenRun(() -> timings.addSince(due)));
      if (count % READS_PER_CHECK == 0) {
        track(value.thenCompose(answer -> check(rpc, at.hash, at.root, key, answer)));
      }
      if (count % READS_PER_LOOK_AT_FINALITY == 0) {
        track(askFinalized().thenAccept(latest -> finalized = latest));
      }
    }
  }

  /** Unlike {@code chain_getFinalizedHead}, this is answered while the node catches up (S9). */
  private CompletableFuture<Final> askFinalized() {
    return rpc.call("tessera_status")
        .thenApply(status -> status.at("/progress/finalized"))
        .thenApply(block ->
            new Final(
                block.get("hash").asString(), Hash.fromHex(block.get("stateRoot").asString())));
  }

  /** Fails unless a proof of the key against the root shows the answer. */
  static CompletableFuture<Void> check(
      RpcClient rpc, String block, Hash root, byte[] key, JsonNode answer) {
    return rpc.call("state_getReadProof", List.of(Hex.encode(key)), block)
        .thenAcceptAsync(proof -> {
          List<byte[]> entries =
              proof.get("proof").valueStream().map(entry -> Hex.decode(entry.asString())).toList();
          byte[] proven = State.ofProof(root, entries).get(key);
          if (proven == null ? !answer.isNull() : !Hex.encode(proven).equals(answer.asString(""))) {
            throw new IllegalStateException(Hex.encode(key) + " disagrees with the root");
          }
        });
  }

  private void track(CompletableFuture<Void> request) {
    asked.register();
    request.whenComplete((_, thrown) -> {
      if (thrown != null) {
        failure = thrown;
      }
      asked.arriveAndDeregister();
    });
  }

  /** Throws if any read failed or was wrong. */
  void stop(ObjectNode report) {
    stopped = true;
    reader.join();
    asked.arriveAndAwaitAdvance();
    rpc.close();
    if (failure != null) {
      throw new IllegalStateException("a read failed: " + failure, failure);
    }
    paced.summarize(report);
    catchingUp.summarize(report);
  }
}
