/**
 * The sandbox runs programs on V8, which accepts more than WebAssembly 1.0 and counts neither fuel
 * nor frames. So Ordo refuses what V8 should not have accepted (module.ts, body.ts), writes the
 * module out again with counting added (meter.ts), and runs that (machine.ts) against the host
 * functions (host.ts).
 *
 * This file is the lowest layer of the binary format.
 */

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
  I32GtU = 0x4b, I64LtS = 0x53, I32Add = 0x6a, I64Add = 0x7c, I64Sub,
  I64ExtendI32U = 0xad, I64TruncF64S = 0xb0, F64ConvertI64S = 0xb9,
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

/** For a module that V8 has validated. Throws a DecodeError, which names the broken rule. */
export class WasmReader extends Reader {
  u32(): number {
    for (let shift = 0, value = 0; ; shift += 7) {
      ensure(shift < 32, "P1: a number is too long");
      const byte = this.byte();
      value += (byte & 0x7f) * 2 ** shift;
      if (byte < 0x80) return value;
    }
  }

  /** A signed LEB128 of either width, as the unsigned value of its low 32 bits. */
  constant(): number {
    for (let shift = 0, value = 0; ; shift += 7) {
      const byte = this.byte();
      if (shift < 32) value |= (byte < 0x80 && byte & 0x40 ? byte - 0x80 : byte & 0x7f) << shift;
      if (byte < 0x80) return value >>> 0;
    }
  }

  expect(byte: number, problem: string): void {
    ensure(this.byte() === byte, problem);
  }

  flag(): boolean {
    const flag = this.byte();
    ensure(flag <= 1, "P1: a flag is neither 0 nor 1");
    return flag === 1;
  }

  valueType(orElse = I32): number {
    const type = this.byte();
    ensure(type === I32 || type === I64 || type === orElse, "P2: a type is neither i32 nor i64");
    return type;
  }

  sized(): Buffer {
    return this.take(this.u32());
  }

  list<T>(what: string, most: number, item: () => T): T[] {
    const length = this.u32();
    ensure(length <= most, `P6: too many ${what}`);
    return Array.from({ length }, item);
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
