package kestrel.conformance;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import kestrel.crypto.Hex;
import kestrel.files.LosableFiles;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Requests, answers and reports as JSON trees, with bytes in hex (C1). */
public final class Json {
  /** A witness is one long string. */
  private static final int MAX_STRING_CHARS = 1 << 29;

  private static final JsonMapper MAPPER =
      new JsonMapper(
          JsonFactory.builder()
              .streamReadConstraints(
                  StreamReadConstraints.builder().maxStringLength(MAX_STRING_CHARS).build())
              .build());

  private Json() {}

  public static ObjectNode request(String op) {
    return object().put("op", op);
  }

  public static ObjectNode object() {
    return MAPPER.createObjectNode();
  }

  public static ArrayNode array() {
    return MAPPER.createArrayNode();
  }

  public static ArrayNode hexArray(Collection<byte[]> items) {
    ArrayNode array = array();
    items.forEach(item -> array.add(Hex.encode(item)));
    return array;
  }

  public static byte[] bytes(JsonNode hex) {
    return Hex.decode(hex.stringValue());
  }

  public static JsonNode parse(String text) {
    return MAPPER.readTree(text);
  }

  public static byte[] toBytes(JsonNode tree) {
    return MAPPER.writeValueAsBytes(tree);
  }

  public static String pretty(Object value) {
    return MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(value) + "\n";
  }

  /** Writes a tree, record or map for people to read. */
  public static void write(Path file, Object value) {
    try {
      Files.createDirectories(file.toAbsolutePath().resolveSibling(""));
      LosableFiles.write(file, pretty(value).getBytes(UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write " + file, e);
    }
  }

  public static <T> T read(Path file, Class<T> type) {
    return MAPPER.readValue(file, type);
  }
}
