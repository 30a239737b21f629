package kestrel.cli;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import kestrel.node.config.Config;
import kestrel.protocol.OperatorError;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The options that name a running node, and the way to ask it over RPC. */
final class RunningNode {
  private static final Duration PATIENCE = Duration.ofSeconds(20);
  private static final int WHOLE_ANSWER_SECONDS = 60;
  private static final int METHOD_NOT_FOUND = -32601;

  /** The largest body (X9) in hex, with room to spare. */
  private static final int MAX_ANSWER_BYTES = 40 << 20;

  private static final int MAX_OPERATOR_ANSWER_BYTES = 256 << 20;

  /** A token takes far more heap than bytes. The longest list is a body's, of 65,535 (E5). */
  private static final JsonMapper ANSWERS =
      new JsonMapper(
          JsonFactory.builder()
              .streamReadConstraints(
                  StreamReadConstraints.builder()
                      .maxTokenCount(250_000)
                      .maxStringLength(MAX_OPERATOR_ANSWER_BYTES)
                      .build())
              .build());

  @Option(names = "--config", paramLabel = "FILE", description = "Ask the node of this TOML file.")
  private @Nullable Path config;

  @Option(
      names = "--rpc",
      paramLabel = "HOST:PORT",
      description = "Or this one (${DEFAULT-VALUE}).")
  private String rpc = "127.0.0.1:9944";

  static RunningNode at(String address) {
    RunningNode node = new RunningNode();
    node.rpc = address;
    return node;
  }

  /** The settings, if they are a signer's, which has a status page and no RPC. */
  Optional<Config> signer() {
    return Optional.ofNullable(config)
        .map(file -> Config.read(file, Map.of()))
        .filter(Config::isSigner);
  }

  /** Those that name this node again, from any folder. */
  String options() {
    return config == null ? "--rpc " + rpc : "--config " + config.toAbsolutePath();
  }

  /** They may be customers', so no public port gives them. */
  Map<String, String> keyNames() {
    return config == null ? Map.of() : KeysCommand.namesIn(Config.read(config, Map.of()));
  }

  JsonNode ask(String method, Object... parameters) throws InterruptedException {
    return resultOf(method, address(), reply(method, parameters));
  }

  /** R4: for a method that only the operator's own listener serves. */
  JsonNode askAsOperator(String method, Object... parameters) throws InterruptedException {
    String address = config == null ? rpc : operatorAddress(Config.read(config, Map.of()));
    JsonNode reply = post(address, MAX_OPERATOR_ANSWER_BYTES, method, parameters);
    if (reply.at("/error/code").asInt(0) == METHOD_NOT_FOUND) {
      throw new OperatorError(
          address + " is not a Kestrel's listener for its operator. Name the node with --config");
    }
    return resultOf(method, address, reply);
  }

  private static String operatorAddress(Config node) {
    try {
      return Files.readString(node.operatorAddressFile()).strip();
    } catch (IOException e) {
      throw new OperatorError(
          "cannot read " + node.operatorAddressFile() + ". Run this as the node's user", e);
    }
  }

  private static JsonNode resultOf(String method, String address, JsonNode reply) {
    if (!reply.has("result")) {
      throw new OperatorError(address + " did not answer " + method + ": " + reply.path("error"));
    }
    return reply.get("result");
  }

  /** Has a result or an error. If it throws, the node may still have acted on the request. */
  JsonNode reply(String method, Object... parameters) throws InterruptedException {
    if (signer().isPresent()) {
      throw new OperatorError(config + " is a signer's file. Give that of one of its nodes");
    }
    return post(address(), MAX_ANSWER_BYTES, method, parameters);
  }

  private static JsonNode post(String address, int maxBytes, String method, Object... parameters)
      throws InterruptedException {
    String body =
        JsonMapper.shared()
            .writeValueAsString(
                Map.of("jsonrpc", "2.0", "id", 1, "method", method, "params", parameters));
    try (HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      HttpRequest request =
          HttpRequest.newBuilder(uriOf(address))
              .header("Content-Type", "application/json")
              .timeout(PATIENCE)
              .POST(HttpRequest.BodyPublishers.ofString(body))
              .build();
      // A stranger's node could otherwise answer without end.
      var answer =
          client.sendAsync(
              request,
              HttpResponse.BodyHandlers.limiting(
                  HttpResponse.BodyHandlers.ofByteArray(), maxBytes));
      try {
        return ANSWERS.readTree(answer.get(WHOLE_ANSWER_SECONDS, TimeUnit.SECONDS).body());
      } finally {
        client.shutdownNow();
      }
    } catch (ExecutionException
        | TimeoutException
        | JacksonException
        | IllegalArgumentException e) {
      throw new OperatorError("no node answers RPC at " + address + ". Is it running?", e);
    }
  }

  private static URI uriOf(String address) {
    String scheme = address.matches("(https|wss)://.*") ? "https://" : "http://";
    return URI.create(scheme + address.replaceFirst("^\\w+://", ""));
  }

  private String address() {
    return config == null ? rpc : Config.read(config, Map.of()).rpc().listen().toString();
  }
}
