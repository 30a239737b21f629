package lab.sim;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import kestrel.crypto.Key;
import kestrel.engine.consensus.Consensus;
import kestrel.engine.validator.KeyState;
import kestrel.engine.validator.Tenure;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.pair.ClaimMessage;
import kestrel.protocol.pair.SignerMessage;
import kestrel.protocol.pair.Wish;
import kestrel.protocol.signing.Claim;
import kestrel.protocol.signing.SigningRequest;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Beat;
import kestrel.signer.Signer;
import org.jspecify.annotations.Nullable;

/**
 * Two admitted processes never vote in one round, nor seal on one parent. That leaves twins only
 * the ways to sign twice of two open bugs, which are counted under their names.
 *
 * <p>A pair's process is its signer, and its nodes are judged by their wishes, signed or not.
 */
final class TermPromises {
  /**
   * @param hadResumed whether the key was voting already, and so waited for no other's lease
   */
  private record Admission(Claim term, boolean hadResumed) {}

  /**
   * @param admission null if the process went by its log's word
   * @param isBackedByLiar whether it held a traitor's heartbeat that can have kept up its lease
   *     (S4)
   */
  private record Act(Object process, @Nullable Admission admission, boolean isBackedByLiar) {}

  /** A machine or signer was admitted by that claim, with F at that number. */
  private record Tenancy(Object holder, Claim term, long finalized) {}

  private record KeyOn(SimulatedNode node, Key key) {}

  /** A position, a parent or a slot. */
  private record Place(Key key, Object where) {}

  private final World world;
  private final Map<KeyOn, Admission> admissions = new HashMap<>();
  private final Set<KeyOn> resumed = new HashSet<>();
  private final Map<Place, List<Act>> acts = new HashMap<>();
  private final Map<Key, Object> lastAdmitted = new HashMap<>();
  private final Map<Key, Tenancy> greatest = new HashMap<>();

  /** Those that had finalized another holder's admission before their last event. */
  private final Set<KeyOn> replaced = new HashSet<>();

  private final Set<Place> singleNodesVotes = new HashSet<>();
  private final Set<Key> copied = new HashSet<>();
  private final Set<Key> outOfEarshot = new HashSet<>();
  private long admittedMillis = Long.MIN_VALUE;

  TermPromises(World world) {
    this.world = world;
  }

  boolean hasBeenAdmitted(SimulatedNode node, Key key) {
    return admissions.containsKey(new KeyOn(node, key));
  }

  boolean hasAdmittedSince(long millis) {
    return admittedMillis >= millis;
  }

  /** S12: an admission in a block that is given up replaces nobody. */
  void giveUpAbove(long number) {
    greatest.values().removeIf(tenancy -> tenancy.finalized > number);
  }

  /** One holder now has a copy of the other's log, and so its term. */
  void noteCopied(Key key) {
    copied.add(key);
  }

  boolean hasSingleNodeCast(Key key, Ballot ballot) {
    return singleNodesVotes.contains(new Place(key, ballot));
  }

  /** Listening (S6.2) could not keep this key's twins apart. */
  void noteOutOfEarshot(Key key) {
    outOfEarshot.add(key);
  }

  /**
   * Comes before each event, since a key may resume and be admitted with nothing signed between.
   */
  void look(SimulatedNode node) {
    if (TwinPromises.keyOf(node) instanceof Key key
        && stateOf(node, key) instanceof KeyState state) {
      if (!state.voting()) {
        resumed.remove(new KeyOn(node, key));
      } else if (state.tenure() != Tenure.ADMITTED) {
        if (resumed.add(new KeyOn(node, key)) && !copied.contains(key)) {
          Promises.require(
              !replaced.contains(new KeyOn(node, key)),
              "a log never resumes on a chain that has replaced it",
              node.machine,
              key);
        }
      }
      if (greatest.get(key) instanceof Tenancy last
          && !last.holder.equals(holderOf(node))
          && finalizedOn(node) >= last.finalized) {
        replaced.add(new KeyOn(node, key));
      } else {
        replaced.remove(new KeyOn(node, key));
      }
    }
  }

  void ordered(SimulatedNode node, List<SigningRequest> orders) {
    for (SigningRequest order : orders) {
      switch (order) {
        case SigningRequest.BeginTerm(Key key, Claim term) -> admitted(node, node, key, term);
        case SigningRequest.LowerTerm _ ->
            Promises.require(
                world.hasGivenUp,
                "a term falls only if its block was given up",
                node.machine,
                order);
        case SigningRequest.Cast(Key key, Ballot ballot) -> voted(node, node, key, ballot);
        case SigningRequest.Seal(Key key, UnsealedHeader header, _) ->
            sealed(node, node, key, header);
        default -> {}
      }
    }
  }

