package kestrel.signer;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.files.Disk;
import kestrel.files.RecordFile;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the set to which a signer holds one node (G12), beside the logs and beside their mirror. It
 * guards only against a lying node, so no trouble with it stops the signer.
 */
public final class FollowedSetFile {
  public record FollowedSet(long id, ValidatorSet members) {}

  private final List<RecordFile> copies;
  private final Consumer<String> warn;

  /**
   * @param node its identity, since a set that one node has shown must never bind that same node
   */
  public FollowedSetFile(List<Disk> disks, Hash genesisHash, Key node, Consumer<String> warn) {
    Hash owner = Hash.of(new ScaleWriter().hash(genesisHash).key(node).toBytes());
    String name = owner.toString().substring(2, 26) + ".set";
    this.copies = disks.stream().map(disk -> new RecordFile(disk, name)).toList();
    this.warn = warn;
  }

  /** The later of the copies that can be read, or null. */
  public @Nullable FollowedSet read() {
    List<FollowedSet> found = new ArrayList<>();
    for (RecordFile copy : copies) {
      try {
        if (copy.read() instanceof RecordFile.Contents contents) {
          found.add(decode(contents));
        }
      } catch (IOException | DecodeException e) {
        warn.accept(copy + " is ignored until the signer writes it anew: " + e.getMessage());
      }
    }
    return found.stream().max(Comparator.comparingLong(FollowedSet::id)).orElse(null);
  }

  public void save(FollowedSet set) {
    byte[] record =
        new ScaleWriter().u64(set.id()).list(set.members().members(), ScaleWriter::key).toBytes();
    for (RecordFile copy : copies) {
      try {
        copy.rewrite(record);
      } catch (IOException e) {
        warn.accept("Cannot write " + copy + ", so check that disk: " + e);
      }
    }
  }

  private static FollowedSet decode(RecordFile.Contents contents) {
    if (contents.records().isEmpty()) {
      throw new DecodeException("it is damaged");
    }
    return ScaleReader.decode(
        contents.records().getFirst(),
        in -> new FollowedSet(in.u64(), new ValidatorSet(in.list(ScaleReader::key))));
  }
}
