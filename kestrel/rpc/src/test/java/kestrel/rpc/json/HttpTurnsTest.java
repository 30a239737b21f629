package kestrel.rpc.json;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import kestrel.crypto.KnownBug;
import kestrel.protocol.wire.Address;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** R1: what becomes of requests that are sent without waiting for the response before. */
class HttpTurnsTest {
  private static final Pattern STATUS_OR_RESULT =
      Pattern.compile("(?<=HTTP/1.1 )\\d+|(?<=\"result\":\")\\w+");
  private static final String LAST = post("quick", "Connection: close|");

  private final CompletableFuture<Boolean> release = new CompletableFuture<>();
  private final CountDownLatch begun = new CountDownLatch(1);
  private final RpcServer server;

  HttpTurnsTest() throws IOException {
    Methods methods = new Methods();
    methods.add("quick", _ -> "quick");
    methods.add(
        "held",
        arguments -> {
          arguments.holdReply(release.thenApply(_ -> Optional.empty()));
          begun.countDown();
          return "held";
        });
    AtomicInteger calls = new AtomicInteger();
    AtomicInteger looks = new AtomicInteger();
    methods.add("events", _ -> Encoded.hex(new byte[1_600_000]));
    methods.add("counted", _ -> String.valueOf(calls.incrementAndGet()));
    methods.add(
        "late",
        _ -> {
          if (looks.getAndIncrement() == 0) {
            throw new RpcError(4003, "block not found", null).after(RpcError.Wait.BRIEF);
          }
          return "came";
        });
    methods.add(
        "absent",
        arguments -> {
          arguments.waitBriefly();
          return "none";
        });
    // One thread does everything, so another client's answer shows that all before it is done.
    server =
        new RpcServer(
            new Address("127.0.0.1", 0), RpcServerTest.serviceOf(methods), Runnable::run, 1);
  }

  @AfterEach
  void stop() {
    server.close();
  }

  @Test
  void aReplyThatIsHeldBackIsNotOvertaken() throws Exception {
    assertThat(afterAHeldReply(LAST)).containsExactly("200", "held", "200", "quick");
  }

  @ParameterizedTest
  @CsvSource({
    "OPTIONS / HTTP/1.1|Connection: close||, 200",
    "GET / HTTP/1.1||, 405",
    "POST / HTTP/1.1|Origin: https://example.org||, 403",
    "POST / HTTP/1.1|Content-Length: 99999999|Connection: close||, 413"
  })
  void norIsItOvertakenByAResponseThatNeedsNoWorker(String request, String status)
      throws Exception {
    assertThat(afterAHeldReply(request)).containsExactly("200", "held", status);
  }

  @Test
  void aLongRunOfRequestsIsAnsweredInFull() throws Exception {
    assertThat(afterAHeldReply(post("quick", "").repeat(399) + LAST)).hasSize(2 + 2 * 400);
  }

  @Test
  void aClientThatExpectsLeaveToSendItsBodyGetsIt() throws Exception {
    assertThat(afterAHeldReply(post("quick", "Expect: 100-continue|") + LAST))
        .containsExactly("200", "held", "100", "200", "quick", "200", "quick");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "GET / HTTP/1.1|Upgrade: websocket|Connection: Upgrade|Sec-WebSocket-Version: 99||",
        "POST / HTTP/1.1|Expect: x|Content-Length: 0||",
        "POST / HTTP/1.1|Expect: x|Content-Length: 1||",
        "POST / HTTP/1.1|Expect: 100-continue|Content-Length: 99999999||"
      })
  void nothingIsTakenAfterARefusal(String request) throws Exception {
    try (Socket client = sending(request.repeat(10) + LAST)) {
      assertThat(heardOn(client)).singleElement().asString().startsWith("4");
    }
  }

  @Test
  void aClientThatShutsItsSendingSideIsAnswered() throws Exception {
    try (Socket client = sending(post("held", "Connection: close|"))) {
      assertThat(begun.await(60, TimeUnit.SECONDS)).isTrue();
      client.shutdownOutput();
      assertThat(heardOnceReleased(client))
          .as("the half-closed client")
          .containsExactly("200", "held");
    }
  }

  @Test
  void soIsEachOfItsWholeRequestsAndThenTheConnectionEnds() throws Exception {
    try (Socket client = sending(post("held", "") + post("quick", "").repeat(3) + "POST / HT")) {
      client.shutdownOutput();
      assertThat(heardOnceReleased(client)).hasSize(2 * 4);
    }
  }

  @Test
  void aHeaderThatIsTooLongIsCalledSo() throws Exception {
    assertThat(afterAHeldReply(post("quick", "Cookie: " + "a".repeat(9000) + "|"))).endsWith("431");
  }

  @Test
  void aBatchWaitsForABlockAndRepeatsNoOtherCall() throws IOException {
    String batch = List.of(call("counted"), call("late"), call("counted")).toString();
    try (Socket client = sending(postOf(batch, "Connection: close|"))) {
      assertThat(heardOn(client)).containsExactly("200", "1", "came", "2");
    }
  }

  @Test
  void theWaitForABlockEnds() throws IOException {
    try (Socket client = sending(post("absent", "Connection: close|"))) {
      assertThat(heardOn(client)).containsExactly("200", "none");
    }
  }

  @Test
  @KnownBug(value = "indexer-stuck-at-full-blocks", failsWith = "the blocks that were answered")
  void aBatchOfTenFullBlocksEventsIsAnswered() throws IOException {
    String batch = Collections.nCopies(10, call("events")).toString();
    try (Socket client = sending(postOf(batch, "Connection: close|"))) {
      assertThat(heardOn(client).stream().filter(each -> each.startsWith("0x")).count())
          .as("the blocks that were answered")
          .isEqualTo(10);
    }
  }

  private List<String> afterAHeldReply(String requests) throws Exception {
    try (Socket client = sending(post("held", "") + requests)) {
      assertThat(begun.await(60, TimeUnit.SECONDS)).isTrue();
      return heardOnceReleased(client);
    }
  }

  private List<String> heardOnceReleased(Socket client) throws IOException {
    try (Socket other = sending(LAST)) {
      heardOn(other);
    }
    release.complete(true);
    return heardOn(client);
  }

  /** A bar stands for the end of a line. */
  private Socket sending(String text) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.port());
    socket.setSoTimeout(60_000);
    socket.getOutputStream().write(text.replace("|", "\r\n").getBytes(US_ASCII));
    return socket;
  }

  private static List<String> heardOn(Socket socket) throws IOException {
    String all = new String(socket.getInputStream().readAllBytes(), US_ASCII);
    return STATUS_OR_RESULT.matcher(all).results().map(MatchResult::group).toList();
  }

  private static String post(String method, String headers) {
    return postOf(call(method), headers);
  }

  private static String call(String method) {
    return "{\"jsonrpc\":\"2.0\",\"id\":1,\"method\":\"" + method + "\"}";
  }

  private static String postOf(String body, String headers) {
    return "POST / HTTP/1.1|" + headers + "Content-Length: " + body.length() + "||" + body;
  }
}
