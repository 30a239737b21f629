/**
 * A block is executed by calling the program in its parent's state: `begin`, `admit` and `dispatch`
 * for each transaction, and `end` (X1 to X5). Nothing here touches a disk, so the same steps serve
 * importing, building and witnesses.
 */

import { bodyRoot, Draw, Hash, Inherent, isValidSet, Key, ZERO_HASH } from "../codec/block.js";
import type { Block, Body, Header, Params, Transaction, UnsealedHeader } from "../codec/block.js";
import {
  byteLength,
  bytes,
  checked,
  compactLength,
  encode,
  joined,
  option,
} from "../codec/scale.js";
import { prefixed, struct, tryDecode, u32, u64, vec } from "../codec/scale.js";
import type { Assumption, HostCall } from "../sandbox/machine.js";
import { CODE, type Overlay } from "../sandbox/overlay.js";
import { Program, type Outcome } from "../sandbox/program.js";
import type { Steps } from "../steps.js";
import { Edit, type Update } from "../trie/edit.js";
import type { HeadStart } from "./head-start.js";
import type { Recordings } from "./recordings.js";
import { Receipts } from "./receipts.js";

export const MAX_TRANSACTION_BYTES = 278_528;
const MAX_ADMISSION_BYTES = 256;
export const MAX_DISPATCH_OUTPUT_BYTES = 4096;

const SUCCEEDED = 0;
export const FAILED = 1;
const ABORTED = 2;

const Context = struct({ genesisHash: Hash, parentHash: Hash, number: u32 });
const Authorship = struct({ slot: u64, author: Key });
const Admission = prefixed("\x00", struct({ limit: u64, note: bytes() }));
const Election = option(checked(vec(Key), isValidSet, "bad set"));
const SeededEnding = struct({ announcement: Election, seed: Hash });
const Beginning = prefixed("TSRT", Inherent);
/** Added to the input of `end` (X2.1). */
const FAILED_PROBATION = Buffer.of(1);
const Refusal = prefixed("\x01", bytes());

export type Rule =
  "limits" | "begin" | "admit" | "block_fuel" | "end" | "set_change" | "state_root";

export interface Rejected {
  verdict: "rejected";
  rule: Rule;
  reason: string;
  /** The computed root, if the rule is `state_root`. */
  root?: Hash;
}

export interface Valid extends Update {
  verdict: "valid";
  announcement: Key[] | null;
  seed: Hash | undefined;
  beginUsed: number;
  endUsed: number;
  /** By its transactions. */
  fuelUsed: number;
  /** A `Vec<Receipt>`. */
  receipts: Buffer;
}

/** A local fault is not here: it is thrown, and judges no block (X6). */
export type Verdict = Valid | Rejected;

/** A block that lacks only its seal. */
export interface Draft extends Valid {
  header: UnsealedHeader;
  body: Body;
}

/** Each `next` is given the rule by which the candidate before was left out, if it was. */
export type Candidates = Iterable<Transaction, unknown, Rule | undefined>;

/** C3 */
export interface TracedCall {
  entry: string;
  transaction: number | null;
  aborted: boolean;
  fuel: number;
  host: HostCall[];
}

/** All that the calls of a block depend on, apart from its transactions. */
export interface Setting {
  genesis: Header;
  parent: Header;
  slot: number;
  author: Key;
  draw?: Draw;
  program: Program;
  state: Overlay;
  trace?: TracedCall[];
  assumed?: Assumption[];
  /** Made with that program, on that overlay. */
  recordings?: Recordings;
  headStart?: HeadStart;
}

/** The `Context` of a child of `parent`. */
export function contextAfter(genesis: Header, parent: Header): Buffer {
  const number = (parent.number + 1) % 2 ** 32;
  return encode(Context, { genesisHash: genesis.hash, parentHash: parent.hash, number });
}

/** Nothing unless `admit` has accepted (X3). */
export function admissionIn({ output }: Outcome) {
  return output.length <= MAX_ADMISSION_BYTES ? tryDecode(Admission, output) : undefined;
}

export function reasonForRefusal({ aborted, output }: Outcome): string {
  return aborted ? "aborted" : (tryDecode(Refusal, output)?.toString() ?? "refused");
}

