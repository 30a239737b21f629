package kestrel.rpc.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import kestrel.protocol.Shares;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/**
 * A group's work may have effects, so it must hold only calls that are then run, in their order.
 */
class GroupTest {
  private static final String LONG = "x".repeat(RpcLimits.DEFAULT.answerBytes());

  private final CompletableFuture<String> later = new CompletableFuture<>();
  private final List<String> happened = new ArrayList<>();
  private final Methods methods = new Methods();

  GroupTest() {
    methods.add("pay", this::pay);
    methods.addFeed(
        "watch",
        "unwatch",
        "update",
        (arguments, _) -> {
          pay(arguments);
          return () -> {};
        });
    methods.add("long", _ -> LONG);
    methods.add("lateAndLong", _ -> later);
    methods.add("finish", _ -> later.complete(LONG));
    methods.add("read", _ -> happened.add("read"));
    methods.addGroup(
        calls -> {
          happened.add(calls.stream().map(GroupTest::nameIn).collect(joining("+")));
          calls.forEach(call -> call.prepare("prepared"));
        },
        "pay",
        "long",
        "lateAndLong",
        "watch");
  }

  @Test
  void aGroupEndsAtAnyOtherCall() {
    send(CallRate.UNLIMITED, 9, "pay a", "watch b", "read x", "pay c");
    assertThat(happened).containsExactly("a+b", "a prepared", "b prepared", "read", "c null");
  }

  @Test
  void aCallOverItsRateIsLeftOut() {
    JsonNode answers =
        send(new CallRate(1, () -> 0), 9, "pay a", "pay b", "pay c", "pay d", "pay e", "pay f");
    assertThat(happened).startsWith("a+b+c+d+e").hasSize(6);
    assertThat(answers.at("/5/error/code").intValue()).isEqualTo(-32005);
  }

  @Test
  void aWatchWithNoPlaceIsLeftOut() {
    JsonNode answers = send(CallRate.UNLIMITED, 1, "watch a", "watch b", "pay c");
    assertThat(happened).containsExactly("a+c", "a prepared", "c prepared");
    assertThat(answers.at("/1/error/code").intValue()).isEqualTo(1016);
  }

  @Test
  void aLongAnswerToASubmissionIsGivenAndThoseBehindItAreToldToRepeat() {
    JsonNode answers = send(CallRate.UNLIMITED, 9, "long a", "read x", "pay b");
    assertThat(answers.get(0).has("result")).isTrue();
    assertThat(answers.at("/1/error/code").intValue()).isEqualTo(-32600);
    assertThat(answers.at("/2/error/code").intValue()).isEqualTo(4006);
  }

  @Test
  void aSubmissionWhoseLateAnswerHasNoRoomIsToldToRepeat() {
    JsonNode answers = send(CallRate.UNLIMITED, 9, "lateAndLong a", "lateAndLong b", "finish x");
    assertThat(answers.get(0).has("result")).isTrue();
    assertThat(answers.at("/1/error/code").intValue()).isEqualTo(4006);
  }

  private boolean pay(Arguments arguments) {
    return happened.add(nameIn(arguments) + " " + arguments.prepared());
  }

  private static String nameIn(Arguments arguments) {
    return arguments.parsed(0, name -> name);
  }

  private JsonNode send(CallRate rate, int places, String... calls) {
    Service service =
        new Service(
            methods,
            RpcAccess.DEFAULT,
            RpcLimits.DEFAULT,
            _ -> {},
            _ -> {},
            TrustedProxies.NONE,
            rate,
            RpcMeter.NONE);
    String batch =
        Stream.of(calls)
            .map(call -> call.split(" ", 2))
            .map(words ->
                "{\"jsonrpc\":\"2.0\",\"id\":1,\"method\":\"%s\",\"params\":[\"%s\"]}"
                    .formatted(words[0], words[1]))
            .collect(joining(",", "[", "]"));
    List<Outgoing> replies = new ArrayList<>();
    DirectClient.handle(
            new Session(service, "client", _ -> {}, () -> {}, new Shares(places)),
            batch.getBytes(UTF_8),
            replies::add)
        .join();
    return Session.JSON.readTree(replies.getFirst().toBytes());
  }
}
