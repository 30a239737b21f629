/** A small assembler that checks nothing, so that it can also write invalid programs. */

import { hex, join, type Part } from "./vector.js";

const COMPARISONS = "eqz eq ne lt_s lt_u gt_s gt_u le_s le_u ge_s ge_u";
const ARITHMETIC =
  "clz ctz popcnt add sub mul div_s div_u rem_s rem_u and or xor shl shr_s shr_u rotl rotr";

/** Runs of consecutive opcodes: the first, a prefix, and the names. */
const RUNS: [number, string, string][] = [
  [0x00, "", "unreachable nop block loop if else"],
  [0x0b, "", "end br br_if br_table return call call_indirect"],
  [0x1a, "", "drop select"],
  [0x20, "", "local.get local.set local.tee global.get global.set"],
  [0x28, "", "i32.load i64.load"],
  [0x2c, "i32.", "load8_s load8_u load16_s load16_u"],
  [0x30, "i64.", "load8_s load8_u load16_s load16_u load32_s load32_u"],
  [0x36, "", "i32.store i64.store"],
  [0x3a, "", "i32.store8 i32.store16 i64.store8 i64.store16 i64.store32"],
  [0x3f, "", "memory.size memory.grow i32.const i64.const"],
  [0x45, "i32.", COMPARISONS],
  [0x50, "i64.", COMPARISONS],
  [0x67, "i32.", ARITHMETIC],
  [0x79, "i64.", ARITHMETIC],
  [0xa7, "", "i32.wrap_i64"],
  [0xac, "", "i64.extend_i32_s i64.extend_i32_u"],
];
export const OPCODES = new Map(
  RUNS.flatMap(([first, prefix, names]) =>
    names.split(" ").map((name, i) => [prefix + name, first + i] as const),
  ),
);
const TYPES: Record<string, number> = { void: 0x40, i32: 0x7f, i64: 0x7e, f32: 0x7d, f64: 0x7c };

export const HOSTS: Record<string, { name: string; type: string }> = {
  malloc: { name: "ext_allocator_malloc_version_1", type: "i32 -> i32" },
  blake128: { name: "ext_hashing_blake2_128_version_1", type: "i64 -> i32" },
  blake256: { name: "ext_hashing_blake2_256_version_1", type: "i64 -> i32" },
  verify: { name: "ext_crypto_ed25519_verify_version_1", type: "i32 i64 i32 -> i32" },
  verify_sr: { name: "ext_crypto_sr25519_verify_version_2", type: "i32 i64 i32 -> i32" },
  get: { name: "ext_storage_get_version_1", type: "i64 -> i64" },
  set: { name: "ext_storage_set_version_1", type: "i64 i64 ->" },
  clear: { name: "ext_storage_clear_version_1", type: "i64 ->" },
  next_key: { name: "ext_storage_next_key_version_1", type: "i64 -> i64" },
};
export const ENTRIES = ["begin", "admit", "dispatch", "end", "validate", "nonce"].map(
  (it) => `Tessera_${it}`,
);
export const ENTRY_TYPE = "i32 i32 -> i64";

const words = (text: string) => text.split(/\s+/).filter(Boolean);

export function leb(number: number | bigint, signed = false): Buffer {
  const value = BigInt(number);
  const low = Number(value & 127n);
  const done = value >> 7n === (signed && low >= 64 ? -1n : 0n);
  return done ? join(low) : join(low + 128, leb(value >> 7n, signed));
}

export const sized = (...parts: Part[]) => join(leb(join(parts).length), parts);
export const list = (items: Part[]) => join(leb(items.length), items);
export const section = (id: number, ...content: Part[]) => join(id, sized(content));
export const span = (address: number, length: number) =>
  BigInt.asIntN(64, (BigInt(length) << 32n) + BigInt(address));

/** Besides instructions and numbers: `#00ff` is raw bytes, `f1` a defined function, `get` a host's. */
export function assemble(code: string, hosts: string[] = []): Buffer {
  return join(
    words(code).map((word, i, all) => {
      if (word.startsWith("#")) return hex(word.slice(1));
      if (/^f\d+$/.test(word) && all[i - 1] === "call")
        return leb(hosts.length + Number(word.slice(1)));
      if (hosts.includes(word)) return hosts.indexOf(word);
      return OPCODES.get(word) ?? TYPES[word] ?? leb(BigInt(word), all[i - 1].endsWith(".const"));
    }),
  );
}

