package kestrel.cli.genesis;

import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.text.Normalizer;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.stream.Stream;
import kestrel.crypto.Key;
import kestrel.protocol.block.ChainName;
import kestrel.rpc.Ss58;
import kestrel.wallet.Amounts;
import tools.jackson.databind.JsonNode;

/**
 * Reads the values that people write in a launch's files. Each refuses with an {@link
 * IllegalArgumentException} whose message follows the field's name.
 */
public final class Fields {
  private static final int LAST_YEAR = 9999;

  private Fields() {}

  /** Of a network or an organisation. Its accents are composed, since editors differ in that. */
  public static String name(String typed) {
    String text = Normalizer.normalize(typed, Normalizer.Form.NFC);
    if (!ChainName.isName(text) || !text.equals(text.strip()) || text.matches("(?s).*\\p{Cc}.*")) {
      throw new IllegalArgumentException(
          "must be one line of 1 to 64 bytes, with no space at either end");
    }
    return text;
  }

  static String name(JsonNode value) {
    return name(text(value));
  }

  static String token(JsonNode value) {
    if (!ChainName.isToken(text(value))) {
      throw new IllegalArgumentException("must be 1 to 12 ASCII letters or digits, not " + value);
    }
    return text(value);
  }

  static Preset preset(JsonNode value) {
    return Stream.of(Preset.values())
        .filter(preset -> preset.toString().equalsIgnoreCase(text(value)))
        .findAny()
        .orElseThrow(() -> new IllegalArgumentException("must be full or fast, not " + value));
  }

  /** A time with no zone is refused, since it would give each machine another genesis. */
  static Instant time(JsonNode value) {
    String advice = "must be a date and time with its zone, such as 2030-03-01T12:00:00Z, not ";
    try {
      OffsetDateTime time = OffsetDateTime.parse(value.stringValue("").replace(' ', 'T'));
      if (time.toInstant().isBefore(Instant.EPOCH) || time.getYear() > LAST_YEAR) {
        throw new IllegalArgumentException(advice + value);
      }
      return time.toInstant();
    } catch (DateTimeParseException e) {
      throw new IllegalArgumentException(advice + value, e);
    }
  }

  public static Key account(String text) {
    try {
      return Ss58.account(text);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "must be 0x and 64 hex digits, or an SS58 address: " + requireNonNull(e.getMessage()), e);
    }
  }

  static Key account(JsonNode value) {
    return account(text(value));
  }

  static List<Key> accounts(JsonNode list) {
    if (!list.isArray()) {
      throw new IllegalArgumentException("must be a list of accounts, not " + list);
    }
    return list.valueStream().map(Fields::account).toList();
  }

  /** In tokens: a number, or its digits in quotes. */
  static BigInteger amount(JsonNode value) {
    try {
      boolean isModest = value.isBigDecimal() && Math.abs(value.decimalValue().scale()) < 100;
      BigDecimal exact = isModest ? value.decimalValue().stripTrailingZeros() : null;
      return Amounts.parse(exact == null ? value.asString("") : exact.toPlainString());
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "must be a number of tokens, such as 1_000_000 or 0.5, with at most 26 digits before the point and 12 after, not "
              + value,
          e);
    }
  }

  private static String text(JsonNode value) {
    if (!value.isString()) {
      throw new IllegalArgumentException("must be text in quotes, not " + value);
    }
    return value.stringValue();
  }
}
