package kestrel.engine.copies;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import kestrel.crypto.Hash;
import kestrel.engine.api.Event;
import kestrel.engine.api.ListedKeeper;
import kestrel.engine.peers.Peer;
import kestrel.engine.peers.PeerContext;
import kestrel.engine.peers.Timer;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.wire.Kept;
import kestrel.protocol.wire.PeerId;
import kestrel.protocol.wire.TokenBucket;
import kestrel.protocol.wire.Transactions;

/**
 * Finds a keeper for each of the node's own transactions, and another whenever that one's
 * connection ends, since it may come back without its disk, or never (N15.1).
 *
 * <p>Each client's address has its own lines, and all that no client waits for shares one more. So
 * one that floods delays no other (R4), and slow peers are not sent a whole backlog again at every
 * timeout.
 */
final class CopySeeker {
  private static final int MAX_DOUBLINGS = 16;
  private static final int MAX_WAIT_UNITS = 32;
  private static final long MESSAGE_BYTES = 1 << 20;
  private static final int MESSAGES_PER_SECOND = 25;

  private record Source(String address, boolean isSmall) {}

  private final PeerContext context;
  private final CopyCandidates candidates;
  private final Reliance reliance;
  private final Timer timer;
  private final TokenBucket messages;

  /** In the order in which they came. */
  private final Map<Hash, OwnTransaction> owned = new LinkedHashMap<>();

  private final Map<Source, SeekingLine> awaited = new LinkedHashMap<>();
  private final SeekingLine unawaited = new SeekingLine();

  /** Those that were asked or have answered, so that another's going costs no search. */
  private final Set<PeerId> involved = new HashSet<>();

  /**
   * For the whole line, since a keeper that refuses too much stops reading this node's requests.
   */
  private int unawaitedDoublings;

  private boolean isRestored;
  private long arrivals;

  CopySeeker(PeerContext context, CopyCandidates candidates, Reliance reliance) {
    this.context = context;
    this.candidates = candidates;
    this.reliance = reliance;
    this.timer = context.newTimer();
    this.messages = new TokenBucket(MESSAGES_PER_SECOND, MESSAGES_PER_SECOND, context.now());
  }

  void restored() {
    isRestored = true;
    reliance.restored();
    lookAgain();
  }

  /** Each message costs both nodes a sync, so a busy node gathers a few payments for it. */
  void lookAgain() {
    timer.after(messages.debtMillis(context.now()));
  }

  void update(Event.CopiesNeeded change) {
    change.closed().forEach(this::close);
    change.owned().forEach(this::own);
    for (Hash hash : change.ended()) {
      if (owned.get(hash) instanceof OwnTransaction own && isAwaited(own)) {
        if (own.holder == null) {
          own.seek(unawaited, own.asked, own.dueMillis);
        } else {
          own.stopSeeking();
        }
      }
    }
    change.begun().forEach(this::await);
    lookAgain();
  }

  void receive(Peer peer, Kept kept) {
    if (!isRestored || !peer.isActive() || !candidates.includes(peer)) {
      return;
    }
    List<ListedKeeper> listing = List.of(candidates.listing(peer));
    List<Hash> copied = new ArrayList<>();
    for (Hash hash : kept.transactions()) {
      if (!(owned.get(hash) instanceof OwnTransaction own) || own.line == null) {
        continue;
      }
      own.stopSeeking();
      own.holder = peer.id;
      reliance.add(listing);
      reliance.remove(own.reliesOn);
      own.reliesOn = listing;
      copied.add(hash);
    }
    if (copied.isEmpty()) {
      return;
    }
    involved.add(peer.id);
    candidates.answered(peer);
    reliance.note(copied);
    lookAgain();
  }

  void forget(Peer peer) {
    if (involved.remove(peer.id)) {
      for (OwnTransaction own : owned.values()) {
        if (peer.id.equals(own.holder)) {
          own.holder = null;
        }
        if (peer.id.equals(own.asked) || (own.holder == null && own.line == null)) {
          own.askAgain(own.line == null ? unawaited : own.line);
        }
      }
      unawaitedDoublings = 0;
      lookAgain();
    }
  }

