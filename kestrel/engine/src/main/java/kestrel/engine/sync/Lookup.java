package kestrel.engine.sync;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Function;
import kestrel.engine.peers.Peer;
import kestrel.engine.peers.PeerContext;
import kestrel.engine.peers.Timer;
import org.jspecify.annotations.Nullable;

/**
 * The search for one thing among the peers that may have it (N14). It says whom to ask, and when.
 * What to ask them, and when the thing has been found, are the caller's affair.
 *
 * <p>Usually one peer is asked at a time. But a hint is free to make, so a request holds back only
 * peers that are no better {@linkplain Peer#rank ranked}. And after the first timeout members,
 * other vetted peers and strangers take their turns side by side, so that no kind can starve
 * another.
 */
final class Lookup {
  /** So many of the peers that have been asked get another turn each slot. */
  private static final int RETRIES_PER_SLOT = 4;

  /** What a peer has said of the thing, from the most promising to the least. */
  enum Hint {
    /** It has sent part of it. */
    BEGUN,
    /** It has said that it has it. */
    STATED,
    /** Its chain is long enough to hold it. */
    IMPLIED,
    NONE
  }

  /** A rank recovers in seconds, so by that alone the same silent peers could have every turn. */
  private record Candidate(Peer peer, Hint hint, int timeoutsOfKind, int timeouts) {}

  private static final Comparator<Candidate> BEST_FIRST =
      Comparator.<Candidate, Boolean>comparing(each -> each.hint == Hint.NONE)
          .thenComparingInt(Candidate::timeoutsOfKind)
          .thenComparingInt(Candidate::timeouts)
          .thenComparingInt(each -> each.peer.rank())
          .thenComparing(Candidate::hint);

  /** Anyone can give an address and be dialled, so members are a kind of their own. */
  private record Kind(boolean isVetted, boolean hasProvedKey) {
    static Kind of(Peer peer) {
      return new Kind(peer.isVetted(), peer.hasProvedKey());
    }
  }

  private record Turn(Peer peer, int rank, long askedMillis, long untilMillis) {}

  private final PeerContext context;
  private final Timer timer;
  private final SequencedSet<Peer> tried = new LinkedHashSet<>();
  private final List<Turn> open = new ArrayList<>();
  private final Map<Kind, Integer> timeoutsByKind = new HashMap<>();
  private final Map<Peer, Integer> timeoutsByPeer = new HashMap<>();
  private final long begunMillis;
  private long startMillis = Long.MIN_VALUE;
  private long firstTimeoutMillis = Long.MAX_VALUE;
  private long retryMillis;
  private long idleSinceMillis;

  /** The timer is set for whenever {@link #next} may have another answer. */
  Lookup(PeerContext context, Timer timer) {
    this.context = context;
    this.timer = timer;
    this.retryMillis = context.now() + context.units(1);
    this.begunMillis = context.now();
    this.idleSinceMillis = context.now();
  }

  long ageMillis() {
    return context.now() - begunMillis;
  }

  /** When it began or last asked. Lookups that compete for requests must go by this, or starve. */
  long idleSinceMillis() {
    return idleSinceMillis;
  }

  /** Nobody is asked for so long, since the thing may come by itself. */
  void startAfter(long millis) {
    startMillis = context.now() + millis;
  }

  /** Whether nobody has been asked yet. */
  boolean isNew() {
    return firstTimeoutMillis == Long.MAX_VALUE;
  }

  boolean isWaiting() {
    return !open.isEmpty();
  }

  /** The peer to ask now, if any. One whose hint is given as null is not to be asked. */
  @Nullable Peer next(Function<Peer, @Nullable Hint> hints) {
    if (context.now() < startMillis) {
      timer.at(startMillis);
      return null;
    }
    closeOverdueTurns();
    allowRetries();
    List<Candidate> best = new ArrayList<>();
    for (Peer peer : context.peers()) {
      Hint hint = tried.contains(peer) ? null : hints.apply(peer);
      if (hint == null || isHeldBack(peer, hint)) {
        continue;
      }
      Candidate candidate = candidate(peer, hint);
      int order = best.isEmpty() ? 0 : BEST_FIRST.compare(candidate, best.getFirst());
      if (order < 0) {
        best.clear();
      }
      if (order <= 0) {
        best.add(candidate);
      }
    }
    return best.isEmpty() ? null : context.pick(best).peer;
  }

