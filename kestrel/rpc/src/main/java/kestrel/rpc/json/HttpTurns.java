package kestrel.rpc.json;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * Decodes a connection's HTTP requests one at a time. A response names no request, so responses
 * must come in order (R1), whichever handler makes them and however long it takes. So the next
 * request waits as bytes until the last response has been written, and none follows a refusal.
 */
final class HttpTurns extends HttpRequestDecoder {
  /** Some reading goes on behind a request, to notice a client that leaves. */
  private static final int MAX_WAITING_BYTES = 16 << 10;

  /** A client that is still sending would lose the refusal if the connection closed at once. */
  private static final int LINGER_SECONDS = 2;

  private boolean isArriving;
  private boolean isUnanswered;
  private boolean isRefused;
  private boolean isRemoved;
  private boolean hasInputEnded;

  /** Whether so much waits behind the present request that reading should stop. */
  boolean isFull() {
    return !isRemoved && isWaiting() && actualReadableBytes() > MAX_WAITING_BYTES;
  }

  /** Goes straight after this handler. */
  ChannelHandler encoder() {
    return new HttpResponseEncoder() {
      @Override
      public void write(ChannelHandlerContext context, Object message, ChannelPromise promise)
          throws Exception {
        ChannelPromise written = promise.unvoid();
        if (message instanceof HttpResponse response) {
          noteResponse(context, response, written);
        }
        super.write(context, message, written);
      }
    };
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out)
      throws Exception {
    if (isRefused) {
      in.skipBytes(in.readableBytes());
    } else if (!isWaiting()) {
      super.decode(context, in, out);
      for (Object part : out) {
        isUnanswered |= part instanceof HttpRequest;
        isArriving = !(part instanceof LastHttpContent);
      }
    }
  }

  /** A client that has shut its sending side still gets the answers to all that it sent whole. */
  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) throws Exception {
    if (event instanceof ChannelInputShutdownEvent) {
      hasInputEnded = true;
      closeIfDone(context);
    } else {
      super.userEventTriggered(context, event);
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    super.channelReadComplete(context);
    closeIfDone(context);
  }

  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) throws Exception {
    isRemoved = true;
    super.handlerRemoved0(context);
    closeIfDone(context);
  }

  private void closeIfDone(ChannelHandlerContext context) {
    if (hasInputEnded && (isRemoved || !isWaiting())) {
      context.channel().close();
    }
  }

  private boolean isWaiting() {
    return isUnanswered && !isArriving;
  }

  private void noteResponse(
      ChannelHandlerContext context, HttpResponse response, ChannelPromise written) {
    if (response.status().code() >= HttpResponseStatus.BAD_REQUEST.code()) {
      isRefused = true;
      HttpUtil.setKeepAlive(response, false);
      Future<?> timer =
          context.executor().schedule(() -> context.close(), LINGER_SECONDS, TimeUnit.SECONDS);
      context.channel().closeFuture().addListener(_ -> timer.cancel(false));
    } else if (response.status().equals(HttpResponseStatus.OK) && HttpUtil.isKeepAlive(response)) {
      // As a task, since a response may be written from inside the decoding of its request.
      written.addListener(_ -> context.executor().execute(() -> takeNext(context)));
    }
  }

  private void takeNext(ChannelHandlerContext context) {
    isUnanswered = false;
    if (context.channel().isActive() && actualReadableBytes() > 0) {
      context.pipeline().fireChannelRead(Unpooled.EMPTY_BUFFER);
    } else {
      closeIfDone(context);
    }
  }
}
