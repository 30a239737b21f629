package lab.bench;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import tools.jackson.databind.node.ObjectNode;

/**
 * The most memory that a node has needed in any of its runs: its own, and its files' in the page
 * cache.
 */
final class Footprint {
  private long residentBytes;
  private long cachedBytes;
  private int samples;

  /** Looks every second, and once more when it is closed. */
  final class Watch implements AutoCloseable {
    private final ScheduledExecutorService thread =
        Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("footprint").daemon().factory());
    private final Runnable look;

    private Watch(Proc process, Path data) {
      look = () -> sample(process, data);
      thread.scheduleWithFixedDelay(look, 1, 1, SECONDS);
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

  /** The two peaks are added even if they came at different times. */
  synchronized void report(ObjectNode report) {
    report.put("peak_rss_bytes", residentBytes);
    report.put("peak_page_cache_bytes", cachedBytes);
    report.put("peak_memory_bytes", residentBytes + cachedBytes);
    report.put("memory_samples", samples);
  }

  private synchronized void sample(Proc process, Path data) {
    try {
      residentBytes = Math.max(residentBytes, process.peakResidentBytes());
      cachedBytes = Math.max(cachedBytes, PageCache.residentBytes(data));
      samples++;
    } catch (IOException changedMeanwhile) {
      // A file was cut short while it was being mapped, or the node has died, which others report.
    }
  }
}