  /** The peer's turn lasts this many of its timeouts, which is more than one for a large answer. */
  void asked(Peer peer, int timeouts) {
    long untilMillis =
        context.now() + Math.min(timeouts * context.timeoutMillis(peer), context.units(2));
    if (isNew()) {
      firstTimeoutMillis = context.now() + timeouts * context.timeoutMillis();
    }
    // From the first timeout on, a peer of the other kind may be due as well.
    timer.at(Math.max(firstTimeoutMillis, context.now()));
    idleSinceMillis = context.now();
    tried.addLast(peer);
    open.add(new Turn(peer, peer.rank(), context.now(), untilMillis));
    timer.at(untilMillis);
  }

  /** Ends the peer's turn, with no blame. */
  void answered(Peer peer) {
    open.removeIf(turn -> turn.peer.equals(peer));
  }

  /** Ends the turn of a peer that has not delivered what it said that it had. */
  void failed(Peer peer) {
    open.stream().filter(turn -> turn.peer.equals(peer)).forEach(Lookup::blame);
    answered(peer);
  }

  /** The peer has more to give than when it was asked, and may be asked again. */
  void renew(Peer peer) {
    answered(peer);
    tried.remove(peer);
  }

  private void closeOverdueTurns() {
    for (Iterator<Turn> turns = open.iterator(); turns.hasNext(); ) {
      Turn turn = turns.next();
      if (context.now() >= turn.untilMillis || !context.isConnected(turn.peer)) {
        blame(turn);
        timeoutsByKind.merge(Kind.of(turn.peer), 1, Integer::sum);
        timeoutsByPeer.merge(turn.peer, 1, Integer::sum);
        turns.remove();
      } else {
        timer.at(turn.untilMillis);
      }
    }
    if (context.now() < firstTimeoutMillis) {
      timer.at(firstTimeoutMillis);
    }
  }

  private void allowRetries() {
    if (context.now() >= retryMillis) {
      retryMillis = context.now() + context.units(1);
      tried.removeIf(peer -> !context.isConnected(peer));
      timeoutsByPeer.keySet().removeIf(peer -> !context.isConnected(peer));
      tried.stream()
          .filter(peer -> open.stream().noneMatch(turn -> turn.peer.equals(peer)))
          .limit(RETRIES_PER_SLOT)
          .toList()
          .forEach(tried::remove);
    }
    timer.at(retryMillis);
  }

  private boolean isHeldBack(Peer peer, Hint hint) {
    boolean isEarly = context.now() < firstTimeoutMillis;
    for (Turn turn : open) {
      boolean overtakes =
          (peer.rank() < turn.rank && (hint != Hint.NONE || !isEarly))
              || isQuicker(peer, hint, turn);
      if (!overtakes && (isEarly || Kind.of(peer).equals(Kind.of(turn.peer)))) {
        return true;
      }
    }
    return false;
  }

  /** A far peer often has a new block first, and a near one has it before that could answer. */
  private boolean isQuicker(Peer peer, Hint hint, Turn turn) {
    return hint.compareTo(Hint.STATED) <= 0
        && peer.rank() <= turn.rank
        && peer.roundTrip.overtakes(turn.peer.roundTrip, turn.askedMillis, context.now());
  }

  private Candidate candidate(Peer peer, Hint hint) {
    return new Candidate(
        peer,
        hint,
        timeoutsByKind.getOrDefault(Kind.of(peer), 0),
        timeoutsByPeer.getOrDefault(peer, 0));
  }

  private static void blame(Turn turn) {
    turn.peer.account.missed(turn.askedMillis);
  }
}
