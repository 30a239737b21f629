package lab.sim;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import kestrel.crypto.Key;
import kestrel.engine.api.BlockStatus;
import kestrel.engine.api.Effect;
import kestrel.engine.consensus.Consensus;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.signing.SavedRounds;
import kestrel.protocol.signing.SigningLog;
import kestrel.protocol.signing.SigningRequest;
import kestrel.protocol.signing.SigningResult;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Checkpoint;
import kestrel.protocol.vote.Equivocation;
import kestrel.protocol.vote.Justification;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.Vote;
import kestrel.protocol.vote.VoteKind;
import kestrel.protocol.wire.Lane;
import kestrel.signer.Signer;
import org.jspecify.annotations.Nullable;

/** Watches all that happens, and throws a {@link Violation} when a promise is broken. */
final class Promises {
  private record Turn(Key key, Position position, VoteKind kind) {
    static Turn of(Vote vote) {
      return new Turn(vote.voter(), vote.ballot().position(), vote.ballot().kind().stage());
    }
  }

  private record Slot(Key key, long slot) {}

  private record Round(Key key, Position position) {}

  /** What a machine has let out, which its disks must remember. */
  private static final class Record {
    final List<Vote> votes = new ArrayList<>();
    final List<Slot> slots = new ArrayList<>();
    long told;
    long answered;
  }

  private final List<Header> chain = new ArrayList<>();
  private final Map<Long, ValidatorSet> sets = new HashMap<>();
  private final Map<Turn, Ballot> votes = new HashMap<>();
  private final Map<Slot, UnsealedHeader> seals = new HashMap<>();
  private final Map<Machine, Record> records = new HashMap<>();
  private final NavigableSet<Long> forgottenSlots = new TreeSet<>();
  private final Set<Slot> forgottenSeals = new HashSet<>();
  private final Map<Slot, OpenBug> excusedSeals = new HashMap<>();
  private final Set<Slot> resealed = new HashSet<>();
  private final Set<Key> rolledBack = new HashSet<>();
  private final Set<Key> withStandby = new HashSet<>();
  private final Map<Object, Map<Turn, Ballot>> votesByHolder = new HashMap<>();
  private final Map<Round, OpenBug> excusedRounds = new HashMap<>();
  private final List<OpenBug> shown = new ArrayList<>();
  private final Set<Key> excused = new HashSet<>();

  Promises(Header genesis) {
    Checkpoint first = Checkpoint.genesis(genesis);
    chain.add(genesis);
    sets.put(first.setId(), first.set());
  }

  /** The longest chain that anyone has finalized. */
  List<Header> chain() {
    return chain;
  }

  /** S12: the operators have agreed that those blocks are final no longer. */
  void giveUpAbove(long number) {
    chain.subList((int) number + 1, chain.size()).clear();
    for (Record record : records.values()) {
      record.told = Math.min(record.told, number);
      record.answered = Math.min(record.answered, number);
    }
  }

  /** Null until somebody has finalized the block that announced it. */
  @Nullable ValidatorSet set(long setId) {
    return sets.get(setId);
  }

  long setIdThatFinalizes(long number) {
    return Checkpoint.genesis(chain.getFirst()).setId()
        + chain.stream().limit(number).skip(1).filter(each -> each.announcement() != null).count();
  }

  /** The spec promises nothing of this machine's key. */
  void excuse(Machine machine) {
    machine.seeds.forEach(seed -> excused.add(Signer.keyOf(seed)));
  }

  void excuse(Key key) {
    excused.add(key);
  }

  /** Each slot that a lost log of this machine had sealed may be sealed once more. */
  void excuseForgottenSeals(Machine machine) {
    List<Key> keys = machine.seeds.stream().map(Signer::keyOf).toList();
    forgottenSeals.stream()
        .filter(seal -> keys.contains(seal.key()))
        .forEach(seal -> excusedSeals.put(seal, OpenBug.LOST_LOG_TIME_GOES_BACK));
  }

  /** Its log and mirror are both old, so it may pass where it has forgotten a vote (S8.1). */
  void rolledBack(Key key) {
    rolledBack.add(key);
  }

  /** One of its two processes may pass where the other has voted, which is no offence (S8.1). */
  void hasStandby(Key key) {
    withStandby.add(key);
  }

  /** If the key seals that slot once more, it is by that bug. */
  void excuse(Key key, long forgottenSlot, OpenBug bug) {
    excusedSeals.put(new Slot(key, forgottenSlot), bug);
  }

  /** If the key votes twice there, it is by that bug. */
  void excuse(Key key, Position position, OpenBug bug) {
    excusedRounds.put(new Round(key, position), bug);
  }

  /** The cause of each second signature of an honest key. */
  List<OpenBug> openBugsShown() {
    return shown;
  }

