package kestrel.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import kestrel.protocol.wire.HaveTransactions;
import kestrel.protocol.wire.Lane;
import kestrel.protocol.wire.Message;
import kestrel.protocol.wire.Transactions;

/**
 * A connection's unsent messages, handed out frame by frame, the urgent lane first (N2). In the
 * other lane, blocks and answers go ahead of transaction gossip that has not begun.
 */
final class FrameQueue {
  static final int HEADER_BYTES = 3;
  static final int LANE_FLAG = 1;
  static final int END_FLAG = 2;

  /** One TLS record, and so the most that an urgent message waits for here. */
  private static final int FRAME_BYTES = 16_384 - HEADER_BYTES;

  private static final class Unsent {
    final byte[] bytes;
    final Runnable whenGone;
    int offset;

    Unsent(byte[] bytes, Runnable whenGone) {
      this.bytes = bytes;
      this.whenGone = whenGone;
    }
  }

  private final Queue<Unsent> urgent = new ArrayDeque<>();
  private final Queue<Unsent> bulk = new ArrayDeque<>();
  private final Queue<Unsent> gossip = new ArrayDeque<>();
  private long bytes;

  void add(Message message, byte[] encoded, Runnable whenGone) {
    boolean isGossip = message instanceof HaveTransactions || message instanceof Transactions;
    (message.lane() == Lane.URGENT ? urgent : isGossip ? gossip : bulk)
        .add(new Unsent(encoded, whenGone));
    bytes += encoded.length;
  }

  boolean isEmpty() {
    return urgent.isEmpty() && bulk.isEmpty() && gossip.isEmpty();
  }

  long bytes() {
    return bytes;
  }

  ByteBuf nextFrame(ByteBufAllocator allocator) {
    boolean isBulk = urgent.isEmpty();
    if (isBulk && bulk.isEmpty()) {
      bulk.add(gossip.remove());
    }
    Queue<Unsent> lane = isBulk ? bulk : urgent;
    Unsent message = lane.element();
    int length = Math.min(FRAME_BYTES, message.bytes.length - message.offset);
    boolean ends = message.offset + length == message.bytes.length;
    ByteBuf frame = allocator.buffer(HEADER_BYTES + length);
    frame.writeByte((isBulk ? LANE_FLAG : 0) | (ends ? END_FLAG : 0)).writeShortLE(length);
    frame.writeBytes(message.bytes, message.offset, length);
    message.offset += length;
    if (ends) {
      bytes -= message.bytes.length;
      lane.remove().whenGone.run();
    }
    return frame;
  }

  void discard() {
    for (Queue<Unsent> lane : List.of(urgent, bulk, gossip)) {
      while (!lane.isEmpty()) {
        lane.remove().whenGone.run();
      }
    }
    bytes = 0;
  }
}
