package kestrel.engine.copies;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import kestrel.crypto.Key;
import kestrel.engine.api.Effect;
import kestrel.engine.api.Effect.NonceAsked.Given;
import kestrel.engine.peers.Peer;
import kestrel.engine.peers.PeerContext;
import kestrel.engine.peers.Timer;
import kestrel.protocol.wire.Feature;
import kestrel.protocol.wire.GetKeptOf;
import kestrel.protocol.wire.KeptOf;
import kestrel.protocol.wire.NonceMarks;
import org.jspecify.annotations.Nullable;

/**
 * Asks peers whether they keep a transaction with the nonce that a client is about to be given,
 * since a machine that this one replaces may have accepted it (R5.8).
 *
 * <p>Such a transaction is older than the connection, and so is in each of its keeper's summaries.
 * A mark that one summary lacks is therefore never asked about again, and soon nearly none is.
 */
final class NonceQuestions {
  private static final long FREE_WAIT_MILLIS = 1000;

  /** Grace is spent so many times faster than it is earned. */
  private static final long EARNING_DIVISOR = 10;

  /** While it waits, it looks this often. A longer gap is the node's own pause, and no peer's. */
  private static final long GLANCE_MILLIS = 100;

  private static final GetKeptOf ANY = new GetKeptOf(Key.fromBytes(new byte[Key.BYTES]), 0);

  /** It leaves out what is final for its sender, so it counts once that is final here. */
  private record Answer(KeptOf kept, long finalized) {}

  private static final class Source {
    final Peer peer;
    NonceMarks inDoubt = NonceMarks.ALL;
    @Nullable Answer uncounted;

    /** Its grace, times {@link #EARNING_DIVISOR}. */
    long credit;

    boolean hasAnsweredLast = true;

    Source(Peer peer, long credit) {
      this.peer = peer;
      this.credit = credit;
    }
  }

  private static final class Round {
    final long beganMillis;
    final List<Source> awaited;
    final Map<Peer, Answer> answers = new LinkedHashMap<>();

    Round(long beganMillis, List<Source> asked) {
      this.beganMillis = beganMillis;
      this.awaited = new ArrayList<>(asked);
    }
  }

  private final PeerContext context;
  private final CopyCandidates candidates;
  private final long fullCredit;
  private final Timer timer;
  private final Map<Peer, Source> sources = new LinkedHashMap<>();

  /** The node bounds these, and wants none twice at a time. The oldest is first. */
  private final Map<GetKeptOf, Round> rounds = new LinkedHashMap<>();

  private NonceMarks inDoubt = NonceMarks.ALL;
  private boolean hasBegun;

  /** Until the node has caught up, no summary would count. */
  private boolean isAsking;

  private long lastFinalized = -1;

  /** A clock that leaves out the node's own pauses, and the timer when it was last set. */
  private long awakeMillis;

  private long lookedMillis;

  NonceQuestions(PeerContext context, CopyCandidates candidates, long graceMillis) {
    this.context = context;
    this.candidates = candidates;
    this.fullCredit = graceMillis * EARNING_DIVISOR;
    this.timer = context.newTimer();
  }

  void begin() {
    hasBegun = true;
  }

  /** The marks that some candidate has not ruled out. */
  NonceMarks inDoubt() {
    return inDoubt;
  }

  void lookAgain() {
    timer.now();
  }

  void ask(GetKeptOf question) {
    passTime();
    isAsking = true;
    meetCandidates();
    List<Source> asked =
        sources.values().stream().filter(source -> source.inDoubt.mayHave(question)).toList();
    asked.forEach(source -> context.send(source.peer, question));
    rounds.put(question, new Round(awakeMillis, asked));
    review(question);
  }

  void receive(Peer peer, KeptOf kept) {
    if (!(sources.get(peer) instanceof Source source)) {
      return;
    }
    passTime();
    Answer answer = new Answer(kept, peer.status().finalized().number());
    // Were each to replace the last, none from a peer that is always ahead would ever count.
    if (source.uncounted == null || counts(answer)) {
      source.uncounted = answer;
      if (narrow(source)) {
        sumUp();
      }
    }
    if (rounds.get(kept.request()) instanceof Round round && round.awaited.contains(source)) {
      round.answers.putIfAbsent(peer, answer);
      review(kept.request());
    }
  }

