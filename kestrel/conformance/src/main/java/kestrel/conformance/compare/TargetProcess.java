package kestrel.conformance.compare;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import kestrel.conformance.Json;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/**
 * A conformance target in a process of its own. Requests may be sent ahead of the answers, which
 * come back in order, so one thread can keep several targets busy.
 */
public final class TargetProcess implements AutoCloseable {
  /** The target died, hung or wrote something that is not an answer. */
  public static final class Failure extends RuntimeException {
    Failure(String message) {
      super(message);
    }
  }

  /** An answer that may not have arrived yet. */
  public final class Reply {
    private final CompletableFuture<String> line = new CompletableFuture<>();

    /** Waits for the answer, which may be {@code {"error": ...}}. */
    public JsonNode get() {
      try {
        return Json.parse(line.get(PATIENCE.toSeconds(), TimeUnit.SECONDS));
      } catch (TimeoutException e) {
        throw new Failure(name + " gave no answer in " + PATIENCE.toMinutes() + " minutes");
      } catch (ExecutionException e) {
        throw new Failure(name + " ended without answering");
      } catch (JacksonException e) {
        throw new Failure(name + " wrote a line that is not JSON: " + e.getOriginalMessage());
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new Failure("interrupted while waiting for " + name);
      }
    }
  }

  /** Long enough for a slow client to load a large genesis. */
  private static final Duration PATIENCE = Duration.ofMinutes(20);

  private static final Duration TIME_TO_EXIT = Duration.ofSeconds(60);

  private final String name;
  private final Process process;
  private final Queue<Reply> awaited = new ConcurrentLinkedQueue<>();
  private final ExecutorService writer =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().factory());
  private volatile boolean ended;

  private TargetProcess(String name, Process process) {
    this.name = name;
    this.process = process;
    Thread.ofPlatform().daemon().name(name).start(this::readAnswers);
  }

  /** Runs a shell command, whose standard error stays ours. */
  public static TargetProcess start(String name, String command) {
    try {
      ProcessBuilder shell = new ProcessBuilder("bash", "-c", command);
      return new TargetProcess(name, shell.redirectError(ProcessBuilder.Redirect.INHERIT).start());
    } catch (IOException e) {
      throw new UncheckedIOException("cannot start " + command, e);
    }
  }

  public String name() {
    return name;
  }

  public JsonNode ask(JsonNode request) {
    return send(request).get();
  }

  /** Returns at once. The request must not be changed afterwards. */
  public synchronized Reply send(JsonNode request) {
    Reply reply = new Reply();
    awaited.add(reply);
    writer.execute(() -> write(request));
    if (ended) {
      abandonAwaited();
    }
    return reply;
  }

  /** Ends the input, so that the target exits cleanly (C1), and kills it if it does not. */
  @Override
  public void close() {
    writer.execute(this::endInput);
    writer.shutdown();
    try {
      if (process.waitFor(TIME_TO_EXIT)) {
        return;
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    kill();
  }

  private void write(JsonNode request) {
    try {
      OutputStream input = process.getOutputStream();
      input.write(Json.toBytes(request));
      input.write('\n');
      input.flush();
    } catch (IOException brokenPipe) {
      kill();
    }
  }

  private void endInput() {
    try {
      process.getOutputStream().close();
    } catch (IOException brokenPipe) {
      kill();
    }
  }

  private void readAnswers() {
    try (var lines =
        new BufferedReader(new InputStreamReader(process.getInputStream(), UTF_8), 1 << 16)) {
      for (String line = lines.readLine(); line != null; line = lines.readLine()) {
        Reply reply = awaited.poll();
        if (reply == null) {
          throw new IOException("an answer came with no request");
        }
        reply.line.complete(line);
      }
    } catch (IOException broken) {
      kill();
    }
    ended = true;
    abandonAwaited();
  }

  private void abandonAwaited() {
    for (Reply reply = awaited.poll(); reply != null; reply = awaited.poll()) {
      reply.line.completeExceptionally(new Failure(name + " ended"));
    }
  }

  private void kill() {
    process.descendants().forEach(ProcessHandle::destroyForcibly);
    process.destroyForcibly();
  }
}
