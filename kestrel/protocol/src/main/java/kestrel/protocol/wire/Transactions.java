package kestrel.protocol.wire;

import java.util.List;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;

/** Transactions for the receiver's pool, asked for or not (N9). */
public record Transactions(List<Transaction> transactions) implements Message {
  /** The most that a message may offer, ask for or carry. */
  public static final int MAX_COUNT = 4096;

  static Transactions read(ScaleReader in) {
    return new Transactions(in.list(MAX_COUNT, Transaction::read));
  }

  @Override
  public Tag tag() {
    return Tag.TRANSACTIONS;
  }

  @Override
  public void writeFields(ScaleWriter out) {
    out.list(transactions, ScaleWriter::put);
  }
}
