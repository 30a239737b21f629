package lab.run.actions;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import lab.network.Client;
import lab.run.Action;
import lab.run.LiveNode;
import lab.scenario.Step;

/**
 * Does what the operator of a diverged Kestrel node would: finds the report, and has it explained.
 * An Ordo with the planted bug must be found to differ, and one without it to agree.
 */
final class Explain implements Action {
  private static final int NOT_READY = 503;

  private final String plant;
  private final String call;

  Explain(Step step) {
    plant = step.options().text("plant", "");
    call = step.options().text("call", "");
  }

  @Override
  public void begin(Turn turn) throws IOException, InterruptedException {
    turn.onEachNode(node -> explain(turn, node));
  }

  private void explain(Turn turn, LiveNode node) throws IOException, InterruptedException {
    String report =
        node.watcher().askStatus(node.endpoint().rpc()).at("/divergence/report").asString("");
    if (!Files.isRegularFile(Path.of(report))) {
      turn.miss(node, "names no divergence report that exists");
      return;
    }
    if (!node.home().log().contains(report)) {
      turn.miss(node, "does not name its report in its log");
    }
    HttpResponse<String> health = health(turn, node);
    if (health.statusCode() != NOT_READY || !health.body().contains(report)) {
      turn.miss(node, "does not show the divergence in its health check: " + health.body());
    }
    String honest = Client.ORDO.conformCommand();
    String planted = explanation(report, honest + " --plant " + plant);
    if (!planted.contains("The first differing call is " + call)) {
      turn.miss(node, "has a report that does not lead to " + call + ": " + planted);
    }
    String patched = explanation(report, honest);
    if (!patched.contains("The other client agrees")) {
      turn.miss(node, "has a report that blames a patched Ordo: " + patched);
    }
    turn.measure("reports", 1);
  }

  private static HttpResponse<String> health(Turn turn, LiveNode node)
      throws IOException, InterruptedException {
    URI uri = URI.create("http://" + turn.host().site().venue().http(node.member()) + "/health");
    try (HttpClient http = HttpClient.newHttpClient()) {
      return http.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString());
    }
  }

  private static String explanation(String report, String target) throws IOException {
    Process command = Client.KESTREL.start(List.of("explain", report, "--against", target));
    return new String(command.getInputStream().readAllBytes(), UTF_8);
  }
}