  void advance() {
    if (!timer.fires()) {
      return;
    }
    awaited.values().removeIf(SeekingLine::isEmpty);
    if (expire(unawaited)) {
      unawaitedDoublings = Math.min(unawaitedDoublings + 1, MAX_DOUBLINGS);
    } else if (unawaited.isEmpty()) {
      unawaitedDoublings = 0;
    }
    if (awaited.isEmpty() && unawaited.isEmpty()) {
      return;
    }
    awaited.values().forEach(this::expire);
    List<Peer> peers = candidates.inTurn();
    Map<Peer, List<OwnTransaction>> asks = new LinkedHashMap<>();
    awaited.values().forEach(line -> fill(line, peers, asks));
    messages.spend(asks.isEmpty() ? 0 : 1, context.now());
    asks.forEach(this::ask);
    asks.clear();
    // Until the node has caught up, much of what it has restored may be final by now.
    boolean isReady = isRestored && context.consensus.isCaughtUp();
    fill(unawaited, isReady ? peers : List.of(), asks);
    asks.forEach(this::ask);
  }

  private void own(Transaction transaction) {
    if (!owned.containsKey(transaction.hash())) {
      OwnTransaction own = new OwnTransaction(transaction, arrivals++, reliance.atStart());
      owned.put(transaction.hash(), own);
      reliance.add(own.reliesOn);
      own.askAgain(unawaited);
    }
  }

  private void close(Hash transaction) {
    if (owned.remove(transaction) instanceof OwnTransaction own) {
      own.stopSeeking();
      reliance.remove(own.reliesOn);
    }
  }

  /** One that is not the node's own has closed meanwhile, which answers its client. */
  private void await(Event.CopiesNeeded.Submission next) {
    if (owned.get(next.transaction()) instanceof OwnTransaction own) {
      Source source = new Source(next.address(), own.transaction.isSmall());
      own.seek(
          awaited.computeIfAbsent(source, _ -> new SeekingLine()),
          own.asked,
          own.askedMillis + context.timeoutMillis());
    }
  }

  private boolean isAwaited(OwnTransaction own) {
    return own.line != null && !own.line.equals(unawaited);
  }

  /** Sends to the back of the line what has had no answer in time, and says if there was any. */
  private boolean expire(SeekingLine line) {
    boolean hasAny = false;
    while (line.firstDue() instanceof OwnTransaction own && own.dueMillis <= context.now()) {
      candidates.timedOut(requireNonNull(own.asked), own.askedMillis);
      own.askAgain(line);
      hasAny = true;
    }
    return hasAny;
  }

  private void fill(SeekingLine line, List<Peer> peers, Map<Peer, List<OwnTransaction>> asks) {
    while (!peers.isEmpty() && line.nextToAsk() instanceof OwnTransaction own) {
      Peer peer = takeTurn(own, peers);
      own.askedMillis = context.now();
      own.seek(line, peer.id, context.now() + nextWaitMillis(own));
      asks.computeIfAbsent(peer, _ -> new ArrayList<>()).add(own);
    }
    if (line.firstDue() instanceof OwnTransaction first) {
      timer.at(first.dueMillis);
    }
    if (line.nextToAsk() != null) {
      timer.after(context.timeoutMillis());
    }
  }

  private static Peer takeTurn(OwnTransaction own, List<Peer> peers) {
    Peer peer =
        peers.stream().filter(each -> !own.tried.contains(each.id)).findFirst().orElse(null);
    if (peer == null) {
      own.tried.clear();
      peer = peers.getFirst();
    }
    own.tried.add(peer.id);
    return peer;
  }

  /** What nobody keeps would be sent over and over, if the wait did not grow. */
  private long nextWaitMillis(OwnTransaction own) {
    int doublings = isAwaited(own) ? own.doublings : unawaitedDoublings;
    if (isAwaited(own) && !own.transaction.isSmall()) {
      own.doublings = Math.min(own.doublings + 1, MAX_DOUBLINGS);
    }
    return Math.min(context.timeoutMillis() << doublings, context.units(MAX_WAIT_UNITS));
  }

  private void ask(Peer peer, List<OwnTransaction> all) {
    involved.add(peer.id);
    all.sort(Comparator.comparingLong(each -> each.arrival));
    List<Transaction> batch = new ArrayList<>();
    long bytes = 0;
    for (OwnTransaction each : all) {
      if (bytes >= MESSAGE_BYTES || batch.size() == Transactions.MAX_COUNT) {
        candidates.ask(peer, List.copyOf(batch));
        batch.clear();
        bytes = 0;
      }
      batch.add(each.transaction);
      bytes += each.bytes();
    }
    candidates.ask(peer, batch);
  }
}
