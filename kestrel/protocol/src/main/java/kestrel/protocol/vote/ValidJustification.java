package kestrel.protocol.vote;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.ValidatorSet;

/** A justification that has passed F7 for one set. Checking is slow, and any thread may do it. */
public final class ValidJustification {
  private final Justification justification;
  private final long setId;

  private ValidJustification(Justification justification, long setId) {
    this.justification = justification;
    this.setId = setId;
  }

  /** F7. */
  public static Optional<ValidJustification> check(
      Justification justification, long setId, ValidatorSet set) {
    Position position = new Position(setId, justification.round());
    List<Justification.Precommit> all = justification.precommits();
    return check(justification, setId, set, _ -> true)
        .filter(
            _ -> GoodSignatures.count(all, each -> each.toVote(position).signed()) == all.size());
  }

  /** F7, for a caller that has its own way to tell a good signature. */
  public static Optional<ValidJustification> check(
      Justification justification, long setId, ValidatorSet set, Predicate<Vote> isValidlySigned) {
    Position position = new Position(setId, justification.round());
    boolean valid =
        hasQuorum(justification, set)
            && !justification.isMalformed()
            && isWithinReach(justification.ancestry())
            && leadsToTarget(justification)
            && justification.precommits().stream()
                .allMatch(precommit -> isValidlySigned.test(precommit.toVote(position)));
    return valid ? Optional.of(new ValidJustification(justification, setId)) : Optional.empty();
  }

  public Justification justification() {
    return justification;
  }

  public long setId() {
    return setId;
  }

  /** Whether it names t members of the set and nobody else, whatever the signatures. */
  public static boolean hasQuorum(Justification justification, ValidatorSet set) {
    Set<Key> voters = new HashSet<>();
    for (Justification.Precommit precommit : justification.precommits()) {
      if (!set.contains(precommit.voter()) || !voters.add(precommit.voter())) {
        return false;
      }
    }
    return voters.size() >= set.threshold();
  }

  private static boolean isWithinReach(List<Header> ancestry) {
    return Ballot.isWithinReach(ancestry.size(), ancestry.stream().mapToLong(Header::size).sum());
  }

  /** Each header is taken out as it is walked, so what is left over was not needed. */
  private static boolean leadsToTarget(Justification justification) {
    Map<Hash, Header> unused = new HashMap<>();
    for (Header header : justification.ancestry()) {
      if (unused.put(header.hash(), header) != null) {
        return false;
      }
    }
    if (unused.containsKey(justification.target().hash())) {
      return false;
    }
    Set<BlockId> reached = new HashSet<>(List.of(justification.target()));
    for (Justification.Precommit precommit : justification.precommits()) {
      BlockId block = precommit.target();
      while (reached.add(block)) {
        Header header = unused.remove(block.hash());
        if (header == null || header.number() != block.number()) {
          return false;
        }
        block = new BlockId(header.parentHash(), block.number() - 1);
      }
    }
    return unused.isEmpty();
  }
}
