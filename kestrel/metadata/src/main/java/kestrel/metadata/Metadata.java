package kestrel.metadata;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.ScaleReader;

/** A program's description of itself for clients (P12), in Polkadot's format 14 or 15. */
public final class Metadata {
  /** In the order of their indexes. */
  public enum Hasher {
    BLAKE2_128,
    BLAKE2_256,
    BLAKE2_128_CONCAT,
    TWOX_128,
    TWOX_256,
    TWOX_64_CONCAT,
    IDENTITY
  }

  /** A storage item. One that is no map has no hashers. */
  public record Item(List<Hasher> hashers, long valueType) {}

  private final TypeTable types;
  private final Map<String, Item> items = new HashMap<>();
  private final Map<Integer, Long> errorTypes = new HashMap<>();
  private final Map<Integer, String> palletNames = new HashMap<>();

  private Metadata(ScaleReader in, int format) {
    in.expect("meta".getBytes(US_ASCII), "metadata");
    in.expect(new byte[] {(byte) format}, "format " + format);
    boolean is15 = format == 15;
    types = new TypeTable(in);
    each(in, () -> readPallet(in, is15));
    readExtrinsic(in, is15);
    types.readId(in);
    if (is15) {
      each(in, () -> readApi(in));
      skipTypes(in, 3);
      each(in, () -> readConstant(in));
    }
  }

  /**
   * @throws DecodeException unless all of it decodes, and it defines every type that it names
   */
  public static Metadata decode(byte[] section, int format) {
    return ScaleReader.decode(section, in -> new Metadata(in, format));
  }

  /** By a name such as {@code System.Account}. */
  public Optional<Item> item(String name) {
    return Optional.ofNullable(items.get(name));
  }

  public Described read(Item item, byte[] value) {
    return ScaleReader.decode(value, in -> types.read(item.valueType(), in));
  }

  TypeTable types() {
    return types;
  }

  /** The name of a pallet's error, from the bytes that an event gives. */
  public Optional<String> errorName(int pallet, byte[] error) {
    return Optional.ofNullable(errorTypes.get(pallet))
        .flatMap(type -> types.variantName(type, error[0] & 0xff));
  }

  public Optional<String> palletName(int index) {
    return Optional.ofNullable(palletNames.get(index));
  }

  private void readPallet(ScaleReader in, boolean is15) {
    String name = TypeTable.text(in);
    if (in.bool()) {
      String prefix = TypeTable.text(in);
      each(in, () -> items.put(prefix + "." + TypeTable.text(in), readItem(in)));
    }
    in.option(types::readId);
    in.option(types::readId);
    each(
        in,
        () -> {
          readConstant(in);
          in.list(TypeTable::text);
        });
    Long errors = in.option(types::readId);
    int index = in.u8();
    palletNames.put(index, name);
    if (errors != null) {
      errorTypes.put(index, errors);
    }
    if (is15) {
      in.list(TypeTable::text);
    }
  }

  private Item readItem(ScaleReader in) {
    in.bool();
    List<Hasher> hashers = List.of();
    if (in.bool()) {
      hashers = in.list(_ -> TypeTable.oneOf(Hasher.values(), in));
      types.readId(in);
    }
    Item item = new Item(hashers, types.readId(in));
    in.bytes();
    in.list(TypeTable::text);
    return item;
  }

  private void readConstant(ScaleReader in) {
    TypeTable.text(in);
    types.readId(in);
    in.bytes();
  }

  private void readExtrinsic(ScaleReader in, boolean is15) {
    skipTypes(in, is15 ? 0 : 1);
    in.u8();
    skipTypes(in, is15 ? 4 : 0);
    each(
        in,
        () -> {
          TypeTable.text(in);
          skipTypes(in, 2);
        });
  }

  private void readApi(ScaleReader in) {
    TypeTable.text(in);
    each(
        in,
        () -> {
          TypeTable.text(in);
          each(
              in,
              () -> {
                TypeTable.text(in);
                types.readId(in);
              });
          types.readId(in);
          in.list(TypeTable::text);
        });
    in.list(TypeTable::text);
  }

  private void skipTypes(ScaleReader in, int count) {
    for (int i = 0; i < count; i++) {
      types.readId(in);
    }
  }

  private static void each(ScaleReader in, Runnable readOne) {
    for (long left = in.compact(); left > 0; left--) {
      readOne.run();
    }
  }
}
