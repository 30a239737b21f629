/** Checks a function's body, by the algorithm in the appendix of WebAssembly 1.0 (P1, P2, P6). */

import { ensure } from "../codec/scale.js";
import { functionType, I32, I64, NO_RESULT, Op, WasmReader, type FunctionType } from "./binary.js";

/** What a body may refer to. */
interface Module {
  types: FunctionType[];
  functions: FunctionType[];
  globals: { type: number; mutable: boolean }[];
  tableSize: number | undefined;
}

export interface Instruction {
  opcode: number;
  /** With its immediates. */
  bytes: Buffer;
  fuel: number;
}

export interface FunctionBody {
  size: number;
  /** Their types, starting with the parameters. */
  locals: number[];
  instructions: Instruction[];
}

/** The instructions whose type and fuel (P9) follow from the opcode alone. */
const PLAIN = new Map<number, { type: FunctionType; fuel: number; alignment?: number }>();

function define(first: number, last: number, params: number[], result: number, fuel = 1): void {
  for (let opcode = first; opcode <= last; opcode++) {
    PLAIN.set(opcode, { type: functionType(params, result), fuel });
  }
}

define(0x45, 0x45, [I32], I32); // eqz
define(0x46, 0x4f, [I32, I32], I32); // comparisons
define(0x50, 0x50, [I64], I32);
define(0x51, 0x5a, [I64, I64], I32);
define(0x67, 0x69, [I32], I32); // bit counts
define(0x6a, 0x78, [I32, I32], I32); // arithmetic
define(0x6d, 0x70, [I32, I32], I32, 10); // div and rem
define(0x79, 0x7b, [I64], I64);
define(0x7c, 0x8a, [I64, I64], I64);
define(0x7f, 0x82, [I64, I64], I64, 10);
define(0xa7, 0xa7, [I64], I32); // wrap
define(0xac, 0xad, [I32], I64); // extend

/** Consecutive loads or stores, each with the log2 of its width. */
function defineAccesses(first: number, type: FunctionType, ...alignments: number[]): void {
  alignments.forEach((alignment, i) => PLAIN.set(first + i, { type, fuel: 3, alignment }));
}

defineAccesses(0x28, functionType([I32], I32), 2);
defineAccesses(0x29, functionType([I32], I64), 3);
defineAccesses(0x2c, functionType([I32], I32), 0, 0, 1, 1);
defineAccesses(0x30, functionType([I32], I64), 0, 0, 1, 1, 2, 2);
defineAccesses(0x36, functionType([I32, I32]), 2);
defineAccesses(0x37, functionType([I32, I64]), 3);
defineAccesses(0x3a, functionType([I32, I32]), 0, 1);
defineAccesses(0x3c, functionType([I32, I64]), 0, 1, 2);

function fuelOf(opcode: number): number {
  if ([Op.Block, Op.Loop, Op.Else, Op.End].includes(opcode)) return 0;
  return opcode === Op.CallIndirect ? 10 : (PLAIN.get(opcode)?.fuel ?? 1);
}

/** The type of an operand in unreachable code. */
const ANY = 0;

interface Frame {
  opcode: number;
  results: number[];
  operands: number[];
  unreachable: boolean;
}

export function readBody(code: Buffer, type: FunctionType, module: Module): FunctionBody {
  ensure(code.length <= 4096, "P6: a function's body is too large");
  const reader = new WasmReader(code);
  const locals = [...type.params];
  reader.list("locals", Infinity, () => {
    const count = reader.u32();
    ensure(locals.length + count <= 128, "P6: too many locals");
    locals.push(...Array<number>(count).fill(reader.valueType()));
  });
  const instructions = new Checker(reader, module, locals, type.results).readAll();
  ensure(reader.remaining === 0, "P1: a function goes on after its end");
  return { size: code.length, locals, instructions };
}

class Checker {
  /** Innermost first, so that a label is an index. The last is the function's own. */
  private readonly frames: Frame[] = [];

  constructor(
    private readonly reader: WasmReader,
    private readonly module: Module,
    private readonly locals: number[],
    private readonly results: number[],
  ) {}

  readAll(): Instruction[] {
    const instructions: Instruction[] = [];
    this.enter(Op.Block, this.results);
    while (this.frames.length > 0) {
      const start = this.reader.offset;
      const opcode = this.reader.byte();
      if (opcode <= Op.CallIndirect) this.checkControl(opcode);
      else this.checkOperation(opcode);
      const bytes = this.reader.source.subarray(start, this.reader.offset);
      instructions.push({ opcode, bytes, fuel: fuelOf(opcode) });
    }
    return instructions;
  }

