package lab.wasm;

import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import kestrel.protocol.scale.ScaleWriter;
import lab.wasm.Assembly.Section;

/** Small damage. Sizes are written afterwards, so a decoder gets as far as the damage itself. */
public final class Mutations {
  private static final List<Section> WITH_ENTRIES =
      List.of(
          Section.TYPE,
          Section.IMPORT,
          Section.FUNCTION,
          Section.TABLE,
          Section.GLOBAL,
          Section.EXPORT,
          Section.ELEMENT,
          Section.DATA);

  /** Instructions whose typing is subtle once the stack is polymorphic. */
  private static final List<Code> SOUP =
      List.of(
          Code.of(Op.UNREACHABLE),
          Code.of(Op.DROP),
          Code.of(Op.DROP),
          Code.of(Op.SELECT),
          Code.of(Op.RETURN),
          Code.of(Op.BR, 0),
          Code.of(Op.BR_IF, 0),
          Code.of(Op.BR_IF, 1),
          Code.of(Op.BR_TABLE, 0, 0),
          Code.of(Op.BR_TABLE, 1, 0, 1),
          Code.of(Op.I32_CONST, 1),
          Code.of(Op.I64_CONST, 1),
          Code.of(Op.I32_ADD),
          Code.of(Op.I64_ADD),
          Code.of(Op.I64_EQZ),
          Code.of(Op.LOCAL_TEE, 0),
          Code.of(Op.BLOCK, Op.VOID, Op.END),
          Code.of(Op.LOOP, Op.I64, Op.BR, 0, Op.END),
          Code.of(Op.IF, Op.VOID, Op.ELSE, Op.END));

  private Mutations() {}

  /** Changes a random program in one place. It may well stay valid. */
  public static void damage(Assembly program, RandomGenerator random) {
    List<Body> bodies =
        program.bodies().stream().filter(body -> !body.statements().isEmpty()).toList();
    List<byte[]> statements = bodies.get(random.nextInt(bodies.size())).statements();
    switch (random.nextInt(3)) {
      case 0 -> statements.addFirst(deadSoup(random));
      case 1 -> damageOne(statements, random);
      default ->
          damageOne(program.entries(WITH_ENTRIES.get(random.nextInt(WITH_ENTRIES.size()))), random);
    }
  }

  /** Flips, replaces, inserts, removes or pads one byte, or cuts the rest off. */
  public static byte[] damaged(byte[] bytes, RandomGenerator random) {
    if (bytes.length == 0) {
      return new byte[] {(byte) random.nextInt(256)};
    }
    int at = random.nextInt(bytes.length);
    int old = bytes[at] & 0xff;
    ScaleWriter out = new ScaleWriter().raw(bytes, 0, at);
    switch (random.nextInt(10)) {
      case 0 -> {}
      case 1 -> out.u8(old).u8(random.nextInt(256));
      case 2 -> out.u8(old | 0x80).u8(0);
      case 3 -> out.u8((old + 1 + random.nextInt(255)) & 0xff);
      case 4, 5 -> out.u8((old + (random.nextBoolean() ? 1 : -1)) & 0xff);
      case 6 -> {
        return Arrays.copyOf(bytes, at);
      }
      default -> out.u8(old ^ 1 << random.nextInt(8));
    }
    return out.raw(bytes, at + 1, bytes.length - at - 1).toBytes();
  }

  private static void damageOne(List<byte[]> parts, RandomGenerator random) {
    int index = random.nextInt(parts.size());
    parts.set(index, damaged(parts.get(index), random));
  }

  /** A block that is left at once, followed by instructions that may or may not type. */
  private static byte[] deadSoup(RandomGenerator random) {
    Code code = Code.of(Op.BLOCK, Op.I32).i32(0).op(Op.BR, 0);
    for (int left = 1 + random.nextInt(5); left > 0; left--) {
      code.raw(SOUP.get(random.nextInt(SOUP.size())).toBytes());
    }
    return code.op(Op.END, Op.DROP).toBytes();
  }
}
