package kestrel.pair.partner;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.wire.BoundedMap;

/**
 * What trials have shown of each pooled transaction, and so which bodies to try next (G7).
 *
 * <p>It is group testing. Most senders are innocent, so eight share a body. If the nodes differ on
 * a body, each of its transactions is next tried with an eighth as many, until one is left.
 */
final class Suspects {
  private static final int FAN_OUT = 8;
  private static final int KEPT = 1 << 16;

  /** Those that may be drafted. */
  private final Set<Hash> cleared = BoundedMap.newSet(KEPT);

  /** Those that need no further trial. */
  private final Set<Hash> settled = BoundedMap.newSet(KEPT);

  /** For those of a body that differed, how many unsettled ones their next body may hold. */
  private final Map<Hash, Integer> company = new BoundedMap<>(KEPT);

  private final Set<Hash> barred = BoundedMap.newSet(KEPT);

  /**
   * The oldest first, and about a block's worth.
   *
   * @param offered the pool's transactions in the order of a block, each with its sender
   */
  List<Body> bodiesFor(SequencedMap<Transaction, Key> offered, ChainParams params) {
    Map<Key, List<Transaction>> runs = new LinkedHashMap<>();
    offered.forEach(
        (each, sender) -> runs.computeIfAbsent(sender, _ -> new ArrayList<>()).add(each));
    List<List<Transaction>> bodies = new ArrayList<>();
    List<Transaction> shared = List.of();
    int senders = 0;
    long bytes = 0;
    for (List<Transaction> run : runs.values()) {
      List<Transaction> next = nextOf(run);
      bytes += new Body(next).encodedLength();
      if (bytes > params.maxBodyBytes() && !bodies.isEmpty()) {
        break;
      }
      List<Transaction> open = unsettled(next);
      if (open.size() == 1 && !company.containsKey(open.getFirst().hash())) {
        if (senders++ % FAN_OUT == 0) {
          shared = new ArrayList<>();
          bodies.add(shared);
        }
        shared.addAll(next);
      } else if (!open.isEmpty()) {
        bodies.add(next);
      }
    }
    return bodies.stream().map(Body::new).toList();
  }

  /** A transaction can run only after its sender's earlier ones, so those come with it. */
  private List<Transaction> nextOf(List<Transaction> run) {
    List<Transaction> open =
        unsettled(run.stream().takeWhile(each -> !isBarred(each.hash())).toList());
    if (open.isEmpty()) {
      return List.of();
    }
    int count = Math.min(open.size(), company.getOrDefault(open.getFirst().hash(), open.size()));
    return run.subList(0, run.indexOf(open.get(count - 1)) + 1);
  }

  /** Gives the transaction that this has barred, if any. */
  Optional<Hash> note(Body body, boolean agrees) {
    List<Hash> open = unsettled(body.transactions()).stream().map(Transaction::hash).toList();
    if (agrees) {
      cleared.addAll(open);
      settled.addAll(open);
      return Optional.empty();
    }
    if (open.size() == 1) {
      barred.add(open.getFirst());
      return Optional.of(open.getFirst());
    }
    open.forEach(hash -> company.put(hash, Math.max(open.size() / FAN_OUT, 1)));
    return Optional.empty();
  }

  /** A draft of these was refused. They are tried again, and may be drafted meanwhile. */
  void doubt(Body body) {
    body.transactions().forEach(each -> settled.remove(each.hash()));
  }

  /** Those that may be drafted, in order. */
  List<Transaction> clearedOf(SequencedMap<Transaction, Key> offered) {
    Set<Key> heldUp = new HashSet<>();
    List<Transaction> chosen = new ArrayList<>();
    offered.forEach((each, sender) -> {
      if (!cleared.contains(each.hash()) || isBarred(each.hash())) {
        heldUp.add(sender);
      } else if (!heldUp.contains(sender)) {
        chosen.add(each);
      }
    });
    return chosen;
  }

  boolean isJudged(Transaction transaction) {
    return settled.contains(transaction.hash()) || isBarred(transaction.hash());
  }

  /** Whether drafts of cleared transactions would be short (G6), or nothing is cleared at all. */
  boolean leavesOutMany() {
    return (long) barred.size() * Drafting.SHORT_DIVISOR >= cleared.size();
  }

  boolean isBarred(Hash transaction) {
    return barred.contains(transaction);
  }

  Set<Hash> barred() {
    return Set.copyOf(barred);
  }

  private List<Transaction> unsettled(List<Transaction> transactions) {
    return transactions.stream().filter(each -> !settled.contains(each.hash())).toList();
  }
}