/** The step `limits` of X3. `count` and `size` may be those of a larger body that it is part of. */
export function isWithinLimits(
  params: Params,
  body: Body,
  count = body.length,
  size = byteLength(body),
) {
  return (
    count <= params.maxTransactions &&
    compactLength(count) + size <= params.maxBodyBytes &&
    body.every(({ length }) => length <= MAX_TRANSACTION_BYTES)
  );
}

function rejected(rule: Rule, reason: string): Rejected {
  return { verdict: "rejected", rule, reason };
}

/** One pass over one block. */
export class Execution {
  private readonly params;
  private readonly context: Buffer;
  private readonly receipts = new Receipts();
  private beginUsed = 0;
  private inherent?: Transaction;
  private fuelUsed = 0;
  /** Of a block that is being built, once it has begun. */
  body?: Body;

  constructor(readonly setting: Setting) {
    this.params = setting.genesis.params!;
    this.context = contextAfter(setting.genesis, setting.parent);
  }

  /** X3 */
  *checking({ header, body }: Block): Steps<Verdict> {
    if (!isWithinLimits(this.params, body)) return rejected("limits", "too large a body");
    let rejection = this.begin();
    for (const transaction of body) {
      rejection ??= this.include(transaction);
      yield;
    }
    if (rejection) return rejection;

    const ending = this.end();
    if (!ending) return rejected("end", "end aborted, or its output is malformed");
    if (ending.announcement?.join() !== header.announcement?.join()) {
      return rejected("set_change", "the header does not announce what end returned");
    }
    if (ending.seed !== header.seed?.value) return rejected("set_change", "it has the wrong seed");
    // Chains whose programs return no inherent began before there was a mark (X2).
    if (header.upgrades ? !this.upgrades : this.upgrades && this.inherent) {
      return rejected("set_change", "the header is wrong about whether it upgrades");
    }
    if (this.inherent?.join() !== header.inherent?.join()) {
      return rejected("set_change", "the header does not have the inherent that begin returned");
    }
    const valid = yield* this.concluding(ending);
    if (valid.root === header.stateRoot) return valid;
    return { ...rejected("state_root", "the header has another root"), root: valid.root };
  }

  /** X5 */
  *building(rank: number, candidates: Candidates): Steps<Draft | Rejected> {
    const { genesis, parent, slot, draw, state } = this.setting;
    const failure = yield* this.filling(candidates);
    if (failure) return failure;
    const body = this.body!;
    const ending = this.end();
    if (!ending) {
      if (body.length === 0) return rejected("end", "end fails even with no transactions");
      state.undoTo(0);
      return yield* new Execution(this.setting).building(rank, body.slice(0, body.length >> 1));
    }
    const valid = yield* this.concluding(ending);
    const place = { parentHash: parent.hash, number: parent.number + 1, slot, rank };
    const { inherent, upgrades } = this;
    const roots = { stateRoot: valid.root, bodyRoot: bodyRoot(body, inherent) };
    const seed = valid.seed ? { genesisHash: genesis.hash, value: valid.seed } : undefined;
    const items = { draw, seed, inherent, announcement: valid.announcement, upgrades };
    return { ...valid, header: { ...place, ...roots, ...items }, body };
  }

  /** `building` goes on from where this has got to. */
  *filling(candidates: Candidates): Steps<Rejected | undefined> {
    const failure = this.body ? undefined : this.begin();
    if (failure) return failure;
    const body = (this.body ??= []);
    const iterator = candidates[Symbol.iterator]();
    for (let size = byteLength(body), broken; ; yield) {
      const { done, value } = iterator.next(broken);
      if (done || body.length === this.params.maxTransactions) break;
      const fits = isWithinLimits(this.params, [value], body.length + 1, size + value.length);
      broken = fits ? this.include(value)?.rule : ("limits" as const);
      if (broken) continue;
      body.push(value);
      size += value.length;
    }
    return undefined;
  }

  private begin(): Rejected | undefined {
    const draw = this.setting.draw ? [encode(Draw, this.setting.draw)] : [];
    const input = Buffer.concat([this.context, encode(Authorship, this.setting), ...draw]);
    const { aborted, fuel, output } = this.call("Tessera_begin", input, this.params.beginFuel);
    this.beginUsed = fuel;
    this.inherent = tryDecode(Beginning, output);
    return aborted ? rejected("begin", "begin aborted") : undefined;
  }

