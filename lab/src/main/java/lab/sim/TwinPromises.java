package lab.sim;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.engine.consensus.Consensus;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.pair.SignerMessage;
import kestrel.protocol.pair.Wish;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.signing.SigningRequest;
import kestrel.protocol.vote.Beat;
import kestrel.signer.Signer;
import org.jspecify.annotations.Nullable;

/**
 * A twin that is not admitted does not begin to sign beside one that it can hear (S6.2). Whether it
 * could is judged by the wires and the machines, and not by what it heard.
 */
final class TwinPromises {
  /** On quick wires, so many hops carry a heartbeat and its answer within 2T. */
  private static final int HOPS_WITHIN_2T = 2;

  /** The most by which two right clocks differ. A heartbeat of another time is not relayed. */
  private static final long CLOCK_ERROR_MILLIS = 1000;

  private static final byte[] BEAT = "tessera/beat".getBytes(US_ASCII);

  /**
   * One life of a holder of the key.
   *
   * @param holder a single node's machine, or a pair's signer
   * @param life the node's process, or the signer's run, since each run listens anew
   */
  private record Twin(Object holder, Object life) {}

  /** A pair's nodes listen and answer each for itself. */
  private record Listener(SimulatedNode process, Twin twin) {}

  private final World world;

  /** The twins that have signed a vote or a seal, or wished for one, and by which node. */
  private final Map<Twin, SimulatedNode> signers = new LinkedHashMap<>();

  /** Those that a node could hear, for 2T after a heartbeat by which it showed its key. */
  private record Earshot(long sinceMillis, Set<Listener> reached) {}

  /** The latest, since a key listens for as long as it hears a twin. */
  private final Map<Listener, Earshot> inEarshot = new HashMap<>();

  /** Those whose last heartbeat said that the key signs nothing. */
  private final Set<SimulatedNode> stoodDown = new HashSet<>();

  private final Map<SimulatedNode, Challenge> runs = new HashMap<>();

  TwinPromises(World world) {
    this.world = world;
  }

  void ordered(SimulatedNode process, List<SigningRequest> orders) {
    if (process.machine.role != Scenario.Role.TWIN) {
      return;
    }
    for (SigningRequest order : orders) {
      if (order instanceof SigningRequest.Seal || order instanceof SigningRequest.Cast) {
        signs(process);
      } else if (order instanceof SigningRequest.SignBeat(Key key, Beat beat)) {
        noteBeat(process, key, beat.standing());
      }
    }
  }

  void toldRun(SimulatedNode process, Challenge run) {
    runs.put(process, run);
  }

  /** G8.1: for a pair's node, to wish is to sign. */
  void said(SimulatedNode process, SignerMessage message) {
    if (keyOf(process) == null) {
      return;
    }
    if (message instanceof Wish wish && !wish.isKeyless()) {
      signs(process);
    } else if (message instanceof SignerMessage.Sign(_, Key key, byte[] statement)
        && Arrays.equals(statement, 0, BEAT.length, BEAT, 0, BEAT.length)) {
      byte[] beat = Arrays.copyOfRange(statement, BEAT.length + Hash.BYTES, statement.length);
      noteBeat(process, key, ScaleReader.decode(beat, Beat::read).standing());
    }
  }

  private void noteBeat(SimulatedNode process, Key key, Beat.Standing standing) {
    if (standing == Beat.Standing.UNTRUSTED) {
      stoodDown.add(process);
      return;
    }
    stoodDown.remove(process);
    if (!signers.containsKey(twinOf(process))) {
      listen(process, key);
    }
  }

  private void signs(SimulatedNode process) {
    if (signers.containsKey(twinOf(process))) {
      return;
    }
    Key key = requireNonNull(keyOf(process));
    if (process.engine.consensus().isIncoming(key)) {
      world.count("twins that sealed before they were members");
    }
    Twin own = twinOf(process);
    for (Twin twin : signers.keySet()) {
      SimulatedNode other = requireNonNull(signers.get(twin));
      if (!twin.holder.equals(own.holder) && Objects.equals(key, keyOf(other))) {
        List<SimulatedNode> nodes = withPartner(other);
        boolean hasGivenUp = nodes.stream().allMatch(this::hasGivenUp);
        Set<Listener> earshot = earshotOf(process);
        boolean couldHear =
            nodes.stream()
                .filter(node -> hasGivenUp || !hasGivenUp(node))
                .anyMatch(node -> earshot.contains(new Listener(node, twin)));
        Promises.require(
            !couldHear || hasGivenUp || world.termPromises.hasBeenAdmitted(process, key),
            "twins that can hear each other never both sign",
            process.machine,
            "signed too");
        if (!couldHear && !world.scenario.hasOnlyTwins()) {
          world.count("twins that signed out of earshot");
          world.termPromises.noteOutOfEarshot(key);
        }
      }
    }
    signers.put(own, process);
  }

