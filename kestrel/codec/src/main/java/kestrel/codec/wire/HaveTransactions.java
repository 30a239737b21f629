package kestrel.codec.wire;

import java.util.List;
import kestrel.codec.Reader;
import kestrel.codec.Writer;

/** An offer of transactions, by short id (N9). */
public record HaveTransactions(List<Long> shortIds) implements Message {
  static HaveTransactions read(Reader in) {
    return new HaveTransactions(in.list(Transactions.MAX_COUNT, Reader::u64));
  }

  @Override
  public Tag tag() {
    return Tag.HAVE_TRANSACTIONS;
  }

  @Override
  public void writeFields(Writer out) {
    out.list(shortIds, Writer::u64);
  }
}
