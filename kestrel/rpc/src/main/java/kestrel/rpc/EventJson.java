package kestrel.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigInteger;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import kestrel.crypto.Hex;
import kestrel.wallet.Described;
import kestrel.wallet.EventRecords;

/** An event as clients are told it (R6.1). */
record EventJson(String pallet, String name, Map<String, Object> fields) {
  record Variant(String name, Map<String, Object> fields) {}

  EventJson(EventRecords.Event event) {
    this(event.pallet(), event.name(), fieldsOf(event.fields()));
  }

  private static Map<String, Object> fieldsOf(Described.Fields value) {
    Map<String, Object> fields = new LinkedHashMap<>();
    value.all().forEach((name, field) -> fields.put(name, of(field)));
    return fields;
  }

  private static Object of(Described value) {
    return switch (value) {
      case Described.Account(byte[] key) -> Ss58.of(key);
      // JavaScript would round a wide one.
      case Described.Amount(BigInteger number, boolean isWide) ->
          isWide ? decimal(number) : (Object) number.longValue();
      case Described.Bytes(byte[] bytes) -> Hex.encode(bytes);
      case Described.Text(byte[] bytes) -> new String(bytes, UTF_8);
      case Described.Flag(boolean isSet) -> isSet;
      case Described.Elements(List<Described> all) -> all.stream().map(EventJson::of).toList();
      case Described.Fields fields ->
          fields.variant().isEmpty()
              ? fieldsOf(fields)
              : new Variant(fields.variant(), fieldsOf(fields));
    };
  }

  static String decimal(BigInteger number) {
    return number.bitLength() < Long.SIZE ? Long.toString(number.longValue()) : number.toString();
  }
}
