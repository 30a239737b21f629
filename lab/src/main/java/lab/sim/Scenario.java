package lab.sim;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import kestrel.protocol.block.ChainParams;
import lab.Dice;

/**
 * The shape of one run. Each turns on only some kinds of fault, since some bugs need a quiet spell.
 *
 * @param roles one for each machine; those with keys come first
 * @param smallestSet no set is smaller, so the suspects are at most f of any
 * @param changeEvery a block whose number is a multiple of this is a change block; 0 for none
 * @param encodes whether messages cross the wires as bytes, which is slower
 */
record Scenario(
    ChainParams params,
    List<Role> roles,
    int validators,
    int smallestSet,
    int changeEvery,
    int faultySlots,
    List<Faults.Kind> faults,
    int maxPeers,
    int validatorPeers,
    boolean discovery,
    boolean encodes) {

  /** What a machine is in for, besides the faults that may strike any. */
  enum Role {
    SOUND,
    /** A key with no machine of its own, which the first sound machine runs as well. */
    LODGER,
    /** Stops at some moment and never comes back. */
    DOOMED,
    /** Comes back with an old or empty disk. */
    FORGETFUL,
    /** Its key runs on a second machine too. */
    TWIN,
    /** Has a bug, and rejects some valid blocks. */
    DISSENTER,
    TRAITOR;

    boolean mustProgress() {
      return this == SOUND || this == FORGETFUL;
    }
  }

  static Scenario draw(Dice dice) {
    int smallestSet = dice.oneOf(1, 2, 3, 4, 4, 4, 4, 4, 4, 4, 4, 4, 5, 5, 6, 7, 7);
    int changeEvery = dice.oneOf(0, 0, 0, 1, 2, 3, 5, 8);
    int validators = smallestSet + (changeEvery == 0 ? 0 : dice.nextInt(3));
    long slotMillis = dice.oneOf(600, 1200, 3000, 6000);
    // Machines start within a second of time 0. If slot 0 has started, their keys start silent
    // (S2).
    long genesisMillis = dice.percent(70) ? 4000 : 0;
    ChainParams preset = ChainParams.preset(genesisMillis, slotMillis);
    boolean isCramped = dice.percent(25);
    return new Scenario(
        preset,
        roles(dice, validators, (smallestSet - 1) / 3),
        validators,
        smallestSet,
        changeEvery,
        dice.nextInt(200) == 0 ? 700 : (int) dice.between(8, 36),
        dice.percent(15)
            ? List.of(Faults.Kind.WRONG_CLOCKS)
            : Arrays.stream(Faults.Kind.values()).filter(_ -> dice.percent(50)).toList(),
        isCramped ? 4 : 25,
        isCramped ? 1 : 10,
        isCramped || dice.percent(80),
        dice.percent(10));
  }

  private static List<Role> roles(Dice dice, int validators, int tolerated) {
    List<Role> suspects =
        List.of(
            Role.SOUND,
            Role.DOOMED,
            Role.FORGETFUL,
            Role.FORGETFUL,
            Role.TWIN,
            Role.DISSENTER,
            Role.TRAITOR,
            Role.TRAITOR,
            Role.TRAITOR);
    List<Role> keyed = new ArrayList<>();
    for (int i = 0; i < validators; i++) {
      keyed.add(i < tolerated ? dice.oneOf(suspects) : Role.SOUND);
    }
    if (validators >= 4 && dice.percent(15)) {
      keyed.set(validators - 1, Role.LODGER);
    }
    List<Role> roles = dice.shuffled(keyed);
    for (int fullNodes = dice.oneOf(0, 0, 1, 2); fullNodes > 0; fullNodes--) {
      roles.add(dice.oneOf(List.of(Role.SOUND, Role.FORGETFUL, Role.DISSENTER)));
    }
    return roles;
  }
}
