package lab.sim;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import kestrel.cli.genesis.Preset;
import kestrel.protocol.block.ChainParams;
import lab.Dice;
import org.jspecify.annotations.Nullable;

/**
 * The shape of one run. Each turns on only some kinds of fault, since some bugs need a quiet spell.
 *
 * @param roles one for each machine; those with keys come first
 * @param smallestSet no drawn set is smaller, so the suspects are at most f of any. With elections,
 *     the size of the first
 * @param changeEvery a block whose number is a multiple of this is a change block, or ends an
 *     epoch; 0 for none
 * @param encodes whether messages cross the wires as bytes, which is slower
 * @param keysEach how many keys each sound validator has
 */
record Scenario(
    ChainParams params,
    List<Role> roles,
    int validators,
    int smallestSet,
    int changeEvery,
    int faultySlots,
    List<Fault> faults,
    int maxPeers,
    int validatorPeers,
    boolean discovery,
    boolean encodes,
    int keysEach) {

  /** With one key for each validator. */
  Scenario(
      ChainParams params,
      List<Role> roles,
      int validators,
      int smallestSet,
      int changeEvery,
      int faultySlots,
      List<Fault> faults,
      int maxPeers,
      int validatorPeers,
      boolean discovery,
      boolean encodes) {
    this(
        params,
        roles,
        validators,
        smallestSet,
        changeEvery,
        faultySlots,
        faults,
        maxPeers,
        validatorPeers,
        discovery,
        encodes,
        1);
  }

  private static final List<Fault> LIARS =
      List.of(Fault.MANY_HOPS, Fault.STRANGERS, Fault.TRAITORS);

  /**
   * Named alone, these come on top of those that are drawn, since it is meeting them that matters.
   */
  private static final List<Fault> ON_TOP = List.of(Fault.KEY_CHANGES, Fault.TREES, Fault.SITES);

  /** Those that decide who is connected to whom, or how many there are. */
  private static final List<Fault> LAYOUTS =
      List.of(Fault.MANY_HOPS, Fault.FEW_PLACES, Fault.ELECTIONS);

  /** The last machines of a run that has them. */
  static final int SENTRIES = 3;

  private static final List<Fault> CLOCKS = List.of(Fault.WRONG_CLOCKS, Fault.DRIFTING_CLOCKS);

  /** What confuses a node, what stops it, and what it then lacks. Some are drawn twice as often. */
  private static final List<List<Fault>> FAMILIES =
      List.of(
          List.of(Fault.WRONG_CLOCKS, Fault.WRONG_CLOCKS, Fault.CLOCK_SKEW, Fault.PARTITION),
          List.of(Fault.CRASH, Fault.CRASH_OF_MANY, Fault.CRASH_OF_MANY, Fault.CRASH_AFTER_SIGNING),
          List.of(
              Fault.LOST_LOGS, Fault.LOST_LOGS, Fault.LOST_CHAINS, Fault.FEW_PLACES, Fault.TWINS));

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

    boolean mustVote() {
      return this == SOUND || this == FORGETFUL;
    }

    /** A twin may give up its key, but it is still a node. */
    boolean mustFollow() {
      return mustVote() || this == TWIN;
    }
  }

  /** A run with a negative number has the fast preset, whose sets last as many U. */
  Scenario forRun(long run, @Nullable Long fastSlotMillis) {
    if (run >= 0) {
      return this;
    }
    ChainParams fast = Preset.FAST.params(Math.min(params.genesisMillis(), 30_000), fastSlotMillis);
    return new Scenario(
        fast,
        roles,
        validators,
        smallestSet,
        (int) fast.slotsIn(changeEvery),
        faultySlots,
        faults,
        maxPeers,
        validatorPeers,
        discovery,
        encodes,
        keysEach);
  }

  /**
   * Every tenth run, unless it is timed or has a layout of its own. It takes no throw of the dice.
   */
  Scenario perhapsBehindSentries(long run, List<Fault> only, List<Fault> without) {
    boolean isItsTurn =
        Math.abs(run) % 10 == 7
            && only.isEmpty()
            && !without.contains(Fault.SENTRIES)
            && faults.stream().anyMatch(Fault::strikes)
            && !hasOnlyWrongClocks()
            && Stream.of(Fault.MANY_HOPS, Fault.FEW_PLACES, Fault.STRANGERS).noneMatch(this::has);
    if (!isItsTurn && !has(Fault.SENTRIES)) {
      return this;
    }
    return new Scenario(
        params,
        Stream.concat(roles.stream(), Collections.nCopies(SENTRIES, Role.SOUND).stream()).toList(),
        validators,
        smallestSet,
        changeEvery,
        faultySlots,
        Stream.concat(faults.stream(), Stream.of(Fault.SENTRIES)).distinct().toList(),
        25,
        10,
        false,
        encodes,
        keysEach);
  }

  /** Every fiftieth run has sites, unless its faults are named. It takes no throw of the dice. */
  static List<Fault> namedFor(long run, List<Fault> only, List<Fault> without) {
    boolean isItsTurn = Math.abs(run) % 50 == 43 && !without.contains(Fault.SITES);
    return isItsTurn && only.isEmpty() ? List.of(Fault.SITES) : only;
  }

  boolean has(Fault fault) {
    return faults.contains(fault);
  }

  /** Whether nothing is wrong but that some peers lie. */
  boolean hasOnlyLiars() {
    return (has(Fault.STRANGERS) || has(Fault.TRAITORS)) && LIARS.containsAll(besidesTrees());
  }

  private List<Fault> besidesTrees() {
    return faults.stream().filter(fault -> fault != Fault.TREES).toList();
  }

  /** Whether nothing is wrong but that a key runs twice. */
  boolean hasOnlyTwins() {
    return has(Fault.TWINS) && List.of(Fault.TWINS, Fault.MANY_HOPS).containsAll(besidesTrees());
  }

  boolean hasWrongClocks() {
    return CLOCKS.stream().anyMatch(this::has);
  }

  /** Whether nothing is wrong but the clocks, and perhaps that some members lie. */
  boolean hasOnlyWrongClocks() {
    return hasWrongClocks()
        && besidesTrees().stream()
            .allMatch(fault -> CLOCKS.contains(fault) || fault == Fault.TRAITORS);
  }

  /**
   * @param only the faults, or none if they are to be drawn
   * @param without faults that it must not have
   */
  static Scenario draw(Dice dice, List<Fault> only, List<Fault> without) {
    boolean areDrawn = ON_TOP.containsAll(only);
    List<Fault> drawn =
        areDrawn ? Stream.concat(someFaults(dice).stream(), only.stream()).toList() : only;
    if (only.contains(Fault.TREES) || only.contains(Fault.SITES)) {
      drawn = drawn.stream().filter(fault -> !LAYOUTS.contains(fault)).toList();
    }
    return draw(dice, drawn.stream().filter(fault -> !without.contains(fault)).toList());
  }

  /** Few kinds or many, so that each meets a few others often, and all the rest sometimes. */
  static List<Fault> someFaults(Dice dice) {
    if (dice.percent(10)) {
      Fault clocks = dice.oneOf(CLOCKS);
      return dice.percent(50) ? List.of(clocks) : List.of(clocks, Fault.TRAITORS);
    }
    if (dice.percent(3)) {
      return dice.percent(70) ? List.of(Fault.TWINS) : List.of(Fault.TWINS, Fault.MANY_HOPS);
    }
    if (dice.percent(10)) {
      return LIARS.stream().filter(_ -> dice.percent(70)).toList();
    }
    if (dice.percent(2)) {
      return List.of(Fault.ELECTIONS, Fault.OUTAGES);
    }
    if (dice.percent(35)) {
      return fewFaults(dice);
    }
    int percent = dice.oneOf(15, 30, 50, 50);
    return Arrays.stream(Fault.values())
        .filter(fault ->
            fault != Fault.SENTRIES
                && !ON_TOP.contains(fault)
                && dice.percent(fault.percent(percent)))
        .toList();
  }

  /** One of each family. They share all the blows, so they meet far more often than many would. */
  private static List<Fault> fewFaults(Dice dice) {
    List<Fault> kinds = new ArrayList<>(FAMILIES.stream().map(dice::oneOf).toList());
    if (dice.percent(50)) {
      kinds.add(Fault.LONG_SPELLS);
    }
    return kinds;
  }

  static Scenario draw(Dice dice, List<Fault> faults) {
    if (faults.contains(Fault.TREES)) {
      return withTrees(dice, faults);
    }
    if (faults.contains(Fault.SITES)) {
      return withSites(dice, faults);
    }
    boolean elects = faults.contains(Fault.ELECTIONS);
    // Members keep places for one another, so places are shortest where members are fewest.
    int smallestSet =
        elects
            ? dice.oneOf(4, 5, 7, 7, 10)
            : faults.contains(Fault.FEW_PLACES)
                ? dice.oneOf(1, 1, 2, 4, 4)
                : dice.oneOf(1, 2, 3, 4, 4, 4, 4, 4, 4, 4, 4, 4, 5, 5, 6, 7, 7);
    int changeEvery = elects ? dice.oneOf(6, 8) : dice.oneOf(0, 0, 0, 1, 2, 3, 5, 8);
    boolean isLong = faults.contains(Fault.LONG_SPELLS) || faults.contains(Fault.FAILOVERS);
    int shortestSlots = isLong ? 36 : 8;
    int longestSlots = elects ? 150 : isLong ? 80 : dice.oneOf(36, 36, 36, 80);
    int validators = smallestSet + (changeEvery == 0 ? 0 : dice.nextInt(3));
    long slotMillis = dice.oneOf(600, 1200, 3000, 6000);
    // Machines start within a second of time 0. If slot 0 has started, their keys start silent
    // (S2).
    long genesisMillis = dice.percent(70) ? dice.oneIn(5) ? 30 * slotMillis : 4000 : 0;
    ChainParams preset = ChainParams.preset(genesisMillis, slotMillis);
    boolean isSparse = faults.contains(Fault.MANY_HOPS);
    boolean isCramped =
        faults.contains(Fault.FEW_PLACES)
            || (!isSparse
                && !faults.contains(Fault.STRANGERS)
                && !LIARS.containsAll(faults)
                && dice.percent(25));
    return new Scenario(
        preset,
        roles(dice, faults, validators, elects ? 1 : (smallestSet - 1) / 3),
        validators,
        smallestSet,
        changeEvery,
        dice.oneIn(200) ? 700 : (int) dice.between(shortestSlots, longestSlots),
        faults,
        isCramped ? 4 : 25,
        isCramped ? 1 : 10,
        isCramped || (!isSparse && dice.percent(80)),
        dice.percent(10));
  }

  /** N17: so many members and so few places that no node has a quorum among its peers. */
  private static Scenario withTrees(Dice dice, List<Fault> faults) {
    int smallestSet = dice.oneOf(16, 19, 22);
    int changeEvery = dice.oneOf(0, 0, 20);
    int validators = smallestSet + (changeEvery == 0 ? 0 : dice.nextInt(3));
    return new Scenario(
        ChainParams.preset(4000, dice.oneOf(1200, 3000, 6000)),
        roles(dice, faults, validators, (smallestSet - 1) / 3),
        validators,
        smallestSet,
        changeEvery,
        (int) dice.between(50, 100),
        faults,
        6,
        2,
        true,
        dice.percent(10));
  }

  /** Each sound validator has many keys, and {@link Layout} hides some of them. */
  private static Scenario withSites(Dice dice, List<Fault> faults) {
    int smallestSet = dice.oneOf(5, 7, 8, 9);
    int changeEvery = dice.oneOf(0, 0, 8);
    int validators = smallestSet + (changeEvery == 0 ? 0 : 1);
    List<Role> roles = roles(dice, faults, validators, (smallestSet - 1) / 3);
    roles.addAll(Collections.nCopies(SENTRIES, Role.SOUND));
    return new Scenario(
        ChainParams.preset(4000, dice.oneOf(1200, 3000, 6000)),
        roles,
        validators,
        smallestSet,
        changeEvery,
        (int) dice.between(12, 40),
        faults,
        25,
        10,
        false,
        dice.percent(10),
        dice.oneOf(3, 5, 5, 17, 17, 66));
  }

  private static List<Role> roles(Dice dice, List<Fault> faults, int validators, int tolerated) {
    List<Role> suspects = faults.stream().flatMap(fault -> rolesFor(fault).stream()).toList();
    List<Role> keyed = new ArrayList<>();
    for (int i = 0; i < validators; i++) {
      keyed.add(i < tolerated && !suspects.isEmpty() ? dice.oneOf(suspects) : Role.SOUND);
    }
    if (validators >= 4 && dice.percent(15)) {
      keyed.set(validators - 1, Role.LODGER);
    }
    List<Role> roles = dice.shuffled(keyed);
    for (int fullNodes = dice.oneOf(0, 0, 1, 2); fullNodes > 0; fullNodes--) {
      Role role = dice.oneOf(List.of(Role.SOUND, Role.FORGETFUL, Role.DISSENTER));
      roles.add(suspects.contains(role) ? role : Role.SOUND);
    }
    if (faults.contains(Fault.MANY_HOPS)) {
      roles.addAll(Collections.nCopies(dice.oneOf(2, 3, 5), Role.SOUND));
    } else if (faults.contains(Fault.FEW_PLACES)) {
      roles.addAll(Collections.nCopies(dice.oneOf(0, 3, 4, 5), Role.SOUND));
    }
    return roles;
  }

  /** A role that is named twice is drawn twice as often. */
  private static List<Role> rolesFor(Fault fault) {
    return switch (fault) {
      case DEATHS -> List.of(Role.DOOMED);
      case LOST_LOGS -> List.of(Role.FORGETFUL, Role.FORGETFUL);
      case TWINS, FAILOVERS -> List.of(Role.TWIN);
      case DISSENTERS -> List.of(Role.DISSENTER);
      case TRAITORS, LONG_CHAINS -> List.of(Role.TRAITOR, Role.TRAITOR, Role.TRAITOR);
      default -> List.of();
    };
  }
}
