package lab.bench;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import tools.jackson.databind.node.ObjectNode;

/** Small reads on a fixed schedule. Each is timed from when it was due, and checked. */
final class PacedReads {
  private static final int CONNECTIONS = 4;
  private static final int ID_AT = "{\"jsonrpc\":\"2.0\",\"id\":".length();
  private static final long REST_NANOS = 200_000;

  /** A request, and the answer that it must get, each after its id. */
  record Read(byte[] call, byte[] answer) {
    Read(byte[] call, String value) {
      this(call, (",\"result\":\"" + value + "\"}").getBytes(US_ASCII));
    }
  }

  private final List<Read> reads;
  private final double gapNanos;
  private final int seconds;

  /** A read that was never answered, or could not be sent in time, stays infinite. */
  private final float[] millis;

  private final AtomicInteger wrong = new AtomicInteger();
  private long startNanos;

  /** Goes round the list. */
  PacedReads(List<Read> reads, int perSecond, int seconds) {
    this.reads = reads;
    this.gapNanos = 1e9 / perSecond;
    this.seconds = seconds;
    this.millis = new float[perSecond * seconds];
    Arrays.fill(millis, Float.POSITIVE_INFINITY);
  }

  void run(URI node, String name, ObjectNode report) throws IOException, InterruptedException {
    List<BareSocket> sockets = new ArrayList<>();
    for (int i = 0; i < CONNECTIONS; i++) {
      sockets.add(new BareSocket(node));
    }
    startNanos = System.nanoTime();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (int i = 0; i < CONNECTIONS; i++) {
        int first = i;
        threads.submit(() -> send(sockets.get(first), first));
        threads.submit(() -> receive(sockets.get(first)));
      }
      Thread.sleep(1000L * (seconds + 1));
      for (BareSocket socket : sockets) {
        socket.close();
      }
    }
    if (wrong.get() > 0) {
      throw new IllegalStateException(wrong + " reads got a wrong answer");
    }
    summarize(name, report);
  }

  private boolean send(BareSocket socket, int first) throws IOException {
    for (int id = first; id < millis.length; id += CONNECTIONS) {
      while (System.nanoTime() < dueNanos(id)) {
        socket.flush();
        LockSupport.parkNanos(Math.max(REST_NANOS, dueNanos(id) - System.nanoTime()));
      }
      socket.send(id, reads.get(id % reads.size()).call);
    }
    socket.flush();
    return true;
  }

  /** Ends when the socket is closed. */
  private boolean receive(BareSocket socket) throws IOException {
    while (true) {
      byte[] answer = socket.receive();
      int id = 0;
      int at = ID_AT;
      for (; Character.isDigit(answer[at]); at++) {
        id = 10 * id + answer[at] - '0';
      }
      byte[] expected = reads.get(id % reads.size()).answer;
      if (!Arrays.equals(answer, at, answer.length, expected, 0, expected.length)) {
        wrong.incrementAndGet();
      }
      millis[id] = (System.nanoTime() - dueNanos(id)) / 1e6f;
    }
  }

  private long dueNanos(int id) {
    return startNanos + (long) (id * gapNanos);
  }

  private void summarize(String name, ObjectNode report) {
    int inTime = 0;
    for (int id = 0; id < millis.length; id++) {
      inTime += id * gapNanos / 1e6 + millis[id] <= 1000 * seconds ? 1 : 0;
    }
    Arrays.sort(millis);
    report.put(name + "_answered_per_s", inTime / seconds);
    report.put(name + "_p50_ms", millis[millis.length / 2]);
    report.put(name + "_p99_ms", millis[millis.length / 100 * 99]);
  }
}
