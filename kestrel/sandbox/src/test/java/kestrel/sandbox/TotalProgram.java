package kestrel.sandbox;

import static kestrel.sandbox.Code.code;

/** A program that admits anything, and whose every dispatch adds to one {@code u64}. */
public final class TotalProgram {
  public static final long STEP = 200;

  private TotalProgram() {}

  public static byte[] key() {
    return new byte[] {7};
  }

  public static byte[] program() {
    long key = Instance.span(16, 1);
    Code add =
        code()
            .i32(32)
            .i64(key)
            .call(ModuleSource.indexOf(HostFunction.GET))
            .op(Op.I32_WRAP_I64)
            .op(Op.I64_LOAD, 0, 2)
            .i64(STEP)
            .op(Op.I64_ADD)
            .op(Op.I64_STORE, 0, 0)
            .i64(key)
            .i64(Instance.span(32, Long.BYTES))
            .call(ModuleSource.indexOf(HostFunction.SET));
    return new ModuleSource()
        .data(0, new byte[] {0, 0, 0, 15, 0, 0, 0, 0, 0, 0})
        .data(16, key())
        .entry("Tessera_admit", code().i64(Instance.span(0, 10)))
        .entry("Tessera_dispatch", add.i64(Instance.span(0, 1)))
        .toBytes();
  }
}
