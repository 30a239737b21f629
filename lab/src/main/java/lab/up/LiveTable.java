package lab.up;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Shows the network: redrawn in place on a terminal, and appended anywhere else. */
final class LiveTable {
  private static final String ROW = "%-14s %-8s %8s %10s  %-12s %5s  %s";

  private final boolean terminal = System.console() != null && System.console().isTerminal();
  private int linesShown;

  boolean isTerminal() {
    return terminal;
  }

  void show(LocalNetwork network, Traffic.Figures figures) {
    List<String> lines = new ArrayList<>();
    lines.add("");
    lines.add(ROW.formatted("node", "client", "best", "finalized", "its root", "peers", ""));
    boolean isStalled = false;
    for (LocalNetwork.Member member : network.members()) {
      JsonNode status = member.status();
      lines.add(row(member, status));
      isStalled |= status != null && remark(status).equals("stalled");
    }
    lines.add("");
    String rate = "%.0f tx/s finalized".formatted(figures.finalizedPerSecond());
    lines.add("%s, %d waiting".formatted(isStalled ? "STALLED" : rate, figures.waiting()));
    lines.add("%-12s %s".formatted("to finality", figures.finality()));
    figures.stages().forEach((stage, spread) -> lines.add("  %-10s %s".formatted(stage, spread)));

    String upAndClear = terminal && linesShown > 0 ? "\u001b[" + linesShown + "A\u001b[J" : "";
    System.out.println(upAndClear + String.join("\n", lines));
    linesShown = lines.size();
  }

  private static String row(LocalNetwork.Member member, @Nullable JsonNode status) {
    String name = member.plan().name();
    if (status == null) {
      String state = member.process().isAlive() ? "no answer" : "exited; see its node.log";
      return ROW.formatted(name, member.plan().client(), "", "", "", "", state);
    }
    return ROW.formatted(
        name,
        member.plan().client(),
        status.at("/progress/head/number").asLong(),
        status.at("/progress/finalized/number").asLong(),
        status.at("/progress/finalized/stateRoot").asString().substring(0, 12),
        status.path("peers").asInt(),
        remark(status));
  }

  private static String remark(JsonNode status) {
    if (status.hasNonNull("divergence")) {
      return "DIVERGED";
    }
    if (status.path("alarm").asBoolean()) {
      return "ALARM";
    }
    if (!status.path("caughtUp").asBoolean()) {
      return "catching up";
    }
    String condition = status.path("condition").asString("healthy");
    return condition.equals("healthy") ? "" : condition.replace('_', ' ');
  }
}
