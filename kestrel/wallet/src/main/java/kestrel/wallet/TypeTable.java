package kestrel.wallet;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.ScaleReader;
import org.jspecify.annotations.Nullable;

/** The types that a program's {@link Metadata} defines, and the reading of a value by one. */
final class TypeTable {
  private sealed interface Type {}

  private record Field(@Nullable String name, long type) {}

  private record Struct(List<Field> fields) implements Type {}

  private record Variant(String name, List<Field> fields, int index) {}

  private record Choice(List<Variant> variants) implements Type {}

  /** With no length, each value opens with its own. */
  private record Sequence(@Nullable Long length, long element) implements Type {}

  private record Compact() implements Type {}

  /** In the order of their indexes. */
  private enum Primitive implements Type {
    BOOL,
    CHAR,
    STR,
    U8,
    U16,
    U32,
    U64,
    U128,
    U256,
    I8,
    I16,
    I32,
    I64,
    I128,
    I256
  }

  private final long count;
  private final List<Type> types = new ArrayList<>();

  TypeTable(ScaleReader in) {
    count = in.compact();
    while (types.size() < count) {
      if (in.compact() != types.size()) {
        throw new DecodeException("the types are not numbered in order");
      }
      in.list(TypeTable::text);
      in.list(_ -> {
        String parameter = text(in);
        in.option(this::readId);
        return parameter;
      });
      types.add(readType(in));
      in.list(TypeTable::text);
    }
  }

  static String text(ScaleReader in) {
    return new String(in.bytes(), UTF_8);
  }

  static <T> T oneOf(T[] choices, ScaleReader in) {
    int index = in.u8();
    if (index >= choices.length) {
      throw new DecodeException("there is no choice " + index);
    }
    return choices[index];
  }

  long readId(ScaleReader in) {
    long id = in.compact();
    if (id >= count) {
      throw new DecodeException("there is no type " + id);
    }
    return id;
  }

  Optional<String> variantName(long id, int index) {
    return types.get((int) id) instanceof Choice choice
        ? variant(choice, index).map(Variant::name)
        : Optional.empty();
  }

  Described read(long id, ScaleReader in) {
    return switch (types.get((int) id)) {
      case Struct(List<Field> fields) ->
          fields.size() == 1 && fields.getFirst().name() == null
              ? read(fields.getFirst().type(), in)
              : readRecord("", fields, in);
      case Choice choice -> {
        int index = in.u8();
        Variant variant =
            variant(choice, index)
                .orElseThrow(() -> new DecodeException("there is no variant " + index));
        yield readRecord(variant.name(), variant.fields(), in);
      }
      case Sequence(Long length, long element) ->
          readSequence(length == null ? in.compact() : length, element, in);
      case Compact _ -> readCompact(in);
      case Primitive.STR -> new Described.Bytes(in.bytes());
      case Primitive.BOOL -> number(in.raw(1), false);
      case Primitive.CHAR -> number(in.raw(4), false);
      case Primitive integer -> {
        int bits = Integer.parseInt(integer.name().substring(1));
        yield number(in.raw(bits / Byte.SIZE), integer.name().startsWith("I"));
      }
    };
  }

  private Type readType(ScaleReader in) {
    return switch (in.u8()) {
      case 0 -> new Struct(in.list(this::readField));
      case 1 -> new Choice(in.list(this::readVariant));
      case 2 -> new Sequence(null, readId(in));
      case 3 -> new Sequence(in.u32(), readId(in));
      case 4 -> new Struct(in.list(_ -> new Field(null, readId(in))));
      case 5 -> oneOf(Primitive.values(), in);
      case 6 -> {
        readId(in);
        yield new Compact();
      }
      case 7 -> {
        // A sequence of bits. As a choice of nothing, no value of it can be read.
        readId(in);
        readId(in);
        yield new Choice(List.of());
      }
      default -> throw new DecodeException("a type is of no known kind");
    };
  }

  private Field readField(ScaleReader in) {
    Field field = new Field(in.option(TypeTable::text), readId(in));
    in.option(TypeTable::text);
    in.list(TypeTable::text);
    return field;
  }

  private Variant readVariant(ScaleReader in) {
    Variant variant = new Variant(text(in), in.list(this::readField), in.u8());
    in.list(TypeTable::text);
    return variant;
  }

  private static Optional<Variant> variant(Choice choice, int index) {
    return choice.variants().stream().filter(each -> each.index() == index).findFirst();
  }

  private Described readRecord(String variant, List<Field> fields, ScaleReader in) {
    Map<String, Described> values = new HashMap<>();
    for (Field field : fields) {
      String name = field.name() == null ? String.valueOf(values.size()) : field.name();
      values.put(name, read(field.type(), in));
    }
    return new Described.Fields(variant, values);
  }

  private Described readSequence(long length, long element, ScaleReader in) {
    if (types.get((int) element) == Primitive.U8) {
      return new Described.Bytes(in.raw(length));
    }
    List<Described> elements = new ArrayList<>();
    while (elements.size() < length) {
      elements.add(read(element, in));
    }
    return new Described.Elements(elements);
  }

  /** Of any width, where the protocol's own have at most 64 bits. */
  private static Described readCompact(ScaleReader in) {
    int start = in.position();
    int first = in.u8();
    if ((first & 3) == 3) {
      return number(in.raw((first >> 2) + 4L), false);
    }
    in.skip((1L << (first & 3)) - 1);
    return new Described.Amount(number(in.since(start), false).number().shiftRight(2));
  }

  private static Described number(byte[] littleEndian, boolean isSigned) {
    byte[] bytes = new byte[littleEndian.length];
    for (int i = 0; i < bytes.length; i++) {
      bytes[i] = littleEndian[bytes.length - 1 - i];
    }
    return new Described.Amount(isSigned ? new BigInteger(bytes) : new BigInteger(1, bytes));
  }
}
