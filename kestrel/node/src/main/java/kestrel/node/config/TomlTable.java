package kestrel.node.config;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.protocol.OperatorError;
import kestrel.protocol.wire.Address;
import kestrel.protocol.wire.PinnedPeer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** One table of the file. It remembers what was asked for, so that it can name what was not. */
final class TomlTable {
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

  TomlTable table(String name) {
    TomlTable child = new TomlTable(file, name + ".", get(name, JsonNode::isObject, "a table"));
    children.add(child);
    return child;
  }

  List<TomlTable> tables(String name) {
    List<TomlTable> tables =
        get(
                name,
                list -> list.isArray() && list.valueStream().allMatch(JsonNode::isObject),
                "a list of tables")
            .valueStream()
            .map(each -> new TomlTable(file, name + ".", each))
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

  boolean has(String name) {
    return values.has(name);
  }

  String text(String name, String fallback) {
    return get(name, JsonNode::isString, "a string").stringValue(fallback);
  }

  boolean flag(String name, boolean fallback) {
    return get(name, JsonNode::isBoolean, "true or false").booleanValue(fallback);
  }

  int number(String name, int fallback, int least, int most) {
    Predicate<JsonNode> inRange =
        value -> value.isInt() && value.intValue() >= least && value.intValue() <= most;
    return get(name, inRange, "a whole number from " + least + " to " + most).intValue(fallback);
  }

  Path path(String name) {
    Path path = optionalPath(name);
    if (path == null) {
      throw wrong(name, "is required");
    }
    return path;
  }

  @Nullable Path optionalPath(String name) {
    String text = text(name, "");
    if (text.isEmpty()) {
      return null;
    }
    return text.startsWith("~/")
        ? Path.of(System.getProperty("user.home"), text.substring(2))
        : file.toAbsolutePath().resolveSibling(text).normalize();
  }

  Address address(String name, String fallback) {
    return parse(name, text(name, fallback));
  }

  @Nullable Address optionalAddress(String name) {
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

  void refuseUnknown() {
    for (String name : values.propertyNames()) {
      if (!known.contains(name)) {
        throw wrong(name, "is not a setting. Those here are: " + String.join(", ", known));
      }
    }
    children.forEach(TomlTable::refuseUnknown);
  }

  OperatorError wrong(String name, String problem) {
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
