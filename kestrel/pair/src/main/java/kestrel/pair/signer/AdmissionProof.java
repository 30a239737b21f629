package kestrel.pair.signer;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.pair.SignerMessage.Ask;
import kestrel.protocol.pair.SignerMessage.AskBlock;
import kestrel.protocol.pair.SignerMessage.AskVotes;
import kestrel.protocol.signing.Claim;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.Vote;
import org.jspecify.annotations.Nullable;

/**
 * Has one node prove that its keys were admitted (G8), so that nothing rests on its word. It shows
 * a quorum's precommits for a block, and that block's chain down to the keys' claims. The signer
 * then judges as a node would (S14): every other holder of such a key has stopped by that round.
 *
 * <p>If the signer has not learned the present set, it knows only that an honest member has
 * precommitted the block. That member had finalized what lies a vote's reach below it (F3).
 */
final class AdmissionProof {
  /** The round that finalized a block whose chain counts the claim, and that block's slot. */
  record Proved(Claim claim, Position round, long slot) {}

  /** The way down from a precommitted block. */
  private static final class Walk {
    final Ballot decided;

    /** The blocks up to this number are known to be final. */
    final long finalNumber;

    /** The claims that no block so far has outbid. */
    final Map<Key, Claim> claims;

    final Set<Key> counted = new HashSet<>();
    Hash next;
    long slot;

    Walk(Ballot decided, long finalNumber, Map<Key, Claim> claims) {
      this.finalNumber = finalNumber;
      this.decided = decided;
      this.claims = new HashMap<>(claims);
      this.next = decided.target().hash();
    }
  }

  private final ChainParams params;
  private final Frontier frontier;
  private final BiPredicate<Key, Claim> isAnotherProcesses;
  private final Map<Key, Proved> proved = new HashMap<>();
  private @Nullable Walk walk;
  private boolean isBlockDue;
  private long retryAtMillis;

  /** One Show is checked for each Ask, so that the node cannot keep the signer busy. */
  private final Set<Long> awaitedSets = new TreeSet<>();

  AdmissionProof(
      ChainParams params, Frontier frontier, BiPredicate<Key, Claim> isAnotherProcesses) {
    this.params = params;
    this.frontier = frontier;
    this.isAnotherProcesses = isAnotherProcesses;
  }

  @Nullable Proved of(Key key) {
    return proved.get(key);
  }

  void forget() {
    proved.clear();
    walk = null;
    awaitedSets.clear();
  }

  /** The next block of the walk. One that is not shown within U ends it, and votes begin anew. */
  List<Ask> ask(long nodesSet, long nowMillis) {
    if (walk != null && isBlockDue) {
      isBlockDue = false;
      retryAtMillis = nowMillis + params.unitMillis();
      return List.of(new AskBlock(walk.next));
    }
    if (nowMillis < retryAtMillis) {
      return List.of();
    }
    walk = null;
    awaitedSets.clear();
    awaitedSets.add(frontier.followed().id());
    awaitedSets.add(nodesSet);
    retryAtMillis = nowMillis + params.gossipMillis() / 2;
    return awaitedSets.stream().<Ask>map(AskVotes::new).toList();
  }

  /**
   * @param admitted the claims by which the node says that its keys were admitted
   */
  void shown(List<Vote> votes, Map<Key, Claim> admitted) {
    long set = votes.isEmpty() ? -1 : votes.getFirst().ballot().position().setId();
    if (awaitedSets.remove(set) && frontier.precommittedIn(set, votes) instanceof Ballot named) {
      long depth = set == frontier.followed().id() ? 0 : Ballot.REACH_BLOCKS;
      long finalNumber = named.target().number() - depth;
      if (admitted.values().stream().anyMatch(claim -> claim.base() < finalNumber)) {
        awaitedSets.clear();
        walk = new Walk(named, finalNumber, admitted);
        isBlockDue = true;
      }
    }
  }

  void shown(Header block) {
    if (!(walk instanceof Walk down) || !down.next.equals(block.hash())) {
      return;
    }
    List<Claim> echoed = Claim.candidatesIn(block, params).stream().map(Claim::of).toList();
    down.slot = Math.max(down.slot, block.slot());
    down.next = block.parentHash();
    for (Key key : List.copyOf(down.claims.keySet())) {
      read(down, key, echoed, block.number());
    }
    isBlockDue = !down.claims.isEmpty();
  }

  /** A greater claim has no lower base, so only a block above the key's base can count it. */
  private void read(Walk down, Key key, List<Claim> echoed, long number) {
    Claim claim = down.claims.getOrDefault(key, Claim.ZERO);
    if (number <= down.finalNumber && echoed.contains(claim)) {
      down.counted.add(key);
    }
    boolean isOutbid =
        echoed.stream()
            .anyMatch(other -> other.isGreaterThan(claim) && isAnotherProcesses.test(key, other));
    if (isOutbid || number <= claim.base() + 1) {
      down.claims.remove(key);
      if (!isOutbid && down.counted.contains(key)) {
        proved.put(key, new Proved(claim, down.decided.position(), down.slot));
      }
    }
  }
}
