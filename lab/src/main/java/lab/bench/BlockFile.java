package lab.bench;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import kestrel.codec.Block;

/** Encoded blocks, one after another, each after its length. */
final class BlockFile implements AutoCloseable {
  private final DataInputStream in;

  BlockFile(Path file) throws IOException {
    in = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)));
  }

  static void append(DataOutputStream out, Block block) throws IOException {
    byte[] bytes = block.encode();
    out.writeInt(bytes.length);
    out.write(bytes);
  }

  byte[] next() throws IOException {
    return in.readNBytes(in.readInt());
  }

  @Override
  public void close() throws IOException {
    in.close();
  }
}
