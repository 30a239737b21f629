package lab.wasm;

/** The opcodes and type bytes that the generators name. Arithmetic is drawn from ranges. */
final class Op {
  static final int I32 = 0x7f;
  static final int I64 = 0x7e;
  static final int F32 = 0x7d;
  static final int VOID = 0x40;
  static final int FUNCREF = 0x70;

  static final int UNREACHABLE = 0x00;
  static final int NOP = 0x01;
  static final int BLOCK = 0x02;
  static final int LOOP = 0x03;
  static final int IF = 0x04;
  static final int ELSE = 0x05;
  static final int END = 0x0b;
  static final int BR = 0x0c;
  static final int BR_IF = 0x0d;
  static final int BR_TABLE = 0x0e;
  static final int RETURN = 0x0f;
  static final int CALL = 0x10;
  static final int CALL_INDIRECT = 0x11;
  static final int DROP = 0x1a;
  static final int SELECT = 0x1b;
  static final int LOCAL_GET = 0x20;
  static final int LOCAL_SET = 0x21;
  static final int LOCAL_TEE = 0x22;
  static final int GLOBAL_GET = 0x23;
  static final int GLOBAL_SET = 0x24;
  static final int I32_LOAD = 0x28;
  static final int I64_LOAD = 0x29;
  static final int I32_LOAD8_U = 0x2d;
  static final int I64_LOAD16_U = 0x33;
  static final int I64_STORE = 0x37;
  static final int I32_STORE8 = 0x3a;
  static final int MEMORY_SIZE = 0x3f;
  static final int MEMORY_GROW = 0x40;
  static final int I32_CONST = 0x41;
  static final int I64_CONST = 0x42;
  static final int F32_CONST = 0x43;
  static final int I32_EQZ = 0x45;
  static final int I64_EQZ = 0x50;
  static final int I32_CLZ = 0x67;
  static final int I32_ADD = 0x6a;
  static final int I32_SUB = 0x6b;
  static final int I32_REM_U = 0x70;
  static final int I32_AND = 0x71;
  static final int I32_SHL = 0x74;
  static final int I64_CLZ = 0x79;
  static final int I64_ADD = 0x7c;
  static final int I64_MUL = 0x7e;
  static final int I64_OR = 0x84;
  static final int I64_SHL = 0x86;
  static final int I32_WRAP = 0xa7;
  static final int I64_EXTEND_S = 0xac;
  static final int I64_EXTEND_U = 0xad;
  static final int I32_EXTEND8 = 0xc0;
  static final int I64_EXTEND8 = 0xc2;
  static final int BULK = 0xfc;

  private Op() {}
}
