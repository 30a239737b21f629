package kestrel.rpc.json;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.ref.WeakReference;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.WebSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Scanner;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import kestrel.protocol.Shares;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.protocol.wire.Address;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.JsonNode;

class RpcServerTest {
  static final String UPGRADE =
      """
      GET / HTTP/1.1\r
      Upgrade: websocket\r
      Connection: Upgrade\r
      Sec-WebSocket-Version: 13\r
      Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r
      \r
      """;
  private static final Encoded SHARED = Encoded.hex(new byte[1 << 20]);
  private static final String SUBSCRIBE = "{\"jsonrpc\":\"2.0\",\"id\":1,\"method\":\"sub\"}";

  private final CompletableFuture<Subscription> subscribed = new CompletableFuture<>();
  private final CompletableFuture<Boolean> stopped = new CompletableFuture<>();
  private final CompletableFuture<Optional<RpcError>> release = new CompletableFuture<>();
  private final CompletableFuture<WeakReference<String>> pausedCall = new CompletableFuture<>();
  private final AtomicInteger largeAnswers = new AtomicInteger();
  private final AtomicInteger prepared = new AtomicInteger();
  private final Set<Long> askedFor = ConcurrentHashMap.newKeySet();
  private final HttpClient client = HttpClient.newHttpClient();
  private final RpcServer server;

  RpcServerTest() throws IOException {
    Methods methods = new Methods();
    methods.add("length", arguments -> arguments.bytes(0).length);
    methods.add("number", arguments -> arguments.number(0, 99));
    methods.add("grouped", arguments -> arguments.number(0, 9_999));
    methods.addGroup(
        calls -> {
          prepared.addAndGet(calls.size());
          calls.forEach(call -> call.number(0, 9_999));
        },
        "grouped");
    methods.add(
        "feed",
        arguments -> {
          pausedCall.complete(new WeakReference<>(arguments.parsed(0, text -> text)));
          arguments.waitBriefly(release);
          return "nothing new";
        });
    methods.add("shared", _ -> counted(SHARED));
    methods.add("fresh", _ -> counted(Encoded.hex(new byte[1 << 20])));
    methods.add(
        "held",
        arguments -> {
          arguments.holdReply(release);
          return "held";
        });
    methods.add(
        "early",
        _ -> {
          if (!release.isDone()) {
            throw new RpcError(4001, "not yet", null).after(RpcError.Wait.UNTIL_CUT_OFF);
          }
          return "in time";
        });
    methods.add(
        "absent",
        arguments -> {
          arguments.waitBriefly();
          return askedFor.add(arguments.number(0, 9_999)) ? "at once" : "waited";
        });
    methods.add("late", _ -> release.thenApply(_ -> SHARED));
    methods.add("release", _ -> release.complete(Optional.empty()));
    methods.addFeed(
        "sub",
        "unsub",
        "news",
        (_, subscription) -> {
          subscription.send("first");
          subscribed.complete(subscription);
          return () -> stopped.complete(true);
        });
    server =
        new RpcServer(
            new Address("127.0.0.1", 0), serviceOf(methods), Thread::startVirtualThread, 4);
  }

  static Service serviceOf(Methods methods) {
    return new Service(methods, RpcAccess.DEFAULT, RpcLimits.DEFAULT, _ -> {}, _ -> {});
  }

  @AfterEach
  void stop() {
    server.close();
    client.shutdownNow();
  }

  @Test
  void resultsThatComeLateCannotMakeABatchPassItsLimit() throws Exception {
    int fitting = RpcLimits.DEFAULT.answerBytes() / SHARED.length();
    String late = (call("late", "") + ",").repeat(fitting + 5);

    JsonNode answers = post("[" + late + call("release", "") + "]");
    assertThat(answers.get(fitting - 1).has("result")).isTrue();
    assertThat(answers.get(fitting + 1).at("/error/data").asString()).contains("too large");
    assertThat(answers.get(fitting + 5).get("result").booleanValue()).isTrue();
  }

