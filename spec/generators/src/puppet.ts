/**
 * The program of the chain vectors, which does what each transaction says. It has no branches, so
 * what it does and costs can be worked out here without executing any WebAssembly.
 */

import { HEAP_BASE, price, program, span, type Sketch } from "./assembler.js";
import { fuelToStart } from "./call.js";
import { ModelTrie, type State } from "./model-trie.js";
import { bytes, compact, filled, hex, join, uint, vec, type Part } from "./vector.js";

export const UNLUCKY_SLOT = 13;
const CONTEXT_BYTES = 68;
export const CODE = join(":code").toString("hex");
/** What a block writes here, `end` returns. */
export const ENDING = "v";

/** What a transaction makes the program do. Admit sets a key; dispatch does the rest, in order. */
export interface Orders {
  admitSets?: [Part, Part];
  /** In place of `0x00, limit, note`. */
  admitReturns?: Part;
  limit?: number;
  note?: Part;
  sets?: [Part, Part];
  clears?: Part;
  gets?: Part;
  nextAfter?: Part;
  /** A number is that many zero bytes. */
  returns?: Buffer | number;
  /** The whole transaction's length. */
  paddedTo?: number;
}

function fields(orders: Orders): Buffer[] {
  const { admitSets = ["fee", "paid"], limit = 10e6, note = "", sets = ["k", "value"] } = orders;
  const { admitReturns = join(0, uint(limit, 8), bytes(note)), returns = 1 } = orders;
  const { clears = "~", gets = "~", nextAfter = "~" } = orders;
  const output = typeof returns === "number" ? filled(returns) : returns;
  return [...admitSets, admitReturns, ...sets, clears, gets, nextAfter, output].map((it) =>
    join(it),
  );
}

/** The fields, then a span for each, which the program finds from the end of its input. */
export function transactionFor(orders: Orders): Buffer {
  const parts = fields(orders);
  const least = join(parts).length + 8 * parts.length;
  const length = orders.paddedTo ? orders.paddedTo - compact(orders.paddedTo).length : least;
  let address = HEAP_BASE + CONTEXT_BYTES + compact(length).length;
  const spans = parts.map((part) =>
    uint(span((address += part.length) - part.length, part.length), 8),
  );
  return bytes(parts, filled(length - least), spans);
}

const field = (index: number) =>
  `local.get 0 local.get 1 i32.add i32.const ${8 * (9 - index)} i32.sub i64.load 0 0`;
const letter = (index: number) => `i64.const ${span(index, 1)}`;
const INPUT = `local.get 1 i64.extend_i32_u i64.const 32 i64.shl i64.const ${HEAP_BASE} i64.or`;

const BEGIN = `${letter(0)} ${INPUT} call set
  i64.const 0 local.get 0 i64.load 0 ${CONTEXT_BYTES} i64.const ${UNLUCKY_SLOT} i64.sub i64.div_u`;
const ADMIT = `${field(0)} ${field(1)} call set ${field(2)}`;
const DISPATCH = `${field(3)} ${field(4)} call set ${field(5)} call clear
  ${field(6)} call get drop ${field(7)} call next_key drop ${field(8)}`;

/** Returns the value at ENDING, by cutting the prefix off what `get` gives, or else that None. */
const longerThan = (length: number) =>
  `local.get 2 i64.const ${span(0, length + 1)} i64.ge_u i64.extend_i32_u`;
const END = `${letter(1)} ${INPUT} call set ${letter(2)} call get local.tee 2
  ${longerThan(1)} i64.const 2 i64.mul ${longerThan(65)} i64.add
  ${longerThan(16_386)} i64.const 2 i64.mul i64.add
  i64.const ${span(1, -1)} i64.mul i64.add ${letter(2)} call clear`;

export interface Variant {
  /** The keys at which it keeps the inputs of `begin` and `end`, and finds what `end` returns. */
  letters: string;
  /** What `begin` returns. */
  begun?: Buffer;
  isMarked?: boolean;
}

const beginOf = ({ begun }: Variant) =>
  begun ? `${BEGIN} i64.const ${span(3, begun.length)} i64.add` : BEGIN;

function sketch(variant: Variant): Sketch {
  const functions = [
    { code: beginOf(variant) },
    { code: ADMIT },
    { code: DISPATCH },
    { code: END, locals: [[1, "i64"]] as [number, string][] },
  ];
  const data = join(variant.letters, variant.begun ?? []);
  const { isMarked } = variant;
  return { functions, entries: [0, 1, 2, 3, 1, 0], pages: 5, data: [[0, data]], isMarked };
}

/** By their code. */
const variants = new Map<string, Variant>();

export function puppetOf(variant: Variant): Buffer {
  const code = program(sketch(variant));
  variants.set(code.toString("hex"), variant);
  return code;
}

export const PUPPETS = ["be", "BE"].map((it) => puppetOf({ letters: it + ENDING }));

export interface Called {
  entry: string;
  transaction: number | null;
  aborted: boolean;
  fuel: number;
}

const digits = (key: Part) => join(key).toString("hex");

/** The calls of one block. */
export class Puppet {
  state: State;
  readonly calls: Called[] = [];
  /** What X8 asks a witness to cover. */
  readonly paths = new Set([CODE]);
  readonly values = new Set([CODE]);
  readonly cleared = new Set<string>();
  private variant: Variant;
  private readonly trie: ModelTrie;
  private fuel = 0;
  /** H5's `written`, for each state that an undo may go back to. */
  private readonly written = new WeakMap<State, string[]>();

