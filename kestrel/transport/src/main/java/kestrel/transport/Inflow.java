package kestrel.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import kestrel.protocol.wire.Origin;
import kestrel.protocol.wire.TokenBucket;

/**
 * Stands between a socket and its TLS, so that a peer pays from its first byte on (N4). It passes
 * on one record at a time, each when the peer's {@link Share} allows, and stops reading while any
 * wait.
 */
final class Inflow extends ChannelDuplexHandler implements ReadTime.Reader {
  private static final int RECORD_HEADER_BYTES = 5;
  private static final int RECORD_LENGTH_OFFSET = 3;

  /**
   * After the handshake, TLS has only key updates and tickets to send besides data. A key update is
   * dear, and its answer waits outside all buffers' counts, so these are few. Only a listener sends
   * tickets.
   */
  private static final int CALLERS_EMPTY_BYTES = 512;

  private static final int LISTENERS_EMPTY_BYTES = 8192;
  private static final int EMPTY_BYTES_PER_SECOND = 1;

  private final Channel channel;
  private final Origin origin;
  private final TokenBucket emptyBytes;
  private Share share;
  private ByteBuf held = Unpooled.EMPTY_BUFFER;
  private boolean isWanted = true;
  private boolean isShut;
  private boolean hasShakenHands;
  private int handshakeTasks;

  // These are of the record that is being passed on.
  private int recordBytes;
  private int bytesToCome;
  private boolean owesData;

  Inflow(Channel channel, Origin origin, Share share, boolean isDialled) {
    this.channel = channel;
    this.origin = origin;
    this.share = share;
    int allowed = isDialled ? LISTENERS_EMPTY_BYTES : CALLERS_EMPTY_BYTES;
    this.emptyBytes = new TokenBucket(EMPTY_BYTES_PER_SECOND, allowed, nowMillis());
  }

  Origin origin() {
    return origin;
  }

  Share share() {
    return share;
  }

  void moveTo(Share other) {
    share.forget(this);
    share = other;
    advance();
  }

  /** Whether there is room for more of what comes out of TLS. */
  void setWanted(boolean isSo) {
    isWanted = isSo;
    readIfRoom();
  }

  /** TLS would keep without bound whatever came during a step of its handshake, so that waits. */
  void runHandshakeTask(Runnable task) {
    handshakeTasks++;
    share.work(
        channel,
        origin,
        () -> {
          try {
            task.run();
            channel.eventLoop().execute(this::finishHandshakeTask);
          } catch (RejectedExecutionException closed) {
            // The transport has closed, and this connection with it.
          }
        });
  }

  /** Goes straight after TLS, to see what the records held. */
  ChannelHandler afterTls() {
    return new ChannelInboundHandlerAdapter() {
      @Override
      public void channelRead(ChannelHandlerContext context, Object data) {
        owesData = false;
        context.fireChannelRead(data);
      }

      @Override
      public void userEventTriggered(ChannelHandlerContext context, Object event) {
        hasShakenHands |= event instanceof SslHandshakeCompletionEvent;
        context.fireUserEventTriggered(event);
      }
    };
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (isShut) {
      ((ByteBuf) message).release();
      return;
    }
    if (held.refCnt() == 1) {
      held.discardSomeReadBytes();
    }
    held = ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(context.alloc(), held, (ByteBuf) message);
    advance();
  }

  /** A decoder that is short of bytes asks for more, even while reading has been stopped. */
  @Override
  public void read(ChannelHandlerContext context) {
    if (channel.config().isAutoRead()) {
      context.read();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    shut();
    context.fireChannelInactive();
  }

  @Override
  public boolean readNext() {
    if (!mayPassOn()) {
      return false;
    }
    ChannelHandlerContext context = channel.pipeline().context(this);
    passOn(context);
    if (mayPassOn()) {
      return true;
    }
    context.fireChannelReadComplete();
    readIfRoom();
    return false;
  }

  @Override
  public int nextRecordBytes() {
    return bytesToCome == 0 && hasPiece()
        ? RECORD_HEADER_BYTES + held.getUnsignedShort(held.readerIndex() + RECORD_LENGTH_OFFSET)
        : recordBytes;
  }

  private void passOn(ChannelHandlerContext context) {
    if (bytesToCome == 0) {
      recordBytes = nextRecordBytes();
      bytesToCome = recordBytes;
      owesData = hasShakenHands;
    }
    ByteBuf piece = held.readRetainedSlice(Math.min(bytesToCome, held.readableBytes()));
    bytesToCome -= piece.readableBytes();
    if (!held.isReadable()) {
      letGo();
    }
    KeyDerivations.limit(() -> context.fireChannelRead(piece));
    if (bytesToCome == 0 && owesData && !emptyBytes.take(recordBytes, nowMillis())) {
      shut();
      context.fireExceptionCaught(new IOException("it sent too many TLS records with no data"));
    }
  }

  private void finishHandshakeTask() {
    handshakeTasks--;
    advance();
  }

  private void advance() {
    if (mayPassOn()) {
      share.askToRead(this, origin);
    }
    readIfRoom();
  }

  private boolean mayPassOn() {
    return hasPiece() && handshakeTasks == 0 && channel.isActive();
  }

  private boolean hasPiece() {
    return held.readableBytes() >= (bytesToCome == 0 ? RECORD_HEADER_BYTES : 1);
  }

  private void readIfRoom() {
    channel.config().setAutoRead(isWanted && !hasPiece());
  }

  private void shut() {
    isShut = true;
    share.forget(this);
    letGo();
  }

  private void letGo() {
    held.release();
    held = Unpooled.EMPTY_BUFFER;
  }

  private long nowMillis() {
    return TimeUnit.NANOSECONDS.toMillis(channel.eventLoop().ticker().nanoTime());
  }
}
