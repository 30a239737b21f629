package kestrel.engine.gossip;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.BiFunction;
import kestrel.crypto.Hash;
import kestrel.engine.api.Effect;
import kestrel.engine.api.SignatureCheck;
import kestrel.engine.peers.Batches;
import kestrel.engine.peers.PeerContext;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.scale.Encodable;
import kestrel.protocol.wire.PeerId;

/**
 * Votes or heartbeats whose signatures are being checked. Each is checked once, however many peers
 * send it meanwhile. Those peers are remembered, because a check stops at a bad signature, and they
 * will not send again what came after it.
 */
final class VerificationQueue<T extends Encodable> {
  /** Twice what a peer can honestly send at once: three rounds of the largest set. */
  private static final int MAX_PER_PEER = 12 * ValidatorSet.MAX_MEMBERS;

  /** Small enough that one large message is shared among the threads that check. */
  private static final int BATCH = 64;

  private final PeerContext context;
  private final BiFunction<PeerId, List<T>, SignatureCheck> newCheck;

  /** By hash, because a forger can give any number of signatures the same {@code hashCode}. */
  private final Map<Hash, SequencedSet<PeerId>> senders = new HashMap<>();

  private final Map<PeerId, Integer> counts = new HashMap<>();

  VerificationQueue(PeerContext context, BiFunction<PeerId, List<T>, SignatureCheck> newCheck) {
    this.context = context;
    this.newCheck = newCheck;
  }

  /** Returns how many checks this has started. */
  int offer(PeerId sender, List<T> items) {
    if (counts.getOrDefault(sender, 0) > MAX_PER_PEER) {
      return 0;
    }
    List<T> unseen = new ArrayList<>();
    for (T item : items) {
      SequencedSet<PeerId> itsSenders =
          senders.computeIfAbsent(hashOf(item), _ -> new LinkedHashSet<>());
      if (itsSenders.isEmpty()) {
        unseen.add(item);
      }
      itsSenders.add(sender);
    }
    check(sender, unseen);
    return unseen.size();
  }

  /** The peers that have sent an item which is being checked. */
  Set<PeerId> sendersOf(T item) {
    return requireNonNull(senders.get(hashOf(item)));
  }

  /** Returns the good ones. */
  List<T> checked(PeerId sender, List<T> items, int good) {
    counts.merge(sender, -items.size(), (held, less) -> held + less == 0 ? null : held + less);
    items
        .subList(0, Math.min(good + 1, items.size()))
        .forEach(item -> senders.remove(hashOf(item)));
    if (good < items.size()) {
      checkAsOthers(sender, items.subList(good + 1, items.size()));
    }
    return items.subList(0, good);
  }

  private void checkAsOthers(PeerId forger, List<T> skipped) {
    SequencedMap<PeerId, List<T>> bySender = new LinkedHashMap<>();
    for (T item : skipped) {
      SequencedSet<PeerId> others = requireNonNull(senders.get(hashOf(item)));
      others.remove(forger);
      if (others.isEmpty()) {
        senders.remove(hashOf(item));
      } else {
        bySender.computeIfAbsent(others.getFirst(), _ -> new ArrayList<>()).add(item);
      }
    }
    bySender.forEach(this::check);
  }

  private void check(PeerId sender, List<T> items) {
    for (List<T> batch : Batches.of(items, BATCH)) {
      counts.merge(sender, batch.size(), Integer::sum);
      context.emit(new Effect.Verify(newCheck.apply(sender, batch)));
    }
  }

  private static Hash hashOf(Encodable item) {
    return Hash.of(item.encode());
  }
}
