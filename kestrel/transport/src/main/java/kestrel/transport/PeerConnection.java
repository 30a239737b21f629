package kestrel.transport;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.util.ArrayDeque;
import java.util.EnumSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import kestrel.engine.api.Event;
import kestrel.protocol.Setback;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.wire.Announce;
import kestrel.protocol.wire.AwaitedAnswers;
import kestrel.protocol.wire.Message;
import kestrel.protocol.wire.Origin;
import kestrel.protocol.wire.PeerId;
import kestrel.protocol.wire.Tag;
import org.jspecify.annotations.Nullable;

/** One peer, after the handshake: what waits to go to it, and what it has sent that waits. */
final class PeerConnection extends SimpleChannelInboundHandler<byte[]> implements Buffers.Holder {
  /** Reading from the socket stops while this much from the peer is still to be handled. */
  private static final long MAX_UNHANDLED_BYTES = 512 << 10;

  /** What a message costs besides its bytes, so that tiny ones cannot pile up either. */
  private static final int MESSAGE_OVERHEAD_BYTES = 512;

  /**
   * A peer's turn: how much of it may be decoded and in the engine's queue at a time. The rest
   * waits here as bytes, so a message waits for at most one turn of each other peer.
   */
  private static final int TURN_MESSAGES = 16;

  private static final int TURN_BYTES = 64 << 10;

  private static final Set<Tag> FAREWELL = EnumSet.of(Tag.HELLO, Tag.STATUS, Tag.PEERS);

  private static final int MAX_INLINE_DECODE_BYTES = 256 << 10;
  private static final long MAX_UNSENT_BYTES = 40 << 20;
  private static final long MAX_BLOCKED_SECONDS = 20;

  /** A queue that has not emptied for this long is more than a burst. */
  private static final long CONGESTED_MILLIS = 500;

  private final PeerId id;
  private final Channel channel;
  private final Consumer<Event> events;
  private final Inflow inflow;
  private final Traffic traffic;
  private final FrameDecoder inbox = new FrameDecoder();
  private final FrameQueue outbox = new FrameQueue();
  private final AwaitedAnswers awaited = new AwaitedAnswers();
  private final Queue<byte[]> undecoded = new ArrayDeque<>();

  /** The lengths of the messages that the engine has handled since the last turn. */
  private final Queue<Integer> handled = new ConcurrentLinkedQueue<>();

  /** Whether anything waits for the engine to make room, so that this thread must be woken. */
  private volatile boolean isWaitingForRoom;

  private long unhandledBytes;
  private long turnBytes;

  /** It grows from one, so that coming back on a new connection does not buy a whole turn. */
  private int turnMessages = 1;

  private int messagesInTurn;
  private @Nullable Future<?> pauseTimer;
  private boolean hasGreeted;
  private boolean isGarbled;
  private boolean isPumpDue;
  private boolean isCongested;
  private @Nullable Future<?> congestionTimer;
  private @Nullable Future<?> blockedTimer;

  /** Null while it is open. The worker reads it too. */
  private volatile @Nullable String closeReason;

  PeerConnection(
      PeerId id, Channel channel, Inflow inflow, Consumer<Event> events, Traffic traffic) {
    this.id = id;
    this.channel = channel;
    this.inflow = inflow;
    this.events = events;
    this.traffic = traffic;
    channel.pipeline().addLast(inbox, this);
  }

  @Override
  public Origin origin() {
    return inflow.origin();
  }

  void moveTo(Share share) {
    inflow.share().buffers.forget(this);
    inflow.moveTo(share);
    countBuffers();
  }

  /** What is half received, received but not handled, or unsent. */
  private void countBuffers() {
    if (closeReason == null) {
      inflow.share().buffers.count(this, inbox.bytes() + unhandledBytes + outbox.bytes());
    }
  }

  void send(Message message, Runnable whenGone) {
    if (closeReason != null) {
      whenGone.run();
      return;
    }
    awaited.sent(message);
    byte[] bytes = message.encode();
    traffic.countSent(message.tag(), bytes.length);
    outbox.add(message, bytes, whenGone);
    if (outbox.bytes() > MAX_UNSENT_BYTES) {
      close("it does not read what it is sent");
    } else if (message instanceof Announce) {
      // Or the first peer would wait until every other's entries had been encoded.
      pump();
    } else if (!isPumpDue) {
      // Behind the sends that are already queued, so that they share a TLS record and a packet.
      isPumpDue = true;
      channel.eventLoop().execute(this::pump);
    }
    countBuffers();
  }

