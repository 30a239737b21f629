package lab.bench;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import tools.jackson.databind.node.ObjectNode;

/**
 * The most memory that a node has needed in any of its runs: its own, and its files' in the page
 * cache. Linux fills whatever memory is free with that cache, and drops it when memory runs short.
 * This machine may have far more than the node's is meant to, so here the lab does the dropping,
 * and the node pays for reading again.
 */
final class Footprint {
  /** One part in so many of the memory is kept free, for what comes before the next look. */
  private static final int FREE_PART = 12;

  private static final long LOOK_MILLIS = 500;

  private final long memoryBytes;
  private long totalBytes;
  private long droppedBytes;
  private long residentBytes;
  private long cachedBytes;
  private int samples;

  Footprint(long memoryBytes) {
    this.memoryBytes = memoryBytes;
  }

  /** Looks twice a second, and once more when it is closed. */
  final class Watch implements AutoCloseable {
    private final ScheduledExecutorService thread =
        Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("footprint").daemon().factory());
    private final Runnable look;

    private Watch(Proc process, Path data) {
      look = () -> sample(process, data);
      thread.scheduleWithFixedDelay(look, LOOK_MILLIS, LOOK_MILLIS, MILLISECONDS);
    }

    @Override
    public void close() {
      thread.close();
      look.run();
    }
  }

  Watch watch(Proc process, Path data) {
    return new Watch(process, data);
  }

  synchronized void report(ObjectNode report) {
    report.put("peak_rss_bytes", residentBytes);
    report.put("peak_page_cache_bytes", cachedBytes);
    report.put("peak_memory_bytes", Math.max(residentBytes, totalBytes));
    report.put("page_cache_dropped_bytes", droppedBytes);
    report.put("memory_samples", samples);
  }

  private synchronized void sample(Proc process, Path data) {
    try {
      residentBytes = Math.max(residentBytes, process.peakResidentBytes());
      long cached = PageCache.residentBytes(data);
      long total = process.residentBytes() + cached;
      cachedBytes = Math.max(cachedBytes, cached);
      totalBytes = Math.max(totalBytes, total);
      droppedBytes += PageCache.drop(data, total - (memoryBytes - memoryBytes / FREE_PART));
      samples++;
    } catch (IOException changedMeanwhile) {
      // A file was cut short while it was being mapped, or the node has died, which others report.
    }
  }
}
