package kestrel.engine.sync;

import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import kestrel.crypto.Hash;
import kestrel.engine.api.BlockStatus;
import kestrel.engine.api.Effect;
import kestrel.engine.api.EngineLimits;
import kestrel.engine.consensus.SyncView;
import kestrel.engine.forkchoice.HeaderAdmission;
import kestrel.engine.peers.Peer;
import kestrel.engine.peers.PeerContext;
import kestrel.engine.peers.Prices;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Header;
import kestrel.protocol.wire.BoundedMap;
import org.jspecify.annotations.Nullable;

/** Gives consensus the headers and bodies that arrive, by whatever way. */
public final class BlockIntake {

  private final PeerContext context;
  private final SyncView chain;

  /** Blocks whose headers wait (B4), as for a place in the tree. */
  private final SequencedMap<Hash, Block> early = new BoundedMap<>(4);

  /** For announcing, which follows at once. */
  private final Map<Hash, Body> latestBodies;

  private Header highest;
  private long highestRejected;
  private long highestValid;

  BlockIntake(PeerContext context) {
    this.context = context;
    this.latestBodies = new BoundedMap<>(context.latestBlocks());
    this.chain = context.chain;
    this.highest = chain.head();
  }

  /** The greatest number of a live block, as far as is known here. */
  long tipNumber() {
    boolean isLive = chain.statusOf(highest.hash()).isPlaced();
    return Math.max(chain.head().number(), isLive ? highest.number() : 0);
  }

  /** A rejected chain never moves the head, yet must be followed to its justification (D3). */
  long headerHorizon() {
    boolean hasRejected = highestRejected > context.finalizedNumber();
    return (hasRejected ? tipNumber() : chain.head().number()) + EngineLimits.HEADER_LOOKAHEAD;
  }

  /**
   * How far execution has come. Early blocks never move the head, yet a chain that wrong clocks
   * took into the future must be followed to its justification (B1).
   */
  long executedNumber(long justifiedNumber) {
    return Math.max(chain.head().number(), Math.min(highestValid, justifiedNumber));
  }

  public void executed(Header header, boolean valid) {
    if (valid) {
      highestValid = Math.max(highestValid, header.number());
    } else {
      highestRejected = Math.max(highestRejected, header.number());
    }
  }

  /** Whether consensus could decide about this header without fetching its parent first. */
  boolean connects(Header header) {
    if (header.number() <= context.finalizedNumber() + 1) {
      return true;
    }
    Header child = header;
    for (int waiting = 0; waiting <= HeaderAdmission.MAX_ANCESTORS_BROUGHT_IN; waiting++) {
      Header parent = chain.findHeader(child.parentHash());
      if (parent == null || child.number() != parent.number() + 1) {
        return false;
      }
      if (chain.statusOf(parent.hash()) != BlockStatus.WAITING) {
        return true;
      }
      child = parent;
    }
    return false;
  }

  /** Takes a chain, lowest first, up to the first bad header, so that junk never waits (B4). */
  void headers(Peer sender, List<Header> headers) {
    for (Header header : headers) {
      if (!connects(header)) {
        return;
      }
      take(sender, List.of(header));
      if (header.number() > tipNumber() && chain.statusOf(header.hash()).isPlaced()) {
        highest = header;
      }
    }
  }

  /**
   * Takes headers, connected or not. The sender pays for each new one that does not become live.
   */
  void take(Peer sender, List<Header> headers) {
    List<Header> unknown =
        headers.stream()
            .filter(header -> header.number() > context.finalizedNumber())
            .filter(header -> chain.statusOf(header.hash()) == BlockStatus.UNKNOWN)
            .toList();
    unknown.forEach(context.inputs::header);
    context.settle();
    for (Header header : unknown) {
      if (!chain.statusOf(header.hash()).isPlaced()) {
        context.charge(sender, Prices.IDLE_HEADER);
      }
    }
  }

  boolean wantsBody(Hash block) {
    return chain.wantsBody(block)
        || (chain.statusOf(block) == BlockStatus.WAITING && !early.containsKey(block));
  }

  /**
   * Returns whether the body was the block's, and wanted. One that breaks the chain's limits is
   * wanted only if an honest member backs it, since this node must then reject it aloud (N4, D3).
   */
  boolean body(Block block) {
    if (block.body().isMalformed()) {
      if (chain.isBacked(block.hash()) && block.bodyMatches()) {
        context.inputs.malformedBody(block);
      }
      return false;
    }
    if (!wantsBody(block.hash())
        || !(block.body().isWithin(context.params) || chain.isBacked(block.hash()))
        || !block.bodyMatches()) {
      return false;
    }
    if (chain.statusOf(block.hash()) == BlockStatus.WAITING) {
      early.put(block.hash(), block);
    } else {
      store(block);
      context.inputs.body(block.hash());
    }
    return true;
  }

  public void store(Block block) {
    if (!context.isOld(block.header()) && block.body().isWithin(context.params)) {
      latestBodies.put(block.hash(), block.body());
    }
    context.load.stored(block);
    context.emit(new Effect.Store(block));
  }

  @Nullable Body takeLatestBody(Hash block) {
    return latestBodies.remove(block);
  }

  void takeInEarlyBlocks() {
    for (Block block : early.isEmpty() ? List.<Block>of() : List.copyOf(early.values())) {
      if (chain.statusOf(block.hash()) != BlockStatus.WAITING) {
        early.remove(block.hash());
        body(block);
      }
    }
  }
}