  @Test
  void eachKindOfBadRequestGetsItsOwnError() throws Exception {
    assertThat(post("{").at("/error/code").intValue()).isEqualTo(-32700);
    assertThat(post("[]").at("/error/code").intValue()).isEqualTo(-32600);
    assertThat(post("7").at("/error/code").intValue()).isEqualTo(-32600);
    assertThat(post(call("nothing", "")).at("/error/code").intValue()).isEqualTo(-32601);
    assertThat(post(SUBSCRIBE).at("/error/code").intValue()).isEqualTo(-32601);
    assertThat(post(call("length", "\"0x1\"")).at("/error/code").intValue()).isEqualTo(-32602);
  }

  @Test
  void aCallThatComesTooSoonWaitsOnlyOnAWebSocketAndHoldsUpNoOther() throws Exception {
    assertThat(post(call("early", "")).at("/error/code").intValue()).isEqualTo(4001);
    try (Socket socket = deafClient()) {
      Scanner heard = new Scanner(socket.getInputStream(), ISO_8859_1);
      socket.getOutputStream().write(frame(call("early", "")));
      socket.getOutputStream().write(frame(call("number", "77")));
      assertThat(heard.findWithinHorizon(":77|4001|in time", 0)).isEqualTo(":77");
      release.complete(Optional.empty());
      assertThat(heard.findWithinHorizon("4001|in time", 0)).isEqualTo("in time");
    }
  }

  @Test
  void aBadCallThatEndsAGroupFailsAlone() throws Exception {
    JsonNode answers = post("[" + call("grouped", "\"x\"") + "," + call("grouped", "\"7\"") + "]");
    assertThat(prepared).hasValue(2);
    assertThat(answers.at("/0/error/code").intValue()).isEqualTo(-32602);
    assertThat(answers.at("/1/result").intValue()).isEqualTo(7);
  }

  @Test
  void eachCallOfAStreamIsAnsweredOnceWhateverGroupItFallsIn() throws Exception {
    try (Socket socket = deafClient()) {
      Scanner heard = new Scanner(socket.getInputStream(), ISO_8859_1);
      Set<String> results = new HashSet<>();
      for (int sent = 0; sent < 2_000; sent += 200) {
        for (int i = 0; i < 200; i++) {
          socket.getOutputStream().write(frame(call("grouped", String.valueOf(sent + i))));
        }
        socket.getOutputStream().write(frame("{"));
        for (int i = 0; i < 200; i++) {
          results.add(heard.findWithinHorizon("result\":\\d+}", 0));
        }
      }
      assertThat(results).hasSize(2_000).doesNotContainNull();
    }
  }

  @Test
  void aTextFrameThatIsNotUtf8EndsItsWebSocket() throws Exception {
    try (Socket socket = deafClient()) {
      byte[] frame = frame("ab");
      frame[frame.length - 1] = (byte) 0xff;
      socket.getOutputStream().write(frame);
      byte[] heard = socket.getInputStream().readAllBytes();
      assertThat(heard).contains(0x88).containsSequence(1007 >> 8, 1007 & 0xff);
    }
  }

  @Test
  void aLateErrorTakesThePlaceOfOneAnswerInABatch() throws Exception {
    release.complete(Optional.of(new RpcError(4006, "late", null)));
    JsonNode answers = post("[" + call("held", "") + "," + call("number", "7") + "]");
    assertThat(answers.at("/0/error/code").intValue()).isEqualTo(4006);
    assertThat(answers.at("/1/result").intValue()).isEqualTo(7);
  }

  @Test
  void heldRepliesKeepNoLaterRequestOfTheirWebSocketWaiting() throws Exception {
    try (Socket socket = deafClient()) {
      for (int i = 0; i < 2_000; i++) {
        socket.getOutputStream().write(frame(call("held", "")));
      }
      socket.getOutputStream().write(frame(SUBSCRIBE));
      assertThat(subscribed).succeedsWithin(Duration.ofMinutes(1));
    }
  }

