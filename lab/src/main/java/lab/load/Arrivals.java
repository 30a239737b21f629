package lab.load;

import java.util.SplittableRandom;
import java.util.function.Consumer;
import kestrel.protocol.block.Transaction;
import lab.ledger.TrafficMix;

/** Sends a mix of calls at random (Poisson) times, whatever has become of the earlier ones. */
public record Arrivals(TrafficMix mix, double perSecond, long seed) {
  /** Returns once the last transaction has been sent. */
  public void run(Wallet wallet, long fromMillis, long untilMillis, Consumer<Ticket> tickets)
      throws InterruptedException {
    SplittableRandom random = new SplittableRandom(seed);
    double dueMillis = (double) fromMillis;
    while ((dueMillis += 1000 * random.nextExponential() / perSecond) < untilMillis) {
      TrafficMix.Order order = mix.next();
      Transaction transaction = mix.sign(order);
      Thread.sleep(Math.max(0, (long) dueMillis - System.currentTimeMillis()));
      tickets.accept(wallet.send(transaction, order.sender(), (long) dueMillis));
    }
  }
}