  constructor(
    private readonly parent: State,
    program = parent.get(CODE)!,
  ) {
    this.state = new Map(parent);
    this.trie = new ModelTrie(parent);
    this.variant = variants.get(program.toString("hex"))!;
  }

  get upgrades(): boolean {
    return !this.state.get(CODE)!.equals(this.parent.get(CODE)!);
  }

  /** X2.1: makes calls of the new code, of which only what they read stays. */
  onProbation(calls: () => boolean): boolean {
    const [state, variant, count] = [this.snapshot(), this.variant, this.calls.length];
    this.variant = variants.get(state.get(CODE)!.toString("hex"))!;
    const passes = calls();
    [this.state, this.variant, this.calls.length] = [state, variant, count];
    return passes;
  }

  begin(input: Buffer, limit: number) {
    return this.call("begin", null, beginOf(this.variant), input, limit, () => {
      this.set(this.variant.letters[0], input);
      const isUnlucky = input.readBigUInt64LE(CONTEXT_BYTES) === BigInt(UNLUCKY_SLOT);
      return isUnlucky ? undefined : (this.variant.begun ?? join());
    });
  }

  admit(index: number, input: Buffer, orders: Orders, limit: number) {
    const [key, value, output] = fields(orders);
    return this.call("admit", index, ADMIT, input, limit, () => {
      this.set(key, value);
      return output;
    });
  }

  dispatch(index: number, input: Buffer, orders: Orders, limit: number) {
    const [key, value, clears, gets, nextAfter, output] = fields(orders).slice(3);
    return this.call("dispatch", index, DISPATCH, input, limit, () => {
      this.set(key, value);
      this.clear(clears);
      this.get(gets);
      this.nextKey(nextAfter);
      return output.length > 4096 ? undefined : output;
    });
  }

  end(input: Buffer, limit: number) {
    return this.call("end", null, END, input, limit, () => {
      const oneLocal = 1;
      this.fuel += oneLocal;
      this.set(this.variant.letters[1], input);
      const ending = this.get(this.variant.letters[2]);
      this.clear(this.variant.letters[2]);
      return ending ?? join(0);
    });
  }

  snapshot(): State {
    const copy = new Map(this.state);
    this.written.set(copy, [...(this.written.get(this.state) ?? [])]);
    return copy;
  }

  private call(
    name: string,
    transaction: number | null,
    code: string,
    input: Buffer,
    limit: number,
    act: () => Buffer | undefined,
  ) {
    const before = this.snapshot();
    this.fuel = fuelToStart(sketch(this.variant), input.length) + price(code);
    const returned = act();
    const needed = this.fuel + 20 * (returned?.length ?? 0);
    const output = needed <= limit ? returned : undefined;
    const fuel = output ? needed : limit;
    if (!output) this.state = before;
    this.calls.push({ entry: `Tessera_${name}`, transaction, aborted: !output, fuel });
    return { output, fuel };
  }

  private set(key: Part, value: Buffer): void {
    this.fuel +=
      100_000 + 50 * join(key, value).length + (digits(key) === CODE ? 200 * value.length : 0);
    this.rewrite(digits(key));
    this.state.set(digits(key), value);
  }

  private clear(key: Part): void {
    this.fuel += 100_000 + 50 * join(key).length;
    this.rewrite(digits(key));
    this.cleared.add(digits(key));
    this.state.delete(digits(key));
  }

  private get(key: Part): Buffer | undefined {
    const value = this.state.get(digits(key));
    this.fuel += 25_000 + 10 * join(key, value ?? []).length;
    this.visit(digits(key));
    if (value && value === this.parent.get(digits(key))) this.values.add(digits(key));
    return value;
  }

  private nextKey(key: Part): void {
    const later = (state: State) => [...state.keys()].filter((it) => it > digits(key)).sort();
    const answer = later(this.state).at(0);
    const skipped = later(this.parent).filter((it) => answer === undefined || it < answer);
    const standing = later(this.parent).filter((it) => this.state.has(it));
    this.fuel += 50_000 + 10 * join(key).length + 50_000 * skipped.length;
    for (const it of [digits(key), ...later(this.parent).slice(0, skipped.length + 1)])
      this.visit(it);
    for (const it of standing.slice(0, 1)) this.paths.add(it);
  }

  private rewrite(key: string): void {
    const written = this.written.get(this.state) ?? [];
    const touched = written.flatMap((other) => this.trie.path(other));
    const untouched = this.trie.path(key).filter((node) => !touched.includes(node));
    const cost = untouched.reduce((sum, { children }) => sum + 20_000 + 5000 * children.size, 0);
    this.visit(key);
    this.fuel += Math.max(cost - 300_000, 0);
    this.written.set(this.state, [...written, key]);
  }

  /** H5 */
  private visit(key: string): void {
    this.paths.add(key);
    this.fuel += 20_000 * Math.max(this.trie.path(key).length - 16, 0);
  }
}

export const electing = (...keys: Buffer[]): Orders => ({ sets: [ENDING, join(1, vec(keys))] });
export const seeding = (seed: Buffer, election = join(0)): Orders => ({
  sets: [ENDING, [election, seed]],
});
export const upgradingTo = (version: number): Orders => ({
  sets: [hex(CODE), PUPPETS[version - 1]],
});
