package lab.wasm;

import java.util.List;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.scale.ScaleWriter;
import org.jspecify.annotations.Nullable;

/**
 * A program that stores whatever pair a transaction gives it. The real one puts a length before
 * each key and value, so under it no key is a prefix of another, and few branches have values.
 */
public final class Copyist {
  private static final long FUEL_LIMIT = 50_000_000;
  private static final int TRAILER_BYTES = 9;

  private Copyist() {}

  /** A null value clears the key. The lengths come last, where the program can find them. */
  public static Transaction transaction(byte[] key, byte @Nullable [] value) {
    byte[] bytes = value == null ? new byte[0] : value;
    ScaleWriter content = new ScaleWriter().raw(key).raw(bytes);
    return Transaction.ofContent(
        content.u32(key.length).u32(bytes.length).bool(value == null).toBytes());
  }

  public static byte[] code() {
    Assembly assembly = new Assembly(List.of(HostFunction.values()), 1, Layout.HEAP);
    byte[] admission = new ScaleWriter().u8(0).u64(FUEL_LIMIT).compact(0).toBytes();
    assembly.data(0, admission);
    for (String name : Assembly.ENTRIES) {
      Code code =
          switch (name) {
            case "Tessera_admit" -> new Code().span(0, admission.length);
            case "Tessera_dispatch" -> copy(assembly).span(0, 1);
            default -> new Code().span(0, 1);
          };
      assembly.export(name, assembly.function(assembly.type(Type.ENTRY), Body.of(2, code)));
    }
    return assembly.encode();
  }

  /** It reads the key and looks past it too, so that every function's toll shows in the fuel. */
  private static Code copy(Assembly assembly) {
    // Local 2 is where the trailer starts, and local 3 where the value does.
    Code code = Code.of(Op.LOCAL_GET, 0, Op.LOCAL_GET, 1, Op.I32_ADD).i32(TRAILER_BYTES);
    code.op(Op.I32_SUB, Op.LOCAL_TEE, 2, Op.LOCAL_GET, 2).access(Op.I32_LOAD, 4);
    code.op(Op.I32_SUB, Op.LOCAL_SET, 3);
    key(code).with(Op.CALL, assembly.indexOf(HostFunction.GET)).op(Op.DROP);
    key(code).with(Op.CALL, assembly.indexOf(HostFunction.NEXT_KEY)).op(Op.DROP);
    code.op(Op.LOCAL_GET, 2).access(Op.I32_LOAD8_U, 8).op(Op.IF, Op.VOID);
    key(code).with(Op.CALL, assembly.indexOf(HostFunction.CLEAR)).op(Op.ELSE);
    key(code).op(Op.LOCAL_GET, 3, Op.I64_EXTEND_U, Op.LOCAL_GET, 2).access(Op.I32_LOAD, 4);
    code.op(Op.I64_EXTEND_U).joinSpan();
    return code.with(Op.CALL, assembly.indexOf(HostFunction.SET)).op(Op.END);
  }

  private static Code key(Code code) {
    code.op(Op.LOCAL_GET, 3, Op.LOCAL_GET, 2).access(Op.I32_LOAD, 0);
    code.op(Op.I32_SUB, Op.I64_EXTEND_U, Op.LOCAL_GET, 2).access(Op.I32_LOAD, 0);
    return code.op(Op.I64_EXTEND_U).joinSpan();
  }
}
