package lab.wasm;

import static lab.wasm.Op.I32;
import static lab.wasm.Op.I64;

import java.util.List;

/** A load or store, the type it moves, and the log of its width in bytes. */
record MemoryAccess(int opcode, int type, int logWidth) {
  static final List<MemoryAccess> STORES =
      List.of(
          new MemoryAccess(0x36, I32, 2),
          new MemoryAccess(0x37, I64, 3),
          new MemoryAccess(0x3a, I32, 0),
          new MemoryAccess(0x3b, I32, 1),
          new MemoryAccess(0x3c, I64, 0),
          new MemoryAccess(0x3d, I64, 1),
          new MemoryAccess(0x3e, I64, 2));

  private static final List<MemoryAccess> LOADS =
      List.of(
          new MemoryAccess(0x28, I32, 2),
          new MemoryAccess(0x29, I64, 3),
          new MemoryAccess(0x2c, I32, 0),
          new MemoryAccess(0x2d, I32, 0),
          new MemoryAccess(0x2e, I32, 1),
          new MemoryAccess(0x2f, I32, 1),
          new MemoryAccess(0x30, I64, 0),
          new MemoryAccess(0x31, I64, 0),
          new MemoryAccess(0x32, I64, 1),
          new MemoryAccess(0x33, I64, 1),
          new MemoryAccess(0x34, I64, 2),
          new MemoryAccess(0x35, I64, 2));

  static List<MemoryAccess> loadsOf(int type) {
    return LOADS.stream().filter(load -> load.type() == type).toList();
  }
}
