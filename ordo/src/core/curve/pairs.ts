/**
 * Ed25519's field and points, two elements at a time, written out as WebAssembly with vectors of two floats.
 * All operands are addresses in its memory. It handles no secret, so its time may vary.
 *
 * An element is the sum of twelve limbs, each a multiple of 2^offsetOf(limb) (Bernstein, 2006). In a product,
 * a limb is at most about half of the next one's unit. Sums are not carried, and two factors may be nine times
 * as large together: a column then stays below 2^53 units, so no operation ever rounds but those that carry.
 */

import { I32, leb, list, name, Op, Section, sized } from "../sandbox/binary.js";

export const LIMBS = 12;
const HALF = LIMBS / 2;
/** Two elements, whose limbs alternate. */
export const PAIR_BYTES = 16 * LIMBS;
/** A point is the pairs (X, Y) and (T, Z). One that is ready to be added is (Y - X, Y + X) and (2dT, 2Z). */
export const POINT_BYTES = 2 * PAIR_BYTES;

export const offsetOf = (limb: number) => Math.ceil(21.25 * limb);

const V128 = 0x7b;
// prettier-ignore
const enum Vector { Load = 0, Store = 11, Shuffle = 13, Add = 240, Subtract = 241, Multiply = 242 }

/** Code that leaves a value. */
type Code = number[];

const vector = (code: Vector) => [0xfd, ...(code < 0x80 ? [code] : [code, 1])];
const binary = (code: Vector) => (a: Code, b: Code) => [...a, ...b, ...vector(code)];
const [plus, minus, times] = [Vector.Add, Vector.Subtract, Vector.Multiply].map(binary);
const get = (local: number) => [Op.LocalGet, local];
const set = (local: number, value: Code) => [...value, Op.LocalSet, local];
const fixed = (address: number) => [Op.I32Const, ...leb(address)];
const next = (pair: Code) => [...pair, ...fixed(PAIR_BYTES), Op.I32Add];
const load = (pair: Code, limb: number) => [...pair, ...vector(Vector.Load), 4, ...leb(16 * limb)];
const store = (pair: Code, limb: number, value: Code) =>
  [pair, value, vector(Vector.Store), 4, leb(16 * limb)].flat();
/** Lanes 0 and 1 are those of `a`, and 2 and 3 those of `b`. */
const shuffled = (a: Code, b: Code, ...lanes: number[]) =>
  [a, b, vector(Vector.Shuffle), lanes.flatMap((it) => range(8).map((at) => 8 * it + at))].flat();
const range = (count: number) => [...Array(count).keys()];

/** Adding and then subtracting one of the first twelve rounds a limb to the next one's unit. */
const CONSTANTS = [
  ...range(LIMBS).map((limb) => Array(2).fill(3 * 2 ** (51 + offsetOf(limb + 1)))),
  Array(2).fill(19 * 2 ** -255),
  [-1, 1],
];
const [WRAP, SIGNS] = [LIMBS, LIMBS + 1].map((index) => load(fixed(0), index));
const [A, B, C, D, ...QUARTERS] = range(8).map((index) => fixed((2 + index) * PAIR_BYTES));
/** The memory below this is for constants and intermediate values. */
export const FREE_AT = 10 * PAIR_BYTES;

/** The locals that follow the three parameters: the limbs of both factors, the columns, and a carry. */
const [f, g, h] = [0, 1, 2].map((row) => (limb: number) => 3 + LIMBS * row + limb);
const CARRY = h(LIMBS);

/** `terms` gives those of the full product's column. */
function reducing(terms: (column: number) => Code[]): Code {
  const column = (k: number) => terms(k).reduce(plus);
  const folded = (k: number) =>
    k === LIMBS - 1 ? column(k) : plus(column(k), times(column(k + LIMBS), WRAP));
  const carry = (k: number, to = (k + 1) % LIMBS) => [
    ...set(CARRY, load(fixed(0), k)),
    ...set(CARRY, minus(plus(get(h(k)), get(CARRY)), get(CARRY))),
    ...set(h(k), minus(get(h(k)), get(CARRY))),
    ...set(h(to), plus(get(h(to)), to === 0 ? times(get(CARRY), WRAP) : get(CARRY))),
  ];
  // Two chains of carries, side by side. Each runs a limb into the other.
  const order = range(HALF + 1).flatMap((k) => [k, (k + HALF) % LIMBS]);
  return [
    ...range(LIMBS).map((k) => set(h(k), folded(k))),
    ...order.map((k) => carry(k)),
    ...range(LIMBS).map((k) => store(get(0), k, get(h(k)))),
  ].flat();
}

const limbsIn = (column: number, limbs = LIMBS) =>
  range(limbs).filter((i) => i <= column && column - i < limbs);

