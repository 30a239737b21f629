/** Checks a function's body, by the algorithm in the appendix of WebAssembly 1.0 (P1, P2, P6, P13). */

import { DecodeError, ensure } from "../codec/scale.js";
import { COPY, FILL, functionType, I32, I64, NO_RESULT, Op, WasmReader } from "./binary.js";
import type { FunctionType } from "./binary.js";
import { VERSIONS, type Version } from "./versions.js";

/** What a body may refer to. */
interface Module {
  version: Version;
  types: FunctionType[];
  functions: FunctionType[];
  globals: { type: number; mutable: boolean }[];
  tableSize: number | undefined;
}

export interface FunctionBody {
  code: Buffer;
  type: FunctionType;
  /** With the parameters. */
  locals: number;
  weight: number;
}

/** The instructions whose type and fuel (P9) follow from the opcode alone. */
const PLAIN = Array<{ type: FunctionType; fuel: number; alignment?: number } | undefined>(256);

function define(first: number, last: number, params: number[], result: number, fuel = 1): void {
  for (let opcode = first; opcode <= last; opcode++) {
    PLAIN[opcode] = { type: functionType(params, result), fuel, alignment: undefined };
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
define(0xc0, 0xc1, [I32], I32); // sign extension (P13)
define(0xc2, 0xc4, [I64], I64);

/** Consecutive loads or stores, each with the log2 of its width. */
function defineAccesses(first: number, type: FunctionType, ...alignments: number[]): void {
  alignments.forEach((alignment, i) => (PLAIN[first + i] = { type, fuel: 3, alignment }));
}

defineAccesses(0x28, functionType([I32], I32), 2);
defineAccesses(0x29, functionType([I32], I64), 3);
defineAccesses(0x2c, functionType([I32], I32), 0, 0, 1, 1);
defineAccesses(0x30, functionType([I32], I64), 0, 0, 1, 1, 2, 2);
defineAccesses(0x36, functionType([I32, I32]), 2);
defineAccesses(0x37, functionType([I32, I64]), 3);
defineAccesses(0x3a, functionType([I32, I32]), 0, 1);
defineAccesses(0x3c, functionType([I32, I64]), 0, 1, 2);

/** By opcode, without what depends on an operand. */
export const FUEL = Array.from(PLAIN, (plain) => plain?.fuel ?? 1);
for (const opcode of [Op.Block, Op.Loop, Op.Else, Op.End]) FUEL[opcode] = 0;
FUEL[Op.CallIndirect] = 10;
FUEL[Op.Bulk] = 30;

const BULK_TYPE = functionType([I32, I32, I32]);
/** The type of an operand in unreachable code. */
const ANY = 0;
/** Of the body that is being read. A few bytes declare them all, so they must cost next to nothing. */
const localTypes = new Uint8Array(Math.max(...VERSIONS.map(({ locals }) => locals)));

interface Frame {
  opcode: number;
  /** A type, or NO_RESULT. */
  result: number;
  /** How many operands the blocks around it have. */
  base: number;
  unreachable: boolean;
}

/** It keeps no instruction, so a module takes little more memory than its bytes. */
export function checkBody(code: Buffer, type: FunctionType, module: Module): FunctionBody {
  ensure(code.length <= module.version.bodyBytes, "P6: a function's body is too large");
  return new Checker(code, type, module).readAll();
}

/** Where each instruction begins, and then where the last ends. Objects for them took thrice as long. */
export function startsIn({ code, type }: FunctionBody, module: Module): Uint32Array {
  const starts = new Uint32Array(code.length + 1);
  const checker = new Checker(code, type, module);
  checker.readAll(starts);
  starts[checker.count] = code.length;
  return starts.subarray(0, checker.count + 1);
}

class Checker {
  /** Of the instructions whose starts it has noted. */
  count = 0;
  private readonly reader: WasmReader;
  private locals: number;
  /** Outermost first, which is the function's own. */
  private readonly frames: Frame[] = [];
  /** The innermost. */
  private frame!: Frame;
  private readonly operands: number[] = [];
  private operandCount = 0;
  private height = 0;
  private branches = 0;

  constructor(
    code: Buffer,
    private readonly type: FunctionType,
    private readonly module: Module,
  ) {
    const reader = (this.reader = new WasmReader(code));
    localTypes.set(type.params);
    this.locals = type.params.length;
    for (let runs = reader.count("locals", Infinity); runs > 0; runs--) {
      const [count, type] = [reader.u32(), reader.valueType()];
      ensure(this.locals + count <= module.version.locals, "P6: too many locals");
      localTypes.fill(type, this.locals, (this.locals += count));
    }
  }

  readAll(starts?: Uint32Array): FunctionBody {
    const { reader, type, locals } = this;
    const { source } = reader;
    this.enter(Op.Block, type.results[0] ?? NO_RESULT);
    while (this.frames.length > 0) {
      if (starts) starts[this.count++] = reader.offset;
      const opcode = reader.byte();
      if (opcode <= Op.CallIndirect) this.checkControl(opcode);
      else this.checkOperation(opcode);
    }
    ensure(reader.remaining === 0, "P1: a function goes on after its end");
    ensure(this.height <= this.module.version.height, "P13: a function has too many operands");
    const weight = (32 + locals + this.height) * this.branches;
    ensure(weight <= this.module.version.weight, "P13: a function's weight is too great");
    return { code: source, type, locals, weight };
  }

  private checkControl(opcode: number): void {
    const { reader, module } = this;
    if (opcode > Op.Nop && opcode !== Op.End) this.branches++;
    switch (opcode) {
      case Op.Unreachable:
        return this.jump(NO_RESULT);
      case Op.Nop:
        return;
      case Op.Block:
      case Op.Loop:
      case Op.If:
        if (opcode === Op.If) this.pop(I32);
        return this.enter(opcode, this.blockType());
      case Op.Else:
        ensure(this.frame.opcode === Op.If, "P1: else without if");
        return this.enter(opcode, this.leave().result);
      case Op.End: {
        const frame = this.leave();
        ensure(frame.opcode !== Op.If || frame.result === NO_RESULT, "P1: an if needs an else");
        return this.push(frame.result);
      }
      case Op.Br:
        return this.jump(this.label());
      case Op.BrIf: {
        const label = this.label();
        this.pop(I32);
        this.pop(label);
        return this.push(label);
      }
      case Op.BrTable:
        return this.checkTable();
      case Op.Return:
        return this.jump(this.frames[0].result);
      case Op.Call:
        return this.apply(reader.pick(module.functions, "function"));
      case Op.CallIndirect: {
        ensure(module.tableSize !== undefined, "P1: there is no table");
        this.pop(I32);
        this.apply(reader.pick(module.types, "type"));
        const table = module.version.hasLaterInstructions ? reader.u32() : reader.byte();
        return ensure(table === 0, "P1: a reserved byte is not zero");
      }
      default:
        return this.checkPlain(opcode);
    }
  }

  private checkTable(): void {
    const count = this.reader.count("labels", this.module.version.labels);
    this.branches += count;
    const first = this.label();
    for (let left = count; left > 0; left--)
      ensure(this.label() === first, "P1: the labels of a br_table differ in type");
    this.pop(I32);
    this.jump(first);
  }

  private checkOperation(opcode: number): void {
    const { reader } = this;
    if (opcode >= Op.I32Extend8S && !this.module.version.hasLaterInstructions) refuse(opcode);
    switch (opcode) {
      case Op.Drop:
        return void this.pop(ANY);
      case Op.Select:
        this.pop(I32);
        return this.push(this.pop(this.pop(ANY)));
      case Op.LocalGet:
      case Op.LocalSet:
      case Op.LocalTee: {
        const type = localTypes[reader.index(this.locals, "local")];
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
        if (opcode === Op.MemoryGrow) this.pop(I32);
        return this.push(I32);
      case Op.I32Const:
      case Op.I64Const: {
        const type = opcode === Op.I32Const ? I32 : I64;
        reader.constant(type);
        return this.push(type);
      }
      case Op.Bulk: {
        const kind = reader.u32();
        ensure(kind === COPY || kind === FILL, "P13: 0xfc begins neither a copy nor a fill");
        if (kind === COPY) reader.expect(0, "P13: a reserved byte is not zero");
        reader.expect(0, "P13: a reserved byte is not zero");
        return this.apply(BULK_TYPE);
      }
      default:
        return this.checkPlain(opcode);
    }
  }

  private checkPlain(opcode: number): void {
    const plain = PLAIN[opcode] ?? refuse(opcode);
    if (plain.alignment !== undefined) {
      ensure(this.reader.u32() <= plain.alignment, "P1: an alignment is above the access's width");
      this.reader.u32();
    }
    this.apply(plain.type);
  }

  private blockType(): number {
    const { reader } = this;
    return reader.source[reader.offset] === NO_RESULT ? reader.byte() : reader.valueType();
  }

  private label(): number {
    const { frames } = this;
    const frame = frames[frames.length - 1 - this.reader.index(frames.length, "label")];
    return frame.opcode === Op.Loop ? NO_RESULT : frame.result;
  }

  private enter(opcode: number, result: number): void {
    const { openBlocks } = this.module.version;
    ensure(this.frames.length <= openBlocks, "P6: too many blocks are open at once");
    this.frame = { opcode, result, base: this.operandCount, unreachable: false };
    this.frames.push(this.frame);
  }

  private leave(): Frame {
    this.pop(this.frame.result);
    ensure(this.operandCount === this.frame.base, "P1: operands are left over");
    const left = this.frames.pop()!;
    this.frame = this.frames.at(-1) ?? left;
    return left;
  }

  private jump(operand: number): void {
    this.pop(operand);
    this.operandCount = this.frame.base;
    this.frame.unreachable = true;
  }

  private apply({ params, results }: FunctionType): void {
    for (let index = params.length - 1; index >= 0; index--) this.pop(params[index]);
    if (results.length > 0) this.push(results[0]);
  }

  private push(type: number): void {
    if (type === NO_RESULT) return;
    this.operands[this.operandCount++] = type;
    this.height = Math.max(this.height, this.operandCount);
  }

  private pop(expected: number): number {
    if (expected === NO_RESULT) return expected;
    const isThere = this.operandCount > this.frame.base;
    ensure(isThere || this.frame.unreachable, "P1: an operand is missing");
    const actual = isThere ? this.operands[--this.operandCount] : ANY;
    ensure(actual === ANY || expected === ANY || actual === expected, "P1: a type is wrong");
    return actual === ANY ? expected : actual;
  }
}

function refuse(opcode: number): never {
  throw new DecodeError(`P1, P2: opcode 0x${opcode.toString(16)} is not allowed`);
}
