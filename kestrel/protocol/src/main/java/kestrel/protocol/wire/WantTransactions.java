package kestrel.protocol.wire;

import java.util.List;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;

/** Takes up an offer of transactions (N9). */
public record WantTransactions(List<Long> shortIds) implements Message {
  static WantTransactions read(ScaleReader in) {
    return new WantTransactions(in.list(Transactions.MAX_COUNT, ScaleReader::u64));
  }

  @Override
  public Tag tag() {
    return Tag.WANT_TRANSACTIONS;
  }

  @Override
  public void writeFields(ScaleWriter out) {
    out.list(shortIds, ScaleWriter::u64);
  }
}