  /** Admits and dispatches a transaction, or changes nothing. */
  private include(transaction: Transaction): Rejected | undefined {
    const { state } = this.setting;
    const input = joined([this.context, transaction]);
    const checkpoint = state.checkpoint();
    const admit = this.call("Tessera_admit", input, this.params.admitFuel);
    const admission = admissionIn(admit);
    if (!admission || this.fuelUsed + admit.fuel + admission.limit > this.params.blockFuel) {
      state.undoTo(checkpoint);
      const which = `transaction ${this.receipts.length}`;
      if (admission) return rejected("block_fuel", `${which} may need more fuel than is left`);
      return rejected("admit", `${which}: ${reasonForRefusal(admit)}`);
    }

    const admitted = state.checkpoint();
    const { aborted, output, fuel } = this.call("Tessera_dispatch", input, admission.limit);
    const outcome = aborted ? ABORTED : output[0] === 0 ? SUCCEEDED : FAILED;
    if (!this.keepsWrites(outcome)) state.undoTo(admitted);
    this.fuelUsed += admit.fuel + fuel;
    const { note } = admission;
    this.receipts.push({ note, outcome, output, admitUsed: admit.fuel, dispatchUsed: fuel });
    return undefined;
  }

  keepsWrites(outcome: number): boolean {
    return outcome === SUCCEEDED;
  }

  /** X2 */
  private get upgrades(): true | undefined {
    const { state } = this.setting;
    const { value } = state.cell(CODE);
    return (value && !value.equals(state.parent.get(CODE)!)) || undefined;
  }

  /** Step 4 of X3, with X2.1. */
  end() {
    const { state, trace } = this.setting;
    const checkpoint = state.checkpoint();
    const ending = this.callEnd();
    if (!ending || !this.upgrades || this.passesProbation()) return ending;
    state.undoTo(checkpoint);
    trace?.pop();
    return this.callEnd(FAILED_PROBATION);
  }

  /** X2.1: whether the new code can run an empty child. */
  private passesProbation(): boolean {
    const { genesis, parent, slot, author, state } = this.setting;
    const checkpoint = state.checkpoint();
    const child = new Execution({
      ...{ genesis, author, state, slot: slot + 1, program: Program.of(state.cell(CODE).value!) },
      parent: { ...parent, hash: ZERO_HASH, number: parent.number + 1 },
      // With elections every honest block has a draw, but this block's would let its author choose.
      draw: parent.seed && { secret: ZERO_HASH, commitment: ZERO_HASH },
    });
    const passes = !child.begin() && !!child.callEnd();
    state.undoTo(checkpoint);
    return passes;
  }

  private callEnd(...added: Buffer[]) {
    const input = Buffer.concat([
      this.context,
      encode(Authorship, this.setting),
      encode(u64, this.beginUsed),
      this.receipts.encoding,
      ...added,
    ]);
    const { endFuel } = this.params;
    const end = this.call("Tessera_end", input, endFuel + Math.min(200 * input.length, endFuel));
    const { announcement, seed } = tryDecode(SeededEnding, end.output) ?? {
      announcement: tryDecode(Election, end.output),
      seed: this.setting.parent.seed?.value,
    };
    return announcement === undefined ? undefined : { announcement, seed, endUsed: end.fuel };
  }

  private *concluding(ending: Pick<Valid, "announcement" | "seed" | "endUsed">): Steps<Valid> {
    const { state, headStart } = this.setting;
    const { beginUsed, fuelUsed } = this;
    const receipts = this.receipts.encoding;
    const corrected = headStart && (yield* headStart.correcting());
    const update = corrected ?? (yield* new Edit(state.parent).applying(state.changes));
    return { verdict: "valid", ...ending, ...update, beginUsed, fuelUsed, receipts };
  }

  call(entry: string, input: Buffer, fuel: number): Outcome {
    const { program, state, trace, assumed, recordings } = this.setting;
    const isDispatch = entry === "Tessera_dispatch";
    const isOfTransaction = isDispatch || entry === "Tessera_admit";
    const maxOutputBytes = isDispatch ? MAX_DISPATCH_OUTPUT_BYTES : undefined;
    const host = trace && [];
    const call = {
      entry,
      input,
      fuel,
      state,
      maxOutputBytes,
      trace: host,
      assumed,
      accesses: undefined,
    };
    const outcome =
      recordings && isOfTransaction ? recordings.call(program, call) : program.call(call);
    const transaction = isOfTransaction ? this.receipts.length : null;
    trace?.push({ entry, transaction, aborted: outcome.aborted, fuel: outcome.fuel, host: host! });
    return outcome;
  }
}
