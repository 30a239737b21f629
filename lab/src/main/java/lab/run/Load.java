package lab.run;

import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.random.RandomGenerator;
import kestrel.crypto.Hash;
import kestrel.crypto.Hex;
import kestrel.crypto.Key;
import kestrel.protocol.block.Transaction;
import lab.load.Endpoint;
import lab.load.FinalNonces;
import lab.load.FinalizedBlocks;
import lab.load.Spend;
import lab.load.Ticket;
import lab.load.Wallet;
import lab.load.Wallet.Awaited;
import lab.load.Wallet.OnRefusal;
import lab.load.Wallet.Resending;
import lab.load.Watch;
import lab.network.RpcFailure;
import lab.record.Recorder;
import lab.scenario.Traffic;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** This host's wallets. It follows each transaction to its end, and records that. */
public final class Load implements AutoCloseable {
  private static final int RECENT_SENDERS = 64;

  private record Open(
      Ticket ticket, String stream, String node, boolean scored, boolean mustFinalize) {}

  private record Route(
      List<LiveNode> through, Resending resending, OnRefusal onRefusal, Awaited awaited) {}

  private final Recorder record;
  private final boolean mayLosePower;
  private final boolean hasStreams;
  private final LongAccumulator longestWaitMillis = new LongAccumulator(Math::max, 0);
  private final Map<Route, Wallet> wallets = new ConcurrentHashMap<>();
  private final Queue<Open> open = new ConcurrentLinkedQueue<>();
  private final AtomicReferenceArray<Key> recentSenders =
      new AtomicReferenceArray<>(RECENT_SENDERS);
  private final AtomicInteger heldBack = new AtomicInteger();
  private final FinalNonces nonces = new FinalNonces();
  private final Map<String, Set<Key>> owed = new ConcurrentHashMap<>();
  private final FinalizedBlocks chain;
  private final FeeRecord fees;

  Load(Site site, Recorder record, List<LiveNode> nodes) {
    this.record = record;
    this.mayLosePower = site.scenario().periods().resumes() > 0;
    this.hasStreams = site.scenario().streams().stream().anyMatch(site::sends);
    List<Endpoint> sound =
        endpoints(nodes.stream().filter(node -> !node.home().isMutant()).toList());
    this.chain = new FinalizedBlocks(sound);
    this.fees = new FeeRecord(record, sound);
  }

  FeeRecord fees() {
    return fees;
  }

  FinalNonces nonces() {
    return nonces;
  }

  /** After the load: the senders of what this node has accepted, and that has not ended. */
  Set<Key> owedBy(LiveNode node) {
    return owed.getOrDefault(node.name(), Set.of());
  }

  /**
   * Sends a transaction of a step, whose wait is not scored. It is resent: the step must happen.
   */
  public Ticket send(
      Transaction transaction, String step, List<LiveNode> through, boolean mustFinalize) {
    Ticket ticket =
        wallet(through, Resending.UNTIL_FINAL, OnRefusal.RETRY, Awaited.WATCH)
            .send(transaction, 0, System.currentTimeMillis());
    open.add(new Open(ticket, step, through.getFirst().name(), false, mustFinalize));
    return ticket;
  }

  Ticket send(
      Transaction transaction, Key sender, Traffic stream, List<LiveNode> through, long dueMillis) {
    int route = sender.hashCode() >>> 2;
    Resending resending = stream.resends() ? Resending.UNTIL_FINAL : Resending.NEVER;
    OnRefusal onRefusal = stream.givesUp() ? OnRefusal.GIVE_UP : OnRefusal.RETRY;
    Awaited awaited =
        stream.signing().kind() == Traffic.Signing.Kind.TILL ? Awaited.RECEIPT : Awaited.WATCH;
    Ticket ticket =
        wallet(through, resending, onRefusal, awaited).send(transaction, route, dueMillis);
    if (mayLosePower) {
      // A cut ends the lab too, and the record must still say what the node has promised to keep.
      var _ = ticket.acceptance().thenAccept(watch -> record.writeNow(describe(ticket, watch)));
    }
    open.add(
        new Open(
            ticket,
            stream.name(),
            through.get(route % through.size()).name(),
            stream.scored(),
            stream.mustFinalize()));
    recentSenders.set(ThreadLocalRandom.current().nextInt(RECENT_SENDERS), sender);
    return ticket;
  }

  /** For a payment that was due while every sender of its stream waited for an answer. */
  void noteUnsent(Traffic stream, long dueMillis) {
    record.write(
        Recorder.line("unsent")
            .put("sent", dueMillis)
            .put("stream", stream.name())
            .put("scored", stream.scored()));
  }

  /** An account whose state has just changed, or is about to. */
  @Nullable Key recentSender(RandomGenerator random) {
    return recentSenders.get(random.nextInt(RECENT_SENDERS));
  }

