package kestrel.store;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import kestrel.crypto.Hash;
import kestrel.files.DurableFiles;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.store.api.StoreRefused;
import kestrel.trie.KeyValue;
import kestrel.trie.RootBuilder;
import kestrel.trie.State;

/** X10: a genesis header and the first state, read and written as a stream. */
public final class GenesisFile {
  private static final byte[] MAGIC = "TSRG".getBytes(US_ASCII);
  private static final int MAX_HEADER_BYTES = 1 << 16;
  private static final int MAX_KEY_BYTES = 512;
  private static final int MAX_VALUE_BYTES = 4 << 20;
  private static final int BUFFER_BYTES = 1 << 16;

  private GenesisFile() {}

  /** Writes pairs that are in ascending key order, passing over them once. */
  public static Header write(
      Path file, ChainParams params, ValidatorSet validators, Iterable<KeyValue> pairs) {
    RootBuilder root = new RootBuilder();
    AtomicReference<Header> header = new AtomicReference<>();
    DurableFiles.Contents contents =
        out -> {
          // The root is known only at the end, and the header's length does not depend on it.
          out.write(opening(Header.genesis(params, validators, Hash.ZERO)));
          for (KeyValue pair : pairs) {
            root.add(pair.key(), pair.value());
            out.write(new ScaleWriter().bytes(pair.key()).bytes(pair.value()).toBytes());
          }
          header.set(Header.genesis(params, validators, root.finish()));
        };
    try {
      DurableFiles.write(file, contents, () -> opening(requireNonNull(header.get())));
      return requireNonNull(header.get());
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write the genesis file " + file, e);
    }
  }

  /** All of a file that comes before its pairs. */
  public static byte[] opening(Header genesis) {
    return new ScaleWriter().raw(MAGIC).bytes(genesis.encode()).toBytes();
  }

  /**
   * Reads only the header.
   *
   * @throws StoreRefused if the file cannot be read or does not begin as a genesis file
   */
  public static Header header(Path file) {
    try (InputStream in = open(file)) {
      return readHeader(in);
    } catch (IOException | DecodeException e) {
      throw refused("the genesis file " + file, e);
    }
  }

  /**
   * Hands over each pair, checking order and sizes (H2). The caller checks the root and the code.
   *
   * @throws StoreRefused if the file cannot be read or is malformed
   */
  public static Header read(Path file, BiConsumer<byte[], byte[]> pairs) {
    try (InputStream in = open(file)) {
      Header header = readHeader(in);
      readPairs(in, pairs);
      return header;
    } catch (IOException | DecodeException e) {
      throw refused("the genesis file " + file, e);
    }
  }

  static void readPairs(InputStream in, BiConsumer<byte[], byte[]> pairs) throws IOException {
    byte[] previous = null;
    for (int first = in.read(); first >= 0; first = in.read()) {
      byte[] key = readBytes(in, first, MAX_KEY_BYTES, "a key");
      if (previous != null && State.KEY_ORDER.compare(previous, key) >= 0) {
        throw new DecodeException("its keys are not strictly ascending");
      }
      pairs.accept(key, readBytes(in, in.read(), MAX_VALUE_BYTES, "a value"));
      previous = key;
    }
  }

  static InputStream open(Path file) throws IOException {
    return new BufferedInputStream(Files.newInputStream(file), BUFFER_BYTES);
  }

  private static Header readHeader(InputStream in) throws IOException {
    if (!Arrays.equals(in.readNBytes(MAGIC.length), MAGIC)) {
      throw new DecodeException("it does not start with TSRG");
    }
    Header header = Header.decode(readBytes(in, in.read(), MAX_HEADER_BYTES, "the header"));
    if (header.number() != 0) {
      throw new DecodeException("its header is not numbered 0");
    }
    return header;
  }

  /** Reads {@code Bytes} (E1), of which the first byte has been taken, or was the file's end. */
  static byte[] readBytes(InputStream in, int first, int maxLength, String what)
      throws IOException {
    int mode = first & 3;
    byte[] prefix = new byte[mode == 3 ? 5 : 1 << mode];
    prefix[0] = (byte) first;
    fill(in, prefix, 1);
    long length = ScaleReader.decode(prefix, ScaleReader::compact);
    if (length > maxLength) {
      throw new DecodeException(what + " is over " + maxLength + " bytes");
    }
    byte[] bytes = new byte[(int) length];
    fill(in, bytes, 0);
    return bytes;
  }

  private static void fill(InputStream in, byte[] bytes, int from) throws IOException {
    if (in.readNBytes(bytes, from, bytes.length - from) < bytes.length - from) {
      throw new DecodeException("it ends early");
    }
  }

  static StoreRefused refused(String what, Exception cause) {
    String reason =
        switch (cause) {
          case NoSuchFileException _ -> "there is no such file";
          case AccessDeniedException _ -> "permission is denied";
          default -> String.valueOf(cause.getMessage());
        };
    return new StoreRefused("cannot use " + what + ": " + reason, cause);
  }
}
