package kestrel.rpc;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import kestrel.protocol.Shares;

/** Calls that wait for the pool to hear from peers (R1.1, R5.7), and then run in their order. */
final class HeldCalls {
  private static final int ROOM_BYTES = 16 << 20;

  /** Bounds their number too. */
  private static final int LEAST_BYTES = 512;

  private final Executor admitting;
  private final Shares room = new Shares(ROOM_BYTES);
  private CompletableFuture<?> last = CompletableFuture.completedFuture(true);

  HeldCalls(Executor admitting) {
    this.admitting = admitting;
  }

  synchronized <T> CompletableFuture<T> after(
      CompletableFuture<?> ready, String address, int bytes, Supplier<T> call) {
    int weight = Math.max(bytes, LEAST_BYTES);
    if (!room.tryTake(address, weight)) {
      throw Errors.askingPeers();
    }
    CompletableFuture<T> result =
        CompletableFuture.allOf(last, ready).thenApplyAsync(_ -> call.get(), admitting);
    last =
        result.handle((_, _) -> {
          room.release(address, weight);
          return true;
        });
    return result;
  }
}
