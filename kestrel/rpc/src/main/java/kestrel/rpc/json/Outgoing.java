package kestrel.rpc.json;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One message to a client.
 *
 * @param own all of it, or else the envelope up to the shared result
 * @param end what follows that result
 */
record Outgoing(byte[] own, @Nullable Encoded shared, byte[] end) {
  private static final byte[] NO_END = {};

  static final Outgoing NONE = of(new byte[0]);

  static Outgoing of(byte[] whole) {
    return new Outgoing(whole, null, NO_END);
  }

  /** A small result is not worth sharing. */
  static Outgoing around(byte[] start, Encoded result, byte[] end) {
    Outgoing parts = new Outgoing(start, result, end);
    return result.length() > Encoded.LARGE_BYTES ? parts : parts.copied();
  }

  Outgoing copied() {
    return of(toBytes());
  }

  int length() {
    return shared == null ? own.length : own.length + shared.length() + end.length;
  }

  boolean isLarge() {
    return length() > Encoded.LARGE_BYTES;
  }

  /** Copies nothing. */
  ByteBuf wrap() {
    return shared == null
        ? Unpooled.wrappedBuffer(own)
        : Unpooled.wrappedBuffer(own, shared.json, end);
  }

  byte[] toBytes() {
    return shared == null
        ? own
        : ByteBuffer.allocate(length()).put(own).put(shared.json).put(end).array();
  }
}
