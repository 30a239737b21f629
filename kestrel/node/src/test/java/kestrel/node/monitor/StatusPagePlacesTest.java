package kestrel.node.monitor;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import kestrel.crypto.KnownBug;
import kestrel.protocol.wire.Address;
import org.junit.jupiter.api.Test;

class StatusPagePlacesTest {
  private final List<Socket> sockets = new ArrayList<>();

  @Test
  @KnownBug("small-holes")
  void oneAddressesIdleConnectionsKeepNoOtherOut() throws IOException {
    HttpServer server =
        MonitorServer.listen(
            new Address("127.0.0.1", 0), exchange -> exchange.sendResponseHeaders(200, -1));
    try {
      for (int i = 0; i < 64; i++) {
        ask(server, "127.0.0.2");
      }
      assertThatNoException().isThrownBy(() -> ask(server, "127.0.0.3"));
    } finally {
      server.stop(0);
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  /** It leaves the connection open. */
  private void ask(HttpServer server, String from) throws IOException {
    int port = server.getAddress().getPort();
    Socket socket =
        new Socket(InetAddress.getLoopbackAddress(), port, InetAddress.ofLiteral(from), 0);
    sockets.add(socket);
    socket.setSoTimeout(60_000);
    socket.getOutputStream().write("GET / HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(US_ASCII));
    assertThat(socket.getInputStream().read()).isEqualTo('H');
  }
}
