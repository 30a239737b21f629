package kestrel.protocol.wire;

import java.util.List;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;
import org.jspecify.annotations.Nullable;

/** A new block, perhaps with its whole body in short (N6). */
public record Announce(Header header, @Nullable List<Entry> entries) implements Message {
  /** One transaction of the body. */
  public sealed interface Entry {}

  /** A transaction that the receiver probably has. */
  public record ShortId(long value) implements Entry {}

  /** A transaction that it probably lacks. */
  public record Whole(Transaction transaction) implements Entry {}

  static Announce read(ScaleReader in) {
    return new Announce(
        Header.read(in), in.option(_ -> in.list(Body.MAX_TRANSACTIONS, Announce::readEntry)));
  }

  private static Entry readEntry(ScaleReader in) {
    return in.bool() ? new Whole(Transaction.read(in)) : new ShortId(in.u64());
  }

  private static void writeEntry(ScaleWriter out, Entry entry) {
    switch (entry) {
      case ShortId(long value) -> out.bool(false).u64(value);
      case Whole(Transaction transaction) -> out.bool(true).put(transaction);
    }
  }

  @Override
  public Tag tag() {
    return Tag.ANNOUNCE;
  }

  @Override
  public void writeFields(ScaleWriter out) {
    out.put(header).option(entries, (_, all) -> out.list(all, Announce::writeEntry));
  }
}
