package kestrel.rpc.json;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/**
 * Feeds a socket no faster than its client reads, a slice at a time. Netty would copy each whole
 * answer at once, which undoes the sharing, and write it while the thread's other clients wait.
 */
final class Outflow extends ChannelDuplexHandler {
  private static final int SLICE_BYTES = Encoded.LARGE_BYTES;
  private static final int TURN_BYTES = 4 * SLICE_BYTES;

  /** About what a waiting message costs beyond its bytes. */
  private static final int OVERHEAD_BYTES = 96;

  private record Waiting(ByteBuf bytes, ChannelPromise promise, int cost) {}

  private final Queue<Waiting> queue = new ArrayDeque<>();
  private final Executor turns;
  private final Runnable advanced;
  private boolean hasTurn;

  /** Only the I/O thread writes it. */
  private volatile long queuedBytes;

  /**
   * @param turns runs tasks on this channel's thread, taking turns with its other work
   */
  Outflow(Executor turns, Runnable advanced) {
    this.turns = turns;
    this.advanced = advanced;
  }

  /** A message counts in full until its last slice has gone. */
  long queuedBytes() {
    return queuedBytes;
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    ByteBuf bytes = (ByteBuf) message;
    boolean mayPass = queue.isEmpty() && bytes.readableBytes() <= SLICE_BYTES;
    if (!context.channel().isActive() || (mayPass && hasRoom(context))) {
      context.write(bytes, promise);
      return;
    }
    Waiting waiting = new Waiting(bytes, promise, bytes.readableBytes() + OVERHEAD_BYTES);
    queue.add(waiting);
    count(waiting.cost);
    askForTurn(context);
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    askForTurn(context);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    ClosedChannelException closed = new ClosedChannelException();
    for (Waiting waiting; (waiting = queue.poll()) != null; ) {
      waiting.bytes.release();
      waiting.promise.tryFailure(closed);
    }
  }

  private void askForTurn(ChannelHandlerContext context) {
    if (!hasTurn && !queue.isEmpty() && context.channel().isWritable()) {
      hasTurn = true;
      turns.execute(() -> takeTurn(context));
    }
  }

  private void takeTurn(ChannelHandlerContext context) {
    for (int sent = 0; sent < TURN_BYTES && hasRoom(context) && !queue.isEmpty(); ) {
      Waiting first = queue.element();
      sent += Math.min(first.cost, SLICE_BYTES);
      if (first.bytes.readableBytes() > SLICE_BYTES) {
        context.write(first.bytes.readRetainedSlice(SLICE_BYTES));
      } else {
        queue.remove();
        count(-first.cost);
        context.write(first.bytes, first.promise);
      }
    }
    context.flush();
    hasTurn = false;
    askForTurn(context);
    advanced.run();
  }

  private static boolean hasRoom(ChannelHandlerContext context) {
    if (!context.channel().isWritable()) {
      context.flush();
    }
    return context.channel().isWritable();
  }

  private void count(long bytes) {
    long sum = queuedBytes + bytes;
    queuedBytes = sum;
  }
}
