package kestrel.metadata;

import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import kestrel.protocol.scale.DecodeException;

/** A value as its program's {@link Metadata} describes it. Asking for what it is not throws. */
public sealed interface Described {
  /** Fields with no names have "0", "1" and so on. A struct's variant is empty. */
  record Fields(String variant, Map<String, Described> all) implements Described {
    @Override
    public Described field(String name) {
      Described field = all.get(name);
      return field == null ? Described.super.field(name) : field;
    }
  }

  record Elements(List<Described> elements) implements Described {}

  record Amount(BigInteger number) implements Described {}

  record Bytes(byte[] bytes) implements Described {}

  default Described field(String name) {
    throw unlike("the field " + name);
  }

  default String variant() {
    throw unlike("a variant");
  }

  default List<Described> elements() {
    throw unlike("a list");
  }

  default BigInteger number() {
    throw unlike("a number");
  }

  default byte[] bytes() {
    throw unlike("bytes");
  }

  private static DecodeException unlike(String wanted) {
    return new DecodeException("the program's layout lacks " + wanted + ", so upgrade this client");
  }
}
