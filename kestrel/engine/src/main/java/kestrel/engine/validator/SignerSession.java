package kestrel.engine.validator;

import kestrel.engine.api.Effect;
import kestrel.engine.api.Outbox;
import kestrel.engine.forkchoice.BlockTree;
import kestrel.engine.grandpa.VotePool;
import kestrel.protocol.block.Header;
import kestrel.protocol.pair.SignerMessage;
import kestrel.protocol.pair.SignerMessage.Progress;
import org.jspecify.annotations.Nullable;

/** What this node says to its signer. Without a connection nothing is said, and nothing queues. */
final class SignerSession {
  private static final long NONE = -1;

  private final BlockTree tree;
  private final VotePool votes;
  private final ChainProgress progress;
  private final Outbox outbox;
  private long connection = NONE;
  private @Nullable Progress told;
  private boolean hasDiverged;

  SignerSession(BlockTree tree, VotePool votes, ChainProgress progress, Outbox outbox) {
    this.tree = tree;
    this.votes = votes;
    this.progress = progress;
    this.outbox = outbox;
  }

  boolean isOpen() {
    return connection != NONE;
  }

  /** Says whether the connection is a new one. */
  boolean open(long id) {
    boolean isNew = id != connection;
    connection = id;
    told = isNew ? null : told;
    return isNew;
  }

  void close() {
    connection = NONE;
  }

  /** A node that has diverged follows the chain no more, and its partner must not wait for it. */
  void diverge() {
    hasDiverged = true;
  }

  void send(SignerMessage message) {
    if (isOpen()) {
      tellProgress();
      outbox.ask(new Effect.TellSigner(connection, message));
    }
  }

  /** G3: first, and on each change. */
  void tellProgress() {
    Header last = tree.finalized().header;
    Progress now =
        new Progress(
            progress.isCaughtUp() && !hasDiverged, votes.position(), last.hash(), last.slot());
    if (isOpen() && !now.equals(told)) {
      told = now;
      outbox.ask(new Effect.TellSigner(connection, now));
    }
  }
}
