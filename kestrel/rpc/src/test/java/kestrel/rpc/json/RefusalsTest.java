package kestrel.rpc.json;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import kestrel.protocol.LocalFault;
import kestrel.protocol.wire.Address;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** R4 and the limits, over real sockets. */
class RefusalsTest {
  private final List<Refusal> refusals = new CopyOnWriteArrayList<>();
  private final List<RuntimeException> failures = new CopyOnWriteArrayList<>();
  private final RpcServer server;

  RefusalsTest() throws IOException {
    Methods methods = new Methods();
    methods.add("public", _ -> "served");
    methods.add("large", _ -> "x".repeat(1_000));
    methods.add(
        "unread",
        _ -> {
          throw new LocalFault("cannot read /secret/path");
        });
    methods.add(
        "broken",
        _ -> {
          throw new IllegalStateException("a bad row");
        });
    RpcAccess access = new RpcAccess(List.of("https://wallet.example"), List.of("node.example"));
    RpcLimits limits = new RpcLimits(8, 8, 1, 1, 500, 1_000, 2);
    Service service = new Service(methods, access, limits, refusals::add, failures::add);
    server = new RpcServer(new Address("127.0.0.1", 0), service, Thread::startVirtualThread, 4);
  }

  @AfterEach
  void stop() {
    server.close();
  }

  @Test
  void onlyLoopbackAndListedOriginsAreServed() throws IOException {
    for (String origin :
        List.of(
            "http://localhost:3000",
            "http://127.0.0.2",
            "http://[::1]:80",
            "https://wallet.example")) {
      assertThat(post(call("public"), "Origin: " + origin)).contains("served");
    }
    List<String> foreign =
        List.of(
            "https://evil.example",
            "null",
            "http://localhost.evil.example",
            "http://127.0.0.1.evil.example",
            "http://10.0.0.1");
    for (String origin : foreign) {
      assertThat(post(call("public"), "Origin: " + origin)).startsWith("HTTP/1.1 403");
    }
    assertThat(post("", "Origin: https://evil.example", "Upgrade: websocket"))
        .startsWith("HTTP/1.1 403");
    assertThat(refusals).hasSize(foreign.size() + 1).containsOnly(Refusal.ORIGIN);
  }

  @Test
  void onlyAddressesLocalhostAndListedHostsAreServed() throws IOException {
    for (String host : List.of("localhost", "10.1.2.3:9944", "[::1]:9944", "Node.Example:1")) {
      assertThat(post(call("public"), "Host: " + host)).contains("served");
    }
    assertThat(post(call("public"), "Host: evil.example:9944")).startsWith("HTTP/1.1 403");
    assertThat(refusals).containsExactly(Refusal.HOST);
  }

  @Test
  void aStarAllowsAll() {
    RpcAccess open = new RpcAccess(List.of("*"), List.of("*"));
    assertThat(open.allowsOrigin("null") && open.allowsHost("any.example")).isTrue();
  }

  @Test
  void theOperatorsListenerServesNoPageAtAll() {
    assertThat(RpcAccess.NO_PAGES.allowsOrigin("http://localhost")).isFalse();
    assertThat(RpcAccess.NO_PAGES.allowsOrigin(null)).isTrue();
  }

  @Test
  void aRequestWithARepeatedFieldDoesNotParse() throws IOException {
    assertThat(post(call("large").replace("}", ",\"method\":\"public\"}")))
        .contains("-32700")
        .doesNotContain("served");
  }

  @Test
  void anIdComesBackAsItWasWritten() throws IOException {
    for (String id : List.of("1e400", "1.50", "-1E-400", "0.1234567890123456789012")) {
      String request = call("public").replace(":1,", ":" + id + ",\"params\":[{\"id\":2.5}],");
      assertThat(post(request)).contains("\"id\":" + id + ",\"result");
      assertThat(post("[" + call("public") + "," + request + "]"))
          .containsSubsequence("\"id\":1,", "\"id\":" + id + ",\"result");
    }
  }

  @Test
  void eachSizeHasItsLimit() throws IOException {
    assertThat(post(call("large"))).contains("would pass 1000 bytes");
    assertThat(post(Collections.nCopies(3, call("public")).toString())).contains("1 to 2 requests");
    assertThat(post(" ".repeat(501))).startsWith("HTTP/1.1 413");
    assertThat(refusals)
        .containsExactly(Refusal.ANSWER_SIZE, Refusal.BATCH_LENGTH, Refusal.REQUEST_SIZE);
  }

  @Test
  void aFailedReadAsksForAnotherTryAndIsReported() throws IOException {
    assertThat(post(call("unread"))).contains("\"code\":4005").doesNotContain("secret");
    assertThat(failures).hasOnlyElementsOfType(LocalFault.class).hasSize(1);
  }

  @Test
  void aMethodsFailureIsReported() throws IOException {
    assertThat(post(call("broken"))).contains("-32603");
    assertThat(failures).extracting(Throwable::getMessage).containsExactly("a bad row");
  }

  @Test
  void idleSocketsDoNotLockOutANewClient() throws IOException {
    List<Socket> idle = new ArrayList<>();
    while (idle.size() < 8) {
      idle.add(connect());
    }
    assertThat(post(call("public"))).contains("served");
    assertThat(idle.getFirst().getInputStream().read()).isEqualTo(-1);
    assertThat(refusals).containsExactly(Refusal.DISPLACED);
    for (Socket socket : idle) {
      socket.close();
    }
  }

  private static String call(String method) {
    return "{\"jsonrpc\":\"2.0\",\"id\":1,\"method\":\"" + method + "\"}";
  }

  private Socket connect() throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.port());
    socket.setSoTimeout(60_000);
    return socket;
  }

  private String post(String body, String... headers) throws IOException {
    List<String> lines = new ArrayList<>(List.of("POST / HTTP/1.1", "Connection: close"));
    lines.addAll(List.of(headers));
    lines.addAll(List.of("Content-Length: " + body.length(), "", body));
    try (Socket socket = connect()) {
      socket.getOutputStream().write(String.join("\r\n", lines).getBytes(US_ASCII));
      return new String(socket.getInputStream().readAllBytes(), US_ASCII);
    }
  }
}
