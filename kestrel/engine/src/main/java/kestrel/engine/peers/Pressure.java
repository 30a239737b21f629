package kestrel.engine.peers;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Predicate;
import kestrel.crypto.Hash;
import kestrel.engine.api.BlockStatus;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Header;
import kestrel.protocol.wire.BoundedMap;

/**
 * How far this node and its peers are falling behind (N13). Every part that could answer lateness
 * with more work asks here first.
 */
public final class Pressure {

  private static final int LAGGING_SLOTS = 2;

  private final PeerContext context;

  /** The blocks that have been handed over for execution, and when. */
  private final SequencedMap<Hash, Long> importing = new LinkedHashMap<>();

  private final Map<Hash, Integer> blockSizes = new BoundedMap<>(256);
  private long usualAnswerMillis;
  private long measuredMillis = Long.MIN_VALUE;

  Pressure(PeerContext context) {
    this.context = context;
  }

  void importing(Header header) {
    dropFinishedImports();
    importing.put(header.hash(), context.now());
  }

  public void stored(Block block) {
    blockSizes.put(block.hash(), block.body().size());
  }

  public void answered(Peer peer, long askedMillis) {
    peer.answerMillis = context.now() - askedMillis;
    peer.answeredAtMillis = context.now();
  }

  public boolean isImporting() {
    dropFinishedImports();
    return !importing.isEmpty();
  }

  /** Whether an import has taken half a slot, or most peers are two blocks further on. */
  public boolean isBehind() {
    long head = context.consensus.head().number();
    return isImporting()
        && (context.now() - importing.firstEntry().getValue() >= context.slots(1) / 2
            || shareOfPeers(peer -> peer.status().head().number() >= head + 2) > 50);
  }

  public boolean isFinalityLagging() {
    return context.slot() - context.consensus.checkpoint().header().slot() > LAGGING_SLOTS;
  }

  /** Whether the head is so far from full that whatever its author had must have gone in. */
  public boolean blocksHaveRoom() {
    return sizeOfHead() < context.params.maxTransactions() * 9 / 10;
  }

  int sizeOfHead() {
    return blockSizes.getOrDefault(context.consensus.head().hash(), 0);
  }

  /** Whether this node is slow, or a third of its peers, who should have this block by now. */
  boolean isShortOfSomething(long number) {
    return isBehind()
        || areAnswersSlow()
        || shareOfPeers(peer -> peer.status().head().number() < number) >= 33;
  }

  /**
   * What an answer now takes, by the median peer, so that a few slow ones change nothing. It grows
   * with every queue on the way, whether for a core or for a link, and on either side.
   */
  public long usualAnswerMillis() {
    if (context.now() >= measuredMillis + context.params.gossipMillis() / 4) {
      measuredMillis = context.now();
      long[] times =
          context.peers().stream()
              .filter(peer -> peer.answeredAtMillis >= context.now() - context.slots(1))
              .mapToLong(peer -> peer.answerMillis)
              .sorted()
              .toArray();
      usualAnswerMillis = times.length < 3 ? 0 : times[(times.length - 1) / 2];
    }
    return usualAnswerMillis;
  }

  public boolean areAnswersSlow() {
    return usualAnswerMillis() > 2 * leastPatienceMillis();
  }

  long patienceMillis() {
    return Math.clamp(2 * usualAnswerMillis(), leastPatienceMillis(), 6 * leastPatienceMillis());
  }

  private long leastPatienceMillis() {
    return Math.clamp(context.params.gossipMillis() / 2, 200, 1000);
  }

  /** In percent of the peers that are being heard, and are not just starting out. */
  private long shareOfPeers(Predicate<Peer> counts) {
    List<Peer> heard =
        context.peers().stream()
            .filter(peer -> !peer.isQuiet() && peer.status().head().number() > 0)
            .toList();
    return 100 * heard.stream().filter(counts).count() / Math.max(1, heard.size());
  }

  private void dropFinishedImports() {
    while (!importing.isEmpty()
        && context.consensus.statusOf(importing.firstEntry().getKey()) != BlockStatus.WHOLE) {
      importing.pollFirstEntry();
    }
  }
}
