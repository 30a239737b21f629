package kestrel.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import kestrel.protocol.wire.Lane;

/** A connection's unsent messages, handed out frame by frame, the urgent lane first (N2). */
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
  private long bytes;

  void add(Lane lane, byte[] message, Runnable whenGone) {
    (lane == Lane.URGENT ? urgent : bulk).add(new Unsent(message, whenGone));
    bytes += message.length;
  }

  boolean isEmpty() {
    return urgent.isEmpty() && bulk.isEmpty();
  }

  long bytes() {
    return bytes;
  }

  ByteBuf nextFrame(ByteBufAllocator allocator) {
    boolean isBulk = urgent.isEmpty();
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
    for (Queue<Unsent> lane : List.of(urgent, bulk)) {
      while (!lane.isEmpty()) {
        lane.remove().whenGone.run();
      }
    }
    bytes = 0;
  }
}
