package lab.bench;

import java.io.Console;
import me.tongfei.progressbar.ProgressBar;
import me.tongfei.progressbar.ProgressBarBuilder;
import me.tongfei.progressbar.ProgressBarStyle;

/** Progress bars on standard error, redrawn seldom when that is a log. */
final class Progress {
  private Progress() {}

  static ProgressBar of(String task, long steps) {
    Console console = System.console();
    boolean watched = console != null && console.isTerminal();
    return new ProgressBarBuilder()
        .setTaskName("%-16s".formatted(task))
        .setInitialMax(steps)
        .setStyle(ProgressBarStyle.ASCII)
        .setMaxRenderedLength(100)
        .setUpdateIntervalMillis(watched ? 250 : 15_000)
        .build();
  }
}
