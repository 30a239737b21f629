package kestrel.engine.copies;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import kestrel.engine.api.ListedKeeper;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.wire.PeerId;
import org.jspecify.annotations.Nullable;

/** One of the node's own transactions: where its copy is, or how the search for one stands. */
final class OwnTransaction {
  final Transaction transaction;
  final long arrival;

  /** The peers that have had their turn, since the last time that all had. */
  final Set<PeerId> tried = new HashSet<>();

  List<ListedKeeper> reliesOn;

  /** The open connection on which a keeper has named it. */
  @Nullable PeerId holder;

  /** Null unless a copy is sought. */
  @Nullable SeekingLine line;

  /** The peer whose answer is awaited, if there is one. */
  @Nullable PeerId asked;

  long askedMillis;
  long dueMillis;
  int doublings;

  OwnTransaction(Transaction transaction, long arrival, List<ListedKeeper> reliesOn) {
    this.transaction = transaction;
    this.arrival = arrival;
    this.reliesOn = reliesOn;
  }

  /** Puts it in a line, as asked of this peer until then, or as not yet asked of any. */
  void seek(SeekingLine in, @Nullable PeerId of, long untilMillis) {
    leaveLine();
    line = in;
    asked = of;
    dueMillis = untilMillis;
    in.add(this);
  }

  void askAgain(SeekingLine in) {
    seek(in, null, 0);
  }

  void stopSeeking() {
    leaveLine();
    line = null;
    asked = null;
    doublings = 0;
    tried.clear();
  }

  long bytes() {
    return CopyKeeper.bytesOf(transaction);
  }

  private void leaveLine() {
    if (line != null) {
      line.remove(this);
    }
  }
}
