package kestrel.node.peers;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import kestrel.engine.api.Event;
import kestrel.engine.api.SignatureCheck;
import kestrel.protocol.vote.GoodSignatures;
import kestrel.protocol.vote.Vote;

/**
 * Checks the votes of all peers that wait, together. Among a hundred a signature costs a quarter of
 * what it does alone, so a node that is short of cores spends less. Nothing waits for more to come.
 */
public final class VoteChecks {
  private static final int MOST_VOTES = 128;

  private final Executor threads;
  private final Consumer<Event> events;
  private final Deque<SignatureCheck.OfVotes> waiting = new ArrayDeque<>();

  public VoteChecks(Executor threads, Consumer<Event> events) {
    this.threads = threads;
    this.events = events;
  }

  void add(SignatureCheck.OfVotes check) {
    synchronized (waiting) {
      waiting.add(check);
    }
    threads.execute(() -> run(takeSome()));
  }

  private List<SignatureCheck.OfVotes> takeSome() {
    List<SignatureCheck.OfVotes> some = new ArrayList<>();
    synchronized (waiting) {
      for (int votes = 0; !waiting.isEmpty(); some.add(waiting.remove())) {
        votes += waiting.element().votes().size();
        if (votes > MOST_VOTES && !some.isEmpty()) {
          break;
        }
      }
    }
    return some;
  }

  /** A forgery ends only its own peer's check. Those behind it are then made one by one. */
  private void run(List<SignatureCheck.OfVotes> checks) {
    List<Vote> all = new ArrayList<>();
    checks.forEach(check -> all.addAll(check.votes()));
    int good = GoodSignatures.count(all, Vote::signed);
    for (SignatureCheck.OfVotes check : checks) {
      int size = check.votes().size();
      events.accept(good < 0 ? check.run() : new Event.Checked(check, Math.min(good, size), null));
      good -= size;
    }
  }
}
