package kestrel.pair.partner;

import java.util.List;
import kestrel.engine.api.Effect;
import kestrel.engine.validator.KeyHolder;
import kestrel.protocol.block.Header;
import kestrel.protocol.pair.ClaimMessage.Backers;
import kestrel.protocol.pair.SignerMessage;
import kestrel.protocol.pair.SignerMessage.Ask;
import kestrel.protocol.pair.SignerMessage.Keys;
import kestrel.protocol.pair.SignerMessage.Pair;
import kestrel.protocol.pair.SignerMessage.Partner;
import kestrel.protocol.pair.SignerMessage.Progress;
import kestrel.protocol.vote.Heartbeat;
import org.jspecify.annotations.Nullable;

/** This node's connection to its signer (G1). Without one nothing is said, and nothing queues. */
final class SignerSession {
  private static final long NONE = -1;
  private static final int BEHIND_UNITS = 16;
  private static final Pair UNKNOWN = new Pair(Partner.NONE, false, List.of(), "");

  private final KeyHolder.Parts parts;
  private long connection = NONE;
  private Pair pair = UNKNOWN;
  private @Nullable Progress told;
  private long toldMillis;
  private boolean hasDiverged;
  private boolean takesBackers;

  /** Whether F has been old ever since this node started, or was last told that it is absent. */
  private boolean isAway = true;

  SignerSession(KeyHolder.Parts parts) {
    this.parts = parts;
  }

  boolean isOpen() {
    return connection != NONE;
  }

  /** Says whether the connection is a new one. */
  boolean open(long id, Keys greeting) {
    takesBackers = greeting.offersBackers();
    boolean isNew = id != connection;
    connection = id;
    told = isNew ? null : told;
    return isNew;
  }

  void close() {
    connection = NONE;
    pair = UNKNOWN;
  }

  /** What the signer last said of this node and its partner. */
  Pair pair() {
    return pair;
  }

  void setPair(Pair latest) {
    pair = latest;
    isAway |= latest.partner() == Partner.ALONE;
  }

  /** Comes before the partner is answered, in every step. */
  void noteFinalized() {
    isAway &=
        parts.clock().slot() - parts.tree().finalized().header.slot()
            > parts.genesis().params().slotsIn(BEHIND_UNITS);
  }

  /** G3: the partner may have pruned what this node lacks. No stall alone makes this true. */
  boolean isFarBehind() {
    return isAway && !parts.heartbeats().anHonestMemberIsLevel(parts.keys()::holds);
  }

  /** A node that has diverged follows the chain no more, and its partner must not wait for it. */
  void diverge() {
    hasDiverged = true;
  }

  void send(SignerMessage message) {
    if (isOpen() && !hasDiverged) {
      tellProgress();
      parts.outbox().ask(new Effect.TellSigner(connection, message));
    }
  }

  /** G13.1. An older signer would close the connection. */
  void showBackers(List<Heartbeat> held) {
    if (takesBackers) {
      send(new Backers(held.stream().limit(Backers.MAX_HEARTBEATS).toList()));
    }
  }

  /** Has the driver answer from its store. */
  void show(Ask ask) {
    if (isOpen() && !hasDiverged) {
      parts.outbox().ask(new Effect.ShowPartner(connection, ask));
    }
  }

  /** First, on each change, and often enough to show that this node runs. */
  void tellProgress() {
    Header last = parts.tree().finalized().header;
    Progress now =
        new Progress("kestrel", hasDiverged, parts.votes().position(), last.hash(), last.slot());
    if (isOpen() && (!now.equals(told) || parts.clock().timerMillis() >= wakeMillis())) {
      told = now;
      toldMillis = parts.clock().timerMillis();
      parts.outbox().ask(new Effect.TellSigner(connection, now));
    }
  }

  long wakeMillis() {
    return isOpen() ? toldMillis + parts.genesis().params().gossipMillis() / 2 : Long.MAX_VALUE;
  }
}
