package kestrel.protocol.wire;

import java.util.List;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;

/** Asks a peer to keep transactions, which can be asked for again by this name (N15.2). */
public record KeepFor(CopyName name, List<Transaction> transactions) implements CopyMessage {
  static KeepFor read(ScaleReader in) {
    return new KeepFor(CopyName.read(in), in.list(Transactions.MAX_COUNT, Transaction::read));
  }

  @Override
  public Tag tag() {
    return Tag.KEEP_FOR;
  }

  @Override
  public void writeFields(ScaleWriter out) {
    out.put(name).list(transactions, ScaleWriter::put);
  }
}
