package lab.sim;

import java.util.Locale;
import kestrel.engine.api.ParentLoss;
import kestrel.engine.api.Reasons;
import kestrel.engine.api.TreePlace;

/**
 * Counts what one process does in the trees (N17), so that a report shows whether they were tried.
 */
final class TreeCounts implements Reasons {
  private final World world;
  private final Machine machine;
  private TreePlace place = TreePlace.NOWHERE;

  TreeCounts(World world, Machine machine) {
    this.world = world;
    this.machine = machine;
  }

  @Override
  public void placed(TreePlace latest) {
    if (latest.role() != place.role()) {
      world.note(machine, "nodes that became a " + latest.role().name().toLowerCase(Locale.ROOT));
    }
    if (latest.isFed() && !place.isFed()) {
      world.note(machine, "nodes that became fed");
    }
    place = latest;
  }

  @Override
  public void lostParent(ParentLoss why, String address) {
    world.note(machine, "parents lost as " + why.name().toLowerCase(Locale.ROOT));
  }
}