  @Test
  void requestsThatWaitForBlocksAreTooFewToStopTheirWebSocket() throws Exception {
    try (Socket socket = deafClient()) {
      for (int i = 0; i < 600; i++) {
        socket.getOutputStream().write(frame(call("absent", String.valueOf(i))));
      }
      var answers = new Scanner(socket.getInputStream(), ISO_8859_1).findAll("at once|waited");
      assertThat(answers.limit(600).filter(each -> each.group().equals("waited")).count())
          .isLessThan(RequestQueue.MAX_IN_THE_WAY);
    }
  }

  @Test
  @Timeout(60)
  void aCallThatWaitsForNewsIsLetGoWhenItsClientHangsUp() throws Exception {
    try (Socket socket = deafClient()) {
      socket.getOutputStream().write(frame(call("feed", "\"its parameter\"")));
      pausedCall.join();
    }

    while (pausedCall.join().get() != null) {
      System.gc();
      Thread.sleep(10);
    }
    assertThat(release).isNotDone();
  }

  @Test
  void aRequestWhoseIdCannotBeEchoedIsNotCarriedOut() throws Exception {
    String request = call("number", "1").replace("\"id\":2", "\"id\":{}");
    assertThat(post(request).at("/error/code").intValue()).isEqualTo(-32600);
  }

  @Test
  void aRequestOfTooManyValuesIsRefusedBeforeItIsParsed() throws Exception {
    String padding = ",[]".repeat(Exchange.MAX_VALUES);
    assertThat(post(call("number", "1" + padding)).at("/error/data").asString()).contains("values");
  }

  @Test
  void aHalfAnsweredBatchIsChargedForItsParsedFormAndNotOnlyItsText() {
    Session session = new Session(serviceOf(new Methods()), "a", null, () -> {}, new Shares(1));
    byte[] batch = ("[[" + "[[[[]]]],".repeat(10_000) + "0]]").getBytes(US_ASCII);
    Exchange exchange = session.begin(batch);

    assertThat(exchange.step()).isTrue();
    assertThat(exchange.heldBytes()).isGreaterThan(40L * batch.length);
  }

  @Test
  void aNumberInAStringIsHexOrDecimal() throws Exception {
    assertThat(post(call("number", "\"0x10\"")).at("/result").intValue()).isEqualTo(16);
    assertThat(post(call("number", "\"010\"")).at("/result").intValue()).isEqualTo(10);
    assertThat(post(call("number", "\"#10\"")).at("/error/code").intValue()).isEqualTo(-32602);
  }

  @Test
  void aBatchIsAnsweredInOrder() throws Exception {
    JsonNode answers = post("[" + call("length", "\"0x0102\"") + "," + call("length", "3") + "]");
    assertThat(answers.at("/0/result").intValue()).isEqualTo(2);
    assertThat(answers.at("/1/error/data").stringValue()).startsWith("parameter 1");
  }

  @Test
  void aSubscriberLearnsItsIdBeforeTheFirstNotification() throws Exception {
    BlockingQueue<JsonNode> heard = new LinkedBlockingQueue<>();
    WebSocket socket =
        connect(
            new WebSocket.Listener() {
              @Override
              public @Nullable CompletionStage<?> onText(
                  WebSocket from, CharSequence text, boolean last) {
                heard.add(Session.JSON.readTree(text.toString()));
                from.request(1);
                return null;
              }
            });
    socket.sendText(SUBSCRIBE, true).join();
    JsonNode id = heard.take().get("result");
    assertThat(heard.take().at("/params/subscription")).isEqualTo(id);
    socket.sendText(call("unsub", id.toString()), true).join();
    assertThat(stopped.get(60, SECONDS)).isTrue();
  }

  @Test
  void aSubscriberThatDoesNotReadIsDropped() throws Exception {
    try (Socket deaf = deafClient()) {
      deaf.getOutputStream().write(frame(SUBSCRIBE));
      Subscription subscription = subscribed.get(60, SECONDS);
      for (int megabytes = 0; megabytes < 100; megabytes++) {
        subscription.send("x".repeat(1 << 20));
      }
      assertThat(stopped.get(60, SECONDS)).isTrue();
    }
  }