  void sendUnframed(byte[] bytes) {
    channel.writeAndFlush(Unpooled.wrappedBuffer(bytes));
  }

  /**
   * From any thread. Says whether {@link #takeTurn} must follow; mostly the next arrival will do.
   */
  boolean noteHandled(int bytes) {
    handled.add(bytes);
    return isWaitingForRoom;
  }

  void pause(long millis) {
    if (pauseTimer != null) {
      pauseTimer.cancel(false);
    }
    pauseTimer = channel.eventLoop().schedule(this::resume, millis, TimeUnit.MILLISECONDS);
  }

  @Override
  public void close(String reason) {
    if (closeReason == null) {
      closeReason = reason;
      inflow.share().buffers.forget(this);
      outbox.discard();
      undecoded.clear();
      channel.close();
    }
  }

  private void pump() {
    isPumpDue = false;
    while (!outbox.isEmpty() && channel.isWritable()) {
      channel.write(outbox.nextFrame(channel.alloc()));
    }
    channel.flush();
    watchForCongestion();
    countBuffers();
  }

  private void watchForCongestion() {
    if (outbox.isEmpty() && congestionTimer != null) {
      congestionTimer.cancel(false);
      congestionTimer = null;
      setCongested(false);
    } else if (!outbox.isEmpty() && congestionTimer == null) {
      congestionTimer =
          channel
              .eventLoop()
              .schedule(() -> setCongested(true), CONGESTED_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private void setCongested(boolean isSo) {
    if (isSo != isCongested && closeReason == null) {
      isCongested = isSo;
      events.accept(new Event.Congested(id, isSo));
    }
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
    undecoded.add(bytes);
    takeTurn();
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    countBuffers();
  }

  private void resume() {
    pauseTimer = null;
    takeTurn();
  }

  void takeTurn() {
    // Set first, or a message that is handled just after the count would wake nobody.
    isWaitingForRoom = true;
    for (Integer bytes; (bytes = handled.poll()) != null; ) {
      unhandledBytes -= bytes + MESSAGE_OVERHEAD_BYTES;
      turnBytes -= bytes;
      messagesInTurn--;
      turnMessages = Math.min(TURN_MESSAGES, turnMessages + 1);
    }
    try {
      while (!undecoded.isEmpty()
          && pauseTimer == null
          && messagesInTurn < turnMessages
          && turnBytes < TURN_BYTES) {
        startDecoding(undecoded.remove());
      }
    } catch (DecodeException e) {
      channel.pipeline().fireExceptionCaught(e);
    }
    boolean mayRead = unhandledBytes < MAX_UNHANDLED_BYTES;
    isWaitingForRoom = !mayRead || !undecoded.isEmpty();
    inflow.setWanted(mayRead);
    countBuffers();
  }

  private void startDecoding(byte[] arrived) {
    if (!hasGreeted && Tag.of(arrived[0]) != Tag.HELLO) {
      throw new DecodeException("it did not begin with a Hello");
    }
    hasGreeted = true;
    int length = arrived.length;
    messagesInTurn++;
    turnBytes += length;
    byte[] bytes = awaited.screen(arrived);
    if (bytes.length <= MAX_INLINE_DECODE_BYTES) {
      deliver(bytes, length);
    } else {
      inflow.share().work(channel, origin(), () -> deliverFromWorker(bytes));
    }
  }

  private void deliver(byte[] bytes, int arrivedLength) {
    Message message = Message.decode(bytes);
    traffic.countReceived(message.tag(), arrivedLength);
    events.accept(new Event.Received(id, message, arrivedLength));
  }

  private void deliverFromWorker(byte[] bytes) {
    try {
      if (closeReason == null) {
        deliver(bytes, bytes.length);
      }
    } catch (RuntimeException e) {
      channel.pipeline().fireExceptionCaught(e);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
    Setback.PEER_CONNECTION.note(error);
    isGarbled |= error instanceof DecodeException || error.getCause() instanceof DecodeException;
    close(Transport.describe(error));
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    // A node with no room may close straight after its Hello, Status and Peers (N5).
    undecoded.removeIf(bytes -> !FAREWELL.contains(Tag.of(bytes[0])));
    turnMessages = FAREWELL.size();
    takeTurn();
    close("it closed the connection");
    events.accept(new Event.Disconnected(id, requireNonNull(closeReason), isGarbled));
  }
}
