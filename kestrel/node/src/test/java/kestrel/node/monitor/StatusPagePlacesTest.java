package kestrel.node.monitor;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import kestrel.protocol.wire.Address;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StatusPagePlacesTest {
  private static final String GET = "GET /health?a=b HTTP/1.1\r\nhost: localhost\r\n\r\n";

  private final List<Socket> sockets = new ArrayList<>();
  private PageServer server;

  @BeforeEach
  void listen() throws IOException {
    server =
        new PageServer(
            new Address("127.0.0.1", 0),
            (host, path) -> {
              if (path.equals("/broken")) {
                throw new IllegalStateException("a bug");
              }
              return new PageServer.Answer(200, "text/plain", (host + path).getBytes(US_ASCII));
            });
  }

  @AfterEach
  void close() throws IOException {
    server.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Test
  void oneAddressesIdleConnectionsKeepNoOtherOut() throws IOException {
    for (int i = 0; i < 64; i++) {
      ask(connect("127.0.0.2"), GET);
    }

    assertThat(ask(connect("127.0.0.3"), GET)).endsWith("\r\n\r\nlocalhost/health");
  }

  @Test
  void silentConnectionsTakeOnlyThePlacesOfTheirOwnAddress() throws IOException {
    Socket slow = connect("127.0.0.3");
    for (int i = 0; i < 100; i++) {
      connect("127.0.0.2");
    }

    assertThat(ask(connect("127.0.0.2"), GET)).startsWith("HTTP/1.1 200 ");
    assertThat(sockets.get(1).getInputStream().read()).isEqualTo(-1);
    assertThat(ask(slow, GET)).startsWith("HTTP/1.1 200 ");
  }

  @Test
  void aHeadRequestGetsNoBodyAndNonsenseGetsAnError() throws IOException {
    assertThat(ask(connect("127.0.0.2"), "HEAD / HTTP/1.0\r\n\r\n")).endsWith("\r\n\r\n");
    assertThat(ask(connect("127.0.0.2"), "hello\r\n\r\n")).startsWith("HTTP/1.1 400 ");
  }

  @Test
  void aPageThatCannotBeMadeIsStillAnswered() throws IOException {
    assertThat(ask(connect("127.0.0.2"), "GET /broken HTTP/1.0\r\n\r\n"))
        .startsWith("HTTP/1.1 500 ");
  }

  /** The connection stays open on this side until the test ends. */
  private Socket connect(String from) throws IOException {
    Socket socket =
        new Socket(InetAddress.getLoopbackAddress(), server.port(), InetAddress.ofLiteral(from), 0);
    sockets.add(socket);
    socket.setSoTimeout(60_000);
    return socket;
  }

  private static String ask(Socket socket, String request) throws IOException {
    socket.getOutputStream().write(request.getBytes(US_ASCII));
    return new String(socket.getInputStream().readAllBytes(), US_ASCII);
  }
}