  void said(SimulatedNode node, Object signer, SignerMessage message) {
    switch (message) {
      case ClaimMessage.Start start when !start.equals(ClaimMessage.Start.OFFER) ->
          admissions.keySet().removeIf(each -> each.node.equals(node));
      case ClaimMessage.Admitted(Key key, Claim term) -> admitted(node, signer, key, term);
      case Wish.ToVote(Ballot ballot, List<Key> keys) ->
          keys.forEach(key -> voted(node, signer, key, ballot));
      case Wish.ToSeal(Key key, Block draft) ->
          sealed(node, signer, key, draft.header().unsealed());
      default -> {}
    }
  }

  private void admitted(SimulatedNode node, Object process, Key key, Claim term) {
    KeyOn own = new KeyOn(node, key);
    admissions.put(own, new Admission(term, resumed.remove(own)));
    admittedMillis = world.agenda.now();
    world.count("admissions");
    Object holder = holderOf(node);
    greatest.merge(
        key,
        new Tenancy(holder, term, finalizedOn(node)),
        (old, next) -> next.term.isGreaterThan(old.term) ? next : old);
    Object last = lastAdmitted.put(key, holder);
    if (last != null && !last.equals(holder)) {
      world.count(node.equals(process) ? "takeovers by a single node" : "takeovers by a pair");
    }
  }

  /** The key may have fallen silent since the rule fired, but it cannot also have resumed. */
  private void voted(SimulatedNode node, Object process, Key key, Ballot ballot) {
    KeyOn own = new KeyOn(node, key);
    if (stateOf(node, key) instanceof KeyState state
        && state.voting()
        && state.tenure() != Tenure.ADMITTED) {
      admissions.remove(own);
    }
    if (node.machine.role == Scenario.Role.TWIN) {
      singleNodesVotes.add(new Place(key, ballot));
    }
    Act act = new Act(process, admissions.get(own), false);
    for (Act other : rivalsOf(act, new Place(key, ballot.position()))) {
      Promises.require(
          act.admission == null || other.admission == null,
          "two admitted processes never vote in one round",
          node.machine,
          ballot);
      if (outOfEarshot.contains(key)) {
        world.promises.excuse(key, ballot.position(), OpenBug.TWIN_HEARD_TOO_LATE);
      }
    }
  }

  private void sealed(SimulatedNode node, Object process, Key key, UnsealedHeader header) {
    boolean isAdmitted =
        stateOf(node, key) instanceof KeyState state && state.tenure() == Tenure.ADMITTED;
    Act act =
        new Act(
            process,
            isAdmitted ? admissions.get(new KeyOn(node, key)) : null,
            isBackedByLiar(node));
    for (Act other : rivalsOf(act, new Place(key, header.parentHash()))) {
      Promises.require(
          act.admission == null || other.admission == null,
          "two admitted processes never seal on one parent",
          node.machine,
          header);
    }
    for (Act other : rivalsOf(act, new Place(key, header.slot()))) {
      if (outOfEarshot.contains(key) && bugOf(act, other) instanceof OpenBug bug) {
        world.count("twins' drafts for one slot");
        world.promises.excuse(key, header.slot(), bug);
      }
    }
  }

  private static @Nullable OpenBug bugOf(Act one, Act other) {
    if (one.admission == null || other.admission == null) {
      return OpenBug.TWIN_HEARD_TOO_LATE;
    }
    boolean isOneLater = one.admission.term.isGreaterThan(other.admission.term);
    if ((isOneLater ? one.admission : other.admission).hadResumed) {
      return OpenBug.TWIN_HEARD_TOO_LATE;
    }
    Act replaced = isOneLater ? other : one;
    return replaced.isBackedByLiar ? OpenBug.FAILOVER : null;
  }

  private boolean isBackedByLiar(SimulatedNode node) {
    Consensus consensus = node.engine.consensus();
    List<Key> liars =
        world.machinesOf(Scenario.Role.TRAITOR).stream()
            .map(machine -> Signer.keyOf(machine.seeds.getFirst()))
            .toList();
    return consensus.heldHeartbeats().stream()
        .anyMatch(held ->
            liars.contains(held.member())
                && held.beat().standing() != Beat.Standing.UNTRUSTED
                && held.beat().position().equals(consensus.position()));
  }

  /** Records the act, and gives those of other processes in its place. */
  private List<Act> rivalsOf(Act act, Place place) {
    List<Act> all = acts.computeIfAbsent(place, _ -> new ArrayList<>(1));
    if (!all.contains(act)) {
      all.add(act);
    }
    return all.stream().filter(other -> !other.process.equals(act.process)).toList();
  }

  private static @Nullable KeyState stateOf(SimulatedNode node, Key key) {
    return node.engine.consensus().keyStates().stream()
        .filter(state -> state.key().equals(key))
        .findAny()
        .orElse(null);
  }

  private static Object holderOf(SimulatedNode node) {
    return node.machine.signer == null ? node.machine : node.machine.signer;
  }

  private static long finalizedOn(SimulatedNode node) {
    return node.machine.chain.checkpoint().header().number();
  }
}
