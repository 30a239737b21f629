package kestrel.cli;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Iterator;
import java.util.function.Consumer;
import kestrel.crypto.Hash;
import kestrel.files.DurableFiles;
import kestrel.protocol.OperatorError;
import kestrel.protocol.block.Block;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.Encodable;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.protocol.vote.Justification;
import org.jspecify.annotations.Nullable;

/** A name and a genesis hash, then for each block a {@code u32} length and an {@link Item}. */
final class BlockFile {
  private static final String FORMAT = "tessera-blocks-1";

  /** N2's limit, which a block and its justification must meet to travel at all. */
  private static final int MAX_ITEM_BYTES = 1 << 25;

  private BlockFile() {}

  record Item(Block block, @Nullable Justification justification) implements Encodable {
    static Item read(ScaleReader in) {
      return new Item(Block.read(in), in.option(Justification::read));
    }

    @Override
    public void write(ScaleWriter out) {
      out.put(block).option(justification, ScaleWriter::put);
    }
  }

  static void write(Path file, Hash genesisHash, Iterator<Item> items) throws IOException {
    DurableFiles.write(
        file,
        out -> {
          out.write(opening(genesisHash));
          while (items.hasNext()) {
            byte[] item = items.next().encode();
            out.write(new ScaleWriter().u32(item.length).toBytes());
            out.write(item);
          }
        });
  }

  static void read(Path file, Hash genesisHash, Consumer<Item> items) throws IOException {
    try (InputStream in = new BufferedInputStream(Files.newInputStream(file))) {
      byte[] opening = opening(genesisHash);
      if (!Arrays.equals(in.readNBytes(opening.length), opening)) {
        throw new OperatorError(file + " is not a file of this chain's blocks");
      }
      for (byte[] prefix = in.readNBytes(4); prefix.length > 0; prefix = in.readNBytes(4)) {
        long length = Math.min(new ScaleReader(prefix).u32(), MAX_ITEM_BYTES);
        items.accept(ScaleReader.decode(in.readNBytes((int) length), Item::read));
      }
    } catch (DecodeException e) {
      throw new OperatorError(file + " is cut short or damaged: " + e.getMessage(), e);
    }
  }

  private static byte[] opening(Hash genesisHash) {
    return new ScaleWriter().ascii(FORMAT).hash(genesisHash).toBytes();
  }
}
