package kestrel.engine.sync;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;
import kestrel.engine.api.BlockStatus;
import kestrel.engine.api.SignatureCheck;
import kestrel.engine.consensus.SyncInputs;
import kestrel.engine.consensus.SyncView;
import kestrel.engine.forkchoice.Expiry;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.vote.Justification;
import kestrel.protocol.vote.ValidJustification;
import kestrel.protocol.wire.PeerId;
import org.jspecify.annotations.Nullable;

/**
 * Justifications on their way to consensus. Each waits until its set is current, is then checked
 * (F7), and waits again until its target is live (F8).
 *
 * <p>Every peer has a queue of its own, so none can displace another's. Nothing is remembered of a
 * justification once consensus has had it: even a valid one may be ignored, and only consensus's
 * marks say what has been decided (N14).
 */
public final class JustificationQueue {
  /** For each peer: the justifications of about 20 sets of 600. */
  private static final long MAX_BYTES = 1 << 20;

  private static final class Offer {
    final long setId;
    final Justification justification;
    final BlockId target;
    final int bytes;
    @Nullable ValidJustification valid;

    Offer(long setId, Justification justification) {
      this.setId = setId;
      this.justification = justification;
      this.target = justification.target();
      this.bytes = justification.encode().length;
    }
  }

  private static final Comparator<Offer> LOWEST_FIRST =
      Comparator.<Offer>comparingLong(offer -> offer.setId)
          .thenComparingLong(offer -> offer.target.number());

  private final SyncView chain;
  private final SyncInputs inputs;

  /** In the order of their turns to be checked. */
  private final SequencedMap<PeerId, SequencedSet<Offer>> queues = new LinkedHashMap<>();

  private @Nullable Offer checking;

  public JustificationQueue(SyncView chain, SyncInputs inputs) {
    this.chain = chain;
    this.inputs = inputs;
  }

  /** What is beyond the peer's share is dropped, unless it can be used at once. */
  public void offer(PeerId peer, long setId, Justification justification) {
    SequencedSet<Offer> queue = queues.computeIfAbsent(peer, _ -> new TreeSet<>(LOWEST_FIRST));
    queue.add(new Offer(setId, justification));
    boolean isFirstDue = queue.getFirst().setId == currentSetId() && isLive(queue.getFirst());
    long bytes = queue.stream().mapToLong(offer -> offer.bytes).sum();
    while (bytes > MAX_BYTES && queue.size() > (isFirstDue ? 1 : 0)) {
      bytes -= queue.removeLast().bytes;
    }
  }

  /**
   * Gives consensus those that are ready, and returns the check to run next, if any. One runs at a
   * time, and its result goes to {@link #checked}.
   */
  public SignatureCheck.@Nullable OfJustification advance() {
    queues.values().forEach(this::applyReady);
    queues.values().removeIf(Set::isEmpty);
    for (PeerId peer : checking == null ? List.copyOf(queues.keySet()) : List.<PeerId>of()) {
      SequencedSet<Offer> queue = requireNonNull(queues.get(peer));
      Offer first = queue.getFirst();
      if (first.valid == null && first.setId == currentSetId()) {
        queues.putLast(peer, queue);
        checking = first;
        return new SignatureCheck.OfJustification(
            peer, first.justification, first.setId, chain.checkpoint().set());
      }
    }
    return null;
  }

  /** With null, the justification was invalid, and the rest of that peer's are dropped with it. */
  public void checked(PeerId peer, @Nullable ValidJustification valid) {
    requireNonNull(checking, "nothing is being checked").valid = valid;
    checking = null;
    if (valid == null) {
      forget(peer);
    }
  }

  public void forget(PeerId peer) {
    queues.remove(peer);
  }

  /** The highest block that is final or marked, or that a valid justification waits for. */
  long provedNumber() {
    return queues.values().stream()
        .map(SequencedSet::getFirst)
        .filter(offer -> offer.valid != null)
        .mapToLong(offer -> offer.target.number())
        .reduce(chain.bestMarked().number(), Math::max);
  }

  private void applyReady(SequencedSet<Offer> queue) {
    while (!queue.isEmpty() && queue.getFirst().setId <= currentSetId()) {
      Offer offer = queue.getFirst();
      if (isOfUse(offer)) {
        if (offer.valid == null) {
          return;
        }
        if (!isLive(offer)) {
          inputs.await(offer.valid);
          return;
        }
        inputs.justification(offer.valid);
      }
      queue.removeFirst();
    }
  }

  /** An expired set can justify anything, so nothing is fetched or waited for on its word. */
  private boolean isOfUse(Offer offer) {
    return offer.setId == currentSetId()
        && (chain.standing() == Expiry.Standing.TRUSTED || isLive(offer))
        && offer.target.number() > chain.checkpoint().header().number()
        && !offer.target.equals(chain.bestMarked().id())
        && (offer.valid == null || chain.statusOf(offer.target.hash()) != BlockStatus.DEAD);
  }

  private boolean isLive(Offer offer) {
    return chain.statusOf(offer.target.hash()).isPlaced();
  }

  private long currentSetId() {
    return chain.checkpoint().setId();
  }
}
