package kestrel.engine.validator;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import kestrel.crypto.Hash;
import kestrel.engine.api.EngineLimits;
import kestrel.engine.forkchoice.BlockTree;
import kestrel.engine.forkchoice.HeaderAdmission;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Header;

/** S3, step 1: which headers above F have been persisted, so that a long chain is written once. */
public final class SavedHeaders {
  /** {@code uncheckedBytes} is its size if it was waiting or dead when saved, and otherwise 0. */
  private record Saved(long number, int uncheckedBytes) {}

  private final EngineLimits limits;
  private final BlockTree tree;
  private final HeaderAdmission placement;
  private final Map<Hash, Saved> saved = new HashMap<>();

  /** Saved blocks' parents and bodies that were not held then, or have come since. */
  private final Set<BlockId> owed = new LinkedHashSet<>();

  private long uncheckedBytes;

  public SavedHeaders(EngineLimits limits, BlockTree tree, HeaderAdmission placement) {
    this.limits = limits;
    this.tree = tree;
    this.placement = placement;
  }

  /** What is unsaved of these blocks and their ancestors, lowest first. It now counts as saved. */
  List<Header> takeUnsaved(List<BlockId> named) {
    List<Header> headers = new ArrayList<>();
    List<BlockId> late = List.copyOf(owed);
    owed.clear();
    late.forEach(tip -> collect(tip, true, headers));
    named.forEach(tip -> collect(tip, false, headers));
    headers.sort(Comparator.comparingLong(Header::number));
    return List.copyOf(headers);
  }

  public void bodyArrived(Hash hash) {
    if (saved.remove(hash) instanceof Saved header) {
      uncheckedBytes -= header.uncheckedBytes();
      owed.add(new BlockId(hash, header.number()));
    }
  }

  /** The store drops what F has passed. */
  void finalized(long number) {
    saved.values().removeIf(header -> header.number() <= number);
    owed.removeIf(block -> block.number() <= number);
    uncheckedBytes = saved.values().stream().mapToLong(Saved::uncheckedBytes).sum();
  }

  private void collect(BlockId tip, boolean isOwed, List<Header> headers) {
    long finalizedNumber = tree.finalized().number();
    BlockId block = tip;
    while (block.number() > finalizedNumber && !saved.containsKey(block.hash())) {
      Header header = placement.findHeader(block.hash());
      if (header != null && header.number() <= finalizedNumber) {
        return;
      }
      if (header == null || !save(header)) {
        if (isOwed || !block.equals(tip)) {
          owed.add(block);
        }
        return;
      }
      headers.add(header);
      block = new BlockId(header.parentHash(), header.number() - 1);
    }
  }

  /**
   * A faulty member can vote for new made-up headers in every round, and each would stay on disk
   * until F passed its number. So unchecked ones have a budget, and must be within the head's
   * reach.
   */
  private boolean save(Header header) {
    int bytes = 0;
    if (tree.find(header.hash()) == null) {
      bytes = header.encode().length;
      if (header.number() > tree.head().number() + EngineLimits.HEADER_LOOKAHEAD
          || uncheckedBytes + bytes > limits.headerBytes()) {
        return false;
      }
    }
    uncheckedBytes += bytes;
    saved.put(header.hash(), new Saved(header.number(), bytes));
    return true;
  }
}
