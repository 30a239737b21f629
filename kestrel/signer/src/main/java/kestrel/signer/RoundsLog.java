package kestrel.signer;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import kestrel.files.Disk;
import kestrel.files.RecordFile;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Header;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.Encodable;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.protocol.signing.SavedRounds;
import kestrel.protocol.vote.Vote;
import org.jspecify.annotations.Nullable;

/**
 * The saved rounds and the blocks that they name (S3.2). A key cannot take a vote back, so these
 * are kept beside its log, and outlive the chain database.
 *
 * <p>They are appended to numbered files, so that a save is one sync. A file is deleted once a
 * later one has the rounds, and all its blocks are final or have been let go.
 */
public final class RoundsLog {
  private static final String PREFIX = "rounds-";
  private static final int FILE_BYTES = 16 << 20;

  /** After a long stall the blocks of one save may not fit in memory together. */
  private static final int RECORD_BYTES = 4 << 20;

  /** A header, with its body if that was held. */
  public record SavedBlock(Header header, @Nullable Body body) implements Encodable {
    static SavedBlock read(ScaleReader in) {
      return new SavedBlock(Header.read(in), in.bool() ? Body.read(in) : null);
    }

    @Override
    public void write(ScaleWriter out) {
      out.put(header).bool(body != null);
      if (body != null) {
        out.put(body);
      }
    }
  }

  /** One record of a file. Only the last of a save has the rounds. */
  record Save(@Nullable SavedRounds rounds, List<SavedBlock> blocks) {
    /** In place of the tag of the optional rounds, for a {@link RoundsChange}. */
    static final byte CHANGED = 2;

    /**
     * @param before the last rounds in the file so far
     */
    static Save decode(byte[] record, @Nullable SavedRounds before) {
      return ScaleReader.decode(
          record,
          in -> {
            if (before == null || record[0] != CHANGED) {
              return new Save(in.option(SavedRounds::read), in.list(SavedBlock::read));
            }
            in.u8();
            return new Save(RoundsChange.read(in, before), in.list(SavedBlock::read));
          });
    }

    byte[] encode(@Nullable SavedRounds before) {
      ScaleWriter out = new ScaleWriter();
      if (rounds == null || before == null) {
        out.option(rounds, ScaleWriter::put);
      } else {
        RoundsChange.write(out.u8(CHANGED), before, rounds);
      }
      return out.list(blocks, ScaleWriter::put).toBytes();
    }
  }

  private final Disk disk;

  private record Place(long file, boolean hasBody) {}

  private final NavigableSet<Long> files = new TreeSet<>();

  /** The saved blocks above F. */
  private final Map<BlockId, Place> blocks = new HashMap<>();

  private final Set<String> warnings = new LinkedHashSet<>();
  private @Nullable SavedRounds rounds;

  /** Null until the first save, because nothing may be appended after a torn record. */
  private @Nullable RecordFile current;

  /** The last rounds in that file. */
  private @Nullable SavedRounds inCurrent;

  private long currentBytes;
  private boolean maySaveAhead;
  private @Nullable IOException failureAhead;

  private RoundsLog(Disk disk) {
    this.disk = disk;
  }

  /**
   * Reads what was saved, and hands over its blocks one by one. Bare headers that the last votes do
   * not need are left out, since faulty members may have filled files with them. That takes two
   * passes, as the blocks need not fit in memory together. The logs must be locked.
   */
  public static RoundsLog open(Disk disk, Consumer<SavedBlock> found) throws IOException {
    RoundsLog log = new RoundsLog(disk);
    for (String name : disk.names()) {
      if (name.matches(PREFIX + "\\d+")) {
        log.files.add(Long.parseLong(name.substring(PREFIX.length())));
      }
    }
    Map<BlockId, BlockId> parents = new HashMap<>();
    List<SavedBlock> ofLastFile = List.of();
    for (long index : log.files) {
      // A killed process may have left its last record unsynced, and this one will rely on it.
      disk.sync(PREFIX + index);
      Loaded loaded = log.loadAnyFormat(index);
      log.rounds = loaded.rounds == null ? log.rounds : loaded.rounds;
      ofLastFile = loaded.blocks;
      ofLastFile.forEach(block -> parents.put(block.header.id(), block.header.parentId()));
    }
    Set<BlockId> needed = log.neededOf(parents);
    for (long index : log.files) {
      for (SavedBlock block : index == log.files.last() ? ofLastFile : log.load(index).blocks) {
        if (block.body != null || needed.contains(block.header.id())) {
          log.note(block, index);
          found.accept(block);
        }
      }
    }
    return log;
  }

  /** The last that were saved, or null. */
  public @Nullable SavedRounds rounds() {
    return rounds;
  }