  private checkControl(opcode: number): void {
    const { reader, module } = this;
    switch (opcode) {
      case Op.Unreachable:
        return this.jump([]);
      case Op.Nop:
        return;
      case Op.Block:
      case Op.Loop:
      case Op.If:
        if (opcode === Op.If) this.pop(I32);
        return this.enter(opcode, this.blockType());
      case Op.Else:
        ensure(this.frames[0].opcode === Op.If, "P1: else without if");
        return this.enter(opcode, this.leave().results);
      case Op.End: {
        const frame = this.leave();
        ensure(frame.opcode !== Op.If || frame.results.length === 0, "P1: an if needs an else");
        return void this.frames.at(0)?.operands.push(...frame.results);
      }
      case Op.Br:
        return this.jump(this.label());
      case Op.BrIf: {
        const label = this.label();
        return this.apply({ params: [...label, I32], results: label });
      }
      case Op.BrTable: {
        const labels = reader.list("labels", Infinity, () => this.label());
        const fallback = this.label();
        const alike = labels.every((label) => label[0] === fallback[0]);
        ensure(alike, "P1: the labels of a br_table differ in type");
        return this.jump([...fallback, I32]);
      }
      case Op.Return:
        return this.jump(this.results);
      case Op.Call:
        return this.apply(reader.pick(module.functions, "function"));
      case Op.CallIndirect:
        ensure(module.tableSize !== undefined, "P1: there is no table");
        this.pop(I32);
        this.apply(reader.pick(module.types, "type"));
        return reader.expect(0, "P1: a reserved byte is not zero");
      default:
        return this.checkPlain(opcode);
    }
  }

  private checkOperation(opcode: number): void {
    const { reader } = this;
    switch (opcode) {
      case Op.Drop:
        return void this.pop(ANY);
      case Op.Select:
        this.pop(I32);
        return this.push(this.pop(this.pop(ANY)));
      case Op.LocalGet:
      case Op.LocalSet:
      case Op.LocalTee: {
        const type = reader.pick(this.locals, "local");
        if (opcode !== Op.LocalGet) this.pop(type);
        if (opcode !== Op.LocalSet) this.push(type);
        return;
      }
      case Op.GlobalGet:
        return this.push(reader.pick(this.module.globals, "global").type);
      case Op.GlobalSet: {
        const global = reader.pick(this.module.globals, "global");
        ensure(global.mutable, "P1: an immutable global is set");
        return void this.pop(global.type);
      }
      case Op.MemorySize:
      case Op.MemoryGrow:
        reader.expect(0, "P1: a reserved byte is not zero");
        return this.apply(functionType(opcode === Op.MemoryGrow ? [I32] : [], I32));
      case Op.I32Const:
      case Op.I64Const: {
        const type = opcode === Op.I32Const ? I32 : I64;
        reader.constant(type);
        return this.push(type);
      }
      default:
        return this.checkPlain(opcode);
    }
  }

  private checkPlain(opcode: number): void {
    const plain = PLAIN.get(opcode);
    ensure(plain !== undefined, `P1, P2: opcode 0x${opcode.toString(16)} is not allowed`);
    if (plain.alignment !== undefined) {
      ensure(this.reader.u32() <= plain.alignment, "P1: an alignment is above the access's width");
      this.reader.u32();
    }
    this.apply(plain.type);
  }

  private blockType(): number[] {
    if (this.reader.source[this.reader.offset] !== NO_RESULT) return [this.reader.valueType()];
    this.reader.skip(1);
    return [];
  }

  private label(): number[] {
    const frame = this.reader.pick(this.frames, "label");
    return frame.opcode === Op.Loop ? [] : frame.results;
  }

  private enter(opcode: number, results: number[]): void {
    ensure(this.frames.length <= 64, "P6: too many blocks are open at once");
    this.frames.unshift({ opcode, results, operands: [], unreachable: false });
  }

  private leave(): Frame {
    this.apply(functionType(this.frames[0].results));
    ensure(this.frames[0].operands.length === 0, "P1: operands are left over");
    return this.frames.shift()!;
  }

  private jump(operands: number[]): void {
    this.apply(functionType(operands));
    this.frames[0].operands = [];
    this.frames[0].unreachable = true;
  }

  private apply({ params, results }: FunctionType): void {
    for (const type of params.toReversed()) this.pop(type);
    for (const type of results) this.push(type);
  }

  private push(type: number): void {
    this.frames[0].operands.push(type);
  }

  private pop(expected: number): number {
    const { operands, unreachable } = this.frames[0];
    ensure(operands.length > 0 || unreachable, "P1: an operand is missing");
    const actual = operands.pop() ?? ANY;
    ensure(actual === ANY || expected === ANY || actual === expected, "P1: a type is wrong");
    return actual === ANY ? expected : actual;
  }
}
