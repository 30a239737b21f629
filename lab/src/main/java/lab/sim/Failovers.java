package lab.sim;

import java.util.List;
import kestrel.crypto.Key;
import kestrel.files.MemoryDisk;
import kestrel.signer.Signer;
import lab.Dice;

/**
 * An operator moves a key between its two holders, again and again. One is cut off, frozen or
 * stopped, and the other starts on an empty machine, on a copy of the first, or as it was.
 */
final class Failovers {
  private final World world;
  private final Faults faults;
  private final Dice dice;

  Failovers(World world, Faults faults) {
    this.world = world;
    this.faults = faults;
    this.dice = world.dice;
  }

  void begin() {
    for (Machine twin : world.machinesOf(Scenario.Role.TWIN)) {
      // A key's machines are made in a row, and the single node that shares it comes last.
      Machine before = twin.index == 0 ? twin : world.machines.get(twin.index - 1);
      List<byte[]> seeds = before.signer == null ? before.seeds : before.signer.seeds;
      if (!before.equals(twin) && seeds.equals(twin.seeds)) {
        Key key = Signer.keyOf(seeds.getFirst());
        world.promises.hasStandby(key);
        boolean isTwinFirst = dice.percent(50);
        holdBack(isTwinFirst ? before : twin);
        later(key, isTwinFirst ? twin : before, isTwinFirst ? before : twin);
      }
    }
  }

  /** It is first started by a failover, or else by healing. */
  private void holdBack(Machine standby) {
    if (standby.signer == null) {
      standby.isOnStandby = true;
    } else {
      standby.signer.isOnStandby = true;
    }
  }

  private void later(Key key, Machine from, Machine to) {
    faults.later(
        dice.between(world.slots(1), world.slots(dice.oneOf(8, 16, 32))),
        () -> {
          strike(from);
          start(key, to, from);
          if (dice.percent(25)) {
            upset(to);
          }
          later(key, to, from);
        });
  }

  private void strike(Machine holder) {
    long millis = dice.between(1, world.slots(dice.oneOf(4, 12, 24, 48)));
    List<Machine> nodes = holder.signer == null ? List.of(holder) : holder.signer.nodes;
    switch (dice.nextInt(4)) {
      case 0 -> freeze(holder, millis);
      case 1 -> nodes.forEach(node -> faults.crash(node, millis));
      case 2 -> {
        if (holder.signer instanceof SimulatedSigner signer) {
          world.note(signer, "signers with no keys");
          signer.restart(false);
          faults.later(millis, () -> signer.restart(true));
        } else {
          isolate(nodes, millis);
        }
      }
      default -> isolate(nodes, millis);
    }
  }

  private void isolate(List<Machine> nodes, long millis) {
    world.wires.isolateOnly(nodes);
    faults.later(millis, world.wires::mend);
  }

  /** The standby restarts about when it claims the key. Of a pair, one node misses the takeover. */
  private void upset(Machine standby) {
    if (standby.signer instanceof SimulatedSigner signer) {
      world.note(signer, "takeovers with one node down");
      faults.crash(dice.oneOf(signer.nodes), world.slots(dice.oneOf(8, 24)));
    } else {
      world.note(standby, "standbys that restart");
      faults.later(
          dice.between(world.slots(2), world.slots(6)),
          () -> faults.crash(standby, faults.outageMillis()));
    }
  }

  /** A pair's nodes follow the chain meanwhile, and one may restart and forget what it has read. */
  private void freeze(Machine holder, long millis) {
    if (holder.signer instanceof SimulatedSigner signer) {
      signer.setPaused(true);
      faults.later(millis, () -> signer.setPaused(false));
      faults.later(dice.between(0, millis), () -> faults.crash(dice.oneOf(signer.nodes), 100));
    } else if (holder.process instanceof SimulatedNode process) {
      process.pause();
      faults.later(millis, process::resume);
    }
  }

  private void start(Key key, Machine standby, Machine other) {
    if (standby.signer instanceof SimulatedSigner signer) {
      if (signer.isOnStandby || dice.percent(50)) {
        world.note(signer, "failovers to an empty signer");
        signer.stop(true);
        signer.log = new MemoryDisk();
        signer.mirror = emptyOrSharedMirror(other);
      }
      signer.isOnStandby = false;
      signer.start();
      return;
    }
    if (standby.isOnStandby || dice.percent(50)) {
      replace(key, standby, other);
    }
    standby.isOnStandby = false;
    world.start(standby);
  }

  private void replace(Key key, Machine standby, Machine other) {
    if (standby.process != null) {
      standby.process.cutPower();
    }
    standby.hasLostChain = true;
    standby.hasLostLog = true;
    standby.replacements++;
    if (dice.percent(70)) {
      world.note(standby, "failovers to an empty machine");
      standby.chain = new ChainDisk(world.genesis);
      standby.log = new MemoryDisk();
      standby.mirror = emptyOrSharedMirror(other);
      return;
    }
    world.note(standby, "failovers to a copy");
    world.promises.rolledBack(key);
    world.termPromises.noteCopied(key);
    standby.chain = other.chain.copy();
    standby.log = (other.signer == null ? other.log : other.signer.log).copy();
    standby.mirror = mirrorOf(other).copy();
  }

  private MemoryDisk emptyOrSharedMirror(Machine other) {
    if (dice.percent(50)) {
      return new MemoryDisk();
    }
    world.note(other, "shared mirrors");
    world.sharedMirrors.add(mirrorOf(other));
    mirrorOf(other).failAfter(Long.MAX_VALUE); // The standby would not expect the other's fault.
    return mirrorOf(other);
  }

  private static MemoryDisk mirrorOf(Machine holder) {
    return holder.signer == null ? holder.mirror : holder.signer.mirror;
  }
}
