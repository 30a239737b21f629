package kestrel.cli;

import static java.util.Objects.requireNonNull;

import java.util.function.LongPredicate;
import kestrel.chain.Blockchain;
import kestrel.chain.ImportResult;
import kestrel.crypto.Hash;
import kestrel.execution.Verdict;
import kestrel.protocol.OperatorError;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.BlockFault;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.vote.Justification;
import kestrel.protocol.vote.ValidJustification;
import kestrel.store.Store;

/** Takes a file's blocks in order, by the rules for a peer's. It stops at the first that fails. */
record BlockFileImport(Blockchain chain, LongPredicate isTrustedAt) {
  enum Outcome {
    ADDED,
    HELD_ALREADY,
    /** The node skipped or forgot it, and cannot put a block back below F. */
    TOO_OLD
  }

  /**
   * @param place how many blocks of the file came before it
   */
  Outcome take(BlockFile.Item item, long place) {
    Store store = chain.store();
    Header header = item.block().header();
    if (header.number() <= store.finalized().number()) {
      Hash ours = store.blocks().finalizedHash(header.number());
      require(
          ours == null || ours.equals(header.hash()), header, "conflicts with a finalized block");
      boolean isHeld = header.number() == 0 || header.number() >= store.blocks().oldest();
      return isHeld ? Outcome.HELD_ALREADY : Outcome.TOO_OLD;
    }
    boolean isHeld = store.hasState(header.hash());
    add(item, place);
    return isHeld ? Outcome.HELD_ALREADY : Outcome.ADDED;
  }

  private void add(BlockFile.Item item, long place) {
    Store store = chain.store();
    Header header = item.block().header();
    require(
        isTrustedAt.test(place),
        header,
        "follows a block that is older than the lock, whose validators could forge it (F12)."
            + " Set checkpoint to a fresh one whose block is in the file, or add --allow-expired"
            + " if the file is your own");
    execute(item.block());
    Justification justification = item.justification();
    if (justification == null) {
      // F3: otherwise a later justification could carry finality past it, signed by the old set.
      require(header.announcement() == null, header, "changes the set, but has no justification");
      return;
    }
    ValidatorSet set = store.authorsAfter(store.finalized().hash());
    boolean justified =
        justification.target().equals(header.id())
            && !passesAChange(header)
            && justification.staysOnChain(header, store.genesis().hash())
            && ValidJustification.check(justification, store.blocks().setId(), set).isPresent();
    require(justified, header, "has an invalid justification (F7)");
    store.finalize(header.hash(), justification);
  }

  private void execute(Block block) {
    Header header = block.header();
    if (chain.store().hasState(header.hash())) {
      return;
    }
    switch (chain.importer().importBlock(block)) {
      case ImportResult.Orphaned _ ->
          throw failure(header, "does not follow on from this node's chain");
      case ImportResult.Refused(BlockFault fault) ->
          throw failure(header, "does not pass: " + fault.explanation());
      case ImportResult.Executed(Verdict.Rejected rejected, _) ->
          throw failure(
              header, "is rejected by rule " + rejected.rule() + ": " + rejected.detail());
      case ImportResult.Executed(Verdict.Valid _, _) -> {}
    }
  }

  /** F8: whether a change block lies strictly between F and this one. */
  private boolean passesAChange(Header header) {
    Store store = chain.store();
    for (Header at = header; at.number() > store.finalized().number() + 1; ) {
      at = requireNonNull(store.blocks().header(at.parentHash()));
      if (at.announcement() != null) {
        return true;
      }
    }
    return false;
  }

  private void require(boolean holds, Header header, String problem) {
    if (!holds) {
      throw failure(header, problem);
    }
  }

  private OperatorError failure(Header header, String problem) {
    return new OperatorError(
        "block %s %s. The import stopped with %s finalized."
            .formatted(header, problem, chain.store().finalized()));
  }
}
