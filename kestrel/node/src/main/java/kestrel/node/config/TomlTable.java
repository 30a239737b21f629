package kestrel.node.config;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.protocol.OperatorError;
import kestrel.protocol.wire.Address;
import kestrel.protocol.wire.PinnedPeer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.toml.TomlMapper;

/** One table of the file. It remembers what was asked for, so that it can name what was not. */
public final class TomlTable {
  private static final TomlMapper TOML = new TomlMapper();

  private final Path file;
  private final String prefix;
  private final JsonNode values;
  private final Set<String> known = new TreeSet<>();
  private final List<TomlTable> children = new ArrayList<>();

  TomlTable(Path file, String prefix, JsonNode values) {
    this.file = file;
    this.prefix = prefix;
    this.values = values;
  }

  /** The top of a file. {@code what} names its kind, for when it cannot be read. */
  public static TomlTable read(Path file, String what) {
    return new TomlTable(file, "", parse(file, what));
  }

  static ObjectNode parse(Path file, String what) {
    try {
      return TOML.readValue(Files.readString(file), ObjectNode.class);
    } catch (CharacterCodingException e) {
      throw new OperatorError(
          "the " + what + " " + file + " is not UTF-8 text. Save it as that", e);
    } catch (IOException e) {
      throw new OperatorError("cannot read the " + what + " " + file, e);
    } catch (JacksonException e) {
      int line = e.getLocation() == null ? 1 : e.getLocation().getLineNr();
      throw new OperatorError(file + ", line " + line + ": " + e.getOriginalMessage(), e);
    }
  }

  public TomlTable table(String name) {
    TomlTable child = new TomlTable(file, name + ".", get(name, JsonNode::isObject, "a table"));
    children.add(child);
    return child;
  }

  public List<TomlTable> tables(String name) {
    JsonNode all =
        get(
            name,
            list -> list.isArray() && list.valueStream().allMatch(JsonNode::isObject),
            "a list of tables");
    List<TomlTable> tables =
        IntStream.range(0, all.size())
            .mapToObj(
                i -> new TomlTable(file, "in number %d, %s.".formatted(i + 1, name), all.get(i)))
            .toList();
    children.addAll(tables);
    return tables;
  }

  long blockNumber(String name) {
    Predicate<JsonNode> fits =
        value -> (value.isInt() || value.isLong()) && value.longValue() >>> Integer.SIZE == 0;
    return required(name, get(name, fits, "a block's number")).longValue();
  }

  Hash hash(String name) {
    return Hash.fromHex(required(name, get(name, TomlTable::isKey, "a 0x hash")).stringValue());
  }

  private JsonNode required(String name, JsonNode value) {
    if (value.isMissingNode()) {
      throw wrong(name, "is required");
    }
    return value;
  }

  /** For a table whose names are data. */
  public Collection<String> names() {
    return values.propertyNames();
  }

  /** A value that must be there, and that the reader takes or refuses with a reason. */
  public <T> T value(String name, Function<JsonNode, T> reader) {
    try {
      return reader.apply(required(name, get(name, _ -> true, "")));
    } catch (IllegalArgumentException e) {
      throw wrong(name, e.getMessage());
    }
  }

  public String text(String name) {
    return required(name, get(name, JsonNode::isString, "a string")).stringValue();
  }

  public Key key(String name) {
    return Key.fromHex(
        required(name, get(name, TomlTable::isKey, "a 0x public key")).stringValue());
  }

  public boolean has(String name) {
    return values.has(name);
  }

  public String text(String name, String fallback) {
    return get(name, JsonNode::isString, "a string").stringValue(fallback);
  }

  boolean flag(String name, boolean fallback) {
    return get(name, JsonNode::isBoolean, "true or false").booleanValue(fallback);
  }

  public int number(String name, int fallback, int least, int most) {
    Predicate<JsonNode> inRange =
        value -> value.isInt() && value.intValue() >= least && value.intValue() <= most;
    return get(name, inRange, "a whole number from " + least + " to " + most).intValue(fallback);
  }

  public Path path(String name) {
    Path path = optionalPath(name);
    if (path == null) {
      throw wrong(name, "is required");
    }
    return path;
  }

  public @Nullable Path optionalPath(String name) {
    String text = text(name, "");
    if (text.isEmpty()) {
      return null;
    }
    return text.startsWith("~/")
        ? Path.of(System.getProperty("user.home"), text.substring(2))
        : withoutDots(name, file.toAbsolutePath().resolveSibling(text));
  }

  /** After a link, ".." leads out of the link's target, so the file means one thing by any name. */
  private Path withoutDots(String name, Path path) {
    Path byText = path.normalize();
    if (byText.equals(path) || RealPaths.of(byText).equals(RealPaths.of(path))) {
      return byText;
    }
    if (Files.exists(byText)) {
      throw wrong(
          name,
          "leads through a link to %s, but %s is there too. Write out the one that you mean"
              .formatted(RealPaths.of(path), byText));
    }
    return RealPaths.of(path);
  }

  Address address(String name, String fallback) {
    return parse(name, text(name, fallback));
  }

  public @Nullable Address optionalAddress(String name) {
    String text = text(name, "");
    return text.isEmpty() ? null : parse(name, text);
  }

  List<Address> addresses(String name) {
    return get(name, JsonNode::isArray, "a list of \"host:port\"")
        .valueStream()
        .map(item -> parse(name, item.stringValue(item.toString())))
        .toList();
  }

  List<String> texts(String name) {
    return get(
            name,
            list -> list.isArray() && list.valueStream().allMatch(JsonNode::isString),
            "a list of strings")
        .valueStream()
        .map(JsonNode::stringValue)
        .toList();
  }

  List<PinnedPeer> pinnedPeers(String name) {
    return texts(name).stream().map(text -> parsePinned(name, text)).toList();
  }

  private PinnedPeer parsePinned(String name, String text) {
    PinnedPeer peer = PinnedPeer.parse(text);
    if (peer == null) {
      throw wrong(name, "must list " + PinnedPeer.FORMS + ", not " + text);
    }
    return peer;
  }

  @Nullable Key optionalKey(String name) {
    String text = get(name, TomlTable::isKey, "a 0x public key").stringValue("");
    return text.isEmpty() ? null : Key.fromHex(text);
  }

  List<Key> keys(String name) {
    return get(
            name,
            list -> list.isArray() && list.valueStream().allMatch(TomlTable::isKey),
            "a list of 0x public keys")
        .valueStream()
        .map(item -> Key.fromHex(item.stringValue()))
        .toList();
  }

  public void refuseUnknown() {
    for (String name : values.propertyNames()) {
      if (!known.contains(name)) {
        throw wrong(name, "is not a setting. Those here are: " + String.join(", ", known));
      }
    }
    children.forEach(TomlTable::refuseUnknown);
  }

  public OperatorError wrong(String name, @Nullable String problem) {
    return new OperatorError(file + ": " + prefix + name + " " + problem);
  }

  private Address parse(String name, String text) {
    Address address = Address.parse(text);
    if (address == null) {
      throw wrong(name, "must be \"host:port\", not " + text);
    }
    return address;
  }

  private JsonNode get(String name, Predicate<JsonNode> isRight, String expected) {
    known.add(name);
    JsonNode value = values.path(name);
    if (!value.isMissingNode() && !isRight.test(value)) {
      throw wrong(name, "must be " + expected + ", not " + value);
    }
    return value;
  }

  private static boolean isKey(JsonNode value) {
    return value.stringValue("").matches("0x\\p{XDigit}{64}");
  }
}
