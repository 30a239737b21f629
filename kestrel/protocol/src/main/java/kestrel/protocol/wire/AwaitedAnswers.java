package kestrel.protocol.wire;

import java.util.Arrays;
import java.util.Map;
import kestrel.protocol.scale.ScaleReader;

/** What one connection has been asked, so that no other answer is decoded (N4). */
public final class AwaitedAnswers {
  /** The tag and the id, with which every answer begins. */
  private static final int HEAD_BYTES = 1 + Integer.BYTES;

  private final Map<Long, Tag> tagsById = new BoundedMap<>(4 * Request.MAX_OUTSTANDING);

  public void sent(Message message) {
    if (message instanceof Request request) {
      tagsById.put(request.id(), request.emptyAnswer().tag());
    }
  }

  /** The bytes to decode: these, unless they are an unasked answer, which is made an empty one. */
  public byte[] screen(byte[] message) {
    ScaleReader in = new ScaleReader(message);
    Tag tag = Tag.of(in.u8());
    if (!tag.isAnswer() || tagsById.remove(in.u32(), tag)) {
      return message;
    }
    byte[] empty = Arrays.copyOf(message, HEAD_BYTES + 1);
    empty[HEAD_BYTES] = 0;
    return empty;
  }
}
