package lab.wasm;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static lab.wasm.Op.I32;
import static lab.wasm.Op.I64;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.scale.ScaleWriter;
import lab.Dice;
import lab.wasm.Assembly.Section;

/**
 * A valid program made at random. {@link #ENTRY} runs its functions and returns a digest of all
 * that they computed.
 *
 * <p>It can also run a chain, as a puppet of its transactions: admit returns the transaction's own
 * content, dispatch runs the functions and returns what the transaction's last bytes ask for, and
 * end returns one of several endings, some of which X3 rejects.
 */
public final class RandomProgram {
  public static final String ENTRY = "Tessera_nonce";

  private static final int CONTEXT_BYTES = 68;
  private static final int ENDING_COUNT = 16;
  private static final byte[] KEY_ALPHABET = {0x00, 0x00, 0x01, 0x10, 0x11, (byte) 0xff};

  private final Dice dice;
  private final Assembly assembly;
  private final Scope scope;
  private final byte[] keyBytes = new byte[Layout.KEY_STARTS + Layout.KEY_LENGTHS];

  public RandomProgram(Dice dice) {
    this.dice = dice;
    List<HostFunction> imports = new ArrayList<>(List.of(HostFunction.values()));
    Collections.shuffle(imports, dice);
    int pages = dice.oneIn(4) ? 1 + dice.nextInt(16) : 1;
    int heapBase = dice.oneIn(6) ? pages * Assembly.PAGE_BYTES : Layout.HEAP + 9;
    assembly = new Assembly(imports, pages, heapBase - dice.nextInt(10));
    scope = new Scope(assembly, dice.oneIn(4) ? 25 : 1000, addStub());
    addGlobals();
    addData();
    addEntries(addFunctions());
  }

  public Assembly assembly() {
    return assembly;
  }

  /** A key that the program is likely to use. */
  public byte[] storageKey() {
    int start = dice.nextInt(Layout.KEY_STARTS);
    return Arrays.copyOfRange(keyBytes, start, start + dice.nextInt(Layout.KEY_LENGTHS));
  }

  /** A transaction for the puppet, with each of X3's and X4's limits nearly met or just missed. */
  public Transaction transaction() {
    byte[] note = new byte[dice.oneOf(245, 246, 8, 8, 8, 12, 63, 64)];
    dice.nextBytes(note);
    ScaleWriter wish =
        new ScaleWriter()
            .u8(dice.oneOf(0, 0, 0, 0, 1, 255))
            .u16(dice.oneOf(0, 1, 16, 16, 64, 4096, 4097));
    System.arraycopy(wish.toBytes(), 0, note, note.length - wish.length(), wish.length());
    long limit = dice.oneIn(8) ? dice.oneOf(0, -1, -90_000, 30_000, 400_000) : 20_000_000;
    ScaleWriter content = new ScaleWriter().u8(dice.oneIn(20) ? 1 : 0).u64(limit).bytes(note);
    return Transaction.ofContent((dice.oneIn(20) ? content.u8(0) : content).toBytes());
  }

  /** Now and then it just misses being a stub (H7), and so traps. */
  private int addStub() {
    Code code = dice.oneIn(40) ? Code.of(Op.UNREACHABLE, Op.UNREACHABLE) : Code.of(Op.UNREACHABLE);
    int stub = assembly.function(assembly.type(HostFunction.VERIFY.type()), Body.of(0, code));
    assembly.export("ext_tessera_ecdsa_verify_version_" + (dice.oneIn(40) ? 2 : 1), stub);
    return stub;
  }

  private void addGlobals() {
    scope.globals.add(new Scope.Global(0, I32, false));
    addGlobal(I64, true);
    addGlobal(I32, true);
    for (int more = dice.nextInt(5); more > 0; more--) {
      addGlobal(dice.oneOf(I32, I64), dice.nextBoolean());
    }
  }

  private void addGlobal(int type, boolean mutable) {
    Code global = Code.of(type, mutable ? 1 : 0).constant(type, dice.nextLong()).op(Op.END);
    scope.globals.add(new Scope.Global(assembly.add(Section.GLOBAL, global), type, mutable));
  }

  private void addData() {
    for (int i = 0; i < keyBytes.length; i++) {
      keyBytes[i] = KEY_ALPHABET[dice.nextInt(KEY_ALPHABET.length)];
    }
    // These may overlap, and then the later one wins.
    for (int left = 1 + dice.nextInt(3); left > 0; left--) {
      byte[] noise = new byte[dice.nextInt(Layout.SCRATCH_BYTES)];
      dice.nextBytes(noise);
      assembly.data(dice.nextInt(32), noise);
    }
    assembly.data(Layout.KEYS, keyBytes);
    assembly.data(Layout.CODE_KEY, ":code:next".getBytes(US_ASCII));
    assembly.data(Layout.SIGNATURE, new byte[] {1});
    assembly.data(Layout.PROGRAM, Boundaries.smallest().encode());
    addEndings();
  }

