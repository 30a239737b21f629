package kestrel.execution;

import kestrel.crypto.Key;
import kestrel.protocol.block.Draw;
import kestrel.protocol.block.Header;
import org.jspecify.annotations.Nullable;

/** Who makes a block and in which turn: all of a header that is settled before execution. */
public record Authorship(long slot, int rank, Key author, @Nullable Draw draw) {
  static Authorship of(Header header, Key author) {
    return new Authorship(header.slot(), header.rank(), author, header.draw());
  }
}
