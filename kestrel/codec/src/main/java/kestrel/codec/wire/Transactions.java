package kestrel.codec.wire;

import java.util.List;
import kestrel.codec.Reader;
import kestrel.codec.Transaction;
import kestrel.codec.Writer;

/** Transactions for the receiver's pool, asked for or not (N9). */
public record Transactions(List<Transaction> transactions) implements Message {
  /** The most that a message may offer, ask for or carry. */
  public static final int MAX_COUNT = 4096;

  static Transactions read(Reader in) {
    return new Transactions(in.list(MAX_COUNT, Transaction::read));
  }

  @Override
  public Tag tag() {
    return Tag.TRANSACTIONS;
  }

  @Override
  public void writeFields(Writer out) {
    out.list(transactions, Writer::put);
  }
}