  private void listen(SimulatedNode process, Key key) {
    long sinceMillis = world.agenda.now();
    Listener listener = listenerOf(process);
    Predicate<SimulatedNode> relays = other -> wouldRelay(other, process, key);
    List<SimulatedNode> ready =
        world.machines.stream()
            .map(machine -> machine.process)
            .filter(other -> other != null && relays.test(other))
            .toList();
    process.after(
        2 * world.params.gossipMillis() - 1,
        () -> {
          Set<Listener> reached =
              reach(process, sinceMillis, other -> ready.contains(other) && relays.test(other));
          inEarshot.put(listener, new Earshot(sinceMillis, reached));
        });
  }

  /** One that has not listened at all is judged by the time in which it should have (S6.2). */
  private Set<Listener> earshotOf(SimulatedNode process) {
    if (inEarshot.get(listenerOf(process)) instanceof Earshot last) {
      Set<Listener> still = reach(process, last.sinceMillis, SimulatedNode::followsVotes);
      return last.reached.stream().filter(still::contains).collect(Collectors.toSet());
    }
    long sinceMillis = world.agenda.now() - 2 * world.params.gossipMillis();
    return reach(process, sinceMillis, SimulatedNode::followsVotes);
  }

  private Set<Listener> reach(
      SimulatedNode from, long sinceMillis, Predicate<SimulatedNode> relays) {
    Set<SimulatedNode> reached = new HashSet<>(Set.of(from));
    for (int hop = 0; hop < HOPS_WITHIN_2T; hop++) {
      reached.addAll(
          reached.stream()
              .flatMap(each -> each.reachableSince(sinceMillis).stream())
              .filter(relays)
              .toList());
    }
    return reached.stream()
        .filter(each -> hasKeysSince(from, sinceMillis) && hasKeysSince(each, sinceMillis))
        .map(this::listenerOf)
        .collect(Collectors.toSet());
  }

  /** A pair can hear and answer only while it has its signer. */
  private static boolean hasKeysSince(SimulatedNode process, long millis) {
    return process.machine.signer == null || process.machine.signer.hasServedSince(process, millis);
  }

  /** For a pair, whichever of its nodes are running now. */
  private static List<SimulatedNode> withPartner(SimulatedNode process) {
    return process.machine.signer == null
        ? List.of(process)
        : process.machine.signer.nodes.stream()
            .flatMap(machine -> Stream.ofNullable(machine.process))
            .toList();
  }

  private Listener listenerOf(SimulatedNode process) {
    return new Listener(process, twinOf(process));
  }

  private Twin twinOf(SimulatedNode process) {
    return process.machine.signer == null
        ? new Twin(process.machine, process)
        : new Twin(process.machine.signer, runs.getOrDefault(process, Challenge.NONE));
  }

  /** Null unless its key runs twice. */
  static @Nullable Key keyOf(SimulatedNode process) {
    Machine machine = process.machine;
    if (machine.signer != null && machine.signer.shape == PairPlan.Shape.TWINNED) {
      return machine.signer.keys().getFirst();
    }
    return machine.role == Scenario.Role.TWIN ? Signer.keyOf(machine.seeds.getFirst()) : null;
  }

  private static boolean wouldRelay(SimulatedNode other, SimulatedNode sender, Key key) {
    Consensus theirs = other.engine.consensus();
    long apartMillis = Math.abs(other.aheadMillis() - sender.aheadMillis());
    return other.followsVotes()
        && (theirs.checkpoint().set().contains(key) || theirs.isIncoming(key))
        && apartMillis <= CLOCK_ERROR_MILLIS;
  }

  private boolean hasGivenUp(SimulatedNode process) {
    return stoodDown.contains(process)
        || process.engine.consensus().keyStates().stream().anyMatch(state -> !state.trusted());
  }
}
