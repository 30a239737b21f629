package kestrel.engine.copies;

import java.util.Objects;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.engine.api.ListedKeeper;
import kestrel.engine.peers.Peer;
import kestrel.protocol.wire.GetKept;
import kestrel.protocol.wire.KeptPage;
import org.jspecify.annotations.Nullable;

/** How far the pages of one keeper have been read (R5.5, steps 3 to 5). */
final class PageReading {
  private static final long UNREAD = Long.MAX_VALUE;

  /** What holding any transaction costs, counted as if it were this much longer. */
  private static final int OVERHEAD_BYTES = 64;

  final ListedKeeper keeper;

  private final long maxBytes;
  private @Nullable Key source;
  private Hash from = Hash.ZERO;
  private long bytes;
  private long keepersFinalized = UNREAD;

  PageReading(ListedKeeper keeper, long maxBytes) {
    this.keeper = keeper;
    this.maxBytes = maxBytes;
  }

  static long bytesOf(KeptPage page) {
    return page.transactions().stream()
        .mapToLong(each -> OVERHEAD_BYTES + (long) each.encodedLength())
        .sum();
  }

  GetKept nextRequestTo(Peer peer) {
    if (!Objects.equals(peer.identity(), source)) {
      source = peer.identity();
      from = Hash.ZERO;
    }
    return new GetKept(keeper.name(), from);
  }

  /** Says whether it was the next page. */
  boolean take(Peer peer, KeptPage page) {
    if (isRead()
        || !Objects.equals(peer.identity(), source)
        || !page.name().equals(keeper.name())
        || !page.from().equals(from)) {
      return false;
    }
    // Even an empty page counts, so that no peer can be read without end.
    bytes += OVERHEAD_BYTES + bytesOf(page);
    if (page.next() == null || bytes > maxBytes) {
      keepersFinalized = peer.status().finalized().number();
    } else {
      from = page.next();
    }
    return true;
  }

  boolean isRead() {
    return keepersFinalized != UNREAD;
  }

  /** It has left out what is final for it, and until that is final here the nonces look free. */
  boolean isFinishedAt(long finalized) {
    return keepersFinalized <= finalized;
  }
}
