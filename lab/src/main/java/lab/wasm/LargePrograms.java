package lab.wasm;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import lab.Dice;
import lab.wasm.Assembly.Section;

/** Makes a working program as large as a real runtime. */
public final class LargePrograms {
  /** More than the sections' new sizes and counts, and one more function, can take. */
  private static final int SPARE_BYTES = 1100;

  private LargePrograms() {}

  /**
   * The same program in version 2 (P13), with random functions added until it has nearly so many
   * bytes. Nothing calls them, but a node must check and compile them.
   */
  public static byte[] enlarged(byte[] program, int bytes, Dice dice) {
    List<byte[]> bodies = new ArrayList<>();
    for (int left = bytes - program.length; left > SPARE_BYTES; ) {
      bodies.add(new Code().sized(new HotFunction(dice).draw().encode()).toBytes());
      left -= bodies.getLast().length + 2;
    }
    Code out = Assembly.preamble(true);
    ByteBuffer in = ByteBuffer.wrap(program).position(out.size());
    int type = 0;
    while (in.hasRemaining()) {
      int id = in.get();
      byte[] content = new byte[number(in)];
      in.get(content);
      if (id == Section.TYPE.id()) {
        type = number(ByteBuffer.wrap(content));
        content = extended(content, List.of(HotFunction.TYPE.encode().toBytes()));
      } else if (id == Section.FUNCTION.id()) {
        byte[] index = new Code().number(type).toBytes();
        content = extended(content, bodies.stream().map(_ -> index).toList());
      } else if (id == Section.CODE.id()) {
        content = extended(content, bodies);
      }
      out.op(id).sized(content);
    }
    return out.toBytes();
  }

  private static byte[] extended(byte[] vector, List<byte[]> more) {
    ByteBuffer in = ByteBuffer.wrap(vector);
    Code out = new Code().number((long) number(in) + more.size());
    byte[] items = new byte[in.remaining()];
    in.get(items);
    out.raw(items);
    more.forEach(out::raw);
    return out.toBytes();
  }

  private static int number(ByteBuffer in) {
    int low = in.get();
    return low >= 0 ? low : (low & 0x7f) | number(in) << 7;
  }
}
