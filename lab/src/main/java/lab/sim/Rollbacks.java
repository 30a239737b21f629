package lab.sim;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import kestrel.crypto.Key;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.signing.SigningRequest;
import kestrel.signer.Signer;

/**
 * What a machine may sign again once it has been rolled back together with its mirror, so that
 * nothing shows its log to be old. The spec's README names one kind of seal, and nothing else.
 */
final class Rollbacks {
  /** S4. */
  private static final int AHEAD_SLOTS = 3;

  private static final long RIGHT_CLOCK_MILLIS = 500;

  private record Signature(SigningRequest order, long atMillis, boolean wasClockAhead) {}

  private final World world;
  private final Map<Machine, List<Signature>> signed = new HashMap<>();
  private final Map<Machine, List<Signature>> forgotten = new HashMap<>();

  Rollbacks(World world) {
    this.world = world;
  }

  void struck(Machine machine, long backupMillis) {
    machine.seeds.stream().map(Signer::keyOf).forEach(world.promises::rolledBack);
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
      if (order instanceof SigningRequest.Seal) {
        lost.forEach(earlier -> judge(earlier, order));
        boolean isAhead = process.aheadMillis() > RIGHT_CLOCK_MILLIS;
        signed
            .computeIfAbsent(process.machine, _ -> new ArrayList<>())
            .add(new Signature(order, world.agenda.now(), isAhead));
      }
    }
  }

  private void judge(Signature earlier, SigningRequest order) {
    long restoredMillis =
        world.slots(AHEAD_SLOTS + 1) + world.nearSlots() * world.params.slotMillis();
    if (earlier.order instanceof SigningRequest.Seal(Key key, UnsealedHeader lost, _)
        && order instanceof SigningRequest.Seal(_, UnsealedHeader header, _)
        && header.slot() == lost.slot()
        && earlier.wasClockAhead
        && world.agenda.now() - earlier.atMillis < restoredMillis) {
      world.count("forgotten seals of a clock that was ahead");
      world.promises.excuse(key, lost.slot(), OpenBug.OTHER_WAYS_TO_SIGN_TWICE);
    }
  }
}
