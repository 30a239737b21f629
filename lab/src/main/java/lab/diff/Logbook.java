package lab.diff;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import kestrel.conformance.Json;
import kestrel.protocol.block.Block;
import kestrel.protocol.scale.ScaleReader;

/**
 * What lets a run resume after its processes were stopped or killed.
 *
 * <p>A killed target keeps only what was finalized before it last reopened (C4), so the chain's
 * blocks since then are kept here, to be imported again. Progress is saved before anything is
 * finalized, so no target is ever final beyond the saved head.
 */
final class Logbook {
  /**
   * @param episodes how many are done
   * @param head the chain's last header, in hex
   * @param authors the set that authors its children, in hex
   * @param tailBytes how much of the file of blocks belongs to this progress
   */
  record Progress(
      Settings settings,
      long episodes,
      long millis,
      String head,
      List<String> authors,
      long tailBytes,
      SortedMap<String, Long> coverage) {}

  private final Path progressFile;
  private final Path tailFile;
  private long tailBytes;

  Logbook(Path dir) {
    progressFile = dir.resolve("progress.json");
    tailFile = dir.resolve("blocks");
  }

  Optional<Progress> load() {
    if (!Files.exists(progressFile)) {
      return Optional.empty();
    }
    Progress progress = Json.read(progressFile, Progress.class);
    tailBytes = progress.tailBytes();
    return Optional.of(progress);
  }

  List<Block> tail() throws IOException {
    List<Block> blocks = new ArrayList<>();
    if (tailBytes > 0) {
      ScaleReader in =
          new ScaleReader(Arrays.copyOf(Files.readAllBytes(tailFile), Math.toIntExact(tailBytes)));
      while (in.remaining() > 0) {
        blocks.add(Block.read(in));
      }
    }
    return blocks;
  }

  long tailBytes() {
    return tailBytes;
  }

  void append(List<Block> blocks) throws IOException {
    try (FileChannel file =
        FileChannel.open(tailFile, CREATE, WRITE).truncate(tailBytes).position(tailBytes)) {
      for (Block block : blocks) {
        ByteBuffer bytes = ByteBuffer.wrap(block.encode());
        while (bytes.hasRemaining()) {
          tailBytes += file.write(bytes);
        }
      }
    }
  }

  /** Takes effect with the next save. */
  void forgetTail() {
    tailBytes = 0;
  }

  void save(Progress progress) throws IOException {
    Path partial = progressFile.resolveSibling("progress.partial");
    Json.write(partial, progress);
    Files.move(partial, progressFile, ATOMIC_MOVE);
  }
}
