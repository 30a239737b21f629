package kestrel.engine.consensus;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import kestrel.crypto.Key;
import kestrel.engine.api.BlockStatus;
import kestrel.engine.forkchoice.BlockTree;
import kestrel.engine.forkchoice.Expiry;
import kestrel.engine.forkchoice.LiveBlock;
import kestrel.engine.grandpa.Tally;
import kestrel.engine.grandpa.VotePool;
import kestrel.engine.validator.KeyState;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.vote.Checkpoint;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.VoteKind;

/**
 * What consensus held at one moment. It is immutable, so any thread may read it.
 *
 * @param signing false once a write has failed (S3), or the node has diverged
 * @param tallies the prevotes and precommits of round r
 * @param restsOnRejected whether that round's ghost, or the last one's estimate, is rejected
 * @param tips the live blocks that have no child, best first
 * @param beating the members whose heartbeats are current, which is rare outside a stall (S7)
 * @param slot the current one, which is negative before genesis
 * @param ledMillis how far the chain clock is ahead of the local clock, or 0 (B1.2)
 * @param satOutMillis how far the wall clock has moved in a step that is being sat out, or 0 (B1.1)
 */
public record ConsensusStatus(
    Header head,
    Checkpoint finalized,
    Position position,
    boolean caughtUp,
    Expiry.Standing expiry,
    boolean diverged,
    boolean signing,
    List<KeyState> keys,
    List<RoundTally> tallies,
    boolean restsOnRejected,
    List<Tip> tips,
    List<Key> beating,
    long slot,
    long ledMillis,
    long satOutMillis) {

  /** F12. */
  public boolean expired() {
    return expiry != Expiry.Standing.TRUSTED;
  }

  /** Who voted for what, most votes first, and who has not voted. */
  public record RoundTally(VoteKind kind, List<Backing> targets, List<Key> missing) {
    static RoundTally of(VotePool votes, VoteKind kind) {
      Tally tally = votes.tally(votes.position().round(), kind);
      Tally passes = votes.tally(votes.position().round(), kind.passed());
      ValidatorSet set = votes.set();
      return new RoundTally(
          kind,
          Stream.concat(tally.targets().stream(), passes.targets().stream())
              .map(target ->
                  new Backing(
                      target.ballot().target(),
                      target.members().stream().mapToObj(set::member).toList()))
              .sorted(Comparator.comparingInt(Backing::members).reversed())
              .toList(),
          set.members().stream()
              .filter(
                  key -> !tally.hasVoted(set.indexOf(key)) && !passes.hasVoted(set.indexOf(key)))
              .toList());
    }
  }

  public record Backing(BlockId target, List<Key> voters) {
    public int members() {
      return voters.size();
    }
  }

  /** {@code rejected} if the block, or an ancestor of it, is. */
  public record Tip(Header header, BlockStatus status, boolean rejected) {
    static List<Tip> allOf(BlockTree tree) {
      return tree.blocks().stream()
          .filter(block -> block.children.isEmpty() && !block.isFinalized())
          .sorted(LiveBlock.BEST_FIRST)
          .map(block -> new Tip(block.header, block.status, block.rejected != null))
          .toList();
    }
  }
}
