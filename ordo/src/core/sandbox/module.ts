/** Reads a module, and decides whether it is a valid program (P1 to P6, P13). */

import { DecodeError, ensure } from "../codec/scale.js";
import { functionType, I32, I64, Op, sameType, Section, WasmReader } from "./binary.js";
import type { FunctionType } from "./binary.js";
import { checkBody, type FunctionBody } from "./body.js";
import { VERSIONS, type Version } from "./versions.js";

export const PAGE_BYTES = 65_536;

const ENTRY_TYPE = functionType([I32, I32], I64);
const ENTRIES = ["begin", "admit", "dispatch", "end", "validate", "nonce"];

/** H1 */
const HOST_TYPES = {
  ext_allocator_malloc_version_1: functionType([I32], I32),
  ext_hashing_blake2_128_version_1: functionType([I64], I32),
  ext_hashing_blake2_256_version_1: functionType([I64], I32),
  ext_crypto_ed25519_verify_version_1: functionType([I32, I64, I32], I32),
  ext_crypto_sr25519_verify_version_2: functionType([I32, I64, I32], I32),
  ext_storage_get_version_1: functionType([I64], I64),
  ext_storage_set_version_1: functionType([I64, I64]),
  ext_storage_clear_version_1: functionType([I64]),
  ext_storage_next_key_version_1: functionType([I64], I64),
};
/** H7. Their types differ, so no function is the stub of two. */
const EXTENSION_TYPES = {
  ext_tessera_ecdsa_verify_version_1: functionType([I32, I64, I32], I32),
  ext_tessera_set_code_version_1: functionType([I64, I64], I32),
};
const STUB = Buffer.of(0, Op.Unreachable, Op.End);
type Extension = keyof typeof EXTENSION_TYPES;
export type HostName = keyof typeof HOST_TYPES | Extension;

interface Global {
  type: number;
  mutable: boolean;
  value: number;
  /** The `const` instruction that gives it that value. */
  initializer: Buffer;
}

/** Constructing one throws a DecodeError unless the code is a valid program. */
export class Module {
  readonly version: Version;
  types: FunctionType[] = [];
  imports: HostName[] = [];
  /** The type of each function, imported ones first. Each is an element of `types`. */
  functions: FunctionType[] = [];
  bodies: FunctionBody[] = [];
  pages = 0;
  tableSize: number | undefined;
  globals: Global[] = [];
  heapBase: number | undefined;
  /** The exported functions of P7's type. */
  entries = new Map<string, number>();
  /** By function: those exported with an extension's name and type, and those of them that are stubs. */
  private readonly named = new Map<number, Extension>();
  stubs = new Map<number, Extension>();
  elements: { offset: number; functions: number[] }[] = [];
  data: { offset: number; bytes: Buffer }[] = [];
  /** The first of each name. */
  customSections = new Map<string, Buffer>();
  private readonly sums = { locals: 0, weight: 0 };

  constructor(code: Buffer, versions = VERSIONS) {
    const reader = new WasmReader(code);
    const preamble = reader.take(8).toString("latin1");
    const version = versions.find((it) => it.preamble === preamble);
    ensure(!!version, "P1: not a WebAssembly 1.0 module");
    ensure(code.length <= version.moduleBytes, "P6: the module is too large");
    this.version = version;
    for (let last = Section.Custom; reader.remaining > 0;) {
      const id = reader.byte();
      ensure(id === Section.Custom || id > last, "P1: sections are repeated or out of order");
      last = Math.max(last, id);
      const section = new WasmReader(reader.sized());
      this.readSection(id, section);
      ensure(section.remaining === 0, "P1: a section is longer than its content");
    }
    const defined = this.functions.length - this.imports.length;
    ensure(this.bodies.length === defined, "P1: a function has no body");
    ensure(this.pages > 0, "P3: env.memory is not imported");
    ensure(this.heapBase !== undefined, "P4: __heap_base is not exported");
    ensure(this.heapBase <= this.pages * PAGE_BYTES, "P5: __heap_base is outside the memory");
    for (const entry of ENTRIES) {
      ensure(this.entries.has(`Tessera_${entry}`), `P4: Tessera_${entry} is not an entry`);
    }
  }

  private readSection(id: Section, reader: WasmReader): unknown {
    const { version } = this;
    switch (id) {
      case Section.Custom:
        return this.readCustom(reader);
      case Section.Type:
        return reader.list("types", 1024, () => this.readType(reader));
      case Section.Import:
        return reader.list("imports", Infinity, () => this.readImport(reader));
      case Section.Function:
        return reader.list("functions", version.functions, () =>
          this.functions.push(reader.pick(this.types, "type")),
        );
      case Section.Table:
        return reader.list("tables", 1, () => this.readTable(reader));
      case Section.Memory:
        return ensure(reader.u32() === 0, "P3: a memory is defined");
      case Section.Global:
        return reader.list("globals", 64, () => this.readGlobal(reader));
      case Section.Export: {
        const names = reader.list("exports", version.exports, () => this.readExport(reader));
        return ensure(new Set(names).size === names.length, "P1: an export's name is repeated");
      }
      case Section.Start:
        throw new DecodeError("P2: there is a start function");
      case Section.Element:
        return reader.list("element segments", 64, () => this.readElements(reader));
      case Section.Code:
        return reader.list("bodies", version.functions, () => this.readCode(reader));
      case Section.Data:
        return reader.list("data segments", 64, () => this.readData(reader));
      default:
        throw new DecodeError("P1: a section is not one of WebAssembly 1.0");
    }
  }

