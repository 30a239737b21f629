package kestrel.statesync;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import kestrel.crypto.Hash;
import kestrel.protocol.block.Block;
import kestrel.protocol.wire.Address;
import kestrel.protocol.wire.Blocks;
import kestrel.protocol.wire.GetBlocks;
import kestrel.store.Store;
import kestrel.store.blocks.BlockStore;
import kestrel.transport.Identity;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches the blocks below an archive's oldest. Each is proved by the hash in the one above it.
 * Their justifications follow.
 */
public record Backfill(Store store) {
  private static final Logger log = LoggerFactory.getLogger(Backfill.class);
  private static final int BLOCKS_PER_REQUEST = 256;

  /** Peers are asked in turn, so this gives each of the twelve two chances. */
  static final int TRIES = 24;

  private static final Duration FIRST_REST = Duration.ofSeconds(5);
  private static final Duration LONGEST_REST = Duration.ofMinutes(20);

  /**
   * Returns once all are there. While nobody has them it holds no peer's place, and tries others
   * later.
   *
   * @param connected the node's own peers. They come second, as their links carry the new blocks
   */
  public void run(Address listen, FirstPeers first, SyncPeers connected)
      throws IOException, InterruptedException {
    BlockStore blocks = store.blocks();
    Duration rest = FIRST_REST;
    while (blocks.nextToFill() != null || !new JustificationFill(store).isDone()) {
      try (NetworkSyncPeers peers =
          new NetworkSyncPeers(store.genesis(), Identity.random(), listen, first)) {
        if ((!peers.peers().isEmpty() && fetch(peers)) || fetch(connected)) {
          log.info("The archive now has every block");
          return;
        }
      }
      log.warn(
          "No peer has given {}. Put an archive in network.boot_nodes",
          blocks.nextToFill() != null
              ? "the blocks below #" + blocks.oldest()
              : "the justifications after %s, which others need to sync from this node"
                  .formatted(blocks.proved().header()));
      Thread.sleep(rest);
      rest = rest.compareTo(LONGEST_REST) < 0 ? rest.multipliedBy(2) : rest;
    }
  }

  /** Says whether it got them all, with their justifications. */
  boolean fetch(SyncPeers source) throws InterruptedException {
    try {
      return fetchBlocks(source) && new JustificationFill(store).fetch(source);
    } catch (NoPeers _) {
      return false;
    }
  }

  private boolean fetchBlocks(SyncPeers source) throws InterruptedException {
    BlockStore blocks = store.blocks();
    for (int tries = 0; blocks.nextToFill() instanceof Hash next; ) {
      if (tries++ == TRIES) {
        return false;
      }
      SyncPeers.Reply reply =
          source.ask(
              id -> new GetBlocks(id, new GetBlocks.DownFrom(next), BLOCKS_PER_REQUEST, true));
      List<Block> whole = wholeBlocksIn((Blocks) reply.answer());
      int taken = blocks.fill(whole);
      if (taken < whole.size()) {
        reply.blame().accept("it gave a block that was not asked for");
      }
      tries = taken > 0 ? 0 : tries;
    }
    return true;
  }

  private static List<Block> wholeBlocksIn(Blocks answer) {
    List<Block> whole = new ArrayList<>();
    for (Blocks.Item item : answer.items()) {
      if (item.body() == null) {
        break;
      }
      whole.add(new Block(item.header(), item.body()));
    }
    return whole;
  }
}
