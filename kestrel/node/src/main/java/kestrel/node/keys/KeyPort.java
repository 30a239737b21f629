package kestrel.node.keys;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import kestrel.crypto.Hex;
import kestrel.files.DurableFiles;
import kestrel.node.config.Config;
import kestrel.protocol.OperatorError;
import kestrel.signer.KeyChange;
import kestrel.signer.SignerException;
import kestrel.signer.SigningHistory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/**
 * Where a running node or signer takes {@link KeyRequest}s: a port on loopback, which serves only
 * those who can read its token in the data folder. Every user of a machine can reach loopback, and
 * a false history could get a key slashed.
 *
 * <p>A caller sends the token and one request as JSON, and ends its side. It gets one answer.
 */
public final class KeyPort implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(KeyPort.class);

  private static final int TOKEN_BYTES = 32;
  private static final int PLACES = 16;
  private static final int MAX_BYTES = 64 << 20;
  private static final int TOKEN_MILLIS = 2_000;
  private static final int ANSWER_MILLIS = 60_000;

  private final ServerSocket listener;
  private final Path file;
  private final Keystore keystore;
  private final Function<KeyChange, CompletableFuture<KeyChange.Result>> process;
  private final byte[] token = new byte[TOKEN_BYTES];
  private final Semaphore places = new Semaphore(PLACES);

  /**
   * @param process makes a change in its turn, or fails it with a {@link SignerException}
   */
  public KeyPort(
      Config config,
      Keystore keystore,
      Function<KeyChange, CompletableFuture<KeyChange.Result>> process)
      throws IOException {
    this.file = config.keyPortFile();
    this.keystore = keystore;
    this.process = process;
    new SecureRandom().nextBytes(token);
    this.listener = new ServerSocket(0, PLACES, InetAddress.getLoopbackAddress());
    DurableFiles.writePrivate(file, listener.getLocalPort() + " " + Hex.encode(token) + "\n");
    Thread.ofPlatform().name("key-port").daemon().start(this::acceptAll);
  }

  /** Asks the process that has locked this data folder's logs. */
  public static SigningHistory ask(Config config, KeyRequest request) throws SignerException {
    KeyRequest.Answer answer;
    try {
      String[] where = Files.readString(config.keyPortFile()).strip().split(" ", 2);
      try (Socket socket =
          new Socket(InetAddress.getLoopbackAddress(), Integer.parseInt(where[0]))) {
        socket.setSoTimeout(ANSWER_MILLIS);
        socket.getOutputStream().write(Hex.decode(where[where.length - 1]));
        socket.getOutputStream().write(JsonMapper.shared().writeValueAsBytes(request));
        socket.shutdownOutput();
        answer = read(socket, KeyRequest.Answer.class);
      }
    } catch (IOException | JacksonException | IllegalArgumentException e) {
      throw new OperatorError(
          ("another process has locked the signing log in %s, and did not answer. It may be starting"
                  + " or ending, and may or may not have done this. Run the same command again")
              .formatted(config.signingFolder()),
          e);
    }
    if (answer.history() == null) {
      throw new OperatorError("the running process says: " + answer.error());
    }
    return SigningHistory.fromJson(answer.history());
  }

  @Override
  public void close() throws IOException {
    listener.close();
    Files.deleteIfExists(file);
  }

  private void acceptAll() {
    while (!listener.isClosed()) {
      try {
        Socket socket = listener.accept();
        places.acquireUninterruptibly();
        Thread.ofPlatform().name("key-request").daemon().start(() -> serve(socket));
      } catch (IOException _) {
        // The listener has closed, or the process has no file to spare for now.
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(100));
      }
    }
  }

  private void serve(Socket socket) {
    try (socket) {
      socket.setSoTimeout(TOKEN_MILLIS);
      if (MessageDigest.isEqual(token, socket.getInputStream().readNBytes(TOKEN_BYTES))) {
        socket.setSoTimeout(ANSWER_MILLIS);
        KeyRequest.Answer answer = answerTo(read(socket, KeyRequest.class));
        socket.getOutputStream().write(JsonMapper.shared().writeValueAsBytes(answer));
      }
    } catch (IOException | RuntimeException e) {
      log.debug("A request to change the keys failed: {}", e.toString());
    } finally {
      places.release();
    }
  }

  private KeyRequest.Answer answerTo(KeyRequest request) {
    try {
      KeyChange.Result result = process.apply(request.toChange(keystore)).join();
      result.warnings().forEach(log::warn);
      result.come().forEach(key -> log.info("The key {} has been added", key));
      result
          .gone()
          .forEach(key -> log.info("The key {} was exported, and signs nothing here", key));
      return new KeyRequest.Answer(null, result.history().toJson());
    } catch (SignerException | OperatorError e) {
      return new KeyRequest.Answer(e.getMessage(), null);
    } catch (CompletionException e) {
      return new KeyRequest.Answer(requireNonNull(e.getCause()).getMessage(), null);
    }
  }

  private static <T> T read(Socket socket, Class<T> type) throws IOException {
    return JsonMapper.shared().readValue(socket.getInputStream().readNBytes(MAX_BYTES), type);
  }
}
