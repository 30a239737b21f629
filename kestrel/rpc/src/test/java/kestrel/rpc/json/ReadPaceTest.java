package kestrel.rpc.json;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReadPaceTest {
  private static final long SECOND = 1_000_000_000;

  @Test
  void aNodeIsBehindFromItsFirstFullReadUntilAShortOne() {
    ReadPace socket = new ReadPace(0);
    socket.noteRead(ReadPace.READ_BYTES, 1_000_000);
    socket.noteRead(ReadPace.READ_BYTES, 5_000_000);
    assertThat(socket.behindMillis(8_000_000)).isEqualTo(7);
    socket.noteRead(100, 9_000_000);
    assertThat(socket.behindMillis(20_000_000)).isZero();
  }

  @Test
  void onlyAClientThatStreamsRestsAndNotWhileItHasMoreToBeRead() {
    assertThat(afterASecondOf(500).shouldRestAfter(400, SECOND)).isFalse();
    ReadPace streaming = afterASecondOf(2_000);
    assertThat(streaming.shouldRestAfter(400, SECOND)).isTrue();
    assertThat(streaming.shouldRestAfter(ReadPace.READ_BYTES, SECOND)).isFalse();
    assertThat(streaming.shouldRestAfter(400, 2 * SECOND)).isFalse();
  }

  private static ReadPace afterASecondOf(int calls) {
    ReadPace pace = new ReadPace(0);
    for (int i = 1; i <= calls; i++) {
      pace.count(1, SECOND * i / calls);
    }
    return pace;
  }
}