/** By halves, whose limbs fit in the registers. In one piece it takes half as long again. */
function multiplying(): Code {
  const quarters = [0, HALF].flatMap((i) => [0, HALF].map((j) => ({ i, j })));
  const stored = quarters.flatMap(({ i, j }, index) => [
    ...range(HALF).map((k) => set(f(k), load(get(1), i + k))),
    ...range(HALF).map((k) => set(g(k), load(get(2), j + k))),
    ...range(LIMBS - 1).map((k) => {
      const terms = limbsIn(k, HALF).map((at) => times(get(f(at)), get(g(k - at))));
      return store(QUARTERS[index], k, terms.reduce(plus));
    }),
  ]);
  const terms = (k: number) =>
    quarters.flatMap(({ i, j }, index) =>
      k >= i + j && k < i + j + LIMBS - 1 ? [load(QUARTERS[index], k - i - j)] : [],
    );
  return [...stored.flat(), ...reducing(terms)];
}

function squaring(): Code {
  const term = (i: number, j: number) => times(get(f(i)), get(i === j ? f(j) : g(j)));
  const terms = (k: number) => limbsIn(k).flatMap((i) => (i <= k - i ? [term(i, k - i)] : []));
  const doubled = range(LIMBS).flatMap((k) => set(g(k), plus(get(f(k)), get(f(k)))));
  const loaded = range(LIMBS).flatMap((k) => set(f(k), load(get(1), k)));
  return [...loaded, ...doubled, ...reducing(terms)];
}

const limbwise = (out: Code, limb: (k: number) => Code) =>
  range(LIMBS).flatMap((k) => store(out, k, limb(k)));
const product = (out: Code, a: Code, b: Code) => [...out, ...a, ...b, Op.Call, 0];
const lanesOf = (both: Code, ...lanes: number[]) => shuffled(both, both, ...lanes);

/** From (a, b) it makes (b - a, b + a), or those the other way round. */
function butterfly(out: Code, pair: Code, isSwapped = false): Code {
  const limb = (k: number) => {
    const signed = times(lanesOf(get(f(k)), 0, 0), get(CARRY));
    return (isSwapped ? minus : plus)(lanesOf(get(f(k)), 1, 1), signed);
  };
  const each = range(LIMBS).map((k) => [...set(f(k), load(pair, k)), ...store(out, k, limb(k))]);
  return [set(CARRY, SIGNS), ...each].flat();
}

/**
 * RFC 8032, 5.1.4, which holds for all points of the curve, and so doubles too. To subtract, it adds to
 * the negative, whose X and T have the other sign, and negates the sum.
 */
function adding(isNegated: boolean): Code {
  const lanes = (k: number, lane: number) => shuffled(load(A, k), load(B, k), lane, 2 + lane);
  const negated = (out: Code, pair: Code) => limbwise(out, (k) => times(load(pair, k), SIGNS));
  return [
    ...[butterfly(A, get(1), isNegated), product(A, A, get(2))],
    ...[product(B, next(get(1)), next(get(2)))],
    // These are the RFC's (E, H) and (F, G).
    ...[butterfly(A, A), isNegated ? negated(A, A) : [], butterfly(B, B, isNegated)],
    ...[0, 1].map((lane) => limbwise([C, D][lane], (k) => lanes(k, lane))),
    ...[product(get(0), A, B), product(next(get(0)), C, D)],
  ].flat();
}

/** The result comes first, and may be where an operand is. */
type Operation = (out: number, a: number, b: number) => void;

const operations = () => ({
  multiply: multiplying(),
  add: limbwise(get(0), (k) => plus(load(get(1), k), load(get(2), k))),
  subtract: limbwise(get(0), (k) => minus(load(get(1), k), load(get(2), k))),
  addPoint: adding(false),
  subtractPoint: adding(true),
  /** Its last operand is the pair (2d, 2). */
  makeAddend: [butterfly(get(0), get(1)), product(next(get(0)), next(get(1)), get(2))].flat(),
  /** It ignores its last operand. */
  square: squaring(),
});

export type Pairs = Record<keyof ReturnType<typeof operations>, Operation> & {
  memory: WebAssembly.Memory;
};

export function pairsWith(bytes: number): Pairs {
  const functions = Object.entries(operations());
  const section = (id: Section, items: number[][]) => [id].concat(sized(list(items)));
  const bodies = functions.map(([, code]) => sized([1, CARRY, V128].concat(code, Op.End)));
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
  const pairs = new WebAssembly.Instance(new WebAssembly.Module(Buffer.from(binary)))
    .exports as Pairs;
  new Float64Array(pairs.memory.buffer).set(CONSTANTS.flat());
  return pairs;
}
