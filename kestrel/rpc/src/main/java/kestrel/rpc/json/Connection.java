package kestrel.rpc.json;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.websocketx.CorruptedWebSocketFrameException;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import kestrel.protocol.Setback;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries one client's HTTP requests or WebSocket frames to the workers, and the answers back. */
final class Connection extends SimpleChannelInboundHandler<Object> implements Places.Client {
  private static final Logger log = LoggerFactory.getLogger(Connection.class);
  private static final int MAX_WAITING_REQUESTS = 64;

  private final Channel channel;
  private final InetAddress address;
  private final Service service;
  private final Gate gate;
  private final Executor workers;
  private final Session overHttp;
  private final Session overWebSocket;
  private final Backlog backlog;
  private int waitingRequests;
  private long activeAtNanos = System.nanoTime();

  /** What has come in since the last whole request. */
  private long arrivingBytes;

  Connection(
      Channel channel,
      Service service,
      Executor workers,
      Backlog backlog,
      Semaphore subscriptions) {
    this.backlog = backlog;
    this.channel = channel;
    this.address = ((InetSocketAddress) channel.remoteAddress()).getAddress();
    this.service = service;
    this.gate = new Gate(service);
    this.workers = workers;
    this.overHttp = new Session(service, null, channel::close, subscriptions);
    this.overWebSocket = new Session(service, this::sendFrame, channel::close, subscriptions);
  }

  @Override
  public InetAddress address() {
    return address;
  }

  @Override
  public boolean isIdle() {
    return waitingRequests == 0 && !overWebSocket.hasSubscriptions();
  }

  @Override
  public long activeAtNanos() {
    return activeAtNanos;
  }

  @Override
  public void close() {
    channel.close();
  }

  Gate gate() {
    return gate;
  }

  /** Goes first in the pipeline, since a request takes memory long before it is whole. */
  ChannelHandler meter() {
    return new ChannelInboundHandlerAdapter() {
      @Override
      public void channelRead(ChannelHandlerContext context, Object message) {
        // Netty answers a ping by itself, so sending is not the only way to fill the queue.
        dropUnlessReading();
        int bytes = ((ByteBuf) message).readableBytes();
        arrivingBytes += bytes;
        backlog.add(channel, bytes);
        context.fireChannelRead(message);
      }
    };
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, Object message) {
    backlog.remove(channel, arrivingBytes);
    arrivingBytes = 0;
    activeAtNanos = System.nanoTime();
    if (message instanceof WebSocketFrame frame) {
      dispatch(overWebSocket, ByteBufUtil.getBytes(frame.content()), this::sendFrame);
    } else if (message instanceof FullHttpRequest request) {
      boolean wellFormed = request.decoderResult().isSuccess();
      boolean keepAlive = wellFormed && HttpUtil.isKeepAlive(request);
      if (wellFormed && request.method().equals(HttpMethod.POST)) {
        byte[] body = ByteBufUtil.getBytes(request.content());
        dispatch(overHttp, body, answer -> respond(HttpResponseStatus.OK, answer, keepAlive));
      } else if (wellFormed && request.method().equals(HttpMethod.OPTIONS)) {
        respond(HttpResponseStatus.OK, new byte[0], keepAlive);
      } else {
        String hint = "{\"error\":\"send JSON-RPC by POST or over a WebSocket\"}";
        respond(
            HttpResponseStatus.METHOD_NOT_ALLOWED, hint.getBytes(StandardCharsets.UTF_8), false);
      }
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    workers.execute(overWebSocket::close);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    Setback.RPC_CONNECTION.note(cause);
    if (cause instanceof TooLongFrameException
        || (cause instanceof CorruptedWebSocketFrameException frame
            && frame.closeStatus().equals(WebSocketCloseStatus.MESSAGE_TOO_BIG))) {
      service.count(Refusal.REQUEST_SIZE);
    }
    log.debug("Closing the RPC connection from {}", channel.remoteAddress(), cause);
    channel.close();
  }

  private void dispatch(Session session, byte[] message, Consumer<byte[]> reply) {
    boolean fromOperator = address.isLoopbackAddress() && !gate.isRelayed();
    countWaiting(1);
    backlog.add(channel, message.length);
    workers.execute(() -> {
      CompletableFuture<?> replied =
          channel.isActive()
              ? session.handle(message, fromOperator, reply)
              : CompletableFuture.completedFuture(false);
      replied.whenComplete((_, failure) -> {
        backlog.remove(channel, message.length);
        channel.eventLoop().execute(() -> countWaiting(-1));
        if (failure != null) {
          channel.pipeline().fireExceptionCaught(failure);
        }
      });
    });
  }

  private void countWaiting(int change) {
    waitingRequests += change;
    channel.config().setAutoRead(waitingRequests < MAX_WAITING_REQUESTS);
  }

  private void sendFrame(byte[] message) {
    if (message.length > 0 && isReading()) {
      write(new TextWebSocketFrame(Unpooled.wrappedBuffer(message)), message.length);
    }
  }

  private void respond(HttpResponseStatus status, byte[] body, boolean keepAlive) {
    if (!isReading()) {
      return;
    }
    FullHttpResponse response =
        new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, Unpooled.wrappedBuffer(body));
    response.headers().set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON);
    // A page that may not read this never got past the gate.
    response.headers().set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN, "*");
    response.headers().set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_HEADERS, "content-type");
    HttpUtil.setContentLength(response, body.length);
    HttpUtil.setKeepAlive(response, keepAlive);
    var written = write(response, body.length);
    if (!keepAlive) {
      written.addListener(ChannelFutureListener.CLOSE);
    }
  }

  private ChannelFuture write(Object answer, int bytes) {
    backlog.add(channel, bytes);
    return channel.writeAndFlush(answer).addListener(_ -> backlog.remove(channel, bytes));
  }

  private boolean isReading() {
    dropUnlessReading();
    return channel.isWritable();
  }

  /** Drops the client if its unread answers have passed the channel's high water mark. */
  private void dropUnlessReading() {
    if (channel.isActive() && !channel.isWritable()) {
      log.info("Dropping the RPC client {}, which is not reading", channel.remoteAddress());
      service.count(Refusal.BACKLOG);
      channel.close();
    }
  }
}
