package kestrel.transport;

import io.netty.util.concurrent.EventExecutor;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import kestrel.protocol.wire.BoundedMap;
import kestrel.protocol.wire.TokenBucket;
import org.jspecify.annotations.Nullable;

/**
 * A part of the network thread's time, and who may use it (N4). Reading is timed, not priced, so it
 * is paid for whatever made it slow. Whoever is in debt waits, and is not closed.
 */
final class ReadTime {
  interface Reader {
    /** Takes in the next piece of what has come, and says whether another can follow at once. */
    boolean readNext();

    /** Of the TLS record to which that piece belongs. */
    int nextRecordBytes();
  }

  private static final class Payer {
    final TokenBucket time;

    /**
     * A balance is full again within seconds, so among equals the one that is earliest in this goes
     * first. A piece puts it a thousand times its cost ahead. Costs are not added up, so a busy
     * payer of cheap pieces stays before those that send a dear one now and then.
     */
    long dearUntilMillis = Long.MIN_VALUE;

    Payer(TokenBucket time) {
      this.time = time;
    }

    void pay(long micros, long nowMillis) {
      time.spend(micros, nowMillis);
      dearUntilMillis = Math.max(dearUntilMillis, nowMillis + micros);
    }
  }

  /**
   * A record's length bounds its cost. So among payers with nothing against them, it is due a
   * millisecond later for each byte.
   */
  private record Wait(Payer payer, long dueMillis) {}

  private static final long BURST_MICROS = 250_000;
  private static final long MICROS_PER_PERCENT = 10_000;
  private static final int MAX_PAYERS = 1024;

  private final EventExecutor loop;
  private final int percentEach;
  private final TokenBucket together;
  private final Map<String, Payer> byPayer = new BoundedMap<>(MAX_PAYERS);

  /** Longest waiting first, each with its payer. */
  private final Map<Reader, Wait> waiting = new LinkedHashMap<>();

  private @Nullable Future<?> timer;

  ReadTime(EventExecutor loop, int percentEach, int percentTogether) {
    this.loop = loop;
    this.percentEach = percentEach;
    this.together = newBalance(percentTogether);
  }

  /** The reader has its turn before this returns, unless there is a debt. */
  void ask(Reader reader, String payer) {
    enqueue(reader, byPayer.computeIfAbsent(payer, _ -> new Payer(newBalance(percentEach))));
    serve();
  }

  void forget(Reader reader) {
    waiting.remove(reader);
  }

  private void serve() {
    if (timer != null) {
      timer.cancel(false);
      timer = null;
    }
    while (!waiting.isEmpty()) {
      long beganNanos = loop.ticker().nanoTime();
      long nowMillis = TimeUnit.NANOSECONDS.toMillis(beganNanos);
      Map.Entry<Reader, Wait> next = leastSpent(nowMillis);
      Reader reader = next.getKey();
      Payer own = next.getValue().payer;
      long debtMillis = Math.max(own.time.debtMillis(nowMillis), together.debtMillis(nowMillis));
      if (debtMillis > 0) {
        timer = loop.schedule(this::serve, debtMillis, TimeUnit.MILLISECONDS);
        return;
      }
      waiting.remove(reader);
      if (reader.readNext()) {
        enqueue(reader, own);
      }
      // Anything longer was a pause of the whole process, which is nobody's doing.
      long micros =
          Math.min(BURST_MICROS, Math.ceilDiv(loop.ticker().nanoTime() - beganNanos, 1000));
      own.pay(micros, nowMillis);
      together.spend(micros, nowMillis);
    }
  }

  private void enqueue(Reader reader, Payer payer) {
    long nowMillis = TimeUnit.NANOSECONDS.toMillis(loop.ticker().nanoTime());
    waiting.putIfAbsent(reader, new Wait(payer, nowMillis + reader.nextRecordBytes()));
  }

  private Map.Entry<Reader, Wait> leastSpent(long nowMillis) {
    Comparator<Wait> byTurn =
        Comparator.<Wait>comparingLong(each -> -each.payer.time.balance(nowMillis))
            .thenComparingLong(each -> Math.max(each.payer.dearUntilMillis, nowMillis))
            .thenComparingLong(Wait::dueMillis);
    return Collections.min(waiting.entrySet(), Map.Entry.comparingByValue(byTurn));
  }

  private TokenBucket newBalance(int percent) {
    long nowMillis = TimeUnit.NANOSECONDS.toMillis(loop.ticker().nanoTime());
    return new TokenBucket(percent * MICROS_PER_PERCENT, BURST_MICROS, nowMillis);
  }
}
