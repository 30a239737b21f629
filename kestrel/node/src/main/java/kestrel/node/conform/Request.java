package kestrel.node.conform;

import java.util.List;
import kestrel.crypto.Hash;
import kestrel.crypto.Hex;
import kestrel.trie.Pair;
import tools.jackson.databind.JsonNode;

/**
 * A request, or a part of one. Asking it for what it is not throws an {@link
 * IllegalArgumentException} that names the field.
 */
record Request(String name, JsonNode json) {
  /** C1's numbers pass through JavaScript, which is exact below this. */
  private static final long NUMBER_BOUND = 1L << 53;

  /** Whether the field is there, and not null. */
  boolean has(String field) {
    return json.hasNonNull(field);
  }

  Request get(String field) {
    return new Request(field, json.path(field));
  }

  /** An optional field that is false if absent. */
  boolean flag(String field) {
    return has(field) && get(field).expect(json.get(field).isBoolean(), "a boolean").booleanValue();
  }

  String text() {
    return expect(json.isString(), "a string").stringValue();
  }

  long number() {
    boolean whole = json.isNumber() && json.canConvertToExactIntegral() && json.canConvertToLong();
    long value = expect(whole, "a whole number").longValue();
    expect(value >= 0 && value < NUMBER_BOUND, "from 0 to 2^53 - 1");
    return value;
  }

  byte[] bytes() {
    return Hex.decode(text());
  }

  Hash hash() {
    return Hash.fromBytes(bytes());
  }

  List<Request> items() {
    return expect(json.isArray(), "an array").valueStream().map(this::item).toList();
  }

  List<byte[]> byteStrings() {
    return items().stream().map(Request::bytes).toList();
  }

  List<Pair> pairs() {
    return items().stream().map(Request::pair).toList();
  }

  private Pair pair() {
    List<byte[]> both = byteStrings();
    expect(both.size() == 2, "a key and a value");
    return new Pair(both.getFirst(), both.getLast());
  }

  private Request item(JsonNode item) {
    return new Request("an item of " + name, item);
  }

  private JsonNode expect(boolean condition, String what) {
    if (!condition) {
      throw new IllegalArgumentException(name + " must be " + what);
    }
    return json;
  }
}
