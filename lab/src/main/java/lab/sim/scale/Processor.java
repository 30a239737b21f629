package lab.sim.scale;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/** A node's cores, which the threads that have work share equally, as an operating system does. */
final class Processor {
  enum Worker {
    NETWORK,
    CONSENSUS,
    VERIFY,
    ADMIT,
    IMPORT,
    BUILD
  }

  private static final class Job {
    final Runnable whenDone;
    double leftMicros;

    Job(long micros, Runnable whenDone) {
      this.leftMicros = (double) micros;
      this.whenDone = whenDone;
    }
  }

  private final Timeline timeline;
  private final Meter meter;
  private final double cores;
  private final int slowness;

  /** Only the threads that have work. */
  private final Map<Worker, Queue<Job>> queues = new EnumMap<>(Worker.class);

  private long sinceMicros;
  private long wakeMicros = Long.MAX_VALUE;

  Processor(Timeline timeline, Meter meter, double cores, int slowness) {
    this.timeline = timeline;
    this.meter = meter;
    this.cores = cores;
    this.slowness = slowness;
  }

  /** Queues work that would take so long on a core of its own. */
  void run(Worker worker, long micros, Runnable whenDone) {
    catchUp();
    meter.count("microseconds of CPU", micros * slowness);
    queues
        .computeIfAbsent(worker, _ -> new ArrayDeque<>())
        .add(new Job(micros * slowness, whenDone));
    wakeForNextEnd();
  }

  private double speed() {
    return Math.min(1, cores / queues.size());
  }

  private void catchUp() {
    double doneMicros = (timeline.now() - sinceMicros) * speed();
    queues.values().forEach(queue -> queue.element().leftMicros -= doneMicros);
    sinceMicros = timeline.now();
  }

  private void wakeForNextEnd() {
    long endMicros = wakeMicros;
    for (Queue<Job> queue : queues.values()) {
      endMicros =
          Math.min(endMicros, sinceMicros + (long) Math.ceil(queue.element().leftMicros / speed()));
    }
    if (endMicros < wakeMicros) {
      long dueMicros = endMicros;
      wakeMicros = dueMicros;
      timeline.at(dueMicros, () -> wake(dueMicros));
    }
  }

  private void wake(long dueMicros) {
    if (dueMicros != wakeMicros) {
      return;
    }
    wakeMicros = Long.MAX_VALUE;
    catchUp();
    List<Job> done = new ArrayList<>();
    for (Queue<Job> queue : queues.values()) {
      if (queue.element().leftMicros < 0.001) {
        done.add(queue.remove());
      }
    }
    queues.values().removeIf(Queue::isEmpty);
    wakeForNextEnd();
    done.forEach(job -> job.whenDone.run());
  }
}
