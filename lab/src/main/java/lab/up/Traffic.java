package lab.up;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import kestrel.codec.Transaction;
import lab.load.Arrivals;
import lab.load.Endpoint;
import lab.load.FinalizedBlocks;
import lab.load.Spread;
import lab.load.Stages;
import lab.load.Ticket;
import lab.load.Wallet;

/** The built-in load, and what it has seen of the last transactions. */
final class Traffic implements AutoCloseable {
  /** A transaction that is overdue counts as an infinite wait; a younger one is not counted yet. */
  record Figures(
      double finalizedPerSecond, int waiting, Spread finality, Map<String, Spread> stages) {}

  private static final int MAX_TICKETS = 100_000;

  private final List<Endpoint> all;
  private final Wallet wallet;
  private final FinalizedBlocks chain;
  private final Stages stages = new Stages();
  private final Deque<Ticket> tickets = new ArrayDeque<>();
  private final long overdueMillis;
  private final Thread sender;

  Traffic(
      Arrivals arrivals,
      List<Endpoint> entries,
      List<Endpoint> all,
      long fromMillis,
      long overdueMillis) {
    this.all = all;
    this.overdueMillis = overdueMillis;
    this.wallet = new Wallet(entries, new Wallet.Observer() {});
    this.chain = new FinalizedBlocks(entries);
    this.sender = Thread.ofPlatform().name("load").daemon().start(() -> send(arrivals, fromMillis));
  }

  Figures figures() {
    long nowMillis = System.currentTimeMillis();
    for (FinalizedBlocks.Found block : chain.poll()) {
      stages.collect(block.hash(), all);
      Ticket.Notice notice = new Ticket.Notice(block.node(), block.hash(), nowMillis);
      for (Transaction transaction : block.transactions()) {
        wallet.found(transaction.hash(), notice);
      }
    }
    List<Ticket> counted =
        recent().stream()
            .filter(
                each -> each.notice() != null || nowMillis - each.intendedMillis() > overdueMillis)
            .toList();
    return new Figures(
        perSecond(counted.stream().filter(each -> each.notice() != null).toList()),
        wallet.outstanding(),
        Spread.of(counted.stream().mapToDouble(Ticket::waitSeconds)),
        stages.split(counted));
  }

  @Override
  public void close() {
    sender.interrupt();
    wallet.close();
  }

  private static double perSecond(List<Ticket> finalized) {
    long millis =
        finalized.isEmpty()
            ? 0
            : finalized.getLast().intendedMillis() - finalized.getFirst().intendedMillis();
    return millis == 0 ? 0 : 1e3 * finalized.size() / millis;
  }

  private void send(Arrivals arrivals, long fromMillis) {
    try {
      arrivals.run(wallet, fromMillis, Long.MAX_VALUE, this::remember);
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized void remember(Ticket ticket) {
    tickets.addLast(ticket);
    if (tickets.size() > MAX_TICKETS) {
      tickets.removeFirst();
    }
  }

  private synchronized List<Ticket> recent() {
    return List.copyOf(tickets);
  }
}
