package kestrel.protocol.wire;

import java.util.List;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;

/** An offer of transactions, by short id (N9). */
public record HaveTransactions(List<Long> shortIds) implements Message {
  static HaveTransactions read(ScaleReader in) {
    return new HaveTransactions(in.list(Transactions.MAX_COUNT, ScaleReader::u64));
  }

  @Override
  public Tag tag() {
    return Tag.HAVE_TRANSACTIONS;
  }

  @Override
  public void writeFields(ScaleWriter out) {
    out.list(shortIds, ScaleWriter::u64);
  }
}
