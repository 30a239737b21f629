package lab.bench;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import kestrel.protocol.block.Transaction;
import lab.ledger.TrafficMix;
import org.jspecify.annotations.Nullable;

/**
 * The payments that the emulated network's wallets send, evenly, and each signed some slots before
 * it is due. The rate rises through the first half of the warm-up.
 */
final class PaymentStream {
  record Payment(Transaction transaction, long dueNanos) {}

  private static final int SLOTS_AHEAD = 4;
  private static final int SECONDS_KEPT = 30;
  private static final double LEAST_SHARE_OF_RATE = 0.1;

  private final TrafficMix mix;
  private final int rate;
  private final Timetable timetable;
  private final AtomicReferenceArray<Payment> recent;
  private final Map<Long, Transaction> byShortId = new ConcurrentHashMap<>();
  private final AtomicLong signed = new AtomicLong();
  private volatile long signedUntilNanos;

  PaymentStream(TrafficMix mix, int rate, Timetable timetable) {
    this.mix = mix;
    this.rate = rate;
    this.timetable = timetable;
    this.recent = new AtomicReferenceArray<>(SECONDS_KEPT * Math.max(1, rate));
    this.signedUntilNanos = timetable.originNanos();
  }

  /** Signs until the last measured slot has ended. */
  void run() throws InterruptedException {
    double rampNanos = (timetable.startOf(timetable.firstSlot()) - timetable.originNanos()) / 2.0;
    long endNanos = timetable.startOf(timetable.endSlot());
    for (long due = timetable.originNanos(); rate > 0 && due < endNanos; ) {
      if (due - System.nanoTime() > SLOTS_AHEAD * timetable.slotNanos()) {
        Timetable.sleepUntil(due - (SLOTS_AHEAD - 1) * timetable.slotNanos());
      }
      add(new Payment(mix.sign(mix.next()), due));
      double risen = (due - timetable.originNanos() + 1) / (rampNanos + 1);
      due += Math.round(1e9 / rate / Math.clamp(risen, LEAST_SHARE_OF_RATE, 1));
    }
    signedUntilNanos = endNanos + Long.MAX_VALUE / 2;
  }

  /** Waits until all that is due by then has been signed. */
  void awaitSigned(long nanos) throws InterruptedException {
    while (signedUntilNanos - nanos < 0) {
      Thread.sleep(1);
    }
  }

  double inASlot() {
    return rate * (timetable.slotNanos() / 1e9);
  }

  @Nullable Transaction find(long shortId) {
    return byShortId.get(shortId);
  }

  private void add(Payment payment) {
    if (recent.getAndSet(placeOf(signed.get()), payment) instanceof Payment old) {
      byShortId.remove(old.transaction.shortId());
    }
    byShortId.put(payment.transaction.shortId(), payment.transaction);
    signed.incrementAndGet();
    signedUntilNanos = payment.dueNanos;
  }

  private int placeOf(long index) {
    return (int) (index % recent.length());
  }

  /** One thread's way through the stream. */
  final class Reader {
    private long read;

    /** Those that are due by then, and that it has not given before. */
    List<Payment> dueBy(long nanos) {
      if (signed.get() - read > recent.length()) {
        throw new IllegalStateException("the emulation fell " + SECONDS_KEPT + " s behind");
      }
      List<Payment> due = new ArrayList<>();
      for (; read < signed.get(); read++) {
        Payment next = requireNonNull(recent.get(placeOf(read)));
        if (next.dueNanos > nanos) {
          break;
        }
        due.add(next);
      }
      return due;
    }
  }
}
