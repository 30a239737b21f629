package kestrel.codec.wire;

import java.util.List;
import kestrel.codec.Reader;
import kestrel.codec.Writer;

/** Takes up an offer of transactions (N9). */
public record WantTransactions(List<Long> shortIds) implements Message {
  static WantTransactions read(Reader in) {
    return new WantTransactions(in.list(Transactions.MAX_COUNT, Reader::u64));
  }

  @Override
  public Tag tag() {
    return Tag.WANT_TRANSACTIONS;
  }

  @Override
  public void writeFields(Writer out) {
    out.list(shortIds, Writer::u64);
  }
}
