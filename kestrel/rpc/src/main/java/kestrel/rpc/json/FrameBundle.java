package kestrel.rpc.json;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Writes small WebSocket messages into one buffer. A payment is answered with four, and each alone
 * would cost more on its way through Netty than it took to make. For the I/O thread.
 */
final class FrameBundle {
  static final int MAX_MESSAGE_BYTES = 4 << 10;

  private static final int FULL_BYTES = 32 << 10;

  // RFC 6455, section 5.2. A server masks nothing.
  private static final int WHOLE_TEXT = 0x81;
  private static final int LENGTH_FOLLOWS = 126;

  private final Channel channel;
  private final AtomicInteger unwrittenAnswers;
  private @Nullable ByteBuf frames;
  private int answers;

  FrameBundle(Channel channel, AtomicInteger unwrittenAnswers) {
    this.channel = channel;
    this.unwrittenAnswers = unwrittenAnswers;
  }

  void add(byte[] text, boolean isAnswer) {
    if (frames == null) {
      frames = channel.alloc().ioBuffer(2 * text.length);
    }
    frames.writeByte(WHOLE_TEXT);
    if (text.length < LENGTH_FOLLOWS) {
      frames.writeByte(text.length);
    } else {
      frames.writeByte(LENGTH_FOLLOWS).writeShort(text.length);
    }
    frames.writeBytes(text);
    answers += isAnswer ? 1 : 0;
    if (frames.readableBytes() >= FULL_BYTES) {
      write();
    }
  }

  /** Call before anything else is written, and before a flush. */
  void write() {
    if (frames instanceof ByteBuf full) {
      int count = answers;
      frames = null;
      answers = 0;
      channel.write(full).addListener(_ -> unwrittenAnswers.addAndGet(-count));
    }
  }
}
