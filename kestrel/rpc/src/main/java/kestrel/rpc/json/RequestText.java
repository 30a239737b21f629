package kestrel.rpc.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.TokenStreamContext;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.exc.StreamReadException;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;

/**
 * R1: reads a request or a batch as a proxy that filters requests would. So the text is in UTF-8,
 * and no object has two fields of one name.
 */
final class RequestText {
  private static final JsonMapper JSON =
      JsonMapper.builder(
              JsonFactory.builder().disable(TokenStreamFactory.Feature.CHARSET_DETECTION).build())
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .build();

  /** Some editors begin a file with it. */
  private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(UTF_8);

  private RequestText() {}

  /** An id with a fraction or an exponent is kept as its text, which a double may not hold. */
  static JsonNode parse(byte[] text) {
    // Jackson alone would read the overlong form of a letter as that letter.
    if (!isUtf8(text)) {
      throw new StreamReadException("the text is not in UTF-8");
    }
    int start = Arrays.mismatch(text, BYTE_ORDER_MARK) == 3 ? 3 : 0;
    JsonNode parsed = JSON.readTree(text, start, text.length - start);
    if (parsed.isArray()
        ? parsed.valueStream().anyMatch(RequestText::hasInexactId)
        : hasInexactId(parsed)) {
      try (JsonParser tokens = JSON.createParser(text, start, text.length - start)) {
        keepIdsAsText(parsed, tokens);
      }
    }
    return parsed;
  }

  /** Nearly all is ASCII, which the first loop finds many bytes at a time. */
  static boolean isUtf8(byte[] text) {
    int bits = 0;
    for (byte each : text) {
      bits |= each;
    }
    return bits >= 0 || ByteBufUtil.isText(Unpooled.wrappedBuffer(text), UTF_8);
  }

  private static boolean hasInexactId(JsonNode request) {
    return request.path("id").isFloatingPointNumber();
  }

  private static void keepIdsAsText(JsonNode parsed, JsonParser tokens) {
    while (tokens.nextToken() != null) {
      TokenStreamContext place = tokens.streamReadContext();
      if (tokens.hasToken(JsonToken.VALUE_NUMBER_FLOAT)
          && place.getNestingDepth() == (parsed.isArray() ? 2 : 1)
          && "id".equals(place.currentName())) {
        JsonNode request =
            parsed.isArray() ? parsed.get(place.getParent().getCurrentIndex()) : parsed;
        ((ObjectNode) request).putRawValue("id", new RawValue(tokens.getString()));
      }
    }
  }
}
