package kestrel.protocol.wire;

import java.util.List;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;

/** Asks the receiver to keep clients' transactions as if it had accepted them itself (N15). */
public record Keep(List<Transaction> transactions) implements CopyMessage {
  static Keep read(ScaleReader in) {
    return new Keep(in.list(Transactions.MAX_COUNT, Transaction::read));
  }

  @Override
  public Tag tag() {
    return Tag.KEEP;
  }

  @Override
  public void writeFields(ScaleWriter out) {
    out.list(transactions, ScaleWriter::put);
  }
}
