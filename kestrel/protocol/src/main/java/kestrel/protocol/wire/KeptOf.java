package kestrel.protocol.wire;

import java.util.List;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;

/**
 * Answers {@link GetKeptOf} (N15.4).
 *
 * @param summary the marks of all that the sender keeps, of any account
 */
public record KeptOf(GetKeptOf request, List<Transaction> transactions, NonceMarks summary)
    implements CopyMessage {
  /** An honest sender gives no more. */
  public static final int LONGEST_RUN = 256;

  static KeptOf read(ScaleReader in) {
    return new KeptOf(
        GetKeptOf.read(in),
        in.list(Transactions.MAX_COUNT, Transaction::read),
        NonceMarks.read(in));
  }

  @Override
  public Tag tag() {
    return Tag.KEPT_OF;
  }

  @Override
  public void writeFields(ScaleWriter out) {
    request.writeFields(out);
    out.list(transactions, ScaleWriter::put).put(summary);
  }
}
