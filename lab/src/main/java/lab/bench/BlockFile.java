package lab.bench;

import static java.util.Objects.requireNonNull;

import java.io.DataOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import kestrel.crypto.Hash;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Header;
import kestrel.protocol.scale.ScaleReader;
import org.jspecify.annotations.Nullable;

/**
 * Encoded blocks, one after another, each after its length. Only the headers are kept in memory.
 */
final class BlockFile implements Shelf, AutoCloseable {
  /** No block here announces a set. */
  private static final int MAX_HEADER_BYTES = 1024;

  private record Place(Header header, long offset, int length) {}

  private final RandomAccessFile file;
  private final List<Header> headers = new ArrayList<>();
  private final Map<Hash, Place> places = new HashMap<>();

  /** Opens the first so many blocks of a file. */
  BlockFile(Path path, int count) throws IOException {
    file = new RandomAccessFile(path.toFile(), "r");
    for (int i = 0; i < count; i++) {
      int length = file.readInt();
      long offset = file.getFilePointer();
      Header header =
          Header.read(new ScaleReader(read(offset, Math.min(length, MAX_HEADER_BYTES))));
      headers.add(header);
      places.put(header.hash(), new Place(header, offset, length));
      file.seek(offset + length);
    }
  }

  static void append(DataOutputStream out, Block block) throws IOException {
    byte[] bytes = block.encode();
    out.writeInt(bytes.length);
    out.write(bytes);
  }

  List<Header> headers() {
    return headers;
  }

  @Override
  public @Nullable Header header(Hash hash) {
    Place place = places.get(hash);
    return place == null ? null : place.header;
  }

  byte[] bytes(Hash hash) {
    Place place = requireNonNull(places.get(hash));
    return read(place.offset, place.length);
  }

  @Override
  public Block block(Hash hash) {
    return Block.decode(bytes(hash));
  }

  private synchronized byte[] read(long offset, int length) {
    byte[] bytes = new byte[length];
    try {
      file.seek(offset);
      file.readFully(bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
