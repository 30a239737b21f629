package kestrel.node.pool;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Objects;
import kestrel.crypto.Hash;
import kestrel.engine.api.ListedKeeper;
import kestrel.files.DamagedFile;
import kestrel.files.RecordFile;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.protocol.wire.Address;
import kestrel.protocol.wire.CopyName;

/**
 * What a list of keepers holds at one time (R5.4).
 *
 * @param past the latest first
 * @param data the absolute path of its node's data folder
 */
record ListVersion(
    CopyName name,
    long stamp,
    List<ListedKeeper> listed,
    List<ListedKeeper> past,
    Hash genesis,
    String data) {
  /** A torn last version was never noted, so the one before it stands. */
  static ListVersion lastIn(RecordFile file) throws IOException {
    RecordFile.Contents contents = file.read();
    if (contents == null) {
      throw new NoSuchFileException(file.toString());
    }
    if (contents.ending() == RecordFile.Ending.DAMAGED) {
      throw new DamagedFile(file + " is damaged");
    }
    try {
      return ScaleReader.decode(contents.records().getLast(), ListVersion::read);
    } catch (DecodeException _) {
      throw new DamagedFile(file + " has another format");
    }
  }

  byte[] encode() {
    return new ScaleWriter()
        .put(name)
        .u64(stamp)
        .list(listed, ListVersion::writeKeeper)
        .list(past, ListVersion::writeKeeper)
        .hash(genesis)
        .bytes(data.getBytes(UTF_8))
        .toBytes();
  }

  /** Format 3 ends after the listed keepers. */
  private static ListVersion read(ScaleReader in) {
    CopyName name = CopyName.read(in);
    long stamp = in.u64();
    List<ListedKeeper> listed = in.list(ListVersion::readKeeper);
    if (in.remaining() == 0) {
      return new ListVersion(name, stamp, listed, List.of(), Hash.ZERO, "");
    }
    List<ListedKeeper> past = in.list(ListVersion::readKeeper);
    return new ListVersion(name, stamp, listed, past, in.hash(), new String(in.bytes(), UTF_8));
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
