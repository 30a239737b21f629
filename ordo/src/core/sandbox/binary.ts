/**
 * The sandbox runs programs on V8, which accepts more than WebAssembly 1.0 and counts neither fuel
 * nor frames. So Ordo decides validity itself (module.ts, body.ts), writes the module out again with
 * counting added (meter.ts), and runs that (machine.ts) against the host functions (host.ts).
 *
 * This file is the lowest layer of the binary format.
 */

import { isUtf8 } from "node:buffer";
import { DecodeError, ensure, Reader } from "../codec/scale.js";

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
  I32GtU = 0x4b, I64LtS = 0x53, I32Add = 0x6a, I32ShrU = 0x76, I64Sub = 0x7d,
  I64ExtendI32U = 0xad, I64TruncF64S = 0xb0, F64ConvertI64S = 0xb9,
  I32Extend8S = 0xc0, Bulk = 0xfc,
}

/** What follows `Op.Bulk`. */
export const [COPY, FILL] = [10, 11];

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
    for (let shift = 0, scale = 1, value = 0; ; shift += 7, scale *= 0x80) {
      const byte = this.byte();
      const last = signed && byte & 0x40 ? (byte & 0x7f) - 0x80 : byte & 0x7f;
      if (shift + 7 >= bits) {
        const bound = 1 << (bits - shift - (signed ? 1 : 0));
        ensure(byte < 0x80 && last >= -bound && last < bound, "P1: a number is too long");
      }
      if (byte < 0x80) return value + last * scale;
      value += (byte & 0x7f) * scale;
    }
  }

  u32(): number {
    return this.source[this.offset] < 0x80 ? this.source[this.offset++] : this.leb(32, false);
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
    if (index >= count) throw new DecodeError(`P1: there is no such ${what}`);
    return index;
  }

  /** The length of a list. */
  count(what: string, most: number): number {
    const count = this.u32();
    if (count > Math.min(most, this.remaining)) throw new DecodeError(`P6: too many ${what}`);
    return count;
  }

  list<T>(what: string, most: number, item: () => T): T[] {
    const items = [];
    for (let left = this.count(what, most); left > 0; left--) items.push(item());
    return items;
  }
}

/** Code is written as bytes, since a metered module may have 40 million. */
export class WasmWriter {
  private bytes = new Uint8Array(4096);
  length = 0;

  get written(): Uint8Array<ArrayBuffer> {
    return this.bytes.subarray(0, this.length);
  }

  add(source: ArrayLike<number>, start = 0, end = source.length): this {
    if (this.length + end - start > this.bytes.length) {
      const { written } = this;
      (this.bytes = new Uint8Array(2 * (this.length + end - start))).set(written);
    }
    while (start < end) this.bytes[this.length++] = source[start++];
    return this;
  }

  /** Puts the length, padded to five bytes, before what `write` adds. */
  sized(write: () => void): void {
    const start = this.add([0x80, 0x80, 0x80, 0x80, 0]).length;
    write();
    for (let at = 0; at < 5; at++)
      this.bytes[start - 5 + at] |= ((this.length - start) >>> (7 * at)) & 0x7f;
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
  return leb(items.length).concat(items.flat());
}

export function name(text: string): number[] {
  return sized([...Buffer.from(text)]);
}
