package kestrel.network;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import kestrel.codec.DecodeException;
import kestrel.codec.wire.Message;
import kestrel.consensus.Event;
import kestrel.consensus.PeerId;
import org.jspecify.annotations.Nullable;

/** One peer, after the handshake: what waits to go to it, and what it has sent that waits. */
final class Connection extends SimpleChannelInboundHandler<byte[]> {
  /** Reading pauses while the engine has this much from the peer still to handle. */
  private static final long MAX_UNHANDLED_BYTES = 512 << 10;

  /** What a message costs besides its bytes, so that tiny ones cannot pile up either. */
  private static final int MESSAGE_OVERHEAD_BYTES = 512;

  private static final int MAX_INLINE_DECODE_BYTES = 256 << 10;
  private static final long MAX_UNSENT_BYTES = 40 << 20;
  private static final long MAX_BLOCKED_SECONDS = 20;

  private final PeerId id;
  private final Channel channel;
  private final Consumer<Event> events;
  private final Executor worker;
  private final Traffic traffic;
  private final Inbox inbox;
  private final Outbox outbox = new Outbox();
  private long unhandledBytes;
  private boolean isPumpDue;
  private @Nullable Future<?> blockedTimer;

  /** Null while it is open. The worker reads it too. */
  private volatile @Nullable String closeReason;

  Connection(
      PeerId id,
      Channel channel,
      Consumer<Event> events,
      Executor worker,
      Traffic traffic,
      Runnable whenBuffersGrow) {
    this.id = id;
    this.channel = channel;
    this.events = events;
    this.worker = worker;
    this.traffic = traffic;
    this.inbox = new Inbox(whenBuffersGrow);
    channel.pipeline().addLast(inbox, this);
  }

  /** What is half received, received but not handled, or unsent. */
  long bufferedBytes() {
    return closeReason == null ? inbox.bytes() + unhandledBytes + outbox.bytes() : 0;
  }

  void send(Message message, Runnable whenGone) {
    if (closeReason != null) {
      whenGone.run();
      return;
    }
    byte[] bytes = message.encode();
    traffic.countSent(message.tag(), bytes.length);
    outbox.add(message.lane(), bytes, whenGone);
    if (outbox.bytes() > MAX_UNSENT_BYTES) {
      close("it does not read what it is sent");
    } else if (!isPumpDue) {
      // Behind the sends that are already queued, so that they share a TLS record and a packet.
      isPumpDue = true;
      channel.eventLoop().execute(this::pump);
    }
  }

  void sendUnframed(byte[] bytes) {
    channel.writeAndFlush(Unpooled.wrappedBuffer(bytes));
  }

  void handled(int bytes) {
    unhandledBytes -= bytes + MESSAGE_OVERHEAD_BYTES;
    channel.config().setAutoRead(unhandledBytes < MAX_UNHANDLED_BYTES);
  }

  void close(String reason) {
    if (closeReason == null) {
      closeReason = reason;
      outbox.discard();
      channel.close();
    }
  }

  private void pump() {
    isPumpDue = false;
    while (!outbox.isEmpty() && channel.isWritable()) {
      channel.write(outbox.nextFrame(channel.alloc()));
    }
    channel.flush();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (blockedTimer != null) {
      blockedTimer.cancel(false);
    }
    if (channel.isWritable()) {
      channel.eventLoop().execute(this::pump);
    } else {
      blockedTimer =
          channel
              .eventLoop()
              .schedule(() -> close("it stopped reading"), MAX_BLOCKED_SECONDS, TimeUnit.SECONDS);
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, byte[] bytes) {
    if (closeReason != null) {
      return;
    }
    unhandledBytes += bytes.length + MESSAGE_OVERHEAD_BYTES;
    channel.config().setAutoRead(unhandledBytes < MAX_UNHANDLED_BYTES);
    if (bytes.length <= MAX_INLINE_DECODE_BYTES) {
      deliver(bytes);
    } else {
      worker.execute(() -> deliverFromWorker(bytes));
    }
  }

  private void deliver(byte[] bytes) {
    Message message = Message.decode(bytes);
    traffic.countReceived(message.tag(), bytes.length);
    events.accept(new Event.Received(id, message, bytes.length));
  }

  private void deliverFromWorker(byte[] bytes) {
    try {
      if (closeReason == null) {
        deliver(bytes);
      }
    } catch (DecodeException e) {
      channel.pipeline().fireExceptionCaught(e);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
    close(Transport.describe(error));
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    close("it closed the connection");
    events.accept(new Event.Disconnected(id, requireNonNull(closeReason)));
  }
}
