package kestrel.engine.validator;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import kestrel.crypto.Key;
import kestrel.engine.api.Effect;
import kestrel.engine.api.Outbox;
import kestrel.engine.grandpa.VotePool;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.signing.SigningRequest;
import kestrel.protocol.vote.Ballot;

/**
 * Keeps the disk's work in the order of S3 and F11 by having one write of each outstanding. Orders
 * queue meanwhile, and go to the signer as one batch, so twenty keys cost the syncs of one.
 */
public final class WriteSequencer {
  private enum State {
    IDLE,
    PERSISTING,
    SIGNING,
    CHANGING_KEYS
  }

  private final VotePool votes;
  private final SavedHeaders saved;
  private final Outbox outbox;
  private final List<SigningRequest> queued = new ArrayList<>();

  private List<SigningRequest> batch = List.of();
  private State state = State.IDLE;
  private boolean isFinalizing;
  private boolean isKeyChangeWanted;

  public WriteSequencer(VotePool votes, SavedHeaders saved, Outbox outbox) {
    this.votes = votes;
    this.saved = saved;
    this.outbox = outbox;
  }

  /** Whether nothing is being saved or signed. */
  public boolean isIdle() {
    return state == State.IDLE;
  }

  public boolean isFinalizing() {
    return isFinalizing;
  }

  /** S13.2: whether a claim has been drawn that is not yet durable. */
  public boolean isLoggingClaim() {
    boolean isBatchOpen = state == State.PERSISTING || state == State.SIGNING;
    return Stream.concat(queued.stream(), isBatchOpen ? batch.stream() : Stream.empty())
        .anyMatch(SigningRequest.LogClaim.class::isInstance);
  }

  public void queue(SigningRequest order) {
    queued.add(order);
  }

  /** Starts on the queued orders, if there are any. */
  public boolean flush(KeyHolder holder) {
    if (queued.isEmpty()) {
      return false;
    }
    batch = List.copyOf(queued);
    queued.clear();
    if (!votes.isBelowSaved()
        && batch.stream()
            .anyMatch(o -> o instanceof SigningRequest.Cast || o instanceof SigningRequest.Trust)) {
      move(State.IDLE, State.PERSISTING);
      outbox.ask(saved.persist(votes.save(votes.position().round()), namedBlocks()));
    } else {
      sign(holder, State.IDLE, batch);
    }
    return true;
  }

  /** A key that fell silent (S6) while the disk was busy does not sign the vote it had chosen. */
  public void persisted(KeyHolder holder) {
    Set<Key> silenced = new HashSet<>();
    queued.stream()
        .filter(SigningRequest.Distrust.class::isInstance)
        .forEach(o -> silenced.add(o.key()));
    sign(
        holder,
        State.PERSISTING,
        batch.stream()
            .filter(
                order -> !(order instanceof SigningRequest.Cast && silenced.contains(order.key())))
            .toList());
  }

  private void sign(KeyHolder holder, State from, List<SigningRequest> orders) {
    move(from, holder.sign(orders) ? State.SIGNING : State.IDLE);
  }

  public void signed() {
    move(State.SIGNING, State.IDLE);
  }

  public void wantKeyChange() {
    isKeyChangeWanted = true;
  }

  /** S11.1: the keys change between two writes, so F stands still meanwhile. */
  public boolean beginKeyChange() {
    if (!isKeyChangeWanted || !isIdle() || isFinalizing) {
      return false;
    }
    isKeyChangeWanted = false;
    state = State.CHANGING_KEYS;
    outbox.ask(new Effect.ChangeKeys());
    return true;
  }

  /** What was still to be signed with these keys is lost, as in a crash. */
  void keysChanged(Set<Key> affected) {
    queued.removeIf(order -> affected.contains(order.key()));
    move(State.CHANGING_KEYS, State.IDLE);
  }

  public void signingFailed() {
    queued.clear();
    state = State.IDLE;
  }

  public void beginFinalizing(Effect.Finalize effect) {
    if (isFinalizing || !isIdle()) {
      throw new IllegalStateException("F may not move while another write is outstanding");
    }
    isFinalizing = true;
    outbox.ask(effect);
  }

  public void finalized() {
    isFinalizing = false;
  }

  /** S3, step 1: the blocks that the two rounds and the new votes name. */
  private List<BlockId> namedBlocks() {
    List<BlockId> named = new ArrayList<>();
    for (long round : votes.rounds().headSet(votes.position().round(), true)) {
      votes.targets(round).forEach(target -> named.add(target.ballot().target()));
    }
    for (SigningRequest order : batch) {
      if (order instanceof SigningRequest.Cast(_, Ballot ballot)) {
        named.add(ballot.target());
      }
    }
    return named;
  }

  private void move(State from, State to) {
    if (state != from) {
      throw new IllegalStateException("the writes should be " + from + ", but are " + state);
    }
    state = to;
  }
}