  void started(Machine machine, List<SigningLog> logs) {
    Record record = recordOf(machine);
    if (machine.hasLostChain) {
      record.told = 0;
    }
    if (machine.hasLostLog) {
      record.slots.forEach(sealed -> forgottenSlots.add(sealed.slot()));
      forgottenSeals.addAll(record.slots);
      record.votes.clear();
      record.slots.clear();
    }
    machine.hasLostChain = false;
    machine.hasLostLog = false;
    long number = machine.chain.checkpoint().header().number();
    require(number >= record.told, "finalized height never falls", machine, "restarted lower");
    for (SigningLog log : logs) {
      for (Slot sealed : record.slots) {
        boolean isBarred = !log.maySeal(sealed.slot());
        require(
            isBarred || !sealed.key().equals(log.key()),
            "durable before sent",
            machine,
            "forgot a seal");
      }
      for (Vote vote : record.votes) {
        Ballot ballot = vote.ballot();
        boolean isBarred = !log.maySign(ballot.position(), ballot.kind());
        require(
            isBarred || !vote.voter().equals(log.key()), "durable before sent", machine, ballot);
      }
    }
  }

  void signed(Machine machine, List<SigningRequest> orders, SigningResult signatures) {
    Record record = recordOf(machine);
    SavedRounds saved = machine.rounds().rounds();
    for (Vote vote : signatures.cast()) {
      Ballot ballot = vote.ballot();

      boolean isSaved = saved != null && !ballot.position().isAfter(saved.position());
      require(
          isSaved && machine.rounds().covers(ballot.target()),
          "durable before sent",
          machine,
          ballot);
      record.votes.add(vote);
      voted(machine, vote);
    }
    for (SigningRequest order : orders) {
      if (order instanceof SigningRequest.Trust(_, Position floor, _)) {
        boolean isPast = saved != null && saved.position().isAfter(floor);
        require(isPast, "a key is barred only from rounds that are over", machine, order);
      }
      if (order instanceof SigningRequest.Seal(Key author, UnsealedHeader header, _)) {
        record.slots.add(new Slot(author, header.slot()));
        sealed(machine, author, header);
      }
    }
  }

  void voted(Object who, Vote vote) {
    Ballot ballot = vote.ballot();
    Map<Turn, Ballot> earlier = votes;
    if (withStandby.contains(vote.voter())) {
      Map<Turn, Ballot> own = votesByHolder.computeIfAbsent(who, _ -> new HashMap<>());
      requireOnly(own, who, vote);
      earlier = ballot.kind().isPass() ? own : votes;
    }
    requireOnly(earlier, who, vote);
  }

  private void requireOnly(Map<Turn, Ballot> earlier, Object who, Vote vote) {
    Ballot ballot = vote.ballot();
    Ballot first = earlier.computeIfAbsent(Turn.of(vote), _ -> ballot);
    boolean mayPass = ballot.kind().isPass() && rolledBack.contains(vote.voter());
    boolean isOnly = first.target().equals(ballot.target());
    if (!isOnly && !mayPass && !excused.contains(vote.voter())) {
      blame(
          excusedRounds.get(new Round(vote.voter(), ballot.position())),
          "no double vote",
          who,
          ballot);
    }
  }

  void sealed(Object who, Key author, UnsealedHeader header) {
    Slot slot = new Slot(author, header.slot());
    UnsealedHeader earlier = seals.put(slot, header);
    if (earlier != null && !earlier.equals(header)) {
      if (!excused.contains(author)) {
        blame(excusedSeals.remove(slot), "no double block", who, header);
      }
      resealed.add(slot);
    }
  }

  private void blame(@Nullable OpenBug bug, String promise, Object who, Object what) {
    require(bug != null, promise, who, what);
    shown.add(requireNonNull(bug));
  }

  /**
   * S3, step 1: all that the node holds of the saved votes' targets is, or now becomes, durable.
   */
  void persisting(Machine machine, Effect.Persist persist, Consensus consensus) {
    for (Vote vote : persist.rounds().votes()) {
      BlockId target = vote.ballot().target();
      Header held = consensus.findHeader(target.hash());
      if (held != null
          && held.id().equals(target)
          && consensus.statusOf(target.hash()) == BlockStatus.VALID
          && isVotable(held, persist.rounds().finalizedNumber(), consensus)) {
        // The chain's disk lets go of a lost fork's bodies before the engine hears that it has.
        long finalized =
            Math.max(
                persist.rounds().finalizedNumber(), machine.chain.checkpoint().header().number());
        boolean isKept =
            target.number() <= finalized
                || machine.rounds().covers(target)
                || persist.headers().contains(held);
        require(isKept, "durable before sent", machine, vote);
      }
    }
  }

  /** F3, worked out apart from the engine. A vote for any other block has had no effect. */
  private static boolean isVotable(Header target, long finalizedNumber, Consensus consensus) {
    long bytes = 0;
    for (Header at = target;
        at != null && at.number() > finalizedNumber;
        at = consensus.findHeader(at.parentHash())) {
      bytes += at.size();
      if (!at.equals(target) && at.announcement() != null) {
        return false;
      }
    }
    return target.number() <= finalizedNumber + Ballot.REACH_BLOCKS && bytes <= Ballot.REACH_BYTES;
  }