  private readCustom(reader: WasmReader): void {
    const name = reader.name();
    const start = reader.skip(reader.remaining);
    if (!this.customSections.has(name))
      this.customSections.set(name, reader.source.subarray(start));
  }

  private readType(reader: WasmReader): void {
    reader.expect(0x60, "P1: a type is not a function's");
    const params = reader.list("parameters", this.version.parameters, () => reader.valueType());
    const results = reader.list("results", 1, () => reader.valueType());
    this.types.push({ params, results });
  }

  private readImport(reader: WasmReader): void {
    ensure(reader.name() === "env", "P3: an import is not from env");
    const name = reader.name() as keyof typeof HOST_TYPES | "memory";
    if (name === "memory") {
      reader.expect(2, "P3: env.memory is not a memory");
      ensure(this.pages === 0 && !reader.flag(), "P3: the memory is repeated or has a maximum");
      this.pages = reader.u32();
      const most = this.version.pages;
      return ensure(
        this.pages >= 1 && this.pages <= most,
        `P3: the memory needs 1 to ${most} pages`,
      );
    }
    ensure(Object.hasOwn(HOST_TYPES, name), "P3: an import is not a host function");
    ensure(!this.imports.includes(name), `P3: ${name} is imported twice`);
    reader.expect(0, `P3: ${name} is not a function`);
    const type = reader.pick(this.types, "type");
    ensure(sameType(type, HOST_TYPES[name]), `P3: ${name} has the wrong type`);
    this.imports.push(name);
    this.functions.push(type);
  }

  private readTable(reader: WasmReader): void {
    reader.expect(0x70, "P1: a table is not of functions");
    const bounded = reader.flag();
    this.tableSize = reader.u32();
    const most = bounded ? reader.u32() : this.tableSize;
    ensure(this.tableSize <= most, "P1: a table's maximum is below its minimum");
    ensure(most <= this.version.tableSize, "P6: the table is too large");
  }

  private readGlobal(reader: WasmReader): void {
    const type = reader.valueType();
    const mutable = reader.flag();
    const start = reader.offset;
    const value = readConstant(reader, type);
    const initializer = reader.source.subarray(start, reader.offset - 1);
    this.globals.push({ type, mutable, value, initializer });
  }

  private readExport(reader: WasmReader): string {
    const name = reader.name();
    if (name === "__heap_base") {
      reader.expect(3, "P4: __heap_base is not a global");
      const { type, mutable, value } = reader.pick(this.globals, "global");
      ensure(type === I32 && !mutable, "P4: __heap_base is not an immutable i32");
      this.heapBase = value >>> 0;
    } else {
      reader.expect(0, "P4: an export is not a function");
      const index = this.readDefinedFunction(reader);
      if (sameType(this.functions[index], ENTRY_TYPE)) this.entries.set(name, index);
      const type = Object.hasOwn(EXTENSION_TYPES, name) && EXTENSION_TYPES[name as Extension];
      if (type && sameType(this.functions[index], type)) this.named.set(index, name as Extension);
    }
    return name;
  }

  private readDefinedFunction(reader: WasmReader): number {
    const index = reader.index(this.functions.length, "function");
    ensure(index >= this.imports.length, "P4: an import is exported or put in the table");
    return index;
  }

  private readElements(reader: WasmReader): void {
    const offset = readSegmentOffset(reader);
    const { tableSize } = this.version;
    const room = this.elements.reduce((left, { functions }) => left - functions.length, tableSize);
    const functions = reader.list("elements", room, () => this.readDefinedFunction(reader));
    ensure(offset + functions.length <= (this.tableSize ?? -1), "P5: elements do not fit");
    this.elements.push({ offset, functions });
  }

  private readCode(reader: WasmReader): void {
    const index = this.imports.length + this.bodies.length;
    const type = this.functions.at(index);
    ensure(type !== undefined, "P1: a body has no function");
    const [code, extension] = [reader.sized(), this.named.get(index)];
    if (extension && code.equals(STUB)) this.stubs.set(index, extension);
    const { sums, version } = this;
    const body = checkBody(code, type, this);
    ensure((sums.locals += body.locals) <= version.allLocals, "P13: too many locals in all");
    ensure((sums.weight += body.weight) <= version.allWeights, "P13: too much weight in all");
    this.bodies.push(body);
  }

  private readData(reader: WasmReader): void {
    const offset = readSegmentOffset(reader);
    const bytes = reader.sized();
    ensure(offset + bytes.length <= this.pages * PAGE_BYTES, "P5: data does not fit");
    this.data.push({ offset, bytes });
  }
}

function readConstant(reader: WasmReader, type: number): number {
  reader.expect(type === I32 ? Op.I32Const : Op.I64Const, "P5: a const of that type is needed");
  const value = reader.constant(type);
  reader.expect(Op.End, "P5: an initializer is more than one const");
  return value;
}

function readSegmentOffset(reader: WasmReader): number {
  reader.expect(0, "P1: a segment's table or memory index is not one zero byte");
  return readConstant(reader, I32) >>> 0;
}

/** A program is stored once when it is scheduled, and again when it is enacted. */
let lastSound: { code: Buffer; version: Module["version"] } | undefined;

/** Why the code is not a valid program, if it is not. It must not change afterwards. */
export function flawIn(code: Buffer, versions = VERSIONS): string | undefined {
  if (lastSound?.code.equals(code) && versions.includes(lastSound.version)) return undefined;
  try {
    lastSound = { code, version: new Module(code, versions).version };
    return undefined;
  } catch (error) {
    if (error instanceof DecodeError) return error.message;
    throw error;
  }
}
