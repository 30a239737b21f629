package lab.run;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import kestrel.conformance.Json;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.scale.ScaleReader;
import kestrel.wallet.Amounts;
import kestrel.wallet.ProgramEvent;
import kestrel.wallet.StorageItem;
import lab.load.Endpoint;
import lab.load.FeeQueries;
import lab.load.FinalizedBlocks;
import lab.record.Recorder;
import tools.jackson.databind.node.ObjectNode;

/** Records what this host's senders paid in each finalized block, as the block's events have it. */
final class FeeRecord {
  private record Paid(Key sender, long price, long tip) {
    static Paid read(ProgramEvent event) {
      ScaleReader in = new ScaleReader(event.fields());
      Key sender = in.key();
      long fee = Amounts.readU128(in).longValueExact();
      long tip = Amounts.readU128(in).longValueExact();
      return new Paid(sender, fee - tip, tip);
    }
  }

  private final Recorder record;
  private final List<Endpoint> nodes;
  private final Queue<FinalizedBlocks.Found> unread = new ArrayDeque<>();
  private final Map<Key, String> streams = new ConcurrentHashMap<>();
  private final Map<Key, Integer> finalized = new ConcurrentHashMap<>();
  private final Map<Hash, Long> quotes = new ConcurrentHashMap<>();

  /** By stream, since the last line. Guarded by this. */
  private final Map<String, ObjectNode> byStream = new HashMap<>();

  FeeRecord(Recorder record, List<Endpoint> nodes) {
    this.record = record;
    this.nodes = nodes;
  }

  void follow(Key sender, String stream) {
    streams.put(sender, stream);
  }

  void quoted(Transaction transaction, long quote) {
    quotes.put(transaction.hash(), quote);
  }

  /** A bot has had its answer. */
  synchronized void offered(String stream, boolean isAccepted) {
    increase(sumsOf(stream), "offered", 1);
    increase(sumsOf(stream), "accepted", isAccepted ? 1 : 0);
  }

  /** How many transactions of a sender that is followed are final. */
  int finalizedOf(Key sender) {
    return finalized.getOrDefault(sender, 0);
  }

  /** Records these blocks, after any that no node could answer for when it was last asked. */
  void add(List<FinalizedBlocks.Found> blocks) {
    if (streams.isEmpty()) {
      return;
    }
    synchronized (unread) {
      unread.addAll(blocks);
      while (!unread.isEmpty() && read(unread.element())) {
        unread.remove();
      }
    }
  }

  /** Voids the run if a block's fees are still missing. */
  void close() {
    synchronized (unread) {
      add(List.of());
      if (!unread.isEmpty()) {
        record.problem("no node gave the fees of block " + unread.element().number());
      }
    }
  }

  /** The node that had the block is asked first. */
  private boolean read(FinalizedBlocks.Found block) {
    Comparator<Endpoint> order = Comparator.comparing(node -> !node.name().equals(block.node()));
    for (Endpoint endpoint : nodes.stream().sorted(order).toList()) {
      FeeQueries node = new FeeQueries(endpoint.rpc());
      try {
        List<ProgramEvent> events =
            node.read(StorageItem.EVENTS, block.hash())
                .map(ProgramEvent::decodeAll)
                .orElse(List.of());
        write(block, events, node.priceAt(block.hash()));
        return true;
      } catch (CompletionException downOrCatchingUp) {
        // The next node may have it.
      }
    }
    return false;
  }

  private synchronized void write(
      FinalizedBlocks.Found block, List<ProgramEvent> events, double price) {
    for (ProgramEvent event : events) {
      if (event.kind() == ProgramEvent.Kind.FEE_PAID) {
        Paid paid = Paid.read(event);
        if (streams.get(paid.sender) instanceof String stream) {
          Hash transaction = block.transactions().get(event.transaction()).hash();
          count(paid, transaction, sumsOf(stream));
        }
      }
    }
    ObjectNode line =
        Recorder.line("fees")
            .put("number", block.number())
            .put("transactions", block.transactions().size())
            .put("price", price);
    line.putObject("streams").setAll(byStream);
    byStream.clear();
    record.write(line);
  }

  private ObjectNode sumsOf(String stream) {
    return byStream.computeIfAbsent(stream, _ -> Json.object());
  }

  private static void increase(ObjectNode sums, String field, long by) {
    sums.put(field, sums.path(field).asLong(0) + by);
  }

  private void count(Paid paid, Hash transaction, ObjectNode sums) {
    finalized.merge(paid.sender, 1, Integer::sum);
    increase(sums, "finalized", 1);
    increase(sums, "paid", paid.price + paid.tip);
    if (quotes.remove(transaction) instanceof Long quote) {
      double most = sums.path("over_quote").asDouble(0);
      sums.put("over_quote", Math.max(most, (double) paid.price / quote));
    }
  }
}
