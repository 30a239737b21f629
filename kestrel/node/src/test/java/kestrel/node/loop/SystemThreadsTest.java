package kestrel.node.loop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class SystemThreadsTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
  private final SystemThreads threads = new SystemThreads(2, failure::complete);

  @AfterEach
  void stop() throws InterruptedException {
    assertThat(threads.stop()).isTrue();
  }

  @Test
  void theThreadThatSignsMayWaitOnlyForTheDisk() {
    assertThat(NodeThread.DISK.waits()).containsExactly(NodeThread.Wait.DISK);
    threads.executor(NodeThread.DISK).execute(() -> threads.call(NodeThread.POOL_FOLLOW, () -> 1));
    assertThat(failure)
        .succeedsWithin(PATIENCE)
        .asString()
        .contains("DISK may not wait for POOL_FOLLOW");
  }

  @Test
  void aTaskThatNobodyWaitsForCannotFailInSilence() {
    RuntimeException fault = new IllegalStateException("lost");
    threads.heed(
        CompletableFuture.completedFuture(1)
            .thenRun(() -> {
              throw fault;
            }));
    assertThat(failure).succeedsWithin(PATIENCE).isSameAs(fault);
  }

  @Test
  void aThreadOfOneKeepsTheOrderGiven() {
    List<Integer> done = new ArrayList<>();
    IntStream.range(0, 10_000)
        .forEach(i -> threads.executor(NodeThread.DISK).execute(() -> done.add(i)));
    assertThat(threads.call(NodeThread.DISK, () -> List.copyOf(done))).hasSize(10_000).isSorted();
  }

  @Test
  void aQuestionThatThrowsFailsOnlyItsAsker() {
    assertThatThrownBy(() -> threads.call(NodeThread.CONSENSUS, () -> Integer.parseInt("x")))
        .hasCauseInstanceOf(NumberFormatException.class);
    assertThat(threads.call(NodeThread.CONSENSUS, () -> 1)).isEqualTo(1);
    assertThat(failure).isNotDone();
  }

  @Test
  void aQuestionIsStillAnsweredWhenAPauseHasOutlastedTheFirstTimer() {
    assertThat(SystemThreads.await(new AnsweredAfterAPause())).isEqualTo(1);
  }

  /** The first timer that is set on it, or on a copy, fires at once. It then has its answer. */
  private static final class AnsweredAfterAPause extends CompletableFuture<Integer> {
    private final CompletableFuture<Integer> original;

    AnsweredAfterAPause() {
      original = this;
    }

    private AnsweredAfterAPause(CompletableFuture<Integer> original) {
      this.original = original;
    }

    @Override
    public CompletableFuture<Integer> copy() {
      return new AnsweredAfterAPause(original);
    }

    @Override
    public CompletableFuture<Integer> orTimeout(long timeout, TimeUnit unit) {
      completeExceptionally(new TimeoutException());
      original.complete(1);
      return this;
    }
  }

  @Test
  void theGuideListsEveryThreadAsTheCodeDoes() throws IOException {
    String guide =
        Files.readString(Path.of(System.getProperty("repository.root"), "docs/architecture.md"));
    for (NodeThread thread : NodeThread.values()) {
      String waits = thread.waits().stream().map(Enum::name).collect(Collectors.joining(", "));
      assertThat(guide)
          .containsIgnoringCase(
              "| `%s` | %s | %s |"
                  .formatted(
                      thread.label(), thread.priority(), waits.isEmpty() ? "nothing" : waits));
    }
  }
}
