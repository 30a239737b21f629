package kestrel.engine.consensus;

import java.util.List;
import kestrel.crypto.Hash;
import kestrel.engine.api.BlockStatus;
import kestrel.engine.forkchoice.Expiry;
import kestrel.engine.grandpa.TargetVotes;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Header;
import kestrel.protocol.vote.Checkpoint;
import org.jspecify.annotations.Nullable;

/** What sync may ask of consensus: the blocks that it has, and those that it lacks. */
public interface SyncView {
  Header head();

  Checkpoint checkpoint();

  Header bestMarked();

  boolean isDiverged();

  Expiry.Standing standing();

  @Nullable Header findHeader(Hash hash);

  BlockStatus statusOf(Hash hash);

  @Nullable Header headChainAt(long number);

  boolean areChildrenInCurrentSet(Hash hash);

  boolean isBacked(Hash hash);

  boolean isRecent(Header header);

  List<BlockId> missingHeaders();

  /** Of every round. */
  List<TargetVotes> heldVotes();

  boolean needs(BlockId block);

  @Nullable Hash soughtBelowCheckpoint();

  List<Header> missingBodies(long highest);

  boolean wantsBody(Hash hash);
}
