/**
 * BLAKE2b (RFC 7693) of short inputs, written out as WebAssembly. A payment needs about fifteen such
 * hashes, and a call into libsodium costs more than the hash. See journal/decisions/ordo/ordo-less-work.md.
 */

import { copyBytes } from "./bytes.js";
import { I32, I64, leb, list, name, NO_RESULT, Op, Section, sized } from "./sandbox/binary.js";

export const MAX_SHORT_BYTES = 2048;
const BLOCK_BYTES = 128;
/** The memory has the state, the initialization vector, and then the input. */
const [IV_AT, INPUT_AT] = [64, 128];

// prettier-ignore
const IV = [
  0x6a09e667f3bcc908n, 0xbb67ae8584caa73bn, 0x3c6ef372fe94f82bn, 0xa54ff53a5f1d36f1n,
  0x510e527fade682d1n, 0x9b05688c2b3e6c1fn, 0x1f83d9abfb41bd6bn, 0x5be0cd19137e2179n,
];
/** In hex: the order in which each round takes the block's words, and the words that each mixing changes. */
// prettier-ignore
const SIGMA = [
  "0123456789abcdef", "ea489fd61c02b753", "b8c052fdae367194", "7931dcbe265a40f8", "905724afe1bc683d",
  "2c6a0b834d75fe19", "c51fed4a0763928b", "db7ec13950f4862a", "6fe9b308c2d714a5", "a2847615fb9e3cd0",
];
const MIXED = ["048c", "159d", "26ae", "37bf", "05af", "16bc", "278d", "349e"];
const ROUNDS = 12;

// prettier-ignore
const enum Code {
  I64Load = 0x29, I64Store = 0x37, I32LtU = 0x49, I32Sub = 0x6b, I64Add = 0x7c, I64Xor = 0x85,
  I64Rotr = 0x8a, I64ExtendI32S = 0xac, I64ExtendI32U = 0xad,
}

const [EIGHT, SIXTEEN] = [8, 16].map((count) => [...Array(count).keys()]);
const digitsOf = (hex: string) => Array.from(hex, (digit) => parseInt(digit, 16));
const get = (local: number) => [Op.LocalGet, local];
const set = (local: number) => [Op.LocalSet, local];
const int = (value: number) => [Op.I32Const, ...leb(value)];
const load = (address: number[], offset: number) => [...address, Code.I64Load, 3, ...leb(offset)];
const storeState = (word: number, value: number[]) => [...int(0), ...value, Code.I64Store, 3, 8 * word];

/** Its two parameters, where the block begins and ends in the input, and the sixteen working words. */
const [LENGTH, PARAMETERS, START, END] = [0, 1, 2, 3];
const v = (word: number) => 4 + word;

/** Half of the RFC's function G. */
function mixing([a, b, c, d]: number[], word: number, [first, second]: number[]): number[] {
  const rotated = (x: number, y: number, bits: number) => [
    ...[...get(v(x)), ...get(v(y)), Code.I64Xor],
    ...[Op.I64Const, bits, Code.I64Rotr, ...set(v(x))],
  ];
  return [
    ...[...get(v(a)), ...load(get(START), INPUT_AT + 8 * word), Code.I64Add],
    ...[...get(v(b)), Code.I64Add, ...set(v(a)), ...rotated(d, a, first)],
    ...[...get(v(c)), ...get(v(d)), Code.I64Add, ...set(v(c)), ...rotated(b, c, second)],
  ];
}

function round(number: number): number[] {
  const words = digitsOf(SIGMA[number % SIGMA.length]);
  return MIXED.map(digitsOf).flatMap((mixed, index) => [
    ...mixing(mixed, words[2 * index], [32, 24]),
    ...mixing(mixed, words[2 * index + 1], [16, 63]),
  ]);
}

function hashing(): number[] {
  const hasMore = [...get(END), ...get(LENGTH), Code.I32LtU];
  const flip = (word: number, bits: number[]) => [...get(v(word)), ...bits, Code.I64Xor, ...set(v(word))];
  const halves = (word: number) => [...get(v(word)), Code.I64Xor, ...get(v(word + 8)), Code.I64Xor];
  const pad = (word: number) => [...get(LENGTH), Op.I64Const, 0, Code.I64Store, 0, ...leb(INPUT_AT + 8 * word)];
  return [
    SIXTEEN.flatMap(pad),
    EIGHT.flatMap((word) => storeState(word, load(int(0), IV_AT + 8 * word))),
    storeState(0, [...load(int(0), 0), ...get(PARAMETERS), Code.I64ExtendI32U, Code.I64Xor]),
    [Op.Loop, NO_RESULT, ...get(END), Op.LocalTee, START, ...int(BLOCK_BYTES), Op.I32Add, ...set(END)],
    SIXTEEN.flatMap((word) => [...load(int(0), 8 * word), ...set(v(word))]),
    flip(12, [...get(END), ...get(LENGTH), ...hasMore, Op.Select, Code.I64ExtendI32U]),
    flip(14, [...hasMore, ...int(1), Code.I32Sub, Code.I64ExtendI32S]),
    [...Array(ROUNDS).keys()].flatMap(round),
    EIGHT.flatMap((word) => storeState(word, [...load(int(0), 8 * word), ...halves(word)])),
    [...hasMore, Op.BrIf, 0, Op.End, Op.End],
  ].flat();
}

const section = (id: Section, ...items: number[][]) => [id].concat(sized(list(items)));
const binary = [
  [0, ...Buffer.from("asm"), 1, 0, 0, 0],
  section(Section.Type, [0x60, ...sized([I32, I32]), 0]),
  section(Section.Function, [0]),
  section(Section.Memory, [0, 1]),
  section(Section.Export, [...name("hash"), 0, 0], [...name("memory"), 2, 0]),
  section(Section.Code, sized([2, 2, I32, 16, I64].concat(hashing()))),
].flat();

const { hash, memory } = new WebAssembly.Instance(new WebAssembly.Module(Buffer.from(binary)))
  .exports as { hash(length: number, parameters: number): void; memory: WebAssembly.Memory };
const bytes = Buffer.from(memory.buffer);
new BigUint64Array(memory.buffer, IV_AT).set(IV);

/** No key, and no tree. */
const SEQUENTIAL = 0x0101_0000;

/** For at most `MAX_SHORT_BYTES`, and a digest of 1 to 64. Returns where that ends. */
export function hashShort(
  target: Uint8Array,
  at: number,
  length: number,
  source: Uint8Array,
  start: number,
  end: number,
): number {
  copyBytes(source, start, end, bytes, INPUT_AT);
  hash(end - start, SEQUENTIAL | length);
  return copyBytes(bytes, 0, length, target, at);
}
