package kestrel.node.clients;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import kestrel.engine.Engine;
import kestrel.engine.api.Event;
import kestrel.node.loop.NodeThread;
import kestrel.node.loop.Threads;
import kestrel.protocol.block.ChainParams;

/** Gives a resting node's pool time to hear of what other nodes have accepted (R1.1). */
public final class PoolWaking {
  private final long gossipMillis;
  private final Threads threads;
  private final Consumer<Event> events;
  private CompletableFuture<Boolean> awake = CompletableFuture.completedFuture(true);
  private volatile boolean isResting;

  public PoolWaking(ChainParams params, Threads threads, Consumer<Event> events) {
    this.gossipMillis = params.gossipMillis();
    this.threads = threads;
    this.events = events;
  }

  /** Call on the consensus thread after each event. */
  public void follow(Engine engine) {
    isResting = engine.isResting();
  }

  public synchronized CompletableFuture<?> whenRelaying() {
    if (isResting && awake.isDone()) {
      CompletableFuture<Boolean> next = new CompletableFuture<>();
      awake = next;
      events.accept(new Event.PoolUsed());
      threads.after(NodeThread.ADMIT, gossipMillis, () -> next.complete(true));
    }
    return awake;
  }
}
