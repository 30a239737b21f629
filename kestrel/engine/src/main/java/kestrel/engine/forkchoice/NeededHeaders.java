package kestrel.engine.forkchoice;

import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Header;
import kestrel.protocol.vote.Ballot;

/** F10: the headers that finality stands on, which no limit of this node's may keep out. */
public final class NeededHeaders {
  private final BlockTree tree;
  private final WaitingHeaders waiting;
  private final UncheckedHeaders dead;

  /** What an earlier run saved. Nobody else may have it (S3.2). */
  private final Set<BlockId> saved = new HashSet<>();

  /** What votes and justifications name, whether held or not, with the bytes that each may need. */
  private final Map<BlockId, Long> named = new LinkedHashMap<>();

  /**
   * The named and the saved, and their ancestors as far as those are waiting or dead, with the
   * bytes that are left for each and its own ancestors.
   */
  private final Map<BlockId, Long> needed = new LinkedHashMap<>();

  NeededHeaders(BlockTree tree, WaitingHeaders waiting, UncheckedHeaders dead) {
    this.tree = tree;
    this.waiting = waiting;
    this.dead = dead;
  }

  public boolean contains(BlockId block) {
    return needed.containsKey(block);
  }

  /** A block that this node has reason to trust, with all its ancestors. */
  public void add(BlockId block) {
    name(block, Long.MAX_VALUE);
  }

  /** A vote's target, with as many ancestors as a vote can reach. */
  public void addForVote(BlockId block) {
    if (tree.isWithinReach(block.number())) {
      name(block, Ballot.REACH_BYTES);
    }
  }

  /** A header that an earlier run saved. It stays until F has passed it. */
  public void addSaved(Header header) {
    saved.add(header.id());
    addChain(header.id(), Long.MAX_VALUE);
  }

  /** Forgets all but these targets of votes, and the saved. */
  public void keepOnlyForVotes(Collection<BlockId> blocks) {
    named.clear();
    blocks.forEach(this::addForVote);
    renew();
  }

  boolean isSaved(BlockId block) {
    return saved.contains(block);
  }

  Stream<BlockId> all() {
    return needed.keySet().stream();
  }

  Stream<BlockId> withinReach() {
    return all().filter(block -> tree.isWithinReach(block.number()));
  }

  /** A needed header shows which parent is needed in turn. */
  void arrived(Header header) {
    if (needed.remove(header.id()) instanceof Long bytes) {
      addChain(header.id(), bytes);
    }
  }

  void afterFinalizing() {
    saved.removeIf(block -> block.number() <= tree.finalized().number());
  }

  /** Forgets the ancestors of headers that have gone. */
  void renew() {
    needed.clear();
    named.forEach(this::addChain);
    saved.forEach(block -> needed.putIfAbsent(block, 0L));
  }

  /** Another node may have counted a vote within reach, so no budget may drop its chain. */
  UncheckedHeaders.Worth worthOf(Header header) {
    if (!contains(header.id())) {
      return UncheckedHeaders.Worth.SPARE;
    }
    return tree.isWithinReach(header.number()) || isSaved(header.id())
        ? UncheckedHeaders.Worth.PINNED
        : UncheckedHeaders.Worth.NEEDED;
  }

  private void name(BlockId block, long bytes) {
    named.merge(block, bytes, Math::max);
    addChain(block, bytes);
  }

  /** It goes by numbers too, so that a vote brings in no longer a chain than it names. */
  private void addChain(BlockId tip, long bytes) {
    BlockId block = tip;
    for (long left = bytes; left > needed.getOrDefault(block, -1L); ) {
      needed.put(block, left);
      Header waits = waiting.find(block.hash());
      Header header = waits != null ? waits : dead.find(block.hash());
      if (header == null || header.number() != block.number()) {
        return;
      }
      if (waits != null && tree.find(header.parentHash()) != null) {
        waiting.lookAgain(List.of(header));
      }
      left -= header.size();
      block = header.parentId();
    }
  }
}
