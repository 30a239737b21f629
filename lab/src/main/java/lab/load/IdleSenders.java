package lab.load;

import java.util.BitSet;
import kestrel.wallet.Draft;
import lab.ledger.TrafficMix.Order;
import org.jspecify.annotations.Nullable;

/**
 * The nonces of senders who give up when they are refused. Each waits for the answer to one payment
 * before it signs the next, which takes the nonce of a refused one. So a refusal leaves no gap, for
 * later payments to wait behind.
 */
public final class IdleSenders {
  private final int first;
  private final int[] nonces;
  private final BitSet waiting = new BitSet();

  public IdleSenders(int first, int count) {
    this.first = first;
    this.nonces = new int[count];
  }

  /**
   * The same order with the right nonce, from its own sender or else from the next who is idle.
   * Null if none is.
   */
  public synchronized @Nullable Order take(Order order) {
    int next = waiting.nextClearBit(order.sender() - first);
    int place = next < nonces.length ? next : waiting.nextClearBit(0);
    if (place >= nonces.length) {
      return null;
    }
    waiting.set(place);
    Draft draft = order.draft();
    return new Order(
        first + place,
        new Draft(draft.genesis(), draft.era(), nonces[place], draft.tip(), draft.call()));
  }

  public synchronized void release(int sender, boolean wasTaken) {
    waiting.clear(sender - first);
    if (wasTaken) {
      nonces[sender - first]++;
    }
  }
}
