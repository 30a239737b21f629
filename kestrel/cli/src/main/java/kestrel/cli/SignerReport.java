package kestrel.cli;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import kestrel.crypto.Key;
import kestrel.node.config.Config;
import kestrel.protocol.OperatorError;
import kestrel.protocol.wire.Address;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** What a running signer says of itself, at its status page. */
record SignerReport(JsonNode json) {
  static SignerReport ask(Config config) throws InterruptedException {
    String host = config.http().host().equals("0.0.0.0") ? "127.0.0.1" : config.http().host();
    String url = "http://" + new Address(host, config.http().port()) + "/status.json";
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(url)).timeout(Duration.ofSeconds(5)).build();
    try (HttpClient client = HttpClient.newHttpClient()) {
      JsonNode json =
          JsonMapper.shared()
              .readTree(client.send(request, HttpResponse.BodyHandlers.ofString()).body());
      if (!json.has("signed_by_both")) {
        throw new OperatorError("what answers at " + url + " is no signer: check http.listen");
      }
      return new SignerReport(json);
    } catch (IOException | JacksonException e) {
      throw new OperatorError("the signer does not answer at " + url + ". Is it running?", e);
    }
  }

  boolean isHealthy() {
    return json.path("condition").asString().equals("healthy");
  }

  String identityOf(String client) {
    List<String> identities =
        json.path("nodes")
            .valueStream()
            .filter(node -> node.path("client").asString().equals(client))
            .map(node -> node.path("identity").asString())
            .toList();
    if (identities.size() != 1) {
      throw new OperatorError(
          "%d of the signer's nodes are known to run %s. Give an identity from signer.nodes"
              .formatted(identities.size(), client));
    }
    return identities.getFirst();
  }

  List<String> lines() {
    List<String> lines = new ArrayList<>();
    lines.add(headline());
    lines.add(
        "Signer of %s keys, %s untrusted. Since its start it has signed %s times for both nodes, and %s for one alone."
            .formatted(
                json.path("keys"),
                json.path("untrusted_keys"),
                json.path("signed_by_both"),
                json.path("signed_alone")));
    json.path("nodes").forEach(node -> lines.add("  " + describe(node)));
    return lines;
  }

  private String headline() {
    return switch (json.path("condition").asString()) {
      case "stuck" ->
          "STUCK: it has done nothing for 5 s, so what follows is old. Check its disks.";
      case "no_keys" ->
          "NO KEYS: none was found, or all have been exported. Check validator.keys, and kestrel history.";
      case "no_node" ->
          "NO NODE: none is present, so nothing is signed. Check the nodes, and their logs.";
      case "untrusted" ->
          "UNTRUSTED: a key's log is lost or old, or the key is in use elsewhere. This clears within a few slots while finality goes on. In a stall that needs the key, see kestrel history trust in docs/recovery.md.";
      case "dispute" ->
          "DISPUTE: "
              + json.path("dispute").asString()
              + ". If finality has stopped, choose a client with kestrel signer --choose.";
      case "missing_keys" ->
          "MISSING KEYS: a seated key has a log here, but was not found, and votes nowhere. The log names it. Check validator.keys, and restart.";
      case "one_client" ->
          "ONE CLIENT: a node is absent, or both run the same client, so nothing is checked.";
      default -> "Healthy: every node is present.";
    };
  }

  private static String describe(JsonNode node) {
    String state =
        node.path("connected").asBoolean() ? "absent, though connected" : "not connected";
    return "%-8s %s  %s%s%s, finalized slot %s"
        .formatted(
            node.path("client").asString(),
            Key.fromHex(node.path("identity").asString()).brief(),
            node.path("present").asBoolean() ? "present" : state,
            node.path("chosen").asBoolean() ? ", chosen" : "",
            node.path("drafts").asBoolean() ? ", drafts" : "",
            node.path("finalized_slot"));
  }
}
