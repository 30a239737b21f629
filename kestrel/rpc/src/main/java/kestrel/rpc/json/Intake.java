package kestrel.rpc.json;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import kestrel.protocol.FairWorkers;

/**
 * Hands what a socket has brought to the decoders a slice at a time, in its address's turns (R4).
 * Pings, fragments and chunks never reach a worker, and can keep an I/O thread busy for seconds.
 */
final class Intake extends ChannelDuplexHandler {
  static final int SLICE_BYTES = 4096;

  private final Queue<ByteBuf> held = new ArrayDeque<>();
  private final Consumer<FairWorkers.Work> turns;
  private boolean hasTurn;
  private boolean isEndHeld;

  /**
   * @param turns runs work on this channel's thread, taking turns with other addresses
   */
  Intake(Consumer<FairWorkers.Work> turns) {
    this.turns = turns;
  }

  /** Reading stops when something comes, and may be started again once this is true. */
  boolean isEmpty() {
    return held.isEmpty();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    held.add((ByteBuf) message);
    context.channel().config().setAutoRead(false);
    if (!hasTurn) {
      hasTurn = true;
      turns.accept(() -> takeTurn(context));
    }
  }

  /** The decoders hear of it when they have had all that was read. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {}

  /** A decoder that is short of bytes asks for more, even while reading has been stopped. */
  @Override
  public void read(ChannelHandlerContext context) {
    if (context.channel().config().isAutoRead()) {
      context.read();
    }
  }

  /** The end of the input must not overtake what came before it. */
  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent && hasTurn) {
      isEndHeld = true;
    } else {
      context.fireUserEventTriggered(event);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    held.forEach(ByteBuf::release);
    held.clear();
    context.fireChannelInactive();
  }

  private boolean takeTurn(ChannelHandlerContext context) {
    if (held.peek() instanceof ByteBuf first) {
      boolean isLong = first.readableBytes() > SLICE_BYTES;
      context.fireChannelRead(isLong ? first.readRetainedSlice(SLICE_BYTES) : held.remove());
    }
    hasTurn = !held.isEmpty();
    if (hasTurn) {
      return true;
    }
    context.fireChannelReadComplete();
    if (isEndHeld) {
      isEndHeld = false;
      context.fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
    }
    return false;
  }
}
