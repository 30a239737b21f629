package kestrel.consensus.net;

import java.util.Arrays;
import java.util.Map;
import kestrel.codec.Reader;
import kestrel.codec.wire.Message;
import kestrel.codec.wire.Request;
import kestrel.codec.wire.Tag;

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
    Reader in = new Reader(message);
    Tag tag = Tag.of(in.u8());
    if (!tag.isAnswer() || tagsById.remove(in.u32(), tag)) {
      return message;
    }
    byte[] empty = Arrays.copyOf(message, HEAD_BYTES + 1);
    empty[HEAD_BYTES] = 0;
    return empty;
  }
}
