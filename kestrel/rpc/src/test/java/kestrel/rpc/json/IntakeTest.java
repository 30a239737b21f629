package kestrel.rpc.json;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import kestrel.protocol.FairWorkers;
import org.junit.jupiter.api.Test;

/** R4, with decoders that take a microsecond over each byte. */
class IntakeTest {
  private final Queue<Runnable> thread = new ArrayDeque<>();
  private final List<String> decoded = new ArrayList<>();
  private long nowNanos;
  private final FairWorkers turns = new FairWorkers(thread::add, () -> nowNanos);

  @Test
  void anotherAddressWaitsForOneSliceOfAFloodAndWhatTheFloodLeavesIsDropped() {
    List<EmbeddedChannel> flood =
        IntStream.range(0, 100).mapToObj(_ -> sending("flood", 65_536)).toList();
    thread.remove().run();
    sending("wallet", 100);
    thread.remove().run();
    assertThat(flood).noneMatch(each -> each.config().isAutoRead());

    flood.forEach(EmbeddedChannel::close);
    while (!thread.isEmpty()) {
      thread.remove().run();
    }
    assertThat(decoded).containsExactly("flood " + Intake.SLICE_BYTES, "wallet 100");
  }

  private EmbeddedChannel sending(String address, int bytes) {
    var decoder =
        new SimpleChannelInboundHandler<ByteBuf>() {
          @Override
          protected void channelRead0(ChannelHandlerContext context, ByteBuf slice) {
            nowNanos += 1000L * slice.readableBytes();
            decoded.add(address + " " + slice.readableBytes());
          }
        };
    var channel = new EmbeddedChannel(new Intake(work -> turns.add(address, work)), decoder);
    channel.writeInbound(Unpooled.wrappedBuffer(new byte[bytes]));
    return channel;
  }
}
