package lab.run.actions;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import kestrel.protocol.OperatorError;
import lab.Folders;
import lab.run.Action;
import lab.run.Home;
import lab.run.LiveNode;
import lab.scenario.Section;
import lab.scenario.Step;

/** Starts stopped nodes, perhaps with less on their disks, or configured differently. */
final class Start implements Action {
  private final List<String> emptied;
  private final List<String> rolledBack;
  private final Map<String, Object> settings;
  private final long votingWithinMillis;

  Start(Step step) {
    Section in = step.options();
    emptied = parts(in, "empty");
    rolledBack = parts(in, "roll_back");
    settings = in.passedOn("settings");
    votingWithinMillis = in.millis("voting_within", "0 s");
  }

  @Override
  public void begin(Turn turn) throws IOException, InterruptedException {
    turn.onEachNode(node -> {
      start(node);
      if (votingWithinMillis > 0) {
        Await.await(turn, node, List.of("voting"), votingWithinMillis);
      }
    });
  }

  private void start(LiveNode node) throws IOException {
    if (node.isRunning()) {
      throw new OperatorError(node.name() + " is already running");
    }
    Home home = node.home();
    for (String part : emptied) {
      Folders.delete(home.part(part));
    }
    for (String part : rolledBack) {
      if (!Files.exists(home.saved("chain"))) {
        throw new OperatorError("there is no snapshot of " + node.name() + " to roll back to");
      }
      Folders.copy(home.saved(part), home.part(part));
    }
    home.configure(home.client(), settings);
    node.start(Stream.concat(emptied.stream(), rolledBack.stream()).toList());
  }

  private static List<String> parts(Section in, String name) {
    List<String> parts = in.texts(name);
    if (!Home.parts().containsAll(parts)) {
      throw in.wrong(name, "may list only chain, log, mirror and accepted");
    }
    return parts;
  }
}
