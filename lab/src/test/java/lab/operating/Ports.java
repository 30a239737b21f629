package lab.operating;

import java.io.IOException;
import java.net.BindException;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import kestrel.protocol.wire.Address;

/**
 * Ports for this process alone, where tests share a network. It holds each by listening on the one
 * below it until it exits, since a node's own port is free whenever the node is stopped.
 */
final class Ports {
  /** Below the ports that the system hands out, which it may give away while a node is stopped. */
  private static final int FIRST = 25_000;

  private static final int LAST = 30_000;
  private static final List<ServerSocket> HELD = new ArrayList<>();

  private Ports() {}

  static synchronized Address next() throws IOException {
    for (int port = FIRST; port < LAST; port += 2) {
      try {
        HELD.add(new ServerSocket(port));
        new ServerSocket(port + 1).close();
        return new Address("127.0.0.1", port + 1);
      } catch (BindException taken) {
        // The next may be free.
      }
    }
    throw new BindException("every port from " + FIRST + " to " + LAST + " is taken");
  }
}
