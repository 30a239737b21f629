package kestrel.consensus;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import kestrel.codec.Ballot;
import kestrel.codec.BlockId;
import kestrel.codec.Header;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;

/**
 * Keeps the disk's work in the order of S3 and F11 by having one write outstanding. Orders queue
 * meanwhile, and go to the signer as one batch, so twenty keys cost the syncs of one.
 */
final class Writes {
  private enum State {
    IDLE,
    PERSISTING,
    SIGNING,
    FINALIZING
  }

  private final HeldVotes votes;
  private final Placement placement;
  private final Outbox outbox;
  private final List<Order> queued = new ArrayList<>();

  /** The headers that have been persisted, by number, so that a long chain is written once. */
  private final Map<Hash, Long> saved = new HashMap<>();

  /** Saved blocks' parents and bodies that were not held then, or have come since. */
  private final Set<BlockId> owed = new LinkedHashSet<>();

  private List<Order> batch = List.of();
  private State state = State.IDLE;
  private long finalizedNumber;

  Writes(long finalizedNumber, HeldVotes votes, Placement placement, Outbox outbox) {
    this.finalizedNumber = finalizedNumber;
    this.votes = votes;
    this.placement = placement;
    this.outbox = outbox;
  }

  boolean isIdle() {
    return state == State.IDLE;
  }

  void queue(Order order) {
    queued.add(order);
  }

  /** Starts on the queued orders, if there are any. */
  boolean flush() {
    if (queued.isEmpty()) {
      return false;
    }
    batch = List.copyOf(queued);
    queued.clear();
    if (batch.stream().anyMatch(o -> o instanceof Order.Cast || o instanceof Order.Trust)) {
      move(State.IDLE, State.PERSISTING);
      outbox.ask(new Effect.Persist(votes.save(votes.position().round()), unsavedHeaders()));
    } else {
      move(State.IDLE, State.SIGNING);
      outbox.ask(new Effect.Sign(batch));
    }
    return true;
  }

  /** A key that fell silent (S6) while the disk was busy does not sign the vote it had chosen. */
  void persisted() {
    Set<Key> silenced = new HashSet<>();
    queued.stream().filter(Order.Distrust.class::isInstance).forEach(o -> silenced.add(o.key()));
    move(State.PERSISTING, State.SIGNING);
    outbox.ask(
        new Effect.Sign(
            batch.stream()
                .filter(order -> !(order instanceof Order.Cast && silenced.contains(order.key())))
                .toList()));
  }

  void signed() {
    move(State.SIGNING, State.IDLE);
  }

  void signingFailed() {
    queued.clear();
    if (state != State.FINALIZING) {
      state = State.IDLE;
    }
  }

  void beginFinalizing(Effect.Finalize effect) {
    move(State.IDLE, State.FINALIZING);
    outbox.ask(effect);
  }

  void finalized(long number) {
    move(State.FINALIZING, State.IDLE);
    finalizedNumber = number;
    saved.values().removeIf(savedNumber -> savedNumber <= number);
    owed.removeIf(block -> block.number() <= number);
  }

  void bodyArrived(Hash hash) {
    Long number = saved.remove(hash);
    if (number != null) {
      owed.add(new BlockId(hash, number));
    }
  }

  /** S3, step 1: the blocks that the two rounds and the new votes name, with their ancestors. */
  private List<Header> unsavedHeaders() {
    List<Header> headers = new ArrayList<>();
    List<BlockId> tips = List.copyOf(owed);
    owed.clear();
    tips.forEach(tip -> collect(tip, true, headers));
    for (long round : votes.rounds().headSet(votes.position().round(), true)) {
      votes.targets(round).forEach(target -> collect(target.ballot().target(), false, headers));
    }
    for (Order order : batch) {
      if (order instanceof Order.Cast(_, Ballot ballot)) {
        collect(ballot.target(), false, headers);
      }
    }
    headers.sort(Comparator.comparingLong(Header::number));
    return List.copyOf(headers);
  }

  private void collect(BlockId tip, boolean isOwed, List<Header> headers) {
    BlockId block = tip;
    while (block.number() > finalizedNumber && !saved.containsKey(block.hash())) {
      Header header = placement.findHeader(block.hash());
      if (header == null) {
        if (isOwed || !block.equals(tip)) {
          owed.add(block);
        }
        return;
      }
      if (header.number() <= finalizedNumber) {
        return;
      }
      headers.add(header);
      saved.put(header.hash(), header.number());
      block = new BlockId(header.parentHash(), header.number() - 1);
    }
  }

  private void move(State from, State to) {
    if (state != from) {
      throw new IllegalStateException("the writes should be " + from + ", but are " + state);
    }
    state = to;
  }
}
