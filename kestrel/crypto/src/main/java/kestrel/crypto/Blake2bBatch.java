package kestrel.crypto;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Gathers short messages, so that they can be hashed side by side. Each one's {@link Hash} is
 * written to its target by the next {@link #flush}, if not before. For one thread.
 */
public final class Blake2bBatch {
  private static final int MAX_MESSAGE_BYTES = 48 << 10;

  /** A longer message would keep one lane going after the others had ended. */
  private static final int MAX_LANE_BYTES = 2048;

  private static final int MIN_FOR_LANES = 2;
  static final int BLOCK_BYTES = 128;
  private static final int MAX_MESSAGES = MAX_MESSAGE_BYTES / BLOCK_BYTES;
  private static final ThreadLocal<Blake2bBatch> OF_THREAD =
      ThreadLocal.withInitial(Blake2bBatch::new);

  /** Each message fills whole blocks of it, with zeros after its end. */
  private final byte[] buffer = new byte[MAX_MESSAGE_BYTES];

  final int[] starts = new int[MAX_MESSAGES];
  final int[] lengths = new int[MAX_MESSAGES];
  final byte[][] targets = new byte[MAX_MESSAGES][];
  final int[] targetOffsets = new int[MAX_MESSAGES];
  int count;
  private int filled;
  private @Nullable Blake2bLanes lanes;

  private Blake2bBatch() {}

  /** Flush it before waiting for a task, which may run on this thread and use it too. */
  public static Blake2bBatch ofThisThread() {
    return OF_THREAD.get();
  }

  public byte[] buffer() {
    return buffer;
  }

  /**
   * Where in the buffer to write the next message, of up to 48 KiB. It may be left without an
   * {@link #end}.
   */
  public int begin(int maxLength) {
    if (filled + padded(maxLength) > buffer.length) {
      flush();
    }
    return filled;
  }

  public void end(int length, byte[] target, int targetOffset) {
    starts[count] = filled;
    lengths[count] = length;
    targets[count] = target;
    targetOffsets[count++] = targetOffset;
    Arrays.fill(buffer, filled + length, filled + padded(length), (byte) 0);
    filled += padded(length);
  }

  public void add(byte[] message, byte[] target, int targetOffset) {
    if (message.length > MAX_LANE_BYTES) {
      Hash.of(message).write(target, targetOffset);
      return;
    }
    System.arraycopy(message, 0, buffer, begin(message.length), message.length);
    end(message.length, target, targetOffset);
  }

  public void flush() {
    flush(count >= MIN_FOR_LANES && HashLanesWarmUp.isWarmFor(count));
  }

  void flush(boolean inLanes) {
    if (inLanes) {
      if (lanes == null) {
        lanes = new Blake2bLanes();
      }
      lanes.hash(this);
    } else {
      for (int i = 0; i < count; i++) {
        Hash.of(buffer, starts[i], lengths[i]).write(targets[i], targetOffsets[i]);
      }
    }
    // A target may be a large array, which this must not keep alive.
    Arrays.fill(targets, 0, count, buffer);
    count = 0;
    filled = 0;
  }

  private static int padded(int length) {
    return Math.max(1, Math.ceilDiv(length, BLOCK_BYTES)) * BLOCK_BYTES;
  }
}
