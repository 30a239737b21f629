package kestrel.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntConsumer;
import kestrel.crypto.Key;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.ScaleReader;
import org.jspecify.annotations.Nullable;

/** The types that a program's {@link Metadata} defines, and the reading of a value by one. */
final class TypeTable {
  sealed interface Type {}

  record Field(@Nullable String name, @Nullable String quotedName, long type) {
    Field(@Nullable String name, long type) {
      this(name, name == null ? null : ValueJson.quoted(name), type);
    }
  }

  record Struct(List<Field> fields) implements Type {}

  record Variant(String name, String quotedName, List<Field> fields, int index) {
    Variant(String name, List<Field> fields, int index) {
      this(name, ValueJson.quoted(name), fields, index);
    }
  }

  record Choice(@Nullable Variant[] byIndex) implements Type {
    Choice(List<Variant> variants) {
      this(new Variant[256]);
      variants.reversed().forEach(each -> byIndex[each.index] = each);
    }

    Variant next(ScaleReader in) {
      int index = in.u8();
      if (byIndex[index] instanceof Variant variant) {
        return variant;
      }
      throw new DecodeException("there is no variant " + index);
    }
  }

  record Account() implements Type {}

  /** With no length, each value opens with its own. */
  record Sequence(@Nullable Long length, long element) implements Type {}

  record Compact() implements Type {}

  /** In the order of their indexes. */
  enum Primitive implements Type {
    BOOL(1),
    CHAR(4),
    STR(0),
    U8(1),
    U16(2),
    U32(4),
    U64(8),
    U128(16),
    U256(32),
    I8(1),
    I16(2),
    I32(4),
    I64(8),
    I128(16),
    I256(32);

    final int bytes;

    Primitive(int bytes) {
      this.bytes = bytes;
    }

    BigInteger read(ScaleReader in) {
      return number(in.raw(bytes), compareTo(I8) >= 0);
    }
  }

  /** A type may contain itself. */
  private static final int MAX_DEPTH = 256;

  private final long count;
  private final List<Type> types = new ArrayList<>();

  TypeTable(ScaleReader in) {
    count = in.compact();
    List<Integer> accounts = new ArrayList<>();
    while (types.size() < count) {
      if (in.compact() != types.size()) {
        throw new DecodeException("the types are not numbered in order");
      }
      List<String> path = in.list(TypeTable::text);
      in.list(_ -> {
        String parameter = text(in);
        in.option(this::readId);
        return parameter;
      });
      if (!path.isEmpty() && path.getLast().equals("AccountId32")) {
        accounts.add(types.size());
      }
      types.add(readType(in));
      in.list(TypeTable::text);
    }
    accounts.stream().filter(this::is32Bytes).toList().forEach(id -> types.set(id, new Account()));
  }

  private boolean is32Bytes(int id) {
    Type type = types.get(id);
    if (type instanceof Struct(List<Field> fields) && fields.size() == 1) {
      type = types.get((int) fields.getFirst().type());
    }
    return type instanceof Sequence(Long length, long element)
        && length != null
        && length == Key.BYTES
        && types.get((int) element) == Primitive.U8;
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
        ? Optional.ofNullable(choice.byIndex[index]).map(Variant::name)
        : Optional.empty();
  }

  Type get(long id) {
    return types.get((int) id);
  }

  /** Such a struct stands for its one field. */
  static boolean isWrapper(List<Field> fields) {
    return fields.size() == 1 && fields.getFirst().name() == null;
  }

  /** Passes over the fields before the one of this name. Null if there is none. */
  @Nullable Field skipTo(String name, List<Field> fields, ScaleReader in) {
    for (Field field : fields) {
      if (name.equals(field.name)) {
        return field;
      }
      skip(field.type, in, _ -> {}, 0);
    }
    return null;
  }

  /** The type of the elements of a list. */
  long elementOf(long id) {
    if (types.get((int) id) instanceof Sequence(Long length, long element) && length == null) {
      return element;
    }
    throw new DecodeException("the type " + id + " is no list");
  }

  /** Passes over a value, allocating nothing, and tells where each account in it begins. */
  void skip(long id, ScaleReader in, IntConsumer accounts, int depth) {
    if (depth > MAX_DEPTH) {
      throw new DecodeException("a value is nested too deeply");
    }
    switch (types.get((int) id)) {
      case Primitive primitive -> in.skip(primitive.bytes > 0 ? primitive.bytes : in.compact());
      case Account _ -> accounts.accept(in.skip(Key.BYTES));
      case Choice choice -> skipAll(choice.next(in).fields, in, accounts, depth);
      case Struct(List<Field> fields) -> skipAll(fields, in, accounts, depth);
      case Compact _ -> in.skip(bytesAfter(in.u8()));
      case Sequence(Long length, long element) -> {
        long left = lengthOf(length, in);
        if (types.get((int) element) == Primitive.U8) {
          in.skip(left);
        } else {
          for (; left > 0; left--) {
            skip(element, in, accounts, depth + 1);
          }
        }
      }
    }
  }

  private void skipAll(List<Field> fields, ScaleReader in, IntConsumer accounts, int depth) {
    for (int i = 0; i < fields.size(); i++) {
      skip(fields.get(i).type, in, accounts, depth + 1);
    }
  }

  /** Elements that take no bytes could otherwise be countless. */
  static long lengthOf(@Nullable Long fixed, ScaleReader in) {
    long length = fixed == null ? in.compact() : fixed;
    if (length > in.remaining()) {
      throw new DecodeException("a list is longer than the input");
    }
    return length;
  }

  Described read(long id, ScaleReader in) {
    return switch (types.get((int) id)) {
      case Struct(List<Field> fields) ->
          isWrapper(fields) ? read(fields.getFirst().type(), in) : readRecord("", fields, in);
      case Choice choice -> {
        Variant variant = choice.next(in);
        yield readRecord(variant.name(), variant.fields(), in);
      }
      case Sequence(Long length, long element) -> readSequence(lengthOf(length, in), element, in);
      case Account _ -> new Described.Bytes(in.raw(Key.BYTES));
      case Compact _ -> readCompact(in);
      case Primitive.STR -> new Described.Bytes(in.bytes());
      case Primitive integer -> new Described.Amount(integer.read(in));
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
  static Described readCompact(ScaleReader in) {
    int start = in.position();
    int first = in.u8();
    byte[] rest = in.raw(bytesAfter(first));
    return new Described.Amount(
        (first & 3) == 3 ? number(rest, false) : number(in.since(start), false).shiftRight(2));
  }

  /** The length of the rest of a compact number that begins with this byte. */
  private static int bytesAfter(int first) {
    return (first & 3) == 3 ? (first >> 2) + 4 : (1 << (first & 3)) - 1;
  }

  private static BigInteger number(byte[] littleEndian, boolean isSigned) {
    int length = littleEndian.length;
    while (length > 0 && littleEndian[length - 1] == 0) {
      length--;
    }
    // Nearly all are small, and not negative.
    if (length < Math.min(Long.BYTES, littleEndian.length)) {
      long value = 0;
      while (length > 0) {
        value = value << Byte.SIZE | (littleEndian[--length] & 0xff);
      }
      return BigInteger.valueOf(value);
    }
    byte[] bytes = new byte[littleEndian.length];
    for (int i = 0; i < bytes.length; i++) {
      bytes[i] = littleEndian[bytes.length - 1 - i];
    }
    return isSigned ? new BigInteger(bytes) : new BigInteger(1, bytes);
  }
}
