package lab.network;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolConfig;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolHandler;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolHandler.ClientHandshakeStateEvent;
import io.netty.handler.codec.http.websocketx.WebSocketFrameAggregator;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A WebSocket on which all that has been sent since the last write shares the next. The JDK's makes
 * a system call for each message, on the sender's thread, which then cannot offer an overload.
 */
final class TextSocket extends SimpleChannelInboundHandler<TextWebSocketFrame> {
  private static final int MAX_MESSAGE_BYTES = 256 << 20;
  private static final int MAX_HANDSHAKE_BYTES = 64 << 10;
  private static final int CONNECT_MILLIS = 10_000;
  private static final EventLoopGroup THREADS =
      new MultiThreadIoEventLoopGroup(
          new DefaultThreadFactory("rpc-client", true), NioIoHandler.newFactory());

  private final URI uri;
  private final Consumer<byte[]> received;
  private final Consumer<String> ended;
  private final Queue<byte[]> unwritten = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isWoken = new AtomicBoolean();
  private final Channel channel = new NioSocketChannel();
  private volatile boolean hasOpened;

  /** Both listeners run on a thread that serves other sockets too, and so must not wait. */
  TextSocket(URI uri, Consumer<byte[]> received, Consumer<String> ended) {
    this.uri = uri;
    this.received = received;
    this.ended = ended;
  }

  /** From this local address, or from any. */
  void connect(@Nullable InetAddress source) {
    var config =
        WebSocketClientProtocolConfig.newBuilder()
            .webSocketUri(uri)
            .generateOriginHeader(false)
            .withUTF8Validator(false)
            .sendCloseFrame(null)
            .maxFramePayloadLength(MAX_MESSAGE_BYTES)
            .handshakeTimeoutMillis(CONNECT_MILLIS)
            .build();
    channel.config().setConnectTimeoutMillis(CONNECT_MILLIS);
    channel
        .pipeline()
        .addLast(new HttpClientCodec())
        .addLast(new HttpObjectAggregator(MAX_HANDSHAKE_BYTES))
        .addLast(new WebSocketClientProtocolHandler(config))
        .addLast(new WebSocketFrameAggregator(MAX_MESSAGE_BYTES))
        .addLast(this);
    THREADS.register(channel);
    channel
        .connect(
            new InetSocketAddress(uri.getHost(), uri.getPort()),
            source == null ? null : new InetSocketAddress(source, 0))
        .addListener(outcome -> {
          if (!outcome.isSuccess()) {
            ended.accept(outcome.cause().toString());
          }
        });
  }

  /** Whether anything can have reached the other end. */
  boolean hasOpened() {
    return hasOpened;
  }

  /** Any thread may call it, also before the socket is open. */
  void send(byte[] text) {
    unwritten.add(text);
    if (hasOpened && isWoken.compareAndSet(false, true)) {
      channel.eventLoop().execute(this::write);
    }
  }

  void close() {
    channel.close();
  }

  private void write() {
    isWoken.set(false);
    for (byte[] text; (text = unwritten.poll()) != null; ) {
      channel.write(new TextWebSocketFrame(Unpooled.wrappedBuffer(text)));
    }
    channel.flush();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event == ClientHandshakeStateEvent.HANDSHAKE_COMPLETE) {
      hasOpened = true;
      write();
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, TextWebSocketFrame frame) {
    received.accept(ByteBufUtil.getBytes(frame.content()));
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    ended.accept("the node closed the connection");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    ended.accept(cause.toString());
    context.close();
  }
}
