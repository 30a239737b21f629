package lab.scripts;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import kestrel.conformance.Json;
import tools.jackson.databind.node.ObjectNode;

/** Runs one seed's scripts on several pairs of targets, until the end or enough mismatches. */
final class Campaign {
  /** {@code vector} is a line for spec/vectors that expects the first target's answer (C7). */
  record Mismatch(long script, List<String> differences, ObjectNode vector) {}

  record Report(
      long seed, long scripts, int mismatches, Map<String, Long> coverage, List<Mismatch> shrunk) {}

  private final long seed;
  private final long scripts;
  private final int maxMismatches;
  private final AtomicLong next = new AtomicLong();
  private final AtomicLong compared = new AtomicLong();
  private final AtomicInteger mismatches = new AtomicInteger();
  private final List<Mismatch> shrunk = new CopyOnWriteArrayList<>();
  private final Coverage coverage = new Coverage();

  Campaign(long seed, long scripts, int maxMismatches) {
    this.seed = seed;
    this.scripts = scripts;
    this.maxMismatches = maxMismatches;
  }

  /** Calls {@code progress} after each script, from any thread. */
  Report run(Supplier<Pair> newPair, int pairs, Runnable progress) throws InterruptedException {
    Callable<Object> worker = Executors.callable(() -> work(newPair, progress));
    try (ExecutorService pool = Executors.newFixedThreadPool(pairs)) {
      for (Future<Object> done : pool.invokeAll(Collections.nCopies(pairs, worker))) {
        if (done.state() == Future.State.FAILED) {
          throw new IllegalStateException(done.exceptionNow().getMessage(), done.exceptionNow());
        }
      }
    }
    return new Report(
        seed, compared.get(), mismatches.get(), coverage.counts(), List.copyOf(shrunk));
  }

  private void work(Supplier<Pair> newPair, Runnable progress) {
    try (Pair pair = newPair.get()) {
      Runnable comparePrevious = () -> {};
      for (long i = next.getAndIncrement(); i < scripts; i = next.getAndIncrement()) {
        long index = i;
        ObjectNode script = Generator.script(seed, index);
        Supplier<Pair.Answers> answers = pair.send(script);
        comparePrevious.run();
        comparePrevious =
            () -> {
              compare(pair, index, script, answers.get());
              progress.run();
            };
      }
      comparePrevious.run();
    } catch (RuntimeException e) {
      next.set(scripts);
      throw e;
    }
  }

  private void compare(Pair pair, long index, ObjectNode script, Pair.Answers answers) {
    compared.incrementAndGet();
    coverage.add(script, answers.first());
    if (answers.parting() < 0) {
      return;
    }
    int found = mismatches.incrementAndGet();
    if (found >= maxMismatches) {
      next.set(scripts);
    }
    if (found <= maxMismatches) {
      ObjectNode least = pair.shrink(script);
      Pair.Answers last = pair.send(least).get();
      ObjectNode vector = Json.object().put("name", "seed " + seed + ", script " + index);
      vector.set("request", least).set("expect", last.first());
      shrunk.add(new Mismatch(index, last.differences(Math.max(0, last.parting())), vector));
    }
  }
}
