package kestrel.node.run;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import kestrel.codec.Block;
import kestrel.codec.Body;
import kestrel.codec.Header;
import kestrel.codec.Transaction;
import kestrel.codec.wire.Address;
import kestrel.consensus.Effect;
import kestrel.consensus.Event;
import kestrel.node.Main;
import kestrel.node.config.Config;
import kestrel.rpc.ChainApi;
import kestrel.rpc.ChainView;
import kestrel.rpc.Standing;
import kestrel.rpc.json.RpcServer;

/**
 * A {@link Node} without its peers, votes and keys, for benchmarks. The caller, on one thread,
 * plays consensus; blocks then take the node's own path through its threads, pool and RPC server.
 * It runs until the process ends.
 */
public final class Replay {
  private final Chain chain;
  private final BlockingQueue<Object> answers = new LinkedBlockingQueue<>();
  private final Workers workers = new Workers(answers::add);
  private final Executor disk = workers.pool("disk", 1);
  private final PoolGossip transactions;
  private final PoolFollower follower;
  private final BlockWork blocks;
  private final ChainView view;
  private final Publisher publisher;
  private final RpcServer rpc;

  public Replay(Config config, Chain chain) throws IOException {
    this.chain = chain;
    transactions = new PoolGossip(chain, config, workers, _ -> {});
    follower = new PoolFollower(chain, transactions.pool());
    blocks = new BlockWork(chain, transactions.pool(), new Clock(0), workers, answers::add);
    Header finalized = chain.store().finalized();
    view = new ChainView(chain.store(), new Standing(finalized, finalized, true, false));
    ChainApi api = new ChainApi(view, chain.importer(), transactions.pool(), Main.VERSION, () -> 0);
    publisher = Publisher.of(view, follower, api, workers);
    Executor answering = workers.shared("rpc", config.threads());
    rpc = new RpcServer(new Address("127.0.0.1", 0), api.methods(), answering);
  }

  public int rpcPort() {
    return rpc.port();
  }

  /** A block has come from a peer, and has passed the checks of its header and body. */
  public void store(Block block) {
    disk.execute(chain.shelf().put(block));
  }

  /** Whether a stored block is valid. If so, its state can now be read. */
  public boolean execute(Header header) throws InterruptedException {
    blocks.execute(header);
    return answer() instanceof Event.Executed executed && executed.valid();
  }

  /** Builds a block from the pool, and leaves it unsealed. */
  public Body build(Effect.Build order) throws InterruptedException {
    blocks.build(order);
    return answer() instanceof Event.Built built ? built.body() : Body.EMPTY;
  }

  /** Transactions have come from a peer. They are checked behind the caller's back. */
  public void admit(List<Transaction> relayed) {
    transactions.admit(relayed);
  }

  public int pooled() {
    return transactions.pool().size();
  }

  public synchronized void moveHead(Header head) {
    publisher.publish(new Standing(head, view.standing().finalized(), true, false));
  }

  /** Waits until the pool has followed the head. */
  public void awaitPool() {
    follower.follow(view.standing());
  }

  /** Completes when the block is durably final. */
  public CompletableFuture<Void> finalizeBlock(Header header) {
    return CompletableFuture.runAsync(
        () -> {
          follower.leaveForksOf(header);
          chain.store().finalize(header.hash(), null);
          publishFinalized(header);
        },
        disk);
  }

  private synchronized void publishFinalized(Header header) {
    publisher.publish(new Standing(view.standing().head(), header, true, false));
  }

  private Object answer() throws InterruptedException {
    Object answer = answers.take();
    if (answer instanceof Throwable failure) {
      throw new IllegalStateException("the node failed", failure);
    }
    return answer;
  }
}