  private void addEndings() {
    byte[] key = new byte[32];
    List<byte[]> endings = new ArrayList<>();
    endings.add(new byte[0]);
    endings.add(new byte[] {0, 0});
    endings.add(new byte[] {1, 0});
    endings.add(new ScaleWriter().u8(1).compact(2).raw(key).raw(key).toBytes());
    endings.add(new ScaleWriter().u8(1).compact(1).raw(key).toBytes());
    // Seeds: alone, after a set, and one byte short or long.
    byte[] seed = dice.bytes(33);
    endings.add(new ScaleWriter().u8(0).raw(seed, 0, 32).toBytes());
    endings.add(new ScaleWriter().u8(1).compact(1).raw(key).raw(seed, 0, 32).toBytes());
    endings.add(new ScaleWriter().u8(0).raw(seed, 0, dice.oneOf(31, 33)).toBytes());
    endings.addAll(Collections.nCopies(ENDING_COUNT - endings.size(), new byte[] {0}));
    Collections.shuffle(endings, dice);
    ScaleWriter spans = new ScaleWriter();
    ScaleWriter contents = new ScaleWriter();
    for (byte[] ending : endings) {
      spans.u32(Layout.ENDINGS + 8L * ENDING_COUNT + contents.length()).u32(ending.length);
      contents.raw(ending);
    }
    assembly.data(Layout.ENDINGS, spans.raw(contents.toBytes()).toBytes());
  }

  /** Returns a function that takes an entry's arguments and calls each of the others once. */
  private int addFunctions() {
    Body all = Body.of(0, new Code());
    for (int left = 1 + dice.nextInt(6); left > 0; left--) {
      int count = dice.nextInt(dice.oneIn(8) ? 17 : 4);
      List<Integer> parameters = Stream.generate(() -> dice.oneOf(I32, I64)).limit(count).toList();
      Type type = new Type(parameters, dice.oneOf(I32, I64, Op.VOID));
      int typeIndex = assembly.type(type);
      int function = assembly.function(typeIndex, new RandomFunction(scope, type, dice).generate());
      scope.callees.add(new Scope.Callee(function, typeIndex, type));
      all.statements().add(callWithInput(scope.callees.getLast()).toBytes());
    }
    assembly.table(scope.callees.size() + dice.nextInt(3));
    assembly.elements(0, scope.callees.stream().map(Scope.Callee::function).toList());
    return assembly.function(assembly.type(new Type(List.of(I32, I32), Op.VOID)), all);
  }

  /** The arguments are read from the end of the input, where a transaction's note is. */
  private Code callWithInput(Scope.Callee callee) {
    Code code = new Code();
    for (int parameter : callee.type().parameters()) {
      beforeInputEnd(code, 8 + dice.nextInt(4))
          .access(parameter == I32 ? Op.I32_LOAD : Op.I64_LOAD, 0);
    }
    code.with(Op.CALL, callee.function());
    return callee.type().result() == Op.VOID ? code : Scope.digest(code, callee.type().result());
  }

  private void addEntries(int runAll) {
    Code run = Code.of(Op.LOCAL_GET, 0, Op.LOCAL_GET, 1).with(Op.CALL, runAll);
    run.i32(Layout.DIGEST).with(Op.GLOBAL_GET, Scope.DIGEST_GLOBAL).access(Op.I64_STORE, 0);
    int whole = entry(new Code().raw(run.toBytes()).span(0, Layout.SCRATCH_BYTES));
    assembly.export(ENTRY, whole);
    assembly.export("Tessera_validate", whole);
    assembly.export("Tessera_begin", entry(recordInput(1).span(0, 0)));
    assembly.export("Tessera_admit", entry(echoContent(recordInput(2))));
    assembly.export("Tessera_dispatch", entry(returnWish(run)));
    assembly.export("Tessera_end", entry(chooseEnding(recordInput(3))));
  }

  private int entry(Code code) {
    return assembly.function(assembly.type(Type.ENTRY), Body.of(1, code));
  }

  /** Stores the input's hash, so that every byte the host passes in reaches the root. */
  private Code recordInput(int keyLength) {
    Code code = new Code().span(Layout.CODE_KEY, keyLength);
    code.op(Op.LOCAL_GET, 0, Op.I64_EXTEND_U, Op.LOCAL_GET, 1, Op.I64_EXTEND_U).joinSpan();
    code.with(Op.CALL, assembly.indexOf(HostFunction.BLAKE2_256))
        .op(Op.I64_EXTEND_U)
        .i64(32)
        .joinSpan();
    return code.with(Op.CALL, assembly.indexOf(HostFunction.SET));
  }

  /** Skips the context and a length prefix of one or two bytes. */
  private static Code echoContent(Code code) {
    code.op(Op.LOCAL_GET, 0).access(Op.I32_LOAD8_U, CONTEXT_BYTES).i32(1).op(Op.I32_AND);
    code.i32(CONTEXT_BYTES + 1).op(Op.I32_ADD, Op.LOCAL_TEE, 2);
    code.op(Op.LOCAL_GET, 0, Op.I32_ADD, Op.I64_EXTEND_U);
    return code.op(Op.LOCAL_GET, 1, Op.LOCAL_GET, 2, Op.I32_SUB, Op.I64_EXTEND_U).joinSpan();
  }

  /** The input ends with the output's first byte and its length. */
  private static Code returnWish(Code code) {
    beforeInputEnd(code.i32(0), 3).access(Op.I32_LOAD8_U, 0).access(Op.I32_STORE8, 0);
    return beforeInputEnd(code.i64(0), 2).access(Op.I64_LOAD16_U, 0).joinSpan();
  }

  /** The choice follows the input's length, so a builder that drops transactions gets another. */
  private static Code chooseEnding(Code code) {
    code.op(Op.LOCAL_GET, 1).i32(ENDING_COUNT).op(Op.I32_REM_U).i32(3).op(Op.I32_SHL);
    return code.access(Op.I64_LOAD, Layout.ENDINGS);
  }

  private static Code beforeInputEnd(Code code, int bytes) {
    return code.op(Op.LOCAL_GET, 0, Op.LOCAL_GET, 1, Op.I32_ADD).i32(bytes).op(Op.I32_SUB);
  }
}
