package lab.sim;

import java.util.List;
import kestrel.signer.KeyChange;
import kestrel.signer.Signer;
import kestrel.signer.SigningHistory;
import org.jspecify.annotations.Nullable;

/**
 * An operator who changes the keys of processes that are running (S11.1, G14). A process often
 * starts without its keys and is given them later, so that all which a start must withstand also
 * falls on a key that comes. At other times one key is exported, and imported again.
 */
record KeyOperator(World world) {
  boolean isAtWork() {
    return world.scenario.has(Fault.KEY_CHANGES);
  }

  /** A launch is always with the keys. */
  List<byte[]> seedsAtStart(Object holder, List<byte[]> seeds) {
    return isAtWork() && world.hasStarted(holder) && world.dice.percent(60) ? List.of() : seeds;
  }

  long pauseMillis() {
    return world.dice.between(1, world.slots(world.dice.oneOf(1, 4, 8)));
  }

  /** Null if all is to stay as it is. */
  @Nullable KeyChange next(Object holder, Signer signer, List<byte[]> seeds) {
    if (signer.logs().size() < seeds.size()) {
      world.note(holder, "keys that come");
      List<SigningHistory.Entry> exported =
          signer.history().logs().stream().filter(SigningHistory.Entry::retired).toList();
      return new KeyChange.Add(seeds, new SigningHistory(signer.genesisHash(), exported));
    }
    if (world.isHealed || seeds.isEmpty() || !world.dice.percent(15)) {
      return null;
    }
    world.note(holder, "keys that go");
    return new KeyChange.Export(List.of(Signer.keyOf(world.dice.oneOf(seeds))));
  }
}