/** P9, for code in which each instruction runs once. */
export function price(code: string): number {
  const each = (name: string) => {
    if (!OPCODES.has(name) || /^(block|loop|else|end)$/.test(name)) return 0;
    return /load|store/.test(name) ? 3 : /div|rem|call_indirect/.test(name) ? 10 : 1;
  };
  return words(code).reduce((sum, word) => sum + each(word), 0);
}

export interface Func {
  /** Without its last `end`. */
  code: string;
  type?: string;
  /** Each as a count and a type. */
  locals?: [number, string][];
}

/** The lists of parts are added to what every program has. Type 0 is that of an entry. */
export interface Sketch {
  /** Whether it has the mark of version 2 (P13). */
  isMarked?: boolean;
  functions?: Func[];
  /** The function for each of X1's entries; by default all are the first. */
  entries?: number[];
  pages?: number;
  heapBase?: number;
  data?: [number, Buffer][];
  types?: string[];
  imports?: Part[];
  globals?: string[];
  exports?: Part[];
  /** Replaces the content of sections, by id. Null leaves one out. */
  sections?: Record<number, Part | null>;
}

export const HEAP_BASE = 1024;
export const NO_OUTPUT = "i64.const 0";

export function body({ code, locals = [] }: Func, hosts: string[] = []): Buffer {
  return join(
    list(locals.map(([count, type]) => [leb(count), TYPES[type]])),
    assemble(`${code} end`, hosts),
  );
}

export function sectionsOf(sketch: Sketch): Buffer[] {
  const { functions = [{ code: NO_OUTPUT }], entries, pages = 1, heapBase = HEAP_BASE } = sketch;
  const hosts = Object.keys(HOSTS).filter((host) =>
    functions.some(({ code }) => words(code).includes(host)),
  );
  const needed = [
    ...functions.map((it) => it.type ?? ENTRY_TYPE),
    ...hosts.map((it) => HOSTS[it].type),
  ];
  const types = [ENTRY_TYPE, ...(sketch.types ?? [])];
  types.push(...new Set(needed.filter((type) => !types.includes(type))));
  const content: Record<number, Part | null> = {
    1: list(types.map((type) => [0x60, type.split("->").map((side) => sized(assemble(side)))])),
    2: list([
      ...hosts.map((host) => [
        sized("env"),
        sized(HOSTS[host].name),
        0,
        types.indexOf(HOSTS[host].type),
      ]),
      [sized("env"), sized("memory"), 2, 0, pages],
      ...(sketch.imports ?? []),
    ]),
    3: list(functions.map(({ type = ENTRY_TYPE }) => leb(types.indexOf(type)))),
    6: list(
      [`i32 0 i32.const ${heapBase}`, ...(sketch.globals ?? [])].map((it) => assemble(`${it} end`)),
    ),
    7: list([
      [sized("__heap_base"), 3, 0],
      ...ENTRIES.map((name, i) => [sized(name), 0, hosts.length + (entries?.[i] ?? 0)]),
      ...(sketch.exports ?? []),
    ]),
    10: list(functions.map((func) => sized(body(func, hosts)))),
    11: sketch.data
      ? list(sketch.data.map(([at, bytes]) => [0, assemble(`i32.const ${at} end`), sized(bytes)]))
      : null,
    ...sketch.sections,
  };
  return Object.entries(content).flatMap(([id, part]) =>
    part === null ? [] : section(Number(id), part),
  );
}

export const PREAMBLE = hex("0061736d01000000");

export function program(sketch: Sketch = {}): Buffer {
  return join(sketch.isMarked ? [0, "asmTSR2"] : PREAMBLE, sectionsOf(sketch));
}

/** The sections for a table, with each segment as an offset and function indices. */
export function table(size: number, ...segments: [number, number[]][]) {
  const elements = segments.map(([at, indices]) => [
    0,
    assemble(`i32.const ${at} end`),
    list(indices),
  ]);
  return { 4: list([[0x70, 0, leb(size)]]), 9: list(elements) };
}
