package kestrel.signer;

import java.io.IOException;
import kestrel.files.Disk;
import kestrel.files.RecordFile;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.signing.HighSlot;

/** Keeps the high slot (B1.2) beside the logs. Losing it costs only time. */
public final class HighSlotFile {
  private final RecordFile file;

  /** Nothing may be appended after a torn record. */
  private boolean isWhole;

  public HighSlotFile(Disk disk) {
    this.file = new RecordFile(disk, "high-slot");
  }

  public HighSlot read() throws IOException {
    return file.read() instanceof RecordFile.Contents contents && !contents.records().isEmpty()
        ? ScaleReader.decode(contents.records().getLast(), HighSlot::read)
        : HighSlot.NONE;
  }

  public void save(HighSlot high) throws IOException {
    boolean mayAppend = isWhole;
    isWhole = false;
    if (mayAppend) {
      file.append(high.encode(), high::encode);
    } else {
      file.rewrite(high.encode());
    }
    isWhole = true;
  }
}
