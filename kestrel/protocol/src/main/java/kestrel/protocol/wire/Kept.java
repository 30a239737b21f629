package kestrel.protocol.wire;

import java.util.List;
import kestrel.crypto.Hash;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;

/** Says that the sender has saved these transactions, and keeps them (N15). */
public record Kept(List<Hash> transactions) implements CopyMessage {
  static Kept read(ScaleReader in) {
    return new Kept(in.list(Transactions.MAX_COUNT, ScaleReader::hash));
  }

  @Override
  public Tag tag() {
    return Tag.KEPT;
  }

  @Override
  public void writeFields(ScaleWriter out) {
    out.list(transactions, ScaleWriter::hash);
  }
}
