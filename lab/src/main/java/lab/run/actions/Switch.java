package lab.run.actions;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import kestrel.crypto.Hex;
import kestrel.protocol.OperatorError;
import lab.Folders;
import lab.network.Client;
import lab.run.Action;
import lab.run.Home;
import lab.run.LiveNode;
import lab.scenario.Step;

/**
 * Moves nodes to the other client with {@code kestrel switch}. Each client has its own data, mirror
 * and keys in the node's folder, so the new one has no chain, or the one from its last time.
 */
final class Switch implements Action {
  private static final String HALFWAY = "has retired its keys";

  private final boolean interrupt;
  private final long withinMillis;

  Switch(Step step) {
    interrupt = step.options().flag("interrupt", false);
    withinMillis = step.options().millis("within", "30 s");
  }

  @Override
  public void begin(Turn turn) throws IOException, InterruptedException {
    turn.onEachNode(node -> move(turn, node));
  }

  private void move(Turn turn, LiveNode node) throws IOException, InterruptedException {
    long sinceMillis = System.currentTimeMillis();
    node.stopIfRunning();
    Home home = node.home();
    Client from = home.client();
    Client to = from == Client.ORDO ? Client.KESTREL : Client.ORDO;
    Process command = launch(home, from);
    List<String> output = readOutput(command);
    boolean succeeded = command.waitFor() == 0;
    if (interrupt) {
      if (succeeded || output.stream().noneMatch(line -> line.contains(HALFWAY))) {
        throw new OperatorError("the switch of " + node.name() + " was not cut halfway: " + output);
      }
      return;
    }
    if (!succeeded) {
      turn.miss(node, "could not be switched: " + output);
      return;
    }
    if (holdsSecrets(node, from)) {
      turn.miss(node, "has left a secret with " + from);
    }
    home.configure(to, Map.of());
    node.start(List.of("chain"));
    long leftMillis = sinceMillis + withinMillis - System.currentTimeMillis();
    Await.await(turn, node, List.of("voting"), leftMillis);
    turn.measure("back_s", (System.currentTimeMillis() - sinceMillis) / 1e3);
  }

  private static Process launch(Home home, Client from) throws IOException {
    return Client.KESTREL.start(
        List.of(
            "switch",
            from == Client.ORDO ? "from-ordo" : "to-ordo",
            "--config",
            home.writeConfig(Client.KESTREL).toString(),
            "--ordo-config",
            home.writeConfig(Client.ORDO).toString()));
  }

  private List<String> readOutput(Process command) throws IOException {
    List<String> output = new ArrayList<>();
    try (BufferedReader lines = command.inputReader(UTF_8)) {
      for (String line; (line = lines.readLine()) != null; ) {
        output.add(line);
        if (interrupt && line.contains(HALFWAY)) {
          List<ProcessHandle> children = command.descendants().toList();
          command.destroyForcibly();
          children.forEach(ProcessHandle::destroyForcibly);
          break;
        }
      }
    }
    return output;
  }

  private static boolean holdsSecrets(LiveNode node, Client client) throws IOException {
    Path side = node.home().sideOf(client);
    String plain = Files.readString(side.resolve("seeds.txt"));
    Path encrypted = side.resolve("keys");
    return node.member().secrets().stream().map(Hex::encode).anyMatch(plain::contains)
        || (Files.exists(encrypted) && Folders.tree(encrypted).size() > 1);
  }
}
