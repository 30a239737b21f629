package kestrel.protocol.wire;

import java.util.List;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;

/** Answers {@link GetMissing}: all that was asked for, or nothing. */
public record Missing(long id, List<Transaction> transactions) implements Answer {
  static Missing read(ScaleReader in) {
    return new Missing(in.u32(), Body.read(in).transactions());
  }

  @Override
  public Tag tag() {
    return Tag.MISSING;
  }

  @Override
  public void writeFields(ScaleWriter out) {
    out.u32(id).list(transactions, ScaleWriter::put);
  }
}