  @Test
  void aClientThatAsksFasterThanItReadsWaitsAndIsNotDropped() throws Exception {
    try (Socket slow = deafClient()) {
      for (int i = 0; i < 60; i++) {
        slow.getOutputStream().write(frame(call("fresh", "")));
      }
      for (int i = 0; i < 20; i++) {
        assertThat(post(call("number", "7")).at("/result").intValue()).isEqualTo(7);
      }
      assertThat(largeAnswers).hasValueLessThan(30);
      readLargeAnswers(slow, 60);
    }
  }

  /** Together they have twice as much unread as the server may hold. */
  @Test
  void aCrowdIsServedTheSameLargeAnswer() throws Exception {
    List<Socket> crowd = new ArrayList<>();
    for (int i = 0; i < 64; i++) {
      crowd.add(deafClient());
      for (int request = 0; request < 4; request++) {
        crowd.getLast().getOutputStream().write(frame(call("shared", "")));
      }
    }
    for (Socket reader : crowd) {
      try (reader) {
        readLargeAnswers(reader, 4);
      }
    }
    assertThat(post(call("shared", "")).get("result").asString()).hasSize(SHARED.length() - 2);
  }

  private Encoded counted(Encoded answer) {
    largeAnswers.incrementAndGet();
    return answer;
  }

  private static void readLargeAnswers(Socket socket, int count) throws IOException {
    socket.setSoTimeout(60_000);
    DataInputStream in = new DataInputStream(socket.getInputStream());
    while (in.readUnsignedByte() != 0x81) {
      // The rest of the handshake.
    }
    for (int i = 0; i < count; i++) {
      in.skipNBytes(i == 0 ? 1 : 2);
      byte[] answer = in.readNBytes((int) in.readLong());
      assertThat(answer).startsWith('{').endsWith('0', '"', '}').hasSizeGreaterThan(2 << 20);
    }
  }

  @Test
  void aBatchStopsOnceItsSubscriptionsHaveTooMuchToTell() {
    Methods methods = new Methods();
    AtomicInteger started = new AtomicInteger();
    methods.addFeed(
        "sub",
        "unsub",
        "news",
        (_, subscription) -> {
          started.incrementAndGet();
          subscription.send("x".repeat(1 << 20));
          return () -> {};
        });
    String batch = Collections.nCopies(100, SUBSCRIBE).toString();

    Session session = new Session(serviceOf(methods), "a", _ -> {}, () -> {}, new Shares(1_000));
    DirectClient.handle(session, batch.getBytes(US_ASCII), _ -> {});

    assertThat(started).hasValue(16);
  }

  @Test
  void anotherAddressIsServedBetweenTheCallsOfABatch() throws Exception {
    CountDownLatch begun = new CountDownLatch(1);
    AtomicInteger slowCalls = new AtomicInteger();
    Methods methods = new Methods();
    methods.add(
        "slow",
        _ -> {
          begun.countDown();
          LockSupport.parkNanos(50_000_000);
          return slowCalls.incrementAndGet();
        });
    methods.add("count", _ -> slowCalls.get() < 1_000 ? "between" : "after");
    try (ExecutorService worker = Executors.newSingleThreadExecutor();
        RpcServer one = new RpcServer(new Address("127.0.0.1", 0), serviceOf(methods), worker, 1);
        Socket flood = posting(one, "127.0.0.2", Collections.nCopies(1_000, call("slow", "")))) {
      begun.await();
      try (Socket wallet = posting(one, "127.0.0.3", call("count", ""))) {
        assertThat(wallet.getInputStream()).asString(US_ASCII).contains("between");
      }
    }
  }

  @Test
  void anIpv6MachineIsItsWholePrefix() {
    assertThat(Connection.machineOf(InetAddress.ofLiteral("2001:db8:1:2:3:4:5:6")))
        .isEqualTo(InetAddress.ofLiteral("2001:db8:1:2::"));
  }

