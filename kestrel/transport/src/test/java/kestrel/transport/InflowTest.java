package kestrel.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.concurrent.MockTicker;
import io.netty.util.concurrent.Ticker;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import kestrel.protocol.wire.Origin;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** N4, with a TLS that takes 10 ms over each record, and a clock that only the test moves. */
class InflowTest {
  private static final int RECORD_MILLIS = 10;

  private final MockTicker clock = Ticker.newMockTicker();
  private final EmbeddedChannel loop = EmbeddedChannel.builder().ticker(clock).build();
  private final Queue<Runnable> worker = new ArrayDeque<>();
  private final Share strangers = Share.ofStrangers(loop.eventLoop(), worker::add);
  private final Share vetted = Share.ofVetted(loop.eventLoop(), worker::add);

  private final class Caller extends SimpleChannelInboundHandler<ByteBuf> {
    final EmbeddedChannel channel = EmbeddedChannel.builder().ticker(clock).build();
    final Inflow inflow;
    int recordsRead;
    int recordMillis = RECORD_MILLIS;

    Caller(int subnet, int machine) {
      Origin origin = new Origin(subnet + "." + machine, "" + subnet, false);
      inflow = new Inflow(channel, origin, strangers, false);
      channel.pipeline().addLast(inflow, this);
    }

    Caller send(int records) {
      return send(records, 1);
    }

    Caller send(int records, int length) {
      ByteBuf bytes = Unpooled.buffer();
      IntStream.range(0, records)
          .forEach(
              _ -> bytes.writeBytes(new byte[] {23, 3, 3}).writeShort(length).writeZero(length));
      channel.writeInbound(bytes);
      return this;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf record) {
      recordsRead++;
      clock.advanceMillis(recordMillis);
    }
  }

  @Test
  void aSubnetGetsAFifthOfTheThreadHoweverManyConnectionsItHas() {
    List<Caller> flood = IntStream.range(0, 20).mapToObj(i -> new Caller(1, i).send(500)).toList();
    passUntil(10_000);

    assertThat(millisSpentOn(flood)).isBetween(2000, 2300);
    assertThat(flood)
        .allMatch(each -> each.channel.isOpen() && !each.channel.config().isAutoRead());
  }

  @Test
  void strangersTogetherGetTwoFifthsAndAQuietOneGoesFirst() {
    List<Caller> flood = IntStream.range(0, 5).mapToObj(i -> new Caller(i, 1).send(500)).toList();
    passUntil(10_000);
    assertThat(millisSpentOn(flood)).isBetween(4000, 4300);

    Caller quiet = new Caller(100, 1).send(1);
    passUntil(10_000 + 20 * RECORD_MILLIS);
    assertThat(quiet.recordsRead).isOne();
    assertThat(quiet.channel.config().isAutoRead()).isTrue();
  }

  @Test
  void aQuietStrangerGoesFirstThoughManySubnetsEachSendACostlyRecordNowAndThen() {
    for (int subnet = 0; subnet < 32; subnet++) {
      Caller attacker = new Caller(subnet, 1);
      attacker.recordMillis = 130;
      attacker.send(500);
    }
    passUntil(30_000);

    Caller quiet = new Caller(100, 1).send(1);
    passUntil(32_000);
    assertThat(quiet.recordsRead).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {16_384, 1024, 1})
  void soDoesOneThatComesJustAsTheyAllSendTheirFirst(int length) {
    for (int subnet = 0; subnet < 32; subnet++) {
      Caller attacker = new Caller(subnet, 1);
      attacker.recordMillis = Math.ceilDiv(130 * length, 16_384);
      attacker.send(length < 16_384 ? 500 : 20, length);
    }

    Caller quiet = new Caller(100, 1).send(1);
    passUntil(2_000);
    assertThat(quiet.recordsRead).as("the quiet caller's records").isOne();
  }

  @Test
  void aLongRecordDoesNotWaitBehindShorterOnesOfSubnetsThatHaveBeenCostly() {
    for (int subnet = 0; subnet < 32; subnet++) {
      Caller attacker = new Caller(subnet, 1);
      attacker.recordMillis = 65;
      attacker.send(50, 8192);
    }
    passUntil(30_000);

    Caller quiet = new Caller(100, 1).send(1, 16_384);
    passUntil(32_000);

    assertThat(quiet.recordsRead).isOne();
  }

  @Test
  void aBusyStrangerOfCheapRecordsIsNotLeftBehindThoseSubnets() {
    Caller busy = new Caller(100, 1).send(500);
    passUntil(30_000);
    for (int subnet = 0; subnet < 32; subnet++) {
      Caller attacker = new Caller(subnet, 1);
      attacker.recordMillis = 130;
      attacker.send(500);
    }
    passUntil(60_000);

    busy.send(20);
    passUntil(68_000);
    assertThat(busy.recordsRead).isEqualTo(520);
  }

  @Test
  void aVettedPeerDoesNotWaitForTheDebtOfStrangersAtItsAddress() {
    new Caller(1, 1).send(500);
    Caller member = new Caller(1, 1).send(3);
    assertThat(member.recordsRead).isZero();

    member.inflow.moveTo(vetted);
    assertThat(member.recordsRead).isEqualTo(3);
  }

  @Test
  void whatAClosedConnectionLeftUnreadIsDropped() {
    Caller flood = new Caller(1, 1).send(500);
    int before = flood.recordsRead;
    flood.channel.close();
    passUntil(10_000);

    assertThat(flood.recordsRead).isEqualTo(before).isLessThan(500);
  }

  @Test
  void nothingIsReadDuringAStepOfTheHandshake() {
    Caller caller = new Caller(1, 1);
    caller.inflow.runHandshakeTask(() -> {});
    caller.send(2);
    assertThat(caller.recordsRead).isZero();
    assertThat(caller.channel.config().isAutoRead()).isFalse();

    worker.remove().run();
    caller.channel.runPendingTasks();
    assertThat(caller.recordsRead).isEqualTo(2);
  }

  @Test
  void subnetsTakeTurnsAtHandshakesAndThoseOfClosedConnectionsAreSkipped() {
    List<String> done = new ArrayList<>();
    List<Caller> flood = IntStream.range(0, 100).mapToObj(i -> new Caller(1, i)).toList();
    for (Caller caller : flood) {
      caller.inflow.runHandshakeTask(() -> {
        clock.advanceMillis(RECORD_MILLIS);
        done.add("flood");
      });
    }
    worker.remove().run();
    new Caller(2, 1).inflow.runHandshakeTask(() -> done.add("honest"));
    worker.remove().run();
    flood.forEach(caller -> caller.channel.close());
    worker.forEach(Runnable::run);

    assertThat(done).containsExactly("flood", "honest");
  }

  private void passUntil(long millis) {
    while (clock.nanoTime() < millis * 1_000_000) {
      clock.advanceMillis(1);
      loop.runPendingTasks();
    }
  }

  private static int millisSpentOn(List<Caller> callers) {
    return RECORD_MILLIS * callers.stream().mapToInt(each -> each.recordsRead).sum();
  }
}
