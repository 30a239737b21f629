package kestrel.node.service;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import kestrel.crypto.Hash;
import kestrel.engine.api.ListedKeeper;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.protocol.wire.Address;
import kestrel.protocol.wire.CopyName;
import kestrel.signer.Disk;
import kestrel.signer.RecordFile;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The file, outside the data folder, that names the peers which keep this node's copies (R5.4).
 * Each version of it has a new stamp, which is first saved in the journal. So data that lacks the
 * list's stamp is old.
 */
public final class KeeperList {
  /**
   * A version that is yet to be written.
   *
   * @param stamps the journal must hold these first
   * @param write says whether the list is now durable
   */
  record Draft(List<Long> stamps, BooleanSupplier write) {}

  private static final Logger log = LoggerFactory.getLogger(KeeperList.class);

  private record Version(CopyName name, long stamp, List<ListedKeeper> keepers) {
    static Version read(ScaleReader in) {
      return new Version(CopyName.read(in), in.u64(), in.list(Version::readKeeper));
    }

    byte[] encode() {
      return new ScaleWriter().put(name).u64(stamp).list(keepers, Version::writeKeeper).toBytes();
    }

    private static ListedKeeper readKeeper(ScaleReader in) {
      return new ListedKeeper(
          in.option(ScaleReader::key),
          Address.parse(new String(in.bytes(), UTF_8)),
          in.bool(),
          CopyName.read(in));
    }

    private static void writeKeeper(ScaleWriter out, ListedKeeper keeper) {
      out.option(keeper.identity(), ScaleWriter::key)
          .bytes(Objects.toString(keeper.address(), "").getBytes(UTF_8))
          .bool(keeper.mayBePrivate())
          .put(keeper.name());
    }
  }

  private final RandomGenerator random = new SecureRandom();
  private final RecordFile list;
  private final CopyName name;
  private final List<Address> named;
  private final List<ListedKeeper> listed;
  private long stamp;

  /** Nothing may be appended after a torn record. */
  private boolean isFileWhole;

  private boolean hasFailed;

  /** Reads the file, and writes nothing, so that a node with no clients needs no such folder. */
  public KeeperList(Disk outside, String fileName, String nodeName, List<Address> named) {
    this.list = new RecordFile(outside, fileName);
    this.named = named;
    Version saved = readList();
    if (!named.isEmpty()) {
      this.name = CopyName.of(nodeName);
    } else {
      this.name = saved == null ? CopyName.draw(random) : saved.name();
    }
    this.listed =
        saved != null
            ? saved.keepers()
            : named.stream().map(each -> new ListedKeeper(null, each, true, name)).toList();
    this.stamp = saved == null ? random.nextLong() : saved.stamp();
  }

  /** Nodes may share the folder, and only its path tells a lost data folder from another's. */
  public static String fileName(Hash genesis, Path data) {
    byte[] both = new ScaleWriter().hash(genesis).raw(data.toString().getBytes(UTF_8)).toBytes();
    return Hash.of(both).toString().substring(2, 34);
  }

  CopyName name() {
    return name;
  }

  List<Address> named() {
    return named;
  }

  /** Those that may keep what the node had accepted before this start. */
  List<ListedKeeper> listed() {
    return listed;
  }

  /** R5.5. Call before the first draft. */
  List<ListedKeeper> toAsk(List<Long> stampsInData) {
    return stampsInData.contains(stamp) ? List.of() : listed;
  }

  /** Call on the journal's thread. */
  Draft draft(List<ListedKeeper> keepers) {
    Version next = new Version(name, random.nextLong(), keepers);
    return new Draft(List.of(stamp, next.stamp()), () -> write(next));
  }

  private boolean write(Version next) {
    try {
      boolean mayAppend = isFileWhole;
      isFileWhole = false;
      if (mayAppend) {
        list.append(next.encode(), next::encode);
      } else {
        list.rewrite(next.encode());
      }
      stamp = next.stamp();
      isFileWhole = true;
      hasFailed = false;
    } catch (IOException e) {
      if (!hasFailed) {
        log.error(
            "Cannot note in {} which peers keep clients' transactions, so clients are answered only"
                + " at finality. Set validator.mirror to a folder that can be written: {}",
            list,
            e.toString());
      }
      hasFailed = true;
    }
    return !hasFailed;
  }

  @Override
  public String toString() {
    return list.toString();
  }

  /** A torn last version was never noted, so the one before it stands. */
  private @Nullable Version readList() {
    try {
      RecordFile.Contents contents = list.read();
      if (contents != null && contents.ending() == RecordFile.Ending.DAMAGED) {
        throw new DecodeException("it is damaged");
      }
      return contents == null
          ? null
          : ScaleReader.decode(contents.records().getLast(), Version::read);
    } catch (IOException | DecodeException e) {
      log.error(
          "Cannot read {}, so this node cannot tell whether its data is old: {}",
          list,
          e.toString());
      return null;
    }
  }
}
