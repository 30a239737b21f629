package kestrel.rpc.json;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.websocketx.WebSocketFrameAggregator;
import io.netty.handler.codec.http.websocketx.WebSocketServerProtocolConfig;
import io.netty.handler.codec.http.websocketx.WebSocketServerProtocolHandler;
import io.netty.util.AttributeKey;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import kestrel.protocol.FairWorkers;
import kestrel.protocol.VitalThreads;
import kestrel.protocol.wire.Address;

/** Listens on one port for both WebSocket and HTTP clients. */
public final class RpcServer implements AutoCloseable {
  private static final int MAX_IO_THREADS = 4;
  private static final int CLOSE_SECONDS = 10;
  private static final AttributeKey<Connection> CONNECTION = AttributeKey.valueOf("connection");

  private final VitalThreads threads = new VitalThreads(new DefaultThreadFactory("rpc-io", true));
  private final EventLoopGroup loop;
  private final Service service;
  private final Places places;
  private final SharedResources resources;
  private final Map<EventLoop, Executor> writeTurns = new ConcurrentHashMap<>();
  private final Map<EventLoop, FairWorkers> readTurns = new ConcurrentHashMap<>();
  private final Channel listener;

  /** Half of the cores go to sockets, and large answers get as many of the workers. */
  public RpcServer(Address address, Service service, Executor workers, int cores)
      throws IOException {
    int half = Math.clamp(cores / 2, 1, MAX_IO_THREADS);
    this.service = service;
    loop = new MultiThreadIoEventLoopGroup(half, threads, NioIoHandler.newFactory());
    places = new Places(service);
    resources = new SharedResources(service, workers, half);
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loop)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
            .childOption(
                ChannelOption.RECVBUF_ALLOCATOR, new FixedRecvByteBufAllocator(ReadPace.READ_BYTES))
            .handler(new Admission())
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    accept(channel);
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
    listener.close().awaitUninterruptibly(CLOSE_SECONDS, TimeUnit.SECONDS);
    threads.release();
    loop.shutdownGracefully(0, 1, TimeUnit.SECONDS)
        .awaitUninterruptibly(CLOSE_SECONDS, TimeUnit.SECONDS);
  }

  /** A scheduled task, unlike a plain one, runs only after the loop has looked at its sockets. */
  private static Executor oneTaskEachRound(EventLoop loop) {
    return new NarrowExecutor(task -> loop.schedule(task, 0, TimeUnit.NANOSECONDS), 1);
  }

  private FairWorkers readTurnsOf(EventLoop thread) {
    return readTurns.computeIfAbsent(
        thread, _ -> new FairWorkers(oneTaskEachRound(thread), System::nanoTime));
  }

  /** Gives out places on the listener's thread, and so in the order in which clients came. */
  private final class Admission extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      Channel channel = (Channel) message;
      Connection connection =
          new Connection(
              channel,
              resources,
              places,
              (address, work) -> readTurnsOf(channel.eventLoop()).add(address, work),
              task ->
                  writeTurns
                      .computeIfAbsent(channel.eventLoop(), RpcServer::oneTaskEachRound)
                      .execute(task));
      if (places.take(connection)) {
        channel.attr(CONNECTION).set(connection);
        context.fireChannelRead(channel);
      } else {
        // It has no thread yet to close it in the usual way.
        channel.unsafe().closeForcibly();
      }
    }
  }

  private void accept(Channel channel) {
    Connection connection = channel.attr(CONNECTION).get();
    service.meter().connectionsChanged(1);
    channel
        .closeFuture()
        .addListener(_ -> {
          places.release(connection);
          service.meter().connectionsChanged(-1);
        });
    resources.backlog().open(channel);
    resources.sharedAnswers().open(channel);
    channel
        .pipeline()
        .addLast(connection.outflow())
        .addLast(connection.intake())
        .addLast(connection.meter())
        .addLast(connection.httpTurns(), connection.httpTurns().encoder())
        .addLast(new Gate(service, connection::begin))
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
                // Connection does that, in a tenth of the time.
                .withUTF8Validator(false)
                // A farewell would wait behind the unread answers, and keep them all in memory.
                .sendCloseFrame(null)
                .build();
        context
            .pipeline()
            .addAfter(context.name(), null, new KeepAlive())
            .addAfter(context.name(), null, new WebSocketFrameAggregator(requestBytes))
            .addAfter(context.name(), null, new WebSocketServerProtocolHandler(config));
      }
      context.fireChannelRead(message);
    }
  }
}
