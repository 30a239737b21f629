/**
 * The sandbox runs programs on V8, which accepts more than WebAssembly 1.0 and counts neither fuel
 * nor frames. So Ordo decides validity itself (module.ts, body.ts), writes the module out again with
 * counting added (meter.ts), and runs that (machine.ts) against the host functions (host.ts).
 *
 * This file is the lowest layer of the binary format.
 */

import { isUtf8 } from "node:buffer";
import { ensure, Reader } from "../codec/scale.js";

export const I32 = 0x7f;
export const I64 = 0x7e;
export const F64 = 0x7c;
export const NO_RESULT = 0x40;

/** The opcodes that need a name. */
// prettier-ignore
export const enum Op {
  Unreachable = 0x00, Nop, Block, Loop, If, Else,
  End = 0x0b, Br, BrIf, BrTable, Return, Call, CallIndirect,
  Drop = 0x1a, Select,
  LocalGet = 0x20, LocalSet, LocalTee, GlobalGet, GlobalSet,
  MemorySize = 0x3f, MemoryGrow, I32Const, I64Const,
  I32GtU = 0x4b, I64LtS = 0x53, I32Add = 0x6a, I64Sub = 0x7d,
  I64TruncF64S = 0xb0, F64ConvertI64S = 0xb9,
}

// prettier-ignore
export const enum Section {
  Custom, Type, Import, Function, Table, Memory, Global, Export, Start, Element, Code, Data,
}

export interface FunctionType {
  params: number[];
  results: number[];
}

export function functionType(params: number[], ...results: number[]): FunctionType {
  return { params, results };
}

export function sameType(a: FunctionType, b: FunctionType): boolean {
  return a.params.join() === b.params.join() && a.results.join() === b.results.join();
}

/** Throws a DecodeError, which names the broken rule. */
export class WasmReader extends Reader {
  /** LEB128, which may be padded up to the length that its width needs. Exact to 53 bits. */
  private leb(bits: number, signed: boolean): number {
    for (let shift = 0, value = 0; ; shift += 7) {
      const byte = this.byte();
      const last = signed && byte & 0x40 ? (byte & 0x7f) - 0x80 : byte & 0x7f;
      if (shift + 7 >= bits) {
        const bound = 2 ** (bits - shift - (signed ? 1 : 0));
        ensure(byte < 0x80 && last >= -bound && last < bound, "P1: a number is too long");
      }
      if (byte < 0x80) return value + last * 2 ** shift;
      value += (byte & 0x7f) * 2 ** shift;
    }
  }

  u32(): number {
    return this.leb(32, false);
  }

  constant(type: number): number {
    return this.leb(type === I32 ? 32 : 64, true);
  }

  expect(byte: number, problem: string): void {
    ensure(this.byte() === byte, problem);
  }

  flag(): boolean {
    const flag = this.byte();
    ensure(flag <= 1, "P1: a flag is neither 0 nor 1");
    return flag === 1;
  }

  valueType(): number {
    const type = this.byte();
    ensure(type === I32 || type === I64, "P2: a type is neither i32 nor i64");
    return type;
  }

  sized(): Buffer {
    return this.take(this.u32());
  }

  name(): string {
    const name = this.sized();
    ensure(isUtf8(name), "P1: a name is not UTF-8");
    return name.toString();
  }

  /** Reads an index, and gives what it names. */
  pick<T>(items: readonly T[], what: string): T {
    return items[this.index(items.length, what)];
  }

  index(count: number, what: string): number {
    const index = this.u32();
    ensure(index < count, `P1: there is no such ${what}`);
    return index;
  }

  list<T>(what: string, most: number, item: () => T): T[] {
    const count = this.u32();
    ensure(count <= Math.min(most, this.remaining), `P6: too many ${what}`);
    return Array.from({ length: count }, item);
  }
}

/** LEB128 of a number that is not negative, in a form that reads the same signed and unsigned. */
export function leb(value: number): number[] {
  return value < 0x40 ? [value] : [(value & 0x7f) | 0x80, ...leb(value >>> 7)];
}

export function sized(bytes: number[]): number[] {
  return leb(bytes.length).concat(bytes);
}

export function list(items: number[][]): number[] {
  return leb(items.length).concat(...items);
}

export function name(text: string): number[] {
  return sized([...Buffer.from(text)]);
}