  @Test
  void subscriptionsShareALimitAndGiveTheirPlacesBack() {
    Methods methods = new Methods();
    methods.addFeed("sub", "unsub", "news", (_, _) -> () -> {});
    Shares places = new Shares(1);
    Session first = new Session(serviceOf(methods), "a", _ -> {}, () -> {}, places);
    Session second = new Session(serviceOf(methods), "b", _ -> {}, () -> {}, places);
    List<String> outcomes = new ArrayList<>();
    Consumer<Outgoing> reply =
        answer -> {
          JsonNode json = Session.JSON.readTree(answer.toBytes());
          outcomes.add(json.has("result") ? "accepted" : json.at("/error/code").toString());
        };

    DirectClient.handle(first, SUBSCRIBE.getBytes(US_ASCII), reply);
    DirectClient.handle(second, SUBSCRIBE.getBytes(US_ASCII), reply);
    first.close();
    DirectClient.handle(second, SUBSCRIBE.getBytes(US_ASCII), reply);

    assertThat(outcomes).containsExactly("accepted", "1016", "accepted");
  }

  @Test
  void aSubscriptionsIdDoesNotComeAgainOnAnotherConnection() {
    Methods methods = new Methods();
    methods.addFeed("sub", "unsub", "news", (_, _) -> () -> {});
    JsonNode before = new DirectClient(serviceOf(methods), () -> false).call("sub");
    DirectClient reconnected = new DirectClient(serviceOf(methods), () -> false);

    assertThat(reconnected.call("sub")).isNotEqualTo(before);
    assertThat(reconnected.call("unsub", before).booleanValue()).isFalse();
  }

  @Test
  void aClientThatPingsAndDoesNotReadIsDropped() throws Exception {
    byte[] ping = Arrays.copyOf(new byte[] {(byte) 0x89, (byte) (0x80 | 125)}, 6 + 125);
    try (Socket deaf = deafClient()) {
      OutputStream out = new BufferedOutputStream(deaf.getOutputStream());
      assertThatIOException()
          .isThrownBy(() -> {
            for (int i = 0; i < 1_000_000; i++) {
              out.write(
                  i % 1000 == 0 ? frame("{\"jsonrpc\":\"2.0\",\"method\":\"unanswered\"}") : ping);
            }
          });
    }
  }

  /** A bare socket, since the JDK's client may read more than it is asked to. */
  private Socket deafClient() throws IOException {
    Socket deaf = new Socket(InetAddress.getLoopbackAddress(), server.port());
    deaf.getOutputStream().write(UPGRADE.getBytes(US_ASCII));
    assertThat(deaf.getInputStream().read()).isEqualTo('H');
    return deaf;
  }

  private static Socket posting(RpcServer to, String from, Object body) throws IOException {
    Socket socket =
        new Socket(InetAddress.getLoopbackAddress(), to.port(), InetAddress.ofLiteral(from), 0);
    String text = body.toString();
    String head = "POST / HTTP/1.1\r\nConnection: close\r\nContent-Length: " + text.length();
    socket.getOutputStream().write((head + "\r\n\r\n" + text).getBytes(US_ASCII));
    return socket;
  }

  /** Short text, under a mask of zeros. */
  static byte[] frame(String text) {
    return new ScaleWriter().u8(0x81).u8(0x80 | text.length()).u32(0).ascii(text).toBytes();
  }

  private static String call(String method, String params) {
    return "{\"jsonrpc\":\"2.0\",\"id\":2,\"method\":\"%s\",\"params\":[%s]}"
        .formatted(method, params);
  }

  private WebSocket connect(WebSocket.Listener listener) {
    return client.newWebSocketBuilder().buildAsync(uri("ws"), listener).join();
  }

  private JsonNode post(String body) throws Exception {
    var request =
        HttpRequest.newBuilder(uri("http")).POST(HttpRequest.BodyPublishers.ofString(body));
    return Session.JSON.readTree(
        client.send(request.build(), HttpResponse.BodyHandlers.ofString()).body());
  }

  private URI uri(String scheme) {
    return URI.create(scheme + "://127.0.0.1:" + server.port());
  }
}