  /** Whether this block is saved with its body, or was final at the last save. */
  public boolean covers(BlockId block) {
    return blocks.get(block) instanceof Place place
        ? place.hasBody
        : rounds != null && block.number() <= rounds.finalizedNumber();
  }

  /** What opening found that the operator should hear of. */
  public List<String> warnings() {
    return List.copyOf(warnings);
  }

  /**
   * Durably adds these blocks, each with its body if there is one, and replaces the rounds. Only
   * then does it let go of the spare ones.
   */
  public void save(
      SavedRounds latest,
      List<Header> headers,
      List<BlockId> spare,
      Function<Header, @Nullable Body> bodies)
      throws IOException {
    if (failureAhead != null) {
      throw failureAhead;
    }
    List<SavedBlock> batch = new ArrayList<>();
    long batchBytes = 0;
    for (Header header : headers) {
      if (blocks.get(header.id()) instanceof Place place && place.hasBody) {
        continue;
      }
      Body body = bodies.apply(header);
      batch.add(new SavedBlock(header, body));
      batchBytes += header.size() + (body == null ? 0 : body.encodedLength());
      if (batchBytes >= RECORD_BYTES) {
        write(null, batch);
        batch.clear();
        batchBytes = 0;
      }
    }
    write(latest, batch);
    rounds = latest;
    maySaveAhead = true;
    spare.forEach(blocks::remove);
    forgetUpTo(latest.finalizedNumber());
  }

  /**
   * Durably adds a block that the next vote will probably name, so that the vote's own save is
   * small. It takes one for each save, so a faulty author can add no more than a vote could. If it
   * fails, so does the next save.
   */
  public void saveAhead(Header header, Function<Header, @Nullable Body> bodies) {
    if (maySaveAhead && !covers(header.id()) && bodies.apply(header) instanceof Body body) {
      maySaveAhead = false;
      try {
        write(null, List.of(new SavedBlock(header, body)));
      } catch (IOException e) {
        failureAhead = e;
      }
    }
  }

  /** One file's blocks, and its last rounds. */
  private record Loaded(@Nullable SavedRounds rounds, List<SavedBlock> blocks) {}

  private Loaded loadAnyFormat(long index) throws IOException {
    try {
      return load(index);
    } catch (DecodeException _) {
      Migrations.upgradeRounds(fileAt(index));
      return load(index);
    }
  }

  private Loaded load(long index) throws IOException {
    RecordFile file = fileAt(index);
    if (!(file.read() instanceof RecordFile.Contents contents)) {
      return new Loaded(null, List.of());
    }
    if (contents.ending() == RecordFile.Ending.DAMAGED) {
      warnings.add(file + " is damaged. The node goes on, but check the disk");
    }
    List<SavedBlock> saved = new ArrayList<>();
    SavedRounds inFile = null;
    for (byte[] record : contents.records()) {
      Save save = Save.decode(record, inFile);
      inFile = save.rounds == null ? inFile : save.rounds;
      saved.addAll(save.blocks);
    }
    return new Loaded(inFile, saved);
  }

  private Set<BlockId> neededOf(Map<BlockId, BlockId> parents) {
    Set<BlockId> needed = new HashSet<>();
    for (Vote vote : rounds == null ? List.<Vote>of() : rounds.votes()) {
      BlockId block = vote.ballot().target();
      while (block != null && needed.add(block)) {
        block = parents.get(block);
      }
    }
    return needed;
  }

  private void write(@Nullable SavedRounds latest, List<SavedBlock> batch) throws IOException {
    RecordFile open = currentBytes < FILE_BYTES ? current : null;
    inCurrent = open == null ? null : inCurrent;
    byte[] record = new Save(latest, batch).encode(inCurrent);
    if (open == null) {
      files.add(files.isEmpty() ? 1 : files.last() + 1);
      current = fileAt(files.last());
      currentBytes = 0;
      current.rewrite(record);
    } else {
      open.append(record);
    }
    inCurrent = latest == null ? inCurrent : latest;
    currentBytes += record.length;
    batch.forEach(block -> note(block, files.last()));
  }

  private void note(SavedBlock block, long file) {
    Place place = new Place(file, block.body != null);
    blocks.merge(block.header.id(), place, (old, _) -> old.hasBody ? old : place);
  }

  private void forgetUpTo(long finalizedNumber) throws IOException {
    blocks.keySet().removeIf(block -> block.number() <= finalizedNumber);
    Set<Long> unused = new TreeSet<>(files.headSet(files.last()));
    blocks.values().forEach(place -> unused.remove(place.file));
    for (long index : unused) {
      disk.delete(PREFIX + index);
      files.remove(index);
    }
  }

  private RecordFile fileAt(long index) {
    return new RecordFile(disk, PREFIX + index);
  }
}
