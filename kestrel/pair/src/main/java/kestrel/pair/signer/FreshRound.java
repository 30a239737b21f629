package kestrel.pair.signer;

import java.util.List;
import kestrel.crypto.Hash;
import kestrel.protocol.block.Header;
import kestrel.protocol.pair.SignerMessage.Ask;
import kestrel.protocol.pair.SignerMessage.AskBlock;
import kestrel.protocol.pair.SignerMessage.AskVotes;
import kestrel.protocol.pair.SignerMessage.Progress;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.Vote;
import kestrel.signer.FollowedSetFile.FollowedSet;
import org.jspecify.annotations.Nullable;

/**
 * Has a node that only follows show that it is past every round in which an earlier run voted (G8).
 * An honest member has precommitted a block that was made after this run began, so that round had
 * not ended by then. No clock is read, and nothing rests on the partner's word.
 */
final class FreshRound {
  /** The search for an echo, down from a block that was precommitted in this round. */
  private record Search(Position round, Hash next) {}

  private record Found(Position round, long echoSlot) {}

  private final long retryMillis;
  private @Nullable Search search;
  private @Nullable Found found;
  private long retryAtMillis;
  private boolean isBlockDue;

  FreshRound(long retryMillis) {
    this.retryMillis = retryMillis;
  }

  void forget() {
    search = null;
    found = null;
  }

  boolean isPassedBy(Progress node) {
    return found != null
        && node.position().isAfter(found.round)
        && node.finalizedSlot() >= found.echoSlot;
  }

  @Nullable Ask ask(Progress node, long nowMillis) {
    if (found != null || (!isBlockDue && nowMillis < retryAtMillis)) {
      return null;
    }
    search = isBlockDue ? search : null;
    isBlockDue = false;
    retryAtMillis = nowMillis + retryMillis;
    return search == null ? new AskVotes(node.position().setId()) : new AskBlock(search.next);
  }

  /**
   * @param set as the same node has shown it
   */
  void shown(List<Vote> votes, FollowedSet set) {
    if (search == null
        && Frontier.commonestPrecommit(votes, set.id()) instanceof Ballot named
        && votes.stream().map(Vote::ballot).filter(named::equals).count()
            > set.members().tolerated()) {
      search = new Search(named.position(), named.target().hash());
      isBlockDue = true;
    }
  }

  void shown(Header block, RunClaims drawn) {
    if (search == null || !search.next.equals(block.hash())) {
      return;
    }
    if (drawn.isAnyEchoedBy(block)) {
      found = new Found(search.round, block.slot());
    }
    isBlockDue = found == null && drawn.mayBeEchoedBelow(block);
    search = isBlockDue ? new Search(search.round, block.parentHash()) : null;
  }
}
