package kestrel.rpc.json;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.websocketx.WebSocketFrameAggregator;
import io.netty.handler.codec.http.websocketx.WebSocketServerProtocolConfig;
import io.netty.handler.codec.http.websocketx.WebSocketServerProtocolHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import kestrel.protocol.wire.Address;

/** Listens on one port for both WebSocket and HTTP clients. */
public final class RpcServer implements AutoCloseable {
  private final EventLoopGroup loop =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("rpc-io", true), NioIoHandler.newFactory());
  private final Service service;
  private final Places places;
  private final Semaphore subscriptions;
  private final Backlog backlog;
  private final Channel listener;

  public RpcServer(Address address, Service service, Executor workers) throws IOException {
    this.service = service;
    places = new Places(service);
    subscriptions = new Semaphore(service.limits().subscriptions());
    backlog = new Backlog(service);
    int unreadBytes = service.limits().unreadBytes();
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loop)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childOption(
                ChannelOption.WRITE_BUFFER_WATER_MARK,
                new WriteBufferWaterMark(unreadBytes / 2, unreadBytes))
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    accept(channel, workers);
                  }
                })
            .bind(address.host(), address.port())
            .awaitUninterruptibly();
    listener = bound.channel();
    if (!bound.isSuccess()) {
      close();
      throw new IOException(
          "cannot serve RPC on " + address + ": " + bound.cause().getMessage(), bound.cause());
    }
  }

  public int port() {
    return ((InetSocketAddress) listener.localAddress()).getPort();
  }

  @Override
  public void close() {
    // A connection accepted while the loop stops would be logged with a stack trace.
    listener.close().awaitUninterruptibly();
    loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private void accept(Channel channel, Executor workers) {
    Connection connection = new Connection(channel, service, workers, backlog, subscriptions);
    if (!places.take(connection)) {
      channel.close();
      return;
    }
    channel.closeFuture().addListener(_ -> places.release(connection));
    backlog.open(channel);
    channel
        .pipeline()
        .addLast(connection.meter())
        .addLast(new HttpServerCodec())
        .addLast(connection.gate())
        .addLast(new Aggregator())
        .addLast(new Upgrade())
        .addLast(connection);
  }

  private final class Aggregator extends HttpObjectAggregator {
    Aggregator() {
      super(service.limits().requestBytes());
    }

    @Override
    protected void handleOversizedMessage(ChannelHandlerContext context, HttpMessage request)
        throws Exception {
      service.count(Refusal.REQUEST_SIZE);
      super.handleOversizedMessage(context, request);
    }
  }

  /** Turns the connection into a WebSocket if a request asks for that, whatever its path. */
  private final class Upgrade extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      if (message instanceof HttpRequest request
          && request.headers().containsValue(HttpHeaderNames.UPGRADE, "websocket", true)) {
        int requestBytes = service.limits().requestBytes();
        var config =
            WebSocketServerProtocolConfig.newBuilder()
                .websocketPath(request.uri())
                .maxFramePayloadLength(requestBytes)
                // A farewell would wait behind the unread answers, and keep them all in memory.
                .sendCloseFrame(null)
                .build();
        context
            .pipeline()
            .addAfter(context.name(), null, new WebSocketFrameAggregator(requestBytes))
            .addAfter(context.name(), null, new WebSocketServerProtocolHandler(config));
      }
      context.fireChannelRead(message);
    }
  }
}
