package kestrel.node.pool;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import kestrel.crypto.Hash;
import kestrel.node.loop.SteppedThreads;
import kestrel.protocol.block.ChainParams;
import org.junit.jupiter.api.Test;

/** R5.3: a client waits 23 s for a copy. */
class CopyNeedsTest {
  private final SteppedThreads threads = new SteppedThreads();
  private final CompletableFuture<Boolean> answer =
      new CopyNeeds(ChainParams.preset(0, 6000), threads, threads, _ -> {})
          .await(Hash.ZERO, "client", new CompletableFuture<>(), new CompletableFuture<>());

  @Test
  void timersThatRunLateDoNotAddUp() {
    runEvery(1500, 15);
    assertThat(answer).isNotDone();
    runEvery(1500, 1);
    assertThat(answer).isCompletedWithValue(false);
  }

  @Test
  void aFreezeDoesNotUseUpTheWait() {
    runEvery(60_000, 1);
    assertThat(answer).isNotDone();
  }

  private void runEvery(long millis, int times) {
    threads.runAll();
    for (int i = 0; i < times; i++) {
      threads.advance(millis);
      threads.runAll();
    }
  }
}
