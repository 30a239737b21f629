package kestrel.rpc.json;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import kestrel.crypto.KnownBug;
import org.junit.jupiter.api.Test;

/** Two of these answers are more than the server may hold. */
class SharedAnswersTest {
  private final Encoded first = Encoded.hex(new byte[17 << 20]);
  private final Encoded second = Encoded.hex(new byte[17 << 20]);
  private long nowNanos;
  private final SharedAnswers answers =
      new SharedAnswers(RpcServerTest.serviceOf(new Methods()), () -> nowNanos);

  @Test
  void anAnswerCountsOnceAndUntilItsLastReaderIsDone() {
    Channel one = client();
    Channel two = client();
    assertThat(answers.tryHold(one, "one", first) && answers.tryHold(two, "two", first)).isTrue();
    answers.release(one, first);
    assertThat(answers.tryHold(one, "one", second)).isFalse();
    two.close();
    assertThat(answers.tryHold(one, "one", second)).isTrue();
  }

  @Test
  void aSlowReaderGoesOnlyWhenItHasKeptAnotherWaiting() {
    Channel slow = client();
    answers.tryHold(slow, "slow", first);
    assertThat(answers.makeRoom("other", second.length())).isFalse();
    nowNanos += SharedAnswers.PATIENCE_NANOS + 1;
    assertThat(answers.makeRoom("other", 1 << 20) && slow.isOpen()).isTrue();

    assertThat(answers.makeRoom("other", second.length())).isTrue();
    assertThat(slow.isOpen()).isFalse();
  }

  @Test
  void addressesThatNeverReadLeaveRoomForAnother() {
    for (String address : List.of("a", "b", "c", "d")) {
      for (int i = 0; i < 32; i++) {
        answers.tryHoldInShare(client(), address, Encoded.hex(new byte[1 << 20]));
      }
    }
    assertThat(answers.tryHoldInShare(client(), "reader", Encoded.hex(new byte[1 << 20]))).isTrue();
  }

  @Test
  @KnownBug(value = "unread-large-answers", failsWith = "room for the reader")
  void soDoManySuchAddresses() {
    for (int i = 0; i < 32; i++) {
      answers.tryHoldInShare(client(), "stranger " + i, Encoded.hex(new byte[1 << 20]));
    }
    assertThat(answers.tryHoldInShare(client(), "reader", Encoded.hex(new byte[1 << 20])))
        .as("room for the reader")
        .isTrue();
  }

  private Channel client() {
    Channel client = new EmbeddedChannel();
    answers.open(client);
    return client;
  }
}
