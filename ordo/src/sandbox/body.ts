/** Splits a function's body into instructions, and checks what V8 does not (P1, P2, P6). */

import { ensure } from "../codec/scale.js";
import { I32, NO_RESULT, Op, WasmReader, type FunctionType } from "./binary.js";

export interface Instruction {
  opcode: number;
  /** With its immediates. */
  bytes: Buffer;
  fuel: number;
}

export type FunctionBody = ReturnType<typeof readBody>;

/** Every opcode that is allowed, with its fuel (P9). A later line overrides an earlier one. */
const FUEL = new Map<number, number>();

function price(first: number, last: number, fuel: number): void {
  for (let opcode = first; opcode <= last; opcode++) FUEL.set(opcode, fuel);
}

price(Op.Unreachable, Op.If, 1);
price(Op.Br, Op.Call, 1);
price(Op.Drop, Op.Select, 1);
price(Op.LocalGet, Op.GlobalSet, 1);
price(Op.MemorySize, Op.I64Const, 1);
price(0x45, 0x5a, 1); // comparisons
price(0x67, 0x8a, 1); // arithmetic
price(0xa7, 0xa7, 1); // wrap
price(0xac, 0xad, 1); // extend
price(0x28, 0x29, 3); // whole loads
price(0x2c, 0x37, 3); // narrow loads, and whole stores
price(0x3a, 0x3e, 3); // narrow stores
price(0x6d, 0x70, 10); // div and rem of i32
price(0x7f, 0x82, 10); // and of i64
FUEL.set(Op.CallIndirect, 10).set(Op.Block, 0).set(Op.Loop, 0).set(Op.Else, 0).set(Op.End, 0);

/** `locals` are their types, starting with the parameters. `probe` is a copy of the code. */
export function readBody(code: Buffer, probe: Buffer, { params, results }: FunctionType) {
  ensure(code.length <= 4096, "P6: a function's body is too large");
  const reader = new WasmReader(code);
  const locals = [...params];
  reader.list("locals", Infinity, () => {
    const count = reader.u32();
    ensure(locals.length + count <= 128, "P6: too many locals");
    locals.push(...Array<number>(count).fill(reader.valueType()));
  });
  const labels = [results.at(0) ?? NO_RESULT];
  const instructions: Instruction[] = [];
  while (reader.remaining > 0) {
    const start = reader.offset;
    const opcode = reader.byte();
    const fuel = FUEL.get(opcode);
    ensure(fuel !== undefined, "P1, P2: an instruction is not allowed");
    readImmediates(reader, opcode, labels);
    const carried = opcode === Op.BrIf ? labels[new WasmReader(code, start + 1).u32()] : NO_RESULT;
    if (carried !== NO_RESULT) {
      // In unreachable code V8 may forget the type of what a br_if carries, but not that of a sum.
      probe.fill(Op.Nop, start, reader.offset);
      probe.set(carried === I32 ? [Op.I32Add] : [Op.I64ExtendI32U, Op.I64Add], start);
    }
    instructions.push({ opcode, bytes: code.subarray(start, reader.offset), fuel });
  }
  return { size: code.length, locals, instructions };
}

/** `labels` holds the type of each open label, innermost first. The last is the function's own. */
function readImmediates(reader: WasmReader, opcode: number, labels: number[]): void {
  if (opcode >= Op.Block && opcode <= Op.If) {
    const type = reader.valueType(NO_RESULT);
    ensure(labels.length <= 64, "P6: too many blocks are open at once");
    labels.unshift(opcode === Op.Loop ? NO_RESULT : type);
  } else if (opcode === Op.End) {
    labels.shift();
  } else if (opcode === Op.BrTable) {
    const label = () => labels[reader.u32()];
    const types = new Set([...reader.list("labels", Infinity, label), label()]);
    ensure(types.size === 1, "P1: the labels of a br_table differ in type");
  } else if (opcode > Op.GlobalSet && opcode < Op.MemorySize) {
    ensure(reader.u32() <= 3, "P1: an access names a memory");
    reader.u32();
  } else if (opcode === Op.I32Const || opcode === Op.I64Const) {
    reader.constant();
  } else {
    const isVariable = opcode >= Op.LocalGet && opcode <= Op.GlobalSet;
    if (isVariable || [Op.Br, Op.BrIf, Op.Call, Op.CallIndirect].includes(opcode)) reader.u32();
    if ([Op.CallIndirect, Op.MemorySize, Op.MemoryGrow].includes(opcode)) {
      reader.expect(0, "P1: a reserved byte is not zero");
    }
  }
}
