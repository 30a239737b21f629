package lab.diff;

import kestrel.protocol.block.Header;
import lab.Dice;

/** All that one episode works with. Nothing in it outlives the episode but the coverage. */
final class Stage {
  private static final int LIGHT_BLOCK = 8;

  private static final int BLOCKS_PER_PROBE = 60;

  /** A probe costs several executions of its block, so large blocks get fewer. */
  private static final int TRANSACTIONS_PER_RARER_PROBE = 10;

  final Settings settings;
  final Targets targets;
  final Cast cast;
  final Coverage coverage;
  final Dice dice;
  final Chain chain;
  final Traffic traffic;
  final Probes probes;

  Stage(
      Settings settings,
      long episode,
      Targets targets,
      Header genesis,
      Cast cast,
      Coverage coverage) {
    this.settings = settings;
    this.targets = targets;
    this.cast = cast;
    this.coverage = coverage;
    this.dice = new Dice(settings.seed(), "chain", episode);
    Dice roles = new Dice(settings.seed(), "roles", episode);
    this.chain = new Chain(targets, genesis, cast, coverage, dice, roles);
    this.traffic = new Traffic(chain, cast, settings.skew(), dice);
    this.probes = new Probes(targets, cast, coverage, roles);
  }

  /** A few candidates, half of which seek an edge. */
  Offer lightOffer(Branch branch) {
    return traffic.offer(branch, 1 + dice.nextInt(Math.min(LIGHT_BLOCK, settings.blockSize())), 2);
  }

  Built extend(Offer offer) {
    Built built = chain.extend(offer);
    probes.sometimes(built, BLOCKS_PER_PROBE + offer.size() / TRANSACTIONS_PER_RARER_PROBE);
    return built;
  }

  void grow(Branch branch, int blocks) {
    for (int i = 0; i < blocks; i++) {
      extend(lightOffer(branch));
    }
  }
}
