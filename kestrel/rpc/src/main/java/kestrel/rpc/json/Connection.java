package kestrel.rpc.json;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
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
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CorruptedWebSocketFrameException;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketServerProtocolHandler;
import io.netty.util.NetUtil;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import kestrel.protocol.FairWorkers;
import kestrel.protocol.Setback;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries one client's HTTP requests or WebSocket frames to the workers, and the answers back. */
final class Connection extends SimpleChannelInboundHandler<Object> implements Places.Client {
  private static final Logger log = LoggerFactory.getLogger(Connection.class);

  /** While a client has this much unread, its requests wait. */
  private static final int CONGESTED_BYTES = 256 << 10;

  /** A request that takes longer to arrive no longer keeps its connection's place. */
  private static final long ARRIVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  /**
   * A reply on its way to the I/O thread.
   *
   * @param response null on a WebSocket
   */
  private record Letter(
      Outgoing reply, @Nullable FullHttpResponse response, boolean isAnswer, boolean isLast) {}

  /** Whose requests the connection carries, which behind a proxy can change with each. */
  private record Caller(
      InetAddress address, String name, Session overHttp, Session overWebSocket) {}

  private final Channel channel;
  private final Service service;
  private final SharedResources resources;
  private final Places places;
  private final HttpTurns httpTurns = new HttpTurns();
  private final RequestQueue requests;
  private final Intake intake;
  private final Outflow outflow;
  private final FrameBundle bundle;
  private final Queue<Letter> letters = new ConcurrentLinkedQueue<>();
  private final AtomicLong letterBytes = new AtomicLong();
  private final AtomicBoolean isWoken = new AtomicBoolean();
  private final AtomicInteger unwrittenAnswers = new AtomicInteger();
  private volatile boolean isArriving;
  private volatile Caller caller;
  private volatile long activeAtNanos = System.nanoTime();

  // The rest is the I/O thread's.
  /** What has come in since the last whole request. */
  private long arrivingBytes;

  /** The large answers that are being written, and the part of them that is shared. */
  private long largeBytes;

  private long sharedBytes;
  private long toldToBacklog;

  /** By the read that is being decoded. */
  private int requestsRead;

  private int bytesRead;
  private boolean isResting;

  Connection(
      Channel channel,
      SharedResources resources,
      Places places,
      BiConsumer<String, FairWorkers.Work> readTurns,
      Executor writeTurns) {
    this.channel = channel;
    this.resources = resources;
    this.places = places;
    this.service = resources.service();
    this.caller = callerAt(clientOf(List.of()));
    this.requests =
        new RequestQueue(channel, () -> caller.name, resources, this::isCongested, this::wake);
    this.intake = new Intake(work -> readTurns.accept(caller.name, work));
    this.outflow = new Outflow(writeTurns, this::settle);
    this.bundle = new FrameBundle(channel, unwrittenAnswers);
  }

  private Caller callerAt(InetAddress address) {
    String name = address.getHostAddress();
    return new Caller(
        address,
        name,
        new Session(service, name, null, channel::close, resources.subscriptions()),
        new Session(service, name, this::sendNotice, channel::close, resources.subscriptions()));
  }

  /**
   * An HTTP request's headers have come. Takes a trusted proxy's word for who makes it, and says if
   * that one has a place.
   */
  boolean begin(List<String> forwardedFor) {
    activeAtNanos = System.nanoTime();
    isArriving = true;
    return passTo(forwardedFor);
  }

  private boolean passTo(List<String> forwardedFor) {
    InetAddress address = clientOf(forwardedFor);
    if (address.equals(caller.address)) {
      return true;
    }
    places.release(this);
    caller = callerAt(address);
    return channel.isOpen() && places.take(this);
  }

  private InetAddress clientOf(List<String> forwardedFor) {
    InetAddress remote = ((InetSocketAddress) channel.remoteAddress()).getAddress();
    InetAddress client = service.proxies().clientOf(remote, forwardedFor);
    return service.proxies().has(client) ? client : machineOf(client);
  }

  @Override
  public InetAddress address() {
    return caller.address;
  }

  @Override
  public boolean isIdle() {
    // In the order that a call goes through them, so that none is missed on its way.
    return (!isArriving || System.nanoTime() - activeAtNanos > ARRIVAL_NANOS)
        && requests.size() == 0
        && unwrittenAnswers.get() == 0
        && outflow.queuedBytes() == 0
        && !caller.overWebSocket.hasSubscriptions();
  }

