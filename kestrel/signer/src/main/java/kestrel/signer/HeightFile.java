package kestrel.signer;

import java.io.IOException;
import java.util.OptionalLong;
import java.util.function.Consumer;
import kestrel.files.Disk;
import kestrel.files.RecordFile;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;

/**
 * Keeps the height of a signer's nodes beside its logs, for an operator who trusts those (G13.3).
 */
public final class HeightFile {
  private static final String NAME = "height";

  private final Disk disk;
  private final RecordFile file;

  public HeightFile(Disk disk) {
    this.disk = disk;
    this.file = new RecordFile(disk, NAME);
  }

  /** Empty if none was saved, or the file is damaged. */
  public OptionalLong read() throws IOException {
    return file.read() instanceof RecordFile.Contents contents && !contents.records().isEmpty()
        ? OptionalLong.of(ScaleReader.decode(contents.records().getFirst(), ScaleReader::u64))
        : OptionalLong.empty();
  }

  /** A negative number deletes it. Signing does not rest on it, so a failure is only told. */
  public void save(long number, Consumer<String> warn) {
    try {
      if (number < 0) {
        disk.delete(NAME);
      } else {
        file.rewrite(new ScaleWriter().u64(number).toBytes());
      }
    } catch (IOException e) {
      warn.accept("Cannot write " + file + ", so check that disk: " + e);
    }
  }
}
