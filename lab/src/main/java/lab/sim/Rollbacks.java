package lab.sim;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import kestrel.crypto.Key;
import kestrel.engine.consensus.Consensus;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.signing.SigningRequest;
import kestrel.protocol.vote.Ballot;

/**
 * What a machine may sign again once it has been rolled back together with its mirror, so that
 * nothing shows its log to be old. The spec's README names a vote and a seal, and no others.
 */
final class Rollbacks {
  /** S4. */
  private static final int AHEAD_SLOTS = 3;

  private static final long RIGHT_CLOCK_MILLIS = 500;

  private record Signature(SigningRequest order, long atMillis, boolean wasClockAhead) {}

  private final World world;
  private final Map<Machine, List<Signature>> signed = new HashMap<>();
  private final Map<Machine, List<Signature>> forgotten = new HashMap<>();

  /** The forgotten votes that a process could have had from a peer while it listened (S6.2). */
  private final Map<SimulatedNode, Set<SigningRequest>> withinReach = new HashMap<>();

  Rollbacks(World world) {
    this.world = world;
  }

  void struck(Machine machine, long backupMillis) {
    // What was ordered just before the backup may have been written after it.
    long sinceMillis = backupMillis - world.slots(2);
    signed.getOrDefault(machine, List.of()).stream()
        .filter(each -> each.atMillis >= sinceMillis)
        .forEach(forgotten.computeIfAbsent(machine, _ -> new ArrayList<>())::add);
  }

  void ordered(SimulatedNode process, List<SigningRequest> orders) {
    if (process.machine.role != Scenario.Role.FORGETFUL) {
      return;
    }
    List<Signature> lost = forgotten.getOrDefault(process.machine, List.of());
    for (SigningRequest order : orders) {
      if (order instanceof SigningRequest.SignBeat) {
        listen(process, lost);
      } else {
        lost.forEach(earlier -> judge(process, earlier, order));
        boolean isAhead = process.aheadMillis() > RIGHT_CLOCK_MILLIS;
        signed
            .computeIfAbsent(process.machine, _ -> new ArrayList<>())
            .add(new Signature(order, world.agenda.now(), isAhead));
      }
    }
  }

  private void judge(SimulatedNode process, Signature earlier, SigningRequest order) {
    if (earlier.order instanceof SigningRequest.Cast(Key key, Ballot lost)
        && order instanceof SigningRequest.Cast(_, Ballot ballot)
        && ballot.position().equals(lost.position())
        && ballot.kind() == lost.kind()
        && !withinReach.getOrDefault(process, Set.of()).contains(earlier.order)) {
      world.count("forgotten votes that no reachable peer held");
      world.promises.excuse(key, lost);
    }
    long nearSlots = 2 + 1000 / world.params.slotMillis();
    if (earlier.order instanceof SigningRequest.Seal(Key key, UnsealedHeader lost, _)
        && order instanceof SigningRequest.Seal(_, UnsealedHeader header, _)
        && header.slot() == lost.slot()
        && earlier.wasClockAhead
        && world.agenda.now() - earlier.atMillis < world.slots(AHEAD_SLOTS + nearSlots + 1)) {
      world.count("forgotten seals of a clock that was ahead");
      world.promises.excuse(key, lost.slot());
    }
  }

  private void listen(SimulatedNode process, List<Signature> lost) {
    long sinceMillis = world.agenda.now();
    for (Signature earlier : lost) {
      if (earlier.order instanceof SigningRequest.Cast vote) {
        List<SimulatedNode> holders = holders(process, vote, sinceMillis);
        process.after(
            2 * world.params.gossipMillis() - 1,
            () -> {
              if (holders(process, vote, sinceMillis).stream().anyMatch(holders::contains)) {
                withinReach.computeIfAbsent(process, _ -> new HashSet<>()).add(vote);
              }
            });
      }
    }
  }

  private static List<SimulatedNode> holders(
      SimulatedNode process, SigningRequest.Cast vote, long sinceMillis) {
    return process.reachableSince(sinceMillis).stream()
        .filter(peer -> holds(peer.engine.consensus(), vote))
        .toList();
  }

  private static boolean holds(Consensus consensus, SigningRequest.Cast vote) {
    return consensus.allHeldRounds().votes().stream()
        .anyMatch(held -> held.voter().equals(vote.key()) && held.ballot().equals(vote.ballot()));
  }
}
