package kestrel.crypto;

import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * Says when a {@link LaneVerifier} beats the libraries. Until the JIT has compiled it, it is a
 * hundred times slower, so a busy process first runs it on a thread for which nobody waits.
 */
final class Lanes {
  /** With -Dkestrel.lanes=false, an operator leaves every signature to the libraries. */
  private static final boolean IS_ON = !"false".equals(System.getProperty("kestrel.lanes"));

  // Costs, in microseconds on one machine. Only their ratios matter.
  private static final int ED25519_COST = 30;
  private static final int SR25519_COST = 84;
  private static final int BATCH_COST = 70;
  private static final int ROW_COST = 70;

  /** Warming costs twice this, which catching up with a minute or two would not earn back. */
  private static final int COST_BEFORE_WARMING = 1_250_000;

  private static final int PROBE_SIGNATURES = 32;
  private static final long WARM_PROBE_NANOS = PROBE_SIGNATURES * 80_000;
  private static final int MAX_PROBES = 400;

  private static final AtomicLong missedCost = new AtomicLong();
  private static final Deque<LaneVerifier> idle = new ConcurrentLinkedDeque<>();
  private static volatile boolean isWarm;

  /** A guess until it is warm, since asking loads the Vector API. */
  private static volatile int width = 8;

  private Lanes() {}

  static boolean suit(List<SignedMessage> batch) {
    int cost = 0;
    for (SignedMessage each : batch) {
      cost += each.scheme() == SignatureScheme.SR25519 ? SR25519_COST : ED25519_COST;
    }
    if (!IS_ON || cost < BATCH_COST + ROW_COST * Math.ceilDiv(batch.size(), width)) {
      return false;
    }
    long before = missedCost.getAndAdd(cost);
    if (before < COST_BEFORE_WARMING && before + cost >= COST_BEFORE_WARMING) {
      Thread.ofPlatform().daemon().name("warm-lanes").start(Lanes::warm);
    }
    return isWarm;
  }

  static BitSet invalidAmong(List<SignedMessage> batch) {
    LaneVerifier verifier = idle.poll() instanceof LaneVerifier used ? used : new LaneVerifier();
    BitSet invalid = verifier.invalidAmong(batch);
    idle.push(verifier);
    return invalid;
  }

  /** Zeros are a valid signature of anything, in both schemes, and cost as much as any other. */
  private static SignedMessage probe(int number) {
    SignatureScheme scheme = number % 2 == 0 ? SignatureScheme.ED25519 : SignatureScheme.SR25519;
    byte[] signature = new byte[Signature.BYTES];
    signature[63] = (byte) (scheme == SignatureScheme.SR25519 ? Sr25519.MARKER : 0);
    return new SignedMessage(scheme, new byte[Key.BYTES], new byte[number], signature);
  }

  /** If it gives up, the libraries go on doing the work. */
  private static void warm() {
    if (!VectorModule.canBeCompiled()) {
      return;
    }
    width = VectorModule.lanes();
    List<SignedMessage> probe =
        IntStream.range(0, PROBE_SIGNATURES).mapToObj(Lanes::probe).toList();
    for (int i = 0; width >= 4 && i < MAX_PROBES && !isWarm; i++) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10L * Math.min(i, 25)));
      long beganNanos = System.nanoTime();
      isWarm = invalidAmong(probe).isEmpty() && System.nanoTime() - beganNanos < WARM_PROBE_NANOS;
    }
  }
}
