package kestrel.node.activity;

import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.LoggerFactory;

/**
 * Stands in front of standard error, so that a log which nobody reads stops no thread but its own.
 * The logger writes a line at a time, and a line that finds no room is dropped whole, and counted.
 */
public final class LogQueue extends OutputStream {
  static final LongAdder DROPPED = new LongAdder();

  /** About 40,000 lines. */
  private static final int MAX_BYTES = 4 << 20;

  private final OutputStream out;

  /** A line stays here until it has been written. */
  private final Queue<byte[]> lines = new ArrayDeque<>();

  private int heldBytes;
  private long untoldDrops;

  private LogQueue(OutputStream out) {
    this.out = out;
  }

  public static LogQueue before(OutputStream out) {
    LogQueue queue = new LogQueue(out);
    Thread.ofPlatform().name("log").daemon().start(queue::passOn);
    return queue;
  }

  @Override
  public void write(int oneByte) {
    write(new byte[] {(byte) oneByte}, 0, 1);
  }

  @Override
  public synchronized void write(byte[] bytes, int offset, int length) {
    if (length > MAX_BYTES - heldBytes) {
      DROPPED.increment();
      untoldDrops++;
    } else {
      lines.add(Arrays.copyOfRange(bytes, offset, offset + length));
      heldBytes += length;
      notifyAll();
    }
  }

  /** For a process that is about to end, and whose last lines say why. */
  public synchronized void awaitEmpty(Duration patience) throws InterruptedException {
    long endNanos = System.nanoTime() + patience.toNanos();
    while (!lines.isEmpty() && endNanos - System.nanoTime() > 0) {
      TimeUnit.NANOSECONDS.timedWait(this, endNanos - System.nanoTime());
    }
  }

  private void passOn() {
    try {
      while (true) {
        byte[] line = awaitLine();
        try {
          out.write(line);
        } catch (IOException _) {
          DROPPED.increment();
        }
        long dropped = takeDropsOnceThereIsRoom();
        if (dropped > 0) {
          LoggerFactory.getLogger(LogQueue.class)
              .warn("{} lines of this log were dropped, because it was read too slowly", dropped);
        }
        remove(line);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized byte[] awaitLine() throws InterruptedException {
    while (lines.isEmpty()) {
      wait();
    }
    return lines.element();
  }

  private synchronized long takeDropsOnceThereIsRoom() {
    long dropped = heldBytes < MAX_BYTES / 2 ? untoldDrops : 0;
    untoldDrops -= dropped;
    return dropped;
  }

  private synchronized void remove(byte[] line) {
    lines.remove();
    heldBytes -= line.length;
    notifyAll();
  }
}
