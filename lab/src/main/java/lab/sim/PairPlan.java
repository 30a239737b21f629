package lab.sim;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import lab.Dice;
import lab.sim.Scenario.Role;
import org.jspecify.annotations.Nullable;

/**
 * Which validators of a run are pairs, and what is wrong with the second client.
 *
 * @param shapes one for each validator
 * @param isCalm whether the quirk is the only fault, and so must be borne with nobody stepping in
 */
record PairPlan(Scenario scenario, List<Shape> shapes, Quirk quirk, boolean isCalm) {
  enum Shape {
    /** A node with its own key. */
    SINGLE,
    /** One node behind a signer. */
    REMOTE,
    PAIR,
    FAILOVER,
    /** One node stops for good, perhaps with the only copy of a block that the key voted for. */
    WIDOWED,
    /** The signer, or a node, comes back with an old or empty disk. */
    FORGETFUL,
    /** One node says anything to the signer. */
    MAD,
    /** One node lies about where the chain is, to a signer that loses its log. */
    LYING,
    /** A single node runs the key too. */
    TWINNED,
    /** A faulty single node, as the scenario has it. */
    SUSPECT;

    /** Those of its machines, or none if it has no signer. */
    List<Role> roles() {
      return switch (this) {
        case SINGLE, SUSPECT -> List.of();
        case REMOTE -> List.of(Role.SOUND);
        case PAIR, FAILOVER, MAD, LYING -> List.of(Role.SOUND, Role.SOUND);
        case WIDOWED -> List.of(Role.SOUND, Role.DOOMED);
        case FORGETFUL -> List.of(Role.FORGETFUL, Role.SOUND);
        case TWINNED -> List.of(Role.SOUND, Role.SOUND, Role.TWIN);
      };
    }

    boolean isSound() {
      return compareTo(WIDOWED) < 0;
    }
  }

  /** Every third run is calm, and those take the quirks in turn, so a short batch has them all. */
  static PairPlan draw(
      Dice dice, long run, List<Fault> only, List<Fault> without, @Nullable Long fastSlotMillis) {
    // A pair's keys make no reports here, so they could win no election.
    Scenario scenario =
        Scenario.draw(
                dice, only, Stream.concat(without.stream(), Stream.of(Fault.ELECTIONS)).toList())
            .forRun(run, fastSlotMillis);
    Quirk quirk = Quirk.values()[Math.floorMod(run / 3, Quirk.values().length)];
    return only.isEmpty() && run % 3 == 0
        ? calm(dice, scenario, quirk)
        : stormy(dice, scenario.perhapsBehindSentries(run, only, without));
  }

  private static PairPlan calm(Dice dice, Scenario drawn, Quirk quirk) {
    List<Shape> shapes = new ArrayList<>(Collections.nCopies(drawn.validators(), Shape.PAIR));
    for (int i = 0; i < (drawn.smallestSet() - 1) / 3; i++) {
      shapes.set(i, dice.oneOf(List.of(Shape.SINGLE, Shape.PAIR)));
    }
    Scenario scenario =
        new Scenario(
            drawn.params(),
            Collections.nCopies(drawn.validators(), Role.SOUND),
            drawn.validators(),
            drawn.smallestSet(),
            drawn.changeEvery(),
            Math.min(drawn.faultySlots(), 36),
            List.of(),
            25,
            10,
            drawn.discovery(),
            drawn.encodes());
    return new PairPlan(scenario, shapes, quirk, true);
  }

  private static PairPlan stormy(Dice dice, Scenario scenario) {
    List<Shape> shapes =
        scenario.roles().stream()
            .limit(scenario.validators())
            .map(role -> shapeFor(dice, role))
            .toList();
    return new PairPlan(scenario, shapes, dice.percent(35) ? Quirk.REFUSES : Quirk.NONE, false);
  }

  private static Shape shapeFor(Dice dice, Role role) {
    return dice.oneOf(
        switch (role) {
          case SOUND ->
              List.of(
                  Shape.SINGLE,
                  Shape.REMOTE,
                  Shape.FAILOVER,
                  Shape.PAIR,
                  Shape.PAIR,
                  Shape.PAIR,
                  Shape.PAIR);
          case FORGETFUL -> List.of(Shape.FORGETFUL, Shape.FORGETFUL, Shape.LYING);
          case TRAITOR -> List.of(Shape.MAD, Shape.MAD, Shape.SUSPECT);
          case TWIN -> List.of(Shape.TWINNED);
          case DOOMED -> List.of(Shape.WIDOWED, Shape.SUSPECT);
          case DISSENTER, LODGER -> List.of(Shape.SUSPECT);
        });
  }
}
