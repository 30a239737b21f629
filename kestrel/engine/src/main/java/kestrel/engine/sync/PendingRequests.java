package kestrel.engine.sync;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import kestrel.engine.peers.Peer;
import kestrel.engine.peers.PeerContext;
import kestrel.protocol.wire.Answer;
import kestrel.protocol.wire.BoundedMap;
import kestrel.protocol.wire.GetMissing;
import kestrel.protocol.wire.PeerId;
import kestrel.protocol.wire.Request;

/**
 * The node's requests that await answers (N10). Nobody is told of a timeout: whoever asked has long
 * since asked another peer, and a late answer is still welcome.
 */
final class PendingRequests {
  /** Half of what a server allows, since it may count an answer as open until it has been read. */
  private static final int MAX_PER_PEER = Request.MAX_OUTSTANDING / 2;

  private static final long GIVE_UP_MILLIS = 20_000;

  /** As many as a server may still have open. */
  private static final int MAX_OVERDUE_PER_PEER = Request.MAX_OUTSTANDING;

  private static final class Pending {
    final long serial;
    final Consumer<Answer> whenAnswered;

    /** Whoever awaits missing transactions holds a half-built body, which is too much to keep. */
    final boolean isKeptOverdue;

    /** When it was sent, or the peer last answered an earlier one, behind which it had to queue. */
    long sinceMillis;

    Pending(long serial, Consumer<Answer> whenAnswered, boolean isKeptOverdue, long sinceMillis) {
      this.isKeptOverdue = isKeptOverdue;
      this.serial = serial;
      this.whenAnswered = whenAnswered;
      this.sinceMillis = sinceMillis;
    }
  }

  private final PeerContext context;
  private final Map<PeerId, SequencedMap<Long, Pending>> pending = new HashMap<>();

  /** Those that hold no place any more. On a slow link their answers are still on the way (N14). */
  private final Map<PeerId, Map<Long, Pending>> overdue = new HashMap<>();

  /** For each peer, one more request that takes no place from the others. */
  private final Map<PeerId, Map<Long, Pending>> aside = new HashMap<>();

  private long lastSerial;

  PendingRequests(PeerContext context) {
    this.context = context;
  }

  /** How many more requests the peer may be sent now. */
  int roomAt(Peer peer) {
    SequencedMap<Long, Pending> open = pendingAt(peer);
    if (!open.isEmpty() && ageOfOldest(open) >= GIVE_UP_MILLIS) {
      Map.Entry<Long, Pending> oldest = open.pollFirstEntry();
      if (oldest.getValue().isKeptOverdue) {
        overdueAt(peer).put(oldest.getKey(), oldest.getValue());
      }
    }
    return MAX_PER_PEER - open.size();
  }

  <A extends Answer> void ask(
      Peer peer, LongFunction<Request> withId, Class<A> type, Consumer<A> whenAnswered) {
    ask(peer, withId, type, whenAnswered, pendingAt(peer));
  }

  /** Does nothing while the peer has yet to answer the last such request. */
  <A extends Answer> void askAside(
      Peer peer, LongFunction<Request> withId, Class<A> type, Consumer<A> whenAnswered) {
    if (asideAt(peer).isEmpty()) {
      ask(peer, withId, type, whenAnswered, asideAt(peer));
    }
  }

  private <A extends Answer> void ask(
      Peer peer,
      LongFunction<Request> withId,
      Class<A> type,
      Consumer<A> whenAnswered,
      Map<Long, Pending> open) {
    lastSerial++;
    long id = lastSerial & 0xffff_ffffL;
    Request request = withId.apply(id);
    Consumer<Answer> typed =
        answer ->
            whenAnswered.accept(
                type.cast(type.isInstance(answer) ? answer : request.emptyAnswer()));
    boolean isKeptOverdue = !(request instanceof GetMissing);
    open.put(id, new Pending(lastSerial, typed, isKeptOverdue, context.now()));
    context.send(peer, request);
  }

  /** Returns whether the answer was asked for. */
  boolean receive(Peer peer, Answer answer) {
    Pending request = pendingAt(peer).remove(answer.id());
    if (request == null) {
      request = overdueAt(peer).remove(answer.id());
    }
    if (request == null) {
      request = asideAt(peer).remove(answer.id());
    }
    if (request == null) {
      return false;
    }
    for (Pending other : pendingAt(peer).values()) {
      if (other.serial > request.serial) {
        other.sinceMillis = context.now();
      }
    }
    request.whenAnswered.accept(answer);
    return true;
  }

  void forget(Peer peer) {
    pending.remove(peer.id);
    overdue.remove(peer.id);
    aside.remove(peer.id);
  }

  private long ageOfOldest(SequencedMap<Long, Pending> open) {
    return context.now() - open.firstEntry().getValue().sinceMillis;
  }

  private SequencedMap<Long, Pending> pendingAt(Peer peer) {
    return pending.computeIfAbsent(peer.id, _ -> new LinkedHashMap<>());
  }

  private Map<Long, Pending> overdueAt(Peer peer) {
    return overdue.computeIfAbsent(peer.id, _ -> new BoundedMap<>(MAX_OVERDUE_PER_PEER));
  }

  private Map<Long, Pending> asideAt(Peer peer) {
    return aside.computeIfAbsent(peer.id, _ -> new HashMap<>());
  }
}
