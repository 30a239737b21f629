package kestrel.rpc.json;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.Collections;
import java.util.List;
import java.util.Scanner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import kestrel.protocol.wire.Address;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A node behind a proxy, whose clients have one connection and one call a second each. */
class PublicServiceTest {
  private static final String PROXY = "127.0.0.2";

  private final AtomicLong millis = new AtomicLong();
  private final Semaphore held = new Semaphore(0);
  private final RpcServer server;

  PublicServiceTest() throws IOException {
    Methods methods = new Methods();
    methods.add("who", arguments -> "you are " + arguments.address());
    methods.add(
        "hold",
        arguments -> {
          arguments.holdReply(new CompletableFuture<>());
          held.release();
          return "";
        });
    AtomicLong tries = new AtomicLong();
    methods.add(
        "early",
        _ -> {
          if (tries.incrementAndGet() < 7) {
            throw new RpcError(4001, "not yet", null).after(RpcError.Wait.UNTIL_CUT_OFF);
          }
          return "in time";
        });
    Service service =
        new Service(
            methods,
            RpcAccess.DEFAULT,
            new RpcLimits(8, 1, 1, 1, 10_000, 10_000, 100),
            _ -> {},
            _ -> {},
            new TrustedProxies(List.of(PROXY)),
            new CallRate(1, millis::get),
            RpcMeter.NONE);
    server = new RpcServer(new Address("127.0.0.1", 0), service, Thread::startVirtualThread, 4);
  }

  @AfterEach
  void stop() {
    server.close();
  }

  @Test
  void theClientIsTheLastAddressThatIsNoTrustedProxy() {
    assertThat(clientOf("10.0.0.1", "6.6.6.6, 1.2.3.4", "10.0.0.2")).isEqualTo("1.2.3.4");
    assertThat(clientOf("10.0.0.1", "1.2.3.4:5678")).isEqualTo("1.2.3.4");
    assertThat(clientOf("fd00::1", "[2001:db8::7]:443")).isEqualTo("2001:db8:0:0:0:0:0:7");
    assertThat(clientOf("10.0.1.1", "1.2.3.4")).isEqualTo("10.0.1.1");
    assertThat(clientOf("10.0.0.1", "6.6.6.6, unknown")).isEqualTo("10.0.0.1");
    assertThat(clientOf("10.0.0.1")).isEqualTo("10.0.0.1");
    for (String wrong : List.of("proxy.example", "10.0.0.0/33", "10.0.0.0/", "")) {
      assertThatIllegalArgumentException().isThrownBy(() -> new TrustedProxies(List.of(wrong)));
    }
  }

  @Test
  void eachRequestOnAProxysConnectionHasItsOwnClientAndNobodyElseIsBelieved() throws IOException {
    assertThat(ask(PROXY, request("1.1.1.1", call("who")), request("2.2.2.2", call("who"))))
        .containsSubsequence("you are 1.1.1.1", "you are 2.2.2.2");
    assertThat(ask("127.0.0.3", request("1.1.1.1", call("who")))).contains("you are 127.0.0.3");
  }

  @Test
  void connectionsAreCountedForTheClientAndNotForTheProxy() throws Exception {
    try (Socket _ = send(PROXY, request("1.1.1.1", call("hold")));
        Socket _ = send(PROXY, request("2.2.2.2", call("hold")))) {
      held.acquire(2);
      assertThat(ask(PROXY, request("1.1.1.1", call("who")))).startsWith("HTTP/1.1 429");
      assertThat(ask(PROXY, request("3.3.3.3", call("who")))).contains("you are 3.3.3.3");
    }
  }

  @Test
  void theCallsOfABatchCountTowardsTheRateOfTheirOwnAddress() throws IOException {
    String batch = Collections.nCopies(8, call("who")).toString();
    String answers = ask(PROXY, request("1.1.1.1", batch), request("2.2.2.2", call("who")));
    assertThat(answers.split("-32005", -1)).hasSize(1 + 3);
    assertThat(answers).contains("you are 2.2.2.2").containsIgnoringCase("rate limit");
    millis.set(2000);
    assertThat(ask(PROXY, request("1.1.1.1", batch)).split("-32005", -1)).hasSize(1 + 6);
  }

  @Test
  void soDoCallsOfMethodsThatDoNotExist() throws IOException {
    String batch = Collections.nCopies(8, call("nothing")).toString();
    assertThat(ask(PROXY, request("1.1.1.1", batch)).split("-32005", -1)).hasSize(1 + 3);
  }

  @Test
  void aCallThatWaitsIsChargedOnce() throws IOException {
    try (Socket socket = send("127.0.0.3", RpcServerTest.UPGRADE)) {
      assertThat(socket.getInputStream().read()).isEqualTo('H');
      socket.getOutputStream().write(RpcServerTest.frame(call("early")));
      Scanner heard = new Scanner(socket.getInputStream(), ISO_8859_1);
      assertThat(heard.findWithinHorizon("-32005|in time", 0)).isEqualTo("in time");
    }
  }

  @Test
  void aConnectionWhoseRequestIsArrivingIsNotIdle() throws IOException {
    String head =
        "POST / HTTP/1.1\r\nX-Forwarded-For: 1.1.1.1\r\nExpect: 100-continue\r\nContent-Length: 9\r\n\r\n";
    try (Socket arriving = send(PROXY, head)) {
      assertThat(arriving.getInputStream().read()).isEqualTo('H');
      assertThat(ask(PROXY, request("1.1.1.1", call("who")))).startsWith("HTTP/1.1 429");
    }
  }

  @Test
  void aQuietWebSocketIsPinged() {
    EmbeddedChannel channel = new EmbeddedChannel();
    channel.freezeTime();
    channel.pipeline().addLast(new KeepAlive());
    for (int ping = 0; ping < 3; ping++) {
      channel.advanceTimeBy(KeepAlive.QUIET_SECONDS, TimeUnit.SECONDS);
      channel.runPendingTasks();
    }
    assertThat(channel.outboundMessages())
        .hasSize(3)
        .hasOnlyElementsOfType(PingWebSocketFrame.class);
  }

  private static String clientOf(String caller, String... headers) {
    return new TrustedProxies(List.of("10.0.0.0/24", "fd00::1"))
        .clientOf(InetAddress.ofLiteral(caller), List.of(headers))
        .getHostAddress();
  }

  private static String call(String method) {
    return "{\"jsonrpc\":\"2.0\",\"id\":1,\"method\":\"" + method + "\"}";
  }

  private static String request(String client, String body) {
    return "POST / HTTP/1.1\r\nX-Forwarded-For: %s\r\nContent-Length: %d\r\n\r\n%s"
        .formatted(client, body.length(), body);
  }

  private Socket send(String from, String text) throws IOException {
    Socket socket =
        new Socket(InetAddress.getLoopbackAddress(), server.port(), InetAddress.ofLiteral(from), 0);
    socket.getOutputStream().write(text.getBytes(US_ASCII));
    return socket;
  }

  private String ask(String from, String... requests) throws IOException {
    String farewell = "OPTIONS / HTTP/1.1\r\nConnection: close\r\n\r\n";
    try (Socket socket = send(from, String.join("", requests) + farewell)) {
      return new String(socket.getInputStream().readAllBytes(), US_ASCII);
    }
  }
}
