package kestrel.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.wire.Lane;
import kestrel.protocol.wire.Tag;

/** Joins frames into the bytes of whole messages, and refuses what breaks N2. */
final class FrameDecoder extends ByteToMessageDecoder {
  private final Map<Lane, ByteArrayOutputStream> partial = new EnumMap<>(Lane.class);

  /** How much of unfinished messages is held. */
  long bytes() {
    long bytes = 0;
    for (ByteArrayOutputStream message : partial.values()) {
      bytes += message.size();
    }
    return bytes;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out)
      throws IOException {
    if (in.readableBytes() < FrameQueue.HEADER_BYTES) {
      return;
    }
    int flags = in.getUnsignedByte(in.readerIndex());
    int length = in.getUnsignedShortLE(in.readerIndex() + 1);
    if (flags > (FrameQueue.LANE_FLAG | FrameQueue.END_FLAG) || length == 0) {
      throw new DecodeException("a frame has flags " + flags + " and length " + length);
    }
    if (in.readableBytes() < FrameQueue.HEADER_BYTES + length) {
      return;
    }
    in.skipBytes(FrameQueue.HEADER_BYTES);
    Lane lane = (flags & FrameQueue.LANE_FLAG) == 0 ? Lane.URGENT : Lane.BULK;
    ByteArrayOutputStream message =
        partial.computeIfAbsent(lane, _ -> new ByteArrayOutputStream(length));
    if (message.size() == 0 && !Tag.of(in.getUnsignedByte(in.readerIndex())).mayTravelIn(lane)) {
      throw new DecodeException("a message is in the wrong lane");
    }
    if (message.size() + length > lane.maxMessageBytes()) {
      throw new DecodeException("a message is too large for its lane");
    }
    in.readBytes(message, length);
    if ((flags & FrameQueue.END_FLAG) != 0) {
      partial.remove(lane);
      out.add(message.toByteArray());
    }
  }
}
