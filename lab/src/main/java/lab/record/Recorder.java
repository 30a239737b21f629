package lab.record;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import kestrel.conformance.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Appends lines to one compressed file. Any thread may write. The lab can be killed with its nodes,
 * so the file is flushed several times a second and can be read up to where it was cut.
 */
public final class Recorder implements AutoCloseable {
  private static final long FLUSH_MILLIS = 100;

  private final OutputStream out;
  private boolean closed;

  public Recorder(Path file) throws IOException {
    out =
        new GZIPOutputStream(Files.newOutputStream(file), 1 << 16, true) {
          {
            // Lines are mostly random hex, in which a longer search finds nothing.
            def.setLevel(Deflater.BEST_SPEED);
          }
        };
    Thread.ofPlatform().name("record").daemon().start(this::keepFlushing);
  }

  /** A line about this moment. */
  public static ObjectNode line(String type) {
    return Json.object().put("type", type).put("t", System.currentTimeMillis());
  }

  /** A line about what a node has just answered. */
  public static ObjectNode answer(String type, String node, long sentMillis) {
    return line(type).put("node", node).put("sent", sentMillis);
  }

  public void write(JsonNode line) {
    byte[] bytes = Json.toBytes(line);
    whileOpen(() -> {
      out.write(bytes);
      out.write('\n');
    });
  }

  /** For a line that must be in the file before what it tells of is done. */
  public void writeNow(JsonNode line) {
    write(line);
    whileOpen(out::flush);
  }

  /** Says that the run did not go as planned, which voids it. */
  public void problem(String text) {
    System.out.println("Problem: " + text);
    writeNow(line("problem").put("text", text));
  }

  @Override
  public synchronized void close() throws IOException {
    closed = true;
    out.close();
  }

  private interface Writing {
    void run() throws IOException;
  }

  private synchronized boolean whileOpen(Writing writing) {
    try {
      if (!closed) {
        writing.run();
      }
      return !closed;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write the record", e);
    }
  }

  private void keepFlushing() {
    while (whileOpen(out::flush)) {
      LockSupport.parkNanos(MILLISECONDS.toNanos(FLUSH_MILLIS));
    }
  }
}
