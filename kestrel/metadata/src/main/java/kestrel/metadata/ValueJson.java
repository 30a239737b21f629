package kestrel.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigInteger;
import java.util.List;
import java.util.function.Function;
import kestrel.crypto.Hex;
import kestrel.crypto.Key;
import kestrel.metadata.TypeTable.Field;
import kestrel.metadata.TypeTable.Primitive;
import kestrel.metadata.TypeTable.Variant;
import kestrel.protocol.scale.ScaleReader;

/**
 * Writes values as JSON (R6.1), straight from their bytes: a block's thousands of receipts are all
 * wanted at one moment. {@link TypeTable#skip} must have passed the value, which bounds its depth.
 */
record ValueJson(TypeTable types, Function<byte[], String> addressOf, StringBuilder out) {
  /** For any text, since a program chooses its own names. */
  static String quoted(String text) {
    StringBuilder out = new StringBuilder("\"");
    for (int i = 0; i < text.length(); i++) {
      char each = text.charAt(i);
      boolean isPlain = each >= ' ' && each != '"' && each != '\\';
      out.append(isPlain ? String.valueOf(each) : "\\u%04x".formatted((int) each));
    }
    return out.append('"').toString();
  }

  /** Writes {@code "name":…,"fields":{…}}. */
  void writeVariant(Variant variant, ScaleReader in) {
    out.append("\"name\":").append(variant.quotedName()).append(",\"fields\":");
    writeFields(variant.fields(), in);
  }

  private void writeFields(List<Field> fields, ScaleReader in) {
    out.append('{');
    for (int i = 0; i < fields.size(); i++) {
      Field field = fields.get(i);
      out.append(i == 0 ? "" : ",");
      if (field.quotedName() instanceof String name) {
        out.append(name).append(':');
      } else {
        out.append('"').append(i).append("\":");
      }
      write(field.type(), in);
    }
    out.append('}');
  }

  private void write(long id, ScaleReader in) {
    switch (types.get(id)) {
      case Primitive.BOOL -> out.append(in.u8() != 0);
      case Primitive.STR -> out.append(quoted(new String(in.bytes(), UTF_8)));
      case Primitive integer -> writeInteger(integer, in);
      case TypeTable.Account _ ->
          out.append('"').append(addressOf.apply(in.raw(Key.BYTES))).append('"');
      case TypeTable.Compact _ -> writeWide(TypeTable.readCompact(in).number());
      case TypeTable.Struct(List<Field> fields) -> {
        if (TypeTable.isWrapper(fields)) {
          write(fields.getFirst().type(), in);
        } else {
          writeFields(fields, in);
        }
      }
      case TypeTable.Choice choice -> {
        out.append('{');
        writeVariant(choice.next(in), in);
        out.append('}');
      }
      case TypeTable.Sequence(Long fixed, long element) -> {
        long length = TypeTable.lengthOf(fixed, in);
        if (types.get(element) == Primitive.U8) {
          out.append('"').append(Hex.encode(in.raw(length))).append('"');
        } else {
          out.append('[');
          for (long i = 0; i < length; i++) {
            out.append(i == 0 ? "" : ",");
            write(element, in);
          }
          out.append(']');
        }
      }
    }
  }

  private void writeInteger(Primitive type, ScaleReader in) {
    BigInteger number = type.read(in);
    if (type.bytes > Integer.BYTES) {
      writeWide(number);
    } else {
      out.append(number.longValue());
    }
  }

  /** As a string, since JavaScript would round it. */
  private void writeWide(BigInteger number) {
    out.append('"');
    if (number.bitLength() < Long.SIZE) {
      out.append(number.longValue());
    } else {
      out.append(number);
    }
    out.append('"');
  }
}
