/**
 * Ed25519's field and points, written out as WebAssembly, since JavaScript has no 64-bit product.
 * All operands are addresses in its memory. It handles no secret, so its time may vary.
 *
 * An element of the field is ten signed limbs, of 26 and 25 bits in turn. A product's limbs are within
 * about that width. Sums are not carried, so two factors may be 16 times as large together.
 */

import { I32, I64, leb, list, name, Op, Section, sized } from "../sandbox/binary.js";

export const LIMBS = 10;
export const FIELD_BYTES = 4 * LIMBS;
/** X, Y, Z and T, where x = X/Z, y = Y/Z and xy = T/Z. */
export const POINT_BYTES = 4 * FIELD_BYTES;
/** A point that is ready to be added: y + x, y - x and 2dxy. It fills two cache lines. */
export const ADDEND_BYTES = 128;
/** The memory below this is for intermediate values. */
export const FREE_AT = 1024;

export const offsetOf = (limb: number) => Math.ceil(25.5 * limb);
export const widthOf = (limb: number) => 26 - (limb & 1);

// prettier-ignore
const enum Code {
  I32Load = 0x28, I64Load32S = 0x34, I32Store = 0x36, I64Store32 = 0x3e, I32Sub = 0x6b,
  I64Add = 0x7c, I64Mul = 0x7e, I64And = 0x83, I64ShrS = 0x87,
}

const EACH_LIMB = [...Array(LIMBS).keys()];
const get = (local: number) => [Op.LocalGet, local];
const set = (local: number) => [Op.LocalSet, local];
const constant = (value: number) => [Op.I64Const, ...leb(value)];
const atLimb = (code: Code, limb: number) => [code, 2, 4 * limb];

/** Its locals follow the three parameters: the limbs of both factors, and the columns. */
function multiplying(): number[] {
  const [f, g, h] = [0, 1, 2].map((row) => (limb: number) => 3 + LIMBS * row + limb);
  const times = (factor: number) => (factor === 1 ? [] : [...constant(factor), Code.I64Mul]);
  // Two odd limbs leave half a bit each, and 2^255 is 19.
  const term = (i: number, j: number) => [
    ...[...get(f(i)), ...times(i & j & 1 ? 2 : 1)],
    ...[...get(g(j)), ...times(i + j >= LIMBS ? 19 : 1), Code.I64Mul],
  ];
  const column = (k: number) =>
    EACH_LIMB.flatMap((i) => [...term(i, (k - i + LIMBS) % LIMBS), ...(i ? [Code.I64Add] : [])]);
  const carry = (k: number, next = (k + 1) % LIMBS) => [
    ...[...get(h(k)), ...constant(widthOf(k)), Code.I64ShrS, ...times(next === 0 ? 19 : 1)],
    ...[...get(h(next)), Code.I64Add, ...set(h(next))],
    ...[...get(h(k)), ...constant(2 ** widthOf(k) - 1), Code.I64And, ...set(h(k))],
  ];
  return [
    ...EACH_LIMB.map((k) => [...get(1), ...atLimb(Code.I64Load32S, k), ...set(f(k))]),
    ...EACH_LIMB.map((k) => [...get(2), ...atLimb(Code.I64Load32S, k), ...set(g(k))]),
    ...EACH_LIMB.map((k) => [...column(k), ...set(h(k))]),
    ...[...EACH_LIMB, 0].map((k) => carry(k)),
    ...EACH_LIMB.map((k) => [...get(0), ...get(h(k)), ...atLimb(Code.I64Store32, k)]),
  ].flat();
}

/** The code that gives an element's address. */
type Place = number[];

const limbwise = (code: number) => (out: Place, a: Place, b: Place) =>
  EACH_LIMB.flatMap((k) => [
    ...[...out, ...a, ...atLimb(Code.I32Load, k), ...b, ...atLimb(Code.I32Load, k)],
    ...[code, ...atLimb(Code.I32Store, k)],
  ]);
const [sum, difference] = [limbwise(Op.I32Add), limbwise(Code.I32Sub)];
const product = (out: Place, a: Place, b: Place) => [...out, ...a, ...b, Op.Call, 0];

const fixed = (index: number): Place => [Op.I32Const, ...leb(FIELD_BYTES * index)];
const [A, B, C, D, E, F, G, H] = [0, 1, 2, 3, 4, 5, 6, 7].map(fixed);
const partsOf = (parameter: number): Place[] =>
  [0, 1, 2, 3].map((index) => [...get(parameter), ...fixed(index), Op.I32Add]);

/** The formulas are those of RFC 8032, 5.1.4. They hold for all points of the curve, and end alike. */
function ending(): number[] {
  const [X, Y, Z, T] = partsOf(0);
  return [product(X, E, F), product(Y, G, H), product(Z, F, G), product(T, E, H)].flat();
}

function adding(isNegated: boolean): number[] {
  const [X, Y, Z, T] = partsOf(1);
  const [plus, minus, twiceDxy] = partsOf(2);
  return [
    ...[difference(A, Y, X), product(A, A, isNegated ? plus : minus)],
    ...[sum(B, Y, X), product(B, B, isNegated ? minus : plus)],
    ...[product(C, T, twiceDxy), sum(D, Z, Z), difference(E, B, A), sum(H, B, A)],
    ...[difference(isNegated ? G : F, D, C), sum(isNegated ? F : G, D, C), ending()],
  ].flat();
}

function doubling(): number[] {
  const [X, Y, Z] = partsOf(1);
  return [
    ...[product(A, X, X), product(B, Y, Y), product(C, Z, Z), sum(C, C, C), sum(H, A, B)],
    ...[sum(D, X, Y), product(D, D, D), difference(E, H, D), difference(G, A, B), sum(F, C, G)],
    ending(),
  ].flat();
}

/** The result comes first, and may be where an operand is. */
type Operation = (out: number, a: number, b: number) => void;

const operations = () => ({
  multiply: multiplying(),
  add: sum(get(0), get(1), get(2)),
  subtract: difference(get(0), get(1), get(2)),
  addPoint: adding(false),
  subtractPoint: adding(true),
  /** It ignores its last operand. */
  doublePoint: doubling(),
});

export type Arithmetic = Record<keyof ReturnType<typeof operations>, Operation> & {
  memory: WebAssembly.Memory;
};

/** Pages that are never touched take no memory. */
export function arithmeticWith(bytes: number): Arithmetic {
  const functions = Object.entries(operations());
  const section = (id: Section, items: number[][]) => [id].concat(sized(list(items)));
  const bodies = functions.map(([, code]) => sized([1, 3 * LIMBS, I64].concat(code, Op.End)));
  const exported = functions.map(([label], index) => [...name(label), 0, index]);
  const binary = [
    [0, ...Buffer.from("asm"), 1, 0, 0, 0],
    section(Section.Type, [[0x60, ...sized([I32, I32, I32]), 0]]),
    section(
      Section.Function,
      functions.map(() => [0]),
    ),
    section(Section.Memory, [[0, ...leb(Math.ceil(bytes / 2 ** 16))]]),
    section(Section.Export, [...exported, [...name("memory"), 2, 0]]),
    section(Section.Code, bodies),
  ].flat();
  return new WebAssembly.Instance(new WebAssembly.Module(Buffer.from(binary)))
    .exports as Arithmetic;
}
