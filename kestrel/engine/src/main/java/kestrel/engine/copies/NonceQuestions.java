package kestrel.engine.copies;

import java.util.ArrayList;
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
  private static final GetKeptOf ANY = new GetKeptOf(Key.fromBytes(new byte[Key.BYTES]), 0);

  /** It leaves out what is final for its sender, so it counts once that is final here. */
  private record Answer(KeptOf kept, long finalized) {}

  private static final class Source {
    final Peer peer;
    NonceMarks inDoubt = NonceMarks.ALL;
    long graceMillis;
    @Nullable Answer uncounted;

    Source(Peer peer, long graceMillis) {
      this.peer = peer;
      this.graceMillis = graceMillis;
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
  private final long graceMillis;
  private final Timer timer;
  private final Map<Peer, Source> sources = new LinkedHashMap<>();

  /** The node bounds these, and wants none twice at a time. */
  private final Map<GetKeptOf, Round> rounds = new LinkedHashMap<>();

  private NonceMarks inDoubt = NonceMarks.ALL;
  private boolean hasBegun;

  /** Until the node has caught up, no summary would count. */
  private boolean isAsking;

  private long lastFinalized = -1;

  NonceQuestions(PeerContext context, CopyCandidates candidates, long graceMillis) {
    this.context = context;
    this.candidates = candidates;
    this.graceMillis = graceMillis;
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
    isAsking = true;
    meetCandidates();
    List<Source> asked =
        sources.values().stream().filter(source -> source.inDoubt.mayHave(question)).toList();
    asked.forEach(source -> context.send(source.peer, question));
    rounds.put(question, new Round(context.now(), asked));
    review(question);
  }

  void receive(Peer peer, KeptOf kept) {
    if (!(sources.get(peer) instanceof Source source)) {
      return;
    }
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
        sources.put(peer, new Source(peer, graceMillis));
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
    long lateMillis = context.now() - round.beganMillis - FREE_WAIT_MILLIS;
    boolean hasAnswered = round.answers.get(source.peer) instanceof Answer answer && counts(answer);
    if (hasAnswered || lateMillis >= source.graceMillis || !sources.containsKey(source.peer)) {
      source.graceMillis -= Math.clamp(lateMillis, 0, source.graceMillis);
      return true;
    }
    timer.after(source.graceMillis - lateMillis);
    return false;
  }

  private boolean counts(Answer answer) {
    return answer.finalized <= finalized();
  }

  private long finalized() {
    return context.consensus.checkpoint().header().number();
  }
}
