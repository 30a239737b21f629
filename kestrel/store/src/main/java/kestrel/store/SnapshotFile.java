package kestrel.store;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Arrays;
import kestrel.crypto.Hash;
import kestrel.files.DurableFiles;
import kestrel.protocol.block.Header;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.store.api.StoreRefused;
import kestrel.trie.State;
import kestrel.trie.TrieCursor;

/** The state of one block: a mark, the genesis hash, the block's header, and pairs as in X10. */
public final class SnapshotFile {
  private static final byte[] MAGIC = "TSRP".getBytes(US_ASCII);
  private static final int MAX_HEADER_BYTES = 1 << 17;

  private SnapshotFile() {}

  /** Whether the loader holds a snapshot, and nothing has been fetched since. */
  public static boolean isJustRead(StateLoader loader) {
    return Arrays.equals(loader.progress(), MAGIC);
  }

  public static void write(Path file, Hash genesis, Header block, State state, Runnable afterPair)
      throws IOException {
    DurableFiles.write(
        file,
        out -> {
          out.write(new ScaleWriter().raw(MAGIC).hash(genesis).bytes(block.encode()).toBytes());
          for (TrieCursor cursor = new TrieCursor(state, new byte[0], null); cursor.advance(); ) {
            out.write(new ScaleWriter().bytes(cursor.key()).bytes(cursor.value()).toBytes());
            afterPair.run();
          }
        });
  }

  /**
   * Makes the file's state the start of the store's next join, and gives its block. Nothing shows
   * that this block is final: the join proves one, and fetches whatever differs.
   *
   * @throws StoreRefused unless the file is of this chain, and its pairs give its header's root
   */
  public static Header load(Path file, Store store) {
    try (InputStream in = GenesisFile.open(file)) {
      if (!Arrays.equals(in.readNBytes(MAGIC.length), MAGIC)) {
        throw new DecodeException("it is not one that kestrel snapshot wrote");
      }
      if (!Arrays.equals(in.readNBytes(Hash.BYTES), store.genesis().hash().toBytes())) {
        throw new DecodeException("it is of another chain");
      }
      Header block =
          Header.decode(GenesisFile.readBytes(in, in.read(), MAX_HEADER_BYTES, "the header"));
      try (StateLoader loader = store.loader(false)) {
        GenesisFile.readPairs(in, loader::add);
        if (!loader.state().root().equals(block.stateRoot())) {
          throw new DecodeException(
              "it is damaged or cut short, since its root is not its block's");
        }
        loader.checkpoint(MAGIC);
      }
      return block;
    } catch (IOException | DecodeException e) {
      throw GenesisFile.refused("the snapshot " + file, e);
    }
  }
}