  /** Returns what sends a transaction later. Until then it counts as waiting. */
  Runnable holdBack(Runnable sending) {
    heldBack.incrementAndGet();
    return () -> {
      sending.run();
      heldBack.decrementAndGet();
    };
  }

  /** How many transactions that must be finalized are not yet. */
  long waiting() {
    return heldBack.get()
        + open.stream().filter(each -> each.mustFinalize() && !each.ticket().hasEnded()).count();
  }

  /** Of the transactions that were finalized since the last call. */
  long takeLongestWaitMillis() {
    return longestWaitMillis.getThenReset();
  }

  /** Looks for transactions whose watch was lost with its node, and records all that have ended. */
  void follow() {
    if (!hasStreams && wallets.isEmpty()) {
      return;
    }
    List<FinalizedBlocks.Found> blocks = chain.poll();
    for (FinalizedBlocks.Found block : blocks) {
      Ticket.Notice notice =
          new Ticket.Notice(block.node(), block.hash(), System.currentTimeMillis());
      for (Wallet wallet : wallets.values()) {
        block.transactions().forEach(transaction -> wallet.found(transaction.hash(), notice));
      }
      nonces.add(block);
    }
    fees.add(blocks);
    recordEnded(false);
  }

  @Override
  public void close() {
    wallets.values().forEach(Wallet::close);
    recordEnded(true);
    fees.close();
  }

  private synchronized void recordEnded(boolean all) {
    for (Iterator<Open> each = open.iterator(); each.hasNext(); ) {
      Open next = each.next();
      if (all || next.ticket().hasEnded()) {
        each.remove();
        record.write(describe(next));
        if (next.ticket().notice() instanceof Ticket.Notice notice) {
          longestWaitMillis.accumulate(notice.atMillis() - next.ticket().intendedMillis());
        }
        next.ticket().watches().stream()
            .filter(watch -> gotError(watch) || !watch.updates().isEmpty())
            .forEach(watch -> record.write(describe(next.ticket(), watch)));
        if (!next.ticket().hasEnded()) {
          noteOwed(next.ticket());
        }
      }
    }
  }

  private void noteOwed(Ticket ticket) {
    for (Watch watch : ticket.watches()) {
      if (!watch.updates().isEmpty()) {
        Set<Key> senders = owed.computeIfAbsent(watch.node(), _ -> new HashSet<>());
        Spend.of(ticket.transaction()).map(Spend::sender).ifPresent(senders::add);
      }
    }
  }

  private static boolean gotError(Watch watch) {
    return watch.failure() instanceof RpcFailure failure && failure.code() != RpcFailure.NO_ANSWER;
  }

  private static ObjectNode describe(Ticket ticket, Watch watch) {
    List<JsonNode> updates = watch.updates();
    ObjectNode line =
        Recorder.answer("watch", watch.node(), watch.sentMillis())
            .put("t", watch.untilMillis())
            .put("hash", ticket.transaction().hash().toString());
    line.putArray("updates").addAll(updates);
    if (gotError(watch) && watch.failure() instanceof RpcFailure failure) {
      line.put("error", failure.code()).put("reason", failure.getMessage());
    } else if (!updates.getLast().has("finalized")) {
      // No recorded block may hold it.
      line.put("transaction", Hex.encode(ticket.transaction().encode()));
    }
    return line;
  }

  private ObjectNode describe(Open ended) {
    Ticket ticket = ended.ticket();
    ObjectNode line =
        Recorder.answer("transaction", ended.node(), ticket.intendedMillis())
            .put("hash", ticket.transaction().hash().toString())
            .put("stream", ended.stream())
            .put("scored", ended.scored())
            .put("outcome", "lost");
    ticket.watches().stream()
        .filter(Watch::wasRefused)
        .findFirst()
        .ifPresent(watch -> line.put("refused_at", watch.untilMillis()));
    if (ended.mustFinalize() && !ticket.wasGivenUp()) {
      line.put("expect", "finalized");
    }
    if (ticket.notice() instanceof Ticket.Notice(String node, Hash block, long atMillis)) {
      line.put("node", node)
          .put("t", atMillis)
          .put("outcome", "finalized")
          .put("block", block.toString());
    } else if (ticket.failure()
        instanceof Ticket.Failure(String node, String word, long atMillis)) {
      line.put("node", node).put("t", atMillis).put("outcome", word);
    } else {
      line.put("next_in_line", nonces.isNextInLine(ticket.transaction()));
    }
    return line;
  }

  private Wallet wallet(
      List<LiveNode> through, Resending resending, OnRefusal onRefusal, Awaited awaited) {
    return wallets.computeIfAbsent(
        new Route(through, resending, onRefusal, awaited),
        _ -> new Wallet(endpoints(through), resending, onRefusal, awaited));
  }

  private static List<Endpoint> endpoints(List<LiveNode> nodes) {
    return nodes.stream().map(LiveNode::endpoint).toList();
  }
}