  @Override
  public long activeAtNanos() {
    return activeAtNanos;
  }

  @Override
  public void close() {
    channel.close();
  }

  Intake intake() {
    return intake;
  }

  HttpTurns httpTurns() {
    return httpTurns;
  }

  Outflow outflow() {
    return outflow;
  }

  /** Goes before the decoders, since a request takes memory long before it is whole. */
  ChannelHandler meter() {
    return new ChannelInboundHandlerAdapter() {
      @Override
      public void channelRead(ChannelHandlerContext context, Object message) {
        arrivingBytes += ((ByteBuf) message).readableBytes();
        bytesRead += ((ByteBuf) message).readableBytes();
        context.fireChannelRead(message);
        if (intake.isEmpty()) {
          endRead();
        }
        settle();
      }
    };
  }

  private void endRead() {
    requests.pace.noteRead(bytesRead, System.nanoTime());
    if (!isResting && requests.pace.shouldRestAfter(bytesRead, System.nanoTime())) {
      isResting = true;
      Runnable readOn =
          () -> {
            isResting = false;
            settle();
          };
      channel.eventLoop().schedule(readOn, ReadPace.REST_MILLIS, TimeUnit.MILLISECONDS);
    }
    requestsRead = 0;
    bytesRead = 0;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, Object message) {
    arrivingBytes = 0;
    requestsRead++;
    activeAtNanos = System.nanoTime();
    if (message instanceof WebSocketFrame frame) {
      byte[] text = ByteBufUtil.getBytes(frame.content());
      if (frame instanceof TextWebSocketFrame && !RequestText.isUtf8(text)) {
        context
            .writeAndFlush(new CloseWebSocketFrame(WebSocketCloseStatus.INVALID_PAYLOAD_DATA))
            .addListener(ChannelFutureListener.CLOSE);
      } else {
        dispatch(caller.overWebSocket, text, answer -> sendFrame(answer, true));
      }
    } else if (message instanceof FullHttpRequest request) {
      boolean wellFormed = request.decoderResult().isSuccess();
      boolean keepAlive = wellFormed && HttpUtil.isKeepAlive(request);
      if (wellFormed && request.method().equals(HttpMethod.POST)) {
        byte[] body = ByteBufUtil.getBytes(request.content());
        dispatch(
            caller.overHttp, body, answer -> respond(HttpResponseStatus.OK, answer, keepAlive));
      } else if (wellFormed && request.method().equals(HttpMethod.OPTIONS)) {
        respond(HttpResponseStatus.OK, Outgoing.NONE, keepAlive);
      } else if (!wellFormed) {
        boolean isTooLong = request.decoderResult().cause() instanceof TooLongHttpHeaderException;
        respond(
            isTooLong
                ? HttpResponseStatus.REQUEST_HEADER_FIELDS_TOO_LARGE
                : HttpResponseStatus.BAD_REQUEST,
            Outgoing.NONE,
            false);
      } else {
        String hint = "{\"error\":\"send JSON-RPC by POST or over a WebSocket\"}";
        respond(
            HttpResponseStatus.METHOD_NOT_ALLOWED,
            Outgoing.of(hint.getBytes(StandardCharsets.UTF_8)),
            false);
      }
    }
    isArriving = false;
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof WebSocketServerProtocolHandler.HandshakeComplete) {
      isArriving = false;
    } else if (event instanceof ChannelInputShutdownEvent) {
      // Only a WebSocket's gets past HttpTurns.
      channel.close();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    requests.discard();
    resources
        .workers()
        .add(
            caller.name,
            () -> {
              caller.overWebSocket.close();
              caller.overHttp.close();
              return false;
            });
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

  /** One machine is taken to have a whole IPv6 /64 (R4). */
  static InetAddress machineOf(InetAddress ip) {
    if (ip instanceof Inet4Address || ip.isLoopbackAddress()) {
      return ip;
    }
    byte[] bytes = ip.getAddress();
    Arrays.fill(bytes, bytes.length / 2, bytes.length, (byte) 0);
    return NetUtil.createInetAddressFromIpAddressString(NetUtil.bytesToIpAddress(bytes));
  }

  private void dispatch(Session session, byte[] message, Consumer<Outgoing> send) {
    requests.add(new RequestQueue.Request(session, message, send, System.nanoTime(), false, null));
  }

  /** A notice cannot wait for room among the shared, so without that it counts as this client's. */
  private void sendNotice(Outgoing notice) {
    boolean lacksRoom =
        notice.shared() instanceof Encoded shared
            && !resources.sharedAnswers().tryHold(channel, caller.name, shared);
    sendFrame(lacksRoom ? notice.copied() : notice, false);
  }

  private void sendFrame(Outgoing message, boolean isAnswer) {
    if (message.length() > 0) {
      post(new Letter(message, null, isAnswer, false));
    }
  }

  private void respond(HttpResponseStatus status, Outgoing body, boolean keepAlive) {
    FullHttpResponse response =
        new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, body.wrap());
    response.headers().set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON);
    // A page that may not read this never got past the gate.
    response.headers().set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN, "*");
    response.headers().set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_HEADERS, "content-type");
    HttpUtil.setContentLength(response, body.length());
    HttpUtil.setKeepAlive(response, keepAlive);
    post(new Letter(body, response, true, !keepAlive));
  }

  private void post(Letter letter) {
    if (channel.isActive()) {
      unwrittenAnswers.addAndGet(letter.isAnswer ? 1 : 0);
      letterBytes.addAndGet(letter.reply.length());
      letters.add(letter);
      wake();
    }
  }

  private boolean isCongested() {
    return letterBytes.get() + outflow.queuedBytes() > CONGESTED_BYTES;
  }

  /** Whatever is posted before the I/O thread comes to it shares one write to the socket. */
  private void wake() {
    if (!isWoken.get() && isWoken.compareAndSet(false, true)) {
      try {
        channel.eventLoop().execute(this::deliver);
      } catch (RejectedExecutionException stopped) {
        log.debug("The RPC server has stopped", stopped);
      }
    }
  }

  private void deliver() {
    isWoken.set(false);
    for (Letter letter; (letter = letters.poll()) != null; ) {
      if (letter.response == null && letter.reply.length() <= FrameBundle.MAX_MESSAGE_BYTES) {
        bundle.add(letter.reply.toBytes(), letter.isAnswer);
      } else {
        bundle.write();
        write(letter);
      }
      letterBytes.addAndGet(-letter.reply.length());
    }
    bundle.write();
    channel.flush();
    settle();
  }

  private void write(Letter letter) {
    ChannelFuture written =
        channel.write(
            letter.response == null
                ? new TextWebSocketFrame(letter.reply.wrap())
                : letter.response);
    if (letter.isLast) {
      written.addListener(ChannelFutureListener.CLOSE);
    }
    if (letter.isAnswer) {
      written.addListener(_ -> answered(letter));
    }
    if (letter.reply.isLarge()) {
      countLarge(letter, 1);
      written.addListener(_ -> {
        countLarge(letter, -1);
        if (letter.reply.shared() instanceof Encoded shared) {
          resources.sharedAnswers().release(channel, shared);
        }
      });
    }
  }

  /** A proxy's connection is its own again, so that no client's limit closes it under another. */
  private void answered(Letter answer) {
    if (answer.response != null && !passTo(List.of())) {
      channel.close();
    }
    unwrittenAnswers.decrementAndGet();
  }

  private void countLarge(Letter letter, long sign) {
    Outgoing reply = letter.reply;
    largeBytes += letter.isAnswer ? sign * reply.length() : 0;
    sharedBytes += sign * (reply.length() - reply.own().length);
  }

  /** Acts on whatever has changed in what the client has asked, and has yet to read. */
  private void settle() {
    // Answers wait for the client. Notifications, and Netty's replies to pings, cannot.
    if (channel.isActive() && outflow.queuedBytes() - largeBytes > service.limits().unreadBytes()) {
      log.info("Dropping the RPC client {}, which is not reading", channel.remoteAddress());
      service.count(Refusal.BACKLOG);
      channel.close();
    }
    long held = arrivingBytes + requests.bytes() + Math.max(0, outflow.queuedBytes() - sharedBytes);
    long change = held - toldToBacklog;
    if (change != 0) {
      toldToBacklog = held;
      resources.backlog().add(channel, caller.name, change);
    }
    boolean hasRoom = requests.inTheWay() < RequestQueue.MAX_IN_THE_WAY && !httpTurns.isFull();
    channel.config().setAutoRead(hasRoom && intake.isEmpty() && !isResting);
    // A turn that began after each slice of a read would find no group.
    if (requestsRead == 0 || requestsRead >= Exchange.MAX_GROUP) {
      requestsRead = 0;
      requests.startTurns();
    }
  }
}