  void forget(Peer peer) {
    if (sources.remove(peer) != null) {
      lookAgain();
    }
  }

  void advance() {
    boolean isDue = timer.fires();
    isAsking |= hasBegun && context.consensus.isCaughtUp();
    if (isAsking && (isDue || lastFinalized != finalized())) {
      passTime();
      lastFinalized = finalized();
      meetCandidates();
      sources.values().forEach(this::narrow);
      sumUp();
      List.copyOf(rounds.keySet()).forEach(this::review);
      // No event tells of a peer that is vetted late.
      timer.after(context.timeoutMillis());
    }
  }

  private void meetCandidates() {
    for (Peer peer : context.peers()) {
      if (!sources.containsKey(peer)
          && peer.understands(Feature.ACCOUNTS)
          && candidates.includes(peer)) {
        sources.put(peer, new Source(peer, fullCredit));
        inDoubt = NonceMarks.ALL;
        context.send(peer, ANY);
      }
    }
  }

  /** Says whether it had a summary that counts. */
  private boolean narrow(Source source) {
    if (!(source.uncounted instanceof Answer answer && counts(answer))) {
      return false;
    }
    source.inDoubt = source.inDoubt.and(answer.kept.summary());
    source.uncounted = null;
    return true;
  }

  private void sumUp() {
    inDoubt =
        sources.values().stream().map(each -> each.inDoubt).reduce(NonceMarks.NONE, NonceMarks::or);
  }

  private void review(GetKeptOf question) {
    if (!(rounds.get(question) instanceof Round round)) {
      return;
    }
    round.awaited.removeIf(source -> stopWaiting(round, source));
    if (round.awaited.isEmpty()) {
      rounds.remove(question);
      List<Given> given = new ArrayList<>();
      round.answers.forEach((peer, answer) ->
          given.add(new Given(peer.origin.address(), answer.kept.transactions())));
      context.emit(new Effect.NonceAsked(question, candidates.name(), given));
    }
  }

  private boolean stopWaiting(Round round, Source source) {
    long leftMillis =
        Math.max(0, round.beganMillis + FREE_WAIT_MILLIS - awakeMillis)
            + source.credit / EARNING_DIVISOR;
    boolean hasAnswered = round.answers.get(source.peer) instanceof Answer answer && counts(answer);
    if (hasAnswered || leftMillis == 0 || !sources.containsKey(source.peer)) {
      source.hasAnsweredLast = hasAnswered;
      return true;
    }
    timer.after(Math.min(leftMillis, GLANCE_MILLIS));
    return false;
  }

  /** Brings the clock and each peer's grace up to date. */
  private void passTime() {
    long passedMillis = context.now() - lookedMillis;
    if (passedMillis == 0) {
      return;
    }
    lookedMillis = context.now();
    passedMillis = rounds.isEmpty() ? passedMillis : Math.min(passedMillis, GLANCE_MILLIS);
    awakeMillis += passedMillis;
    Map<Source, Long> overdueMillis = new HashMap<>();
    for (Round round : rounds.values()) {
      long lateMillis = awakeMillis - round.beganMillis - FREE_WAIT_MILLIS;
      if (lateMillis <= 0) {
        break;
      }
      round.awaited.forEach(source -> overdueMillis.putIfAbsent(source, lateMillis));
    }
    for (Source source : sources.values()) {
      long spentMillis = Math.min(passedMillis, overdueMillis.getOrDefault(source, 0L));
      long earned = source.hasAnsweredLast ? passedMillis - spentMillis : 0;
      source.credit =
          Math.max(0, Math.min(fullCredit, source.credit + earned) - spentMillis * EARNING_DIVISOR);
    }
  }

  private boolean counts(Answer answer) {
    return answer.finalized <= finalized();
  }

  private long finalized() {
    return context.consensus.checkpoint().header().number();
  }
}
