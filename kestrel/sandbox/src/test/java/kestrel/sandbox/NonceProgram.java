package kestrel.sandbox;

import static kestrel.sandbox.Code.code;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * The least program that a pool can be tested on. A transaction is a sender, a nonce and a
 * priority, and does nothing but use its nonce. The state holds each sender's next nonce, as a
 * {@code u64} under its key, and must have every sender from the start.
 */
public final class NonceProgram {
  private static final int KEY_BYTES = 32;

  // Places in the input, after the context and the transaction's length.
  private static final int CONTEXT = 68;
  private static final int SENDER = CONTEXT + 1;
  private static final int NONCE = SENDER + KEY_BYTES;
  private static final int PRIORITY = NONCE + Long.BYTES;

  // Places in memory.
  private static final int ZERO = 0;
  private static final int REFUSAL = 8;
  private static final int ADMISSION = 16;
  private static final int NEXT_NONCE = 32;
  private static final int VALIDITY = 64;

  /** In what {@code get} returns, after the option's tag and the length. */
  private static final int VALUE = 2;

  private static final int GET = ModuleSource.indexOf(HostFunction.GET);
  private static final int SET = ModuleSource.indexOf(HostFunction.SET);

  private NonceProgram() {}

  public static byte[] content(byte[] sender, long nonce, long priority) {
    ByteBuffer out = ByteBuffer.allocate(KEY_BYTES + 2 * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    return out.put(sender).putLong(nonce).putLong(priority).array();
  }

  public static byte[] program() {
    return new ModuleSource()
        .data(REFUSAL, new byte[] {1, 5 << 2, 's', 't', 'a', 'l', 'e'})
        .data(ADMISSION, new byte[] {0, 0, 0, 1, 0, 0, 0, 0, 0, 0})
        .entry("Tessera_admit", admit())
        .entry("Tessera_dispatch", span(ZERO, 1))
        .entry("Tessera_end", span(ZERO, 1))
        .entry("Tessera_validate", validate())
        .entry("Tessera_nonce", nonce())
        .entry("Tessera_identify", identify())
        .toBytes();
  }

  private static Code admit() {
    return refuseIfNonceIs(Op.I64_NE)
        .then(store(NEXT_NONCE, field(NONCE).i64(1).op(Op.I64_ADD)))
        .then(sender())
        .then(span(NEXT_NONCE, Long.BYTES))
        .call(SET)
        .then(span(ADMISSION, 10));
  }

  /** The answer's sender and nonce are a copy of the transaction's (X7). */
  private static Code validate() {
    Code body = refuseIfNonceIs(Op.I64_LT_U);
    int at = VALIDITY + 1;
    for (int from = SENDER; from < PRIORITY; from += Long.BYTES, at += Long.BYTES) {
      body.then(store(at, field(from)));
    }
    return body.then(store(at, nonceOf(sender())))
        .then(store(at + Long.BYTES, field(PRIORITY)))
        .then(span(VALIDITY, at + 2 * Long.BYTES - VALIDITY));
  }

  /** Its input has no context. Each unit of priority is a tip that is enough to replace (X11). */
  private static Code identify() {
    Code body = code();
    int at = VALIDITY + 1;
    for (int from = SENDER; from < PRIORITY; from += Long.BYTES, at += Long.BYTES) {
      body.then(store(at, field(from - CONTEXT)));
    }
    return body.then(store(at, field(PRIORITY - CONTEXT).i64(10_000_000).op(Op.I64_MUL)))
        .then(span(VALIDITY, at + Long.BYTES - VALIDITY));
  }

  private static Code nonce() {
    return store(NEXT_NONCE, nonceOf(code().input())).then(span(NEXT_NONCE, Long.BYTES));
  }

  private static Code refuseIfNonceIs(Op comparedWithAccount) {
    Code test = field(NONCE).then(nonceOf(sender())).op(comparedWithAccount);
    return test.op(Op.IF, Code.VOID).then(span(REFUSAL, 7)).op(Op.RETURN).end();
  }

  private static Code nonceOf(Code account) {
    return account.call(GET).op(Op.I32_WRAP_I64).op(Op.I64_LOAD, 0, VALUE);
  }

  private static Code sender() {
    Code input = code().op(Op.LOCAL_GET, 0).op(Op.I64_EXTEND_I32_U);
    return input.then(span(SENDER, KEY_BYTES)).op(Op.I64_ADD);
  }

  private static Code field(int offset) {
    return code().op(Op.LOCAL_GET, 0).op(Op.I64_LOAD, 0, offset);
  }

  private static Code store(int address, Code value) {
    return code().i32(address).then(value).op(Op.I64_STORE, 0, 0);
  }

  private static Code span(int address, int length) {
    return code().i64(Instance.span(address, length));
  }
}
