package lab.run.actions;

import java.io.IOException;
import java.util.List;
import java.util.regex.Pattern;
import lab.run.Action;
import lab.run.LiveNode;

/** One node's spell with a bad disk, and what it has printed since that began. */
final class Trouble {
  private static final Pattern BLAME = Pattern.compile("(?i)\\brejected\\b|diverged|alarm");
  private static final Pattern STACK_TRACE = Pattern.compile("^\\s+at \\S");
  private static final long POLL_MILLIS = 250;
  private static final long START_MILLIS = 20_000;
  private static final int REJOIN_UNITS = 20;

  private final Action.Turn turn;
  private final LiveNode node;
  private final int logOffset;

  /** From now on the node may stop by itself. */
  Trouble(Action.Turn turn, LiveNode node) throws IOException {
    this.turn = turn;
    this.node = node;
    this.logOffset = node.home().log().length();
    node.expectExit(true);
  }

  /** Starts the node, and gives it until it has caught up or stopped again. */
  void tryToStart(List<String> lost) throws IOException, InterruptedException {
    node.start(lost);
    long deadlineMillis = System.currentTimeMillis() + patienceMillis();
    while (node.isRunning()
        && node.watcher().finalized() == null
        && System.currentTimeMillis() < deadlineMillis) {
      Thread.sleep(POLL_MILLIS);
    }
  }

  /** The node must have said what is wrong, in plain words, and have blamed no block for it. */
  void expectMessage(Pattern cause) throws IOException {
    List<String> lines = node.home().log().substring(logOffset).lines().toList();
    if (lines.stream().noneMatch(cause.asPredicate())) {
      turn.miss(node, "did not say what is wrong with its disk");
    }
    if (lines.stream().anyMatch(STACK_TRACE.asPredicate())) {
      turn.miss(node, "printed a stack trace");
    }
    lines.stream()
        .filter(BLAME.asPredicate())
        .findFirst()
        .ifPresent(line -> turn.miss(node, "blamed a block: " + line));
  }

  /** Call once the disk is mended and the node is running. */
  void expectRecovery() throws InterruptedException {
    Await.await(turn, node, List.of("caught-up", "voting"), patienceMillis());
    node.expectExit(false);
  }

  private long patienceMillis() {
    return START_MILLIS + REJOIN_UNITS * turn.host().site().unitMillis();
  }
}
