package kestrel.engine.validator;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import kestrel.crypto.Key;
import kestrel.engine.api.ShadowVote;
import kestrel.engine.forkchoice.LiveBlock;
import kestrel.engine.grandpa.VotePool;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.signing.SigningLog;
import kestrel.protocol.signing.SigningRequest;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.Vote;
import kestrel.protocol.vote.VoteKind;
import org.jspecify.annotations.Nullable;

/**
 * Applies the voting rules to keys that another node holds. What they would sign is only noted: it
 * is never held, so the rounds are moved by real votes alone, the shadowed keys' included.
 */
public final class ShadowVoter {
  private record Turn(Key key, Position position, VoteKind kind) {}

  private final VotePool votes;
  private final Map<Key, SigningLog> logs = new TreeMap<>();
  private final Map<Turn, ShadowVote> open = new LinkedHashMap<>();

  public ShadowVoter(VotePool votes) {
    this.votes = votes;
  }

  public void follow(Key key) {
    logs.put(key, SigningLog.empty(key, true));
  }

  public boolean isEmpty() {
    return logs.isEmpty();
  }

  void cast(VoteKind kind, LiveBlock target, Predicate<SigningLog> applies) {
    Position position = votes.position();
    for (Map.Entry<Key, SigningLog> entry : logs.entrySet()) {
      Key key = entry.getKey();
      SigningLog log = entry.getValue();
      if (votes.set().contains(key) && log.maySign(position, kind) && applies.test(log)) {
        BlockId would = target.header.id();
        entry.setValue(log.after(new SigningRequest.Cast(key, new Ballot(position, kind, would))));
        open.put(
            new Turn(key, position, kind),
            new ShadowVote(key, position, kind, would, heldVoteOf(key, kind)));
      }
    }
  }

  /** Proposals depend on timing alone, and passes on a restart. Neither is compared. */
  public void noteHeld(Vote vote) {
    Ballot ballot = vote.ballot();
    if (logs.containsKey(vote.voter())
        && ballot.kind() != VoteKind.PROPOSAL
        && !ballot.kind().isPass()
        && ballot.position().round() <= votes.position().round() + 1) {
      open.compute(
          new Turn(vote.voter(), ballot.position(), ballot.kind()),
          (turn, known) ->
              new ShadowVote(
                  turn.key(),
                  turn.position(),
                  turn.kind(),
                  known == null ? null : known.would(),
                  ballot.target()));
    }
  }

  /** The comparisons of rounds whose votes can no longer arrive (F2). */
  public List<ShadowVote> takeClosed() {
    if (open.isEmpty()) {
      return List.of();
    }
    Position oldestHeld = new Position(votes.position().setId(), votes.position().round() - 1);
    Predicate<ShadowVote> isClosed = vote -> oldestHeld.isAfter(vote.position());
    List<ShadowVote> closed = open.values().stream().filter(isClosed).toList();
    open.values().removeIf(isClosed);
    return closed;
  }

  private @Nullable BlockId heldVoteOf(Key key, VoteKind kind) {
    return votes.tally(votes.position().round(), kind).targets().stream()
        .filter(target -> target.has(votes.set().indexOf(key)))
        .map(target -> target.ballot().target())
        .findFirst()
        .orElse(null);
  }
}
