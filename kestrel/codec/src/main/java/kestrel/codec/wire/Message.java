package kestrel.codec.wire;

import kestrel.codec.Encodable;
import kestrel.codec.Reader;
import kestrel.codec.Writer;

/** Anything that one node says to another (N2). */
public sealed interface Message extends Encodable
    permits Hello,
        Status,
        Announce,
        Votes,
        Heartbeats,
        HaveTransactions,
        WantTransactions,
        Transactions,
        GetPeers,
        Peers,
        Request,
        Answer {

  static Message decode(byte[] bytes) {
    return Reader.decode(bytes, in -> Tag.of(in.u8()).readFields(in));
  }

  Tag tag();

  /** Writes what follows the tag byte. */
  void writeFields(Writer out);

  default Lane lane() {
    return tag().lane();
  }

  @Override
  default void write(Writer out) {
    writeFields(out.u8(tag().ordinal()));
  }
}