  void finalized(Machine machine, Effect.Finalize finalize) {
    for (Header header : finalize.chain()) {
      if (header.number() == chain.size()) {
        require(header.parentHash().equals(chain.getLast().hash()), "one chain", machine, header);
        chain.add(header);
      }
      require(header.equals(chain.get((int) header.number())), "one chain", machine, header);
      require(
          !(machine.hasBug && Rules.isContested(header)),
          "divergence stops the node",
          machine,
          header);
    }
    List<Header> passed = finalize.chain().subList(0, finalize.chain().size() - 1);
    boolean isJustified =
        finalize.justification().target().equals(finalize.checkpoint().header().id())
            && passed.stream().allMatch(header -> header.announcement() == null)
            && hasQuorum(finalize.justification(), finalize.signedBySetId());
    require(isJustified, "real finality", machine, finalize.checkpoint().header());
    require(
        finalize.justification().ancestry().isEmpty()
            || finalize.justification().encode().length < Lane.BULK.maxMessageBytes(),
        "a justification can be served",
        machine,
        finalize.checkpoint().header());
    sets.put(finalize.checkpoint().setId(), finalize.checkpoint().set());
  }

  /** F11: a Status tells of finality. */
  void told(Machine machine, BlockId finalized) {
    Record record = recordOf(machine);
    record.told = Math.max(record.told, finalized.number());
    long durable = machine.chain.checkpoint().header().number();
    require(finalized.number() <= durable, "finalized height never falls", machine, "told early");
  }

  /** S9: once it answers clients, its finalized height is at least any that it ever gave them. */
  void stands(Machine machine, Consensus consensus) {
    if (consensus.isCaughtUp()) {
      Record record = recordOf(machine);
      long number = consensus.checkpoint().header().number();
      require(number >= record.answered, "finalized height never falls", machine, "answered lower");
      record.answered = number;
    }
  }

  void diverged(Machine machine, Effect.Diverged diverged) {
    Body body = machine.chain.body(diverged.rejected().hash());
    boolean isRefused =
        machine.quirk == Quirk.WRONG_ROOTS
            || (machine.quirk == Quirk.REFUSES && body != null && Quirk.hasMarked(body));
    boolean hasCause =
        (isRefused || (machine.hasBug && Rules.isContested(diverged.rejected())))
            && hasQuorum(diverged.justification(), diverged.signedBySetId());
    require(hasCause, "no false halt", machine, diverged.rejected());
  }

  /** All simulated nodes decode blocks and check headers alike. */
  void diverged(Machine machine, Header unexecuted) {
    require(false, "no false halt", machine, unexecuted);
  }

  void afterDiverging(Machine machine, Effect effect) {
    boolean goesOn =
        effect instanceof Effect.Sign
            || effect instanceof Effect.Finalize
            || effect instanceof Effect.Execute;
    require(!goesOn, "divergence stops the node", machine, effect);
  }

  void contested(Machine machine) {
    require(
        machine.role == Scenario.Role.TWIN,
        "only a key in two places is contested",
        machine,
        "gave up");
  }

  /** The slots that were sealed by a key which then lost its log. */
  NavigableSet<Long> forgottenSlots() {
    return forgottenSlots;
  }

  int countSealsOf(Machine machine) {
    return recordOf(machine).slots.size();
  }

  List<Vote> castBy(Machine machine) {
    return recordOf(machine).votes;
  }

  /** A traitor seals its blocks by hand. */
  boolean wasSealedByAnEngine(UnsealedHeader block) {
    return seals.containsValue(block);
  }

  /** Every block that a signer has sealed so far. */
  Set<UnsealedHeader> sealed() {
    return Set.copyOf(seals.values());
  }

  void accused(Equivocation evidence) {
    boolean isExcused =
        switch (evidence) {
          case Equivocation.DoubleVote twice -> isExcused(twice.first());
          case Equivocation.DoubleBlock twice ->
              excused.contains(twice.offender())
                  || resealed.contains(new Slot(twice.offender(), twice.first().slot()));
        };
    require(isExcused, "no double vote", "evidence", evidence);
  }

  private boolean isExcused(Vote vote) {
    return excused.contains(vote.voter())
        || excusedRounds.containsKey(new Round(vote.voter(), vote.ballot().position()));
  }

  /** Counted here too, so that a wrong threshold cannot vouch for itself. */
  private boolean hasQuorum(Justification justification, long setId) {
    ValidatorSet set = requireNonNull(sets.get(setId));
    Position position = new Position(setId, justification.round());
    long signers =
        justification.precommits().stream()
            .filter(each -> set.contains(each.voter()) && each.toVote(position).isValidlySigned())
            .map(Justification.Precommit::voter)
            .distinct()
            .count();
    return 3 * signers > 2L * set.size();
  }

  private Record recordOf(Machine machine) {
    return records.computeIfAbsent(machine, _ -> new Record());
  }

  static void require(boolean kept, String promise, Object who, Object what) {
    if (!kept) {
      throw new Violation(promise, who + ": " + Brief.of(what));
    }
  }
}
