package lab.diff;

import java.util.ArrayList;
import java.util.List;
import kestrel.conformance.Json;

/** Episodes in which branches compete. They spend the same nonces on different transactions. */
record Forks(Stage stage) {
  private static final int SHALLOW_STEPS = 30;
  private static final int MAX_BRANCHES = 6;
  private static final int LEAST_DEEP = 50;
  private static final int MOST_DEEP = 200;

  /** A bush of short branches, each block on a different one from the last. */
  Branch shallow(Branch start) {
    List<Branch> branches = new ArrayList<>(List.of(start, start.fork()));
    for (int step = 0; step < SHALLOW_STEPS; step++) {
      Branch branch = stage.dice.oneOf(branches);
      if (branches.size() < MAX_BRANCHES && stage.dice.oneIn(4)) {
        branches.add(branch.fork());
      }
      stage.grow(branch, 1);
    }
    branches.forEach(branch -> stage.probes.anyOf(branch.blocks()));
    stage.coverage.add("forks: shallow branches abandoned", branches.size() - 1L);
    return stage.dice.oneOf(branches);
  }

  /** One branch goes far, a rival overtakes it from the same block, and at times it wins back. */
  Branch deep(Branch start) {
    int depth = stage.dice.nextInt(LEAST_DEEP, MOST_DEEP + 1);
    Branch rival = start.fork();
    stage.grow(start, depth);
    if (stage.dice.oneIn(3)) {
      reopen();
    }
    overtake(rival, start);
    if (stage.dice.oneIn(3)) {
      overtake(start, rival);
      return start;
    }
    return rival;
  }

  /** Then asks each branch about the keys that the other has changed. */
  void overtake(Branch winner, Branch loser) {
    stage.grow(winner, loser.blocks().size() + 1 - winner.blocks().size());
    stage.probes.state(winner.head(), loser.blocks().getLast());
    stage.probes.state(loser.head(), winner.blocks().getLast());
    stage.probes.anyOf(loser.blocks());
    int depth = loser.blocks().size();
    stage.coverage.count(
        depth < LEAST_DEEP ? "forks: reorgs under 50 deep" : "forks: reorgs 50 deep or more");
    stage.coverage.atLeast("forks: deepest reorg", depth);
  }

  private void reopen() {
    stage.targets.agree(Json.request("reopen"));
    stage.coverage.count("database: reopened amid a fork");
  }
}
