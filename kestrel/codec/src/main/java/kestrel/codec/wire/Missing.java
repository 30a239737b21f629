package kestrel.codec.wire;

import java.util.List;
import kestrel.codec.Body;
import kestrel.codec.Reader;
import kestrel.codec.Transaction;
import kestrel.codec.Writer;

/** Answers {@link GetMissing}: all that was asked for, or nothing. */
public record Missing(long id, List<Transaction> transactions) implements Answer {
  static Missing read(Reader in) {
    return new Missing(in.u32(), Body.read(in).transactions());
  }

  @Override
  public Tag tag() {
    return Tag.MISSING;
  }

  @Override
  public void writeFields(Writer out) {
    out.u32(id).list(transactions, Writer::put);
  }
}
