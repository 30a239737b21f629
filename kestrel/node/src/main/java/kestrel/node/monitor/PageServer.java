package kestrel.node.monitor;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import kestrel.protocol.wire.Address;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers one HTTP request on each connection. When its places are full, a newcomer takes the
 * oldest of the address that holds most, so nobody can keep others out by staying.
 */
public final class PageServer implements AutoCloseable {
  public record Answer(int status, String type, byte[] body) {}

  public interface Pages {
    Answer answer(@Nullable String host, String path) throws IOException;
  }

  private static final Logger log = LoggerFactory.getLogger(PageServer.class);
  private static final int PLACES = 64;
  private static final int MAX_HEAD_BYTES = 65_536;
  private static final int SILENCE_MILLIS = 10_000;
  private static final int BLANK_LINE = 0x0d0a0d0a;
  private static final Pattern REQUEST = Pattern.compile("([A-Z]++) (/[^ ?]*+)[^ ]*+ HTTP/1\\.");
  private static final Pattern HOST = Pattern.compile("(?i)\r\nHost:([^\r]*+)");

  private final ServerSocket listener = new ServerSocket();
  private final Pages pages;

  /** Oldest first. Its lock guards it. */
  private final List<Socket> connections = new ArrayList<>();

  /** A closed connection's thread may still be making its page, so threads have their own bound. */
  private final Semaphore threads = new Semaphore(2 * PLACES);

  public PageServer(Address address, Pages pages) throws IOException {
    this.pages = pages;
    try {
      listener.setReuseAddress(true);
      listener.bind(new InetSocketAddress(address.host(), address.port()), 2 * PLACES);
    } catch (IOException e) {
      listener.close();
      throw new IOException(
          "cannot serve the status page on " + address + ": " + e.getMessage(), e);
    }
    Thread.ofPlatform().name("status-page").daemon().start(this::acceptAll);
  }

  int port() {
    return listener.getLocalPort();
  }

  @Override
  public void close() {
    closeQuietly(listener);
    synchronized (connections) {
      connections.forEach(PageServer::closeQuietly);
    }
  }

  private void acceptAll() {
    while (!listener.isClosed()) {
      try {
        Socket socket = listener.accept();
        admit(socket);
        threads.acquireUninterruptibly();
        Thread.startVirtualThread(() -> serve(socket));
      } catch (IOException _) {
        // The listener has closed, or the process has no file to spare for now.
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(100));
      }
    }
  }

  private void admit(Socket socket) {
    synchronized (connections) {
      connections.add(socket);
      if (connections.size() > PLACES) {
        Map<InetAddress, Integer> held = new HashMap<>();
        connections.forEach(each -> held.merge(each.getInetAddress(), 1, Integer::sum));
        Socket oldest =
            Collections.max(
                connections,
                Comparator.comparingInt(each -> held.getOrDefault(each.getInetAddress(), 0)));
        connections.remove(oldest);
        closeQuietly(oldest);
      }
    }
  }

  private void serve(Socket socket) {
    try (socket) {
      socket.setSoTimeout(SILENCE_MILLIS);
      socket.setTcpNoDelay(true);
      String head = readHead(new BufferedInputStream(socket.getInputStream()));
      Matcher request = REQUEST.matcher(head);
      if (request.lookingAt()) {
        Matcher host = HOST.matcher(head);
        Answer answer = answer(host.find() ? host.group(1).strip() : null, request.group(2));
        write(answer, request.group(1).equals("HEAD"), socket.getOutputStream());
      } else {
        write(new Answer(400, "text/plain", new byte[0]), false, socket.getOutputStream());
      }
    } catch (IOException e) {
      log.debug("A request for the status page failed", e);
    } finally {
      synchronized (connections) {
        connections.remove(socket);
      }
      threads.release();
    }
  }

  private Answer answer(@Nullable String host, String path) {
    try {
      return pages.answer(host, path);
    } catch (IOException | RuntimeException e) {
      log.warn("Cannot make a status page", e);
      return new Answer(500, "text/plain", "The node's log says why.\n".getBytes(ISO_8859_1));
    }
  }

  private static String readHead(InputStream in) throws IOException {
    StringBuilder head = new StringBuilder();
    int lastFour = 0;
    while (lastFour != BLANK_LINE) {
      int next = in.read();
      if (next < 0 || head.length() == MAX_HEAD_BYTES) {
        throw new IOException("the request's head has no end");
      }
      head.append((char) next);
      lastFour = lastFour << 8 | next;
    }
    return head.toString();
  }

  private static void write(Answer answer, boolean headOnly, OutputStream out) throws IOException {
    String head =
        String.join(
            "\r\n",
            "HTTP/1.1 " + answer.status() + " " + reasonFor(answer.status()),
            "Content-Type: " + answer.type(),
            "Content-Length: " + answer.body().length,
            "Cache-Control: no-store",
            "Connection: close",
            "\r\n");
    out.write(head.getBytes(ISO_8859_1));
    if (!headOnly) {
      out.write(answer.body());
    }
  }

  private static String reasonFor(int status) {
    return switch (status) {
      case 200 -> "OK";
      case 403 -> "Forbidden";
      case 404 -> "Not Found";
      case 500 -> "Internal Server Error";
      case 503 -> "Service Unavailable";
      default -> "Bad Request";
    };
  }

  private static void closeQuietly(AutoCloseable socket) {
    try {
      socket.close();
    } catch (Exception _) {
      // It is of no more use either way.
    }
  }
}
