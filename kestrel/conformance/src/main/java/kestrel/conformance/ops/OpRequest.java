package kestrel.conformance.ops;

import java.util.List;
import kestrel.crypto.Hash;
import kestrel.crypto.Hex;
import kestrel.execution.host.Substitutes;
import kestrel.trie.KeyValue;
import tools.jackson.databind.JsonNode;

/**
 * A request, or a part of one. Asking it for what it is not throws an {@link
 * IllegalArgumentException} that names the field.
 */
record OpRequest(String name, JsonNode json) {
  /** C1's numbers pass through JavaScript, which is exact below this. */
  private static final long NUMBER_BOUND = 1L << 53;

  /** Whether the field is there, and not null. */
  boolean has(String field) {
    return json.hasNonNull(field);
  }

  OpRequest get(String field) {
    return new OpRequest(field, json.path(field));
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

  List<OpRequest> items() {
    return expect(json.isArray(), "an array").valueStream().map(this::item).toList();
  }

  List<byte[]> byteStrings() {
    return items().stream().map(OpRequest::bytes).toList();
  }

  List<KeyValue> pairs() {
    return items().stream().map(OpRequest::pair).toList();
  }

  /** The optional field of that name (X2.2). */
  Substitutes substitutes() {
    return has("substitutes")
        ? new Substitutes(get("substitutes").items().stream().map(OpRequest::substitute).toList())
        : Substitutes.NONE;
  }

  private Substitutes.Substitute substitute() {
    return new Substitutes.Substitute(
        get("from").number(), get("replaces").hash(), get("code").bytes());
  }

  private KeyValue pair() {
    List<byte[]> both = byteStrings();
    expect(both.size() == 2, "a key and a value");
    return new KeyValue(both.getFirst(), both.getLast());
  }

  private OpRequest item(JsonNode item) {
    return new OpRequest("an item of " + name, item);
  }

  private JsonNode expect(boolean condition, String what) {
    if (!condition) {
      throw new IllegalArgumentException(name + " must be " + what);
    }
    return json;
  }
}
