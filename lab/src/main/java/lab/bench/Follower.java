package lab.bench;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import kestrel.codec.Block;
import kestrel.codec.Header;
import kestrel.codec.Schedule;
import kestrel.codec.ValidatorSet;
import kestrel.consensus.Effect;
import kestrel.crypto.Key;
import kestrel.node.run.Replay;
import kestrel.store.Store;

/** Does for a {@link Replay} what consensus would: checks blocks, and moves the head and F. */
final class Follower {
  private static final long POOL_PATIENCE_NANOS = TimeUnit.MINUTES.toNanos(1);

  final Timings finalized = new Timings("finalize");
  private final Store store;
  private final Replay node;
  private final ValidatorSet validators;
  private final Queue<Header> unfinalized = new ArrayDeque<>();
  private CompletableFuture<Void> finalizing = CompletableFuture.completedFuture(null);
  private Header head;

  Follower(Store store, Replay node) {
    this.store = store;
    this.node = node;
    this.head = store.finalized();
    this.validators = store.authorsAfter(head.hash());
  }

  Header head() {
    return head;
  }

  /** Decodes a block and checks its seal and its body, as on arrival from a peer. */
  Header receive(byte[] bytes, Header parent) throws IOException {
    Block block = Block.decode(bytes);
    if (!Schedule.passes(store.genesis(), validators, parent, block.header())
        || !block.bodyMatches()) {
      throw new IOException(block.header() + " does not follow " + parent);
    }
    node.store(block);
    return block.header();
  }

  /** Executes a received block, whose state clients can then read as the head's. */
  void execute(Header header) throws InterruptedException {
    if (!node.execute(header)) {
      throw new IllegalStateException(header + " was rejected");
    }
    head = header;
    node.moveHead(header);
  }

  void importBlock(byte[] bytes) throws IOException, InterruptedException {
    execute(receive(bytes, head));
  }

  /** Call it after each block. Like consensus, it has one finalization under way at a time. */
  void finalizeBehind() {
    unfinalized.add(head);
    if (unfinalized.size() > Plan.FINALITY_LAG_BLOCKS) {
      awaitFinality();
      long start = System.nanoTime();
      finalizing =
          node.finalizeBlock(unfinalized.remove()).thenRun(() -> finalized.addSince(start));
    }
  }

  void awaitFinality() {
    finalizing.join();
  }

  /** Gossips a block's transactions to the node, and waits until its pool holds them all. */
  void fillPool(Block block) throws InterruptedException {
    node.awaitPool();
    node.admit(block.body().transactions());
    for (long start = System.nanoTime(); node.pooled() < block.body().size(); Thread.sleep(2)) {
      if (System.nanoTime() - start > POOL_PATIENCE_NANOS) {
        throw new IllegalStateException("the pool refused part of " + block.header());
      }
    }
  }

  /** Builds from the pool for this block's slot. The pool's own order gives another block. */
  void buildLike(Block block) throws InterruptedException {
    long slot = block.header().slot();
    Key author = Schedule.authors(store.genesis(), validators, slot).getFirst();
    int count = node.build(new Effect.Build(head, slot, 0, author)).size();
    if (count != block.body().size()) {
      throw new IllegalStateException("a block was built with " + count + " transactions");
    }
  }
}
