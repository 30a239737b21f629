package lab.sim.scale;

import java.util.EnumSet;
import java.util.Set;
import kestrel.cli.genesis.Preset;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.wire.Feature;
import lab.AnySeed;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** What one large simulated network is like. */
final class Conditions {
  @Option(names = "--seed", converter = AnySeed.class, description = "Any integer.")
  long seed = 1;

  @Option(names = "--validators", description = "From 3 to 1,000, with one key each.")
  int validators = 100;

  @Option(names = "--full-nodes", description = "Nodes that do not follow votes.")
  int fullNodes = 0;

  @Option(names = "--max-peers", description = "A validator keeps two fifths as many members.")
  int maxPeers = 25;

  @Option(names = "--preset", description = "full or fast.")
  Preset preset = Preset.FULL;

  @Option(names = "--slot-millis", description = "By default the preset's.")
  @Nullable Long slotMillis;

  @Option(names = "--offline", description = "How many validators lose power.")
  int offline = 0;

  @Option(
      names = "--offline-slot",
      description = "The slot in whose middle they do, or 0 for genesis.")
  int offlineSlot = 0;

  @Option(names = "--rate", description = "Transactions a second, each to a random node.")
  int rate = 300;

  @Option(names = "--via-full-nodes", description = "Submits only to the full nodes.")
  boolean viaFullNodes;

  @Option(names = "--warmup-slots", description = "How many slots pass before any is measured.")
  int warmupSlots = 2;

  @Option(names = "--idle-slots", description = "How many of those pass before the load begins.")
  int idleSlots = 0;

  @Option(
      names = "--leaf-percent",
      description = "So many of the nodes never have time to be hubs or roots.")
  int leafPercent = 0;

  @Option(
      names = "--execute-micros",
      description = "What importing a transaction takes, and what building with one does.")
  long executeMicros = 40;

  @Option(
      names = "--leaf-execute-micros",
      description =
          "The same for the nodes of --leaf-percent, on average. It varies from block to block,"
              + " and building takes half as long again. With 0 they are like the others.")
  long leafExecuteMicros = 0;

  @Option(
      names = "--roots",
      description =
          "What every root does wrong, from the first measured slot: ${COMPLETION-CANDIDATES}.")
  @Nullable Treachery roots;

  @Option(names = "--hubs", description = "The same for every hub.")
  @Nullable Treachery hubs;

  @Option(names = "--slots", description = "How many slots are measured.")
  int slots = 5;

  @Option(names = "--megabits", description = "Each node's uplink, a second.")
  long megabits = 100;

  @Option(names = "--slowness", description = "Multiplies all costs of CPU and disk.")
  int slowness = 1;

  @Option(
      names = "--slow-percent",
      description = "So many of the nodes are three times slower still.")
  int slowPercent = 0;

  @Option(names = "--cores", description = "Each node's, which may be a fraction.")
  double cores = 4;

  @Option(names = "--without", description = "A feature that no node has: WORDS, PINGS or TREES.")
  @Nullable Feature without;

  static Conditions parse(String options) {
    Conditions conditions = new Conditions();
    new CommandLine(conditions)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .parseArgs(options.isEmpty() ? new String[0] : options.split(" ", -1));
    return conditions;
  }

  Set<Feature> features() {
    Set<Feature> features = EnumSet.of(Feature.ROLLS, Feature.WORDS, Feature.PINGS, Feature.TREES);
    features.remove(without);
    return features;
  }

  boolean areInRange() {
    return validators >= 3
        && validators <= ValidatorSet.MAX_MEMBERS
        && offline < validators
        && idleSlots >= 0
        && idleSlots < warmupSlots
        && maxPeers >= 3
        && Math.min(executeMicros, leafExecuteMicros) >= 0
        && cores > 0
        && (fullNodes > 0 || !viaFullNodes)
        && (slotMillis == null || slotMillis >= 60)
        && Math.min(
                Math.min(fullNodes, offlineSlot), Math.min(offline, Math.min(rate, slowPercent)))
            >= 0
        && Math.min(Math.min(slots, warmupSlots), Math.min(megabits, slowness)) >= 1;
  }
}
