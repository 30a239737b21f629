package kestrel.protocol.wire;

import kestrel.protocol.block.Body;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.Encodable;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;

/** Anything that one node says to another (N2). */
public sealed interface Message extends Encodable
    permits Hello,
        Status,
        Announce,
        Votes,
        Heartbeats,
        Ping,
        Roll,
        Words,
        AskEcho,
        Folded,
        Claims,
        Wants,
        Route,
        Tree,
        WantVotes,
        WantEntries,
        HaveTransactions,
        WantTransactions,
        Transactions,
        CopyMessage,
        GetPeers,
        Peers,
        Request,
        Answer {

  /** More than an honest message has, in all its lists together. To send more is flooding (N4). */
  int MAX_LIST_ITEMS = 1 << 19;

  static Message decode(byte[] bytes) {
    // Beyond one full body, items must come with bytes, since each is hashed and takes memory.
    int maxItems = Body.MAX_TRANSACTIONS + 2048 + bytes.length / 16;
    ScaleReader in = new ScaleReader(bytes, Math.min(MAX_LIST_ITEMS, maxItems));
    Message message = Tag.of(in.u8()).readFields(in);
    in.expectEnd();
    return message;
  }

  /** By E2 alone, as a conformance target must. */
  static Message decodeStrictly(byte[] bytes) {
    Message message = decode(bytes);
    if (message.hasMalformedBlock()) {
      throw new DecodeException("a header or a body is malformed");
    }
    return message;
  }

  /** D3.1. */
  default boolean hasMalformedBlock() {
    return false;
  }

  Tag tag();

  /** Writes what follows the tag byte. */
  void writeFields(ScaleWriter out);

  default Lane lane() {
    return tag().lane();
  }

  @Override
  default void write(ScaleWriter out) {
    writeFields(out.u8(tag().number()));
  }
}
