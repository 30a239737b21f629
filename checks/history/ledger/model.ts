// A model of the program, from runtime/README.md. It runs no WebAssembly, and so has no fuel: it takes
// the figures from the record, works out every other byte of the state, and compares the root.

import type { Block } from "../chain.js";
import { blake256, isSigned } from "../crypto.js";
import type { Transaction } from "../formats.js";
import { concat, Cursor, hex, type Hex, toUint, uint, unhex, vec } from "../scale.js";
import { dispatch, mayAbort } from "./calls.js";
import { Failure, type Metering, readMetering } from "./events.js";
import { Key, keyOf, MIN_BALANCE, State } from "./state.js";
import { readTransaction, type Signed } from "./transactions.js";
import type { Trie } from "./trie.js";

/** By program version: the base, and the prices of a byte and of a unit of the limit. */
const FEES: Record<number, [number, number, number]> = { 1: [1e8, 1e5, 100], 2: [15e7, 2e5, 120] };
const MAX_LIMIT = 1e9;
const HASHES_KEPT = 4096;
const MAX_VALIDATORS = 1000;
const FUEL_SIZE = 8;

export type Modelled =
  /** If it is not `exact`, the record lacks the fuel figures: `Events` and `LastBlock` are unknown. */
  | { kind: "valid"; trie: Trie; exact: boolean }
  | { kind: "invalid"; reason: string; inadmissible?: boolean }
  | { kind: "unknown"; reason: string };

const versions = new WeakMap<Buffer, number>();

/** The `spec_version` of a state's program (spec P12). */
export function programVersion(trie: Trie): number {
  const code = trie.get(Key.Code)!;
  if (!versions.has(code)) {
    const module = new WebAssembly.Module(new Uint8Array(code));
    const [section] = WebAssembly.Module.customSections(module, "runtime_version");
    const cursor = new Cursor(Buffer.from(section));
    cursor.bytes();
    cursor.bytes();
    cursor.take(4);
    versions.set(code, cursor.number(4));
  }
  return versions.get(code)!;
}

export function model(block: Block, parent: Trie, genesisHash: Hex): Modelled {
  const version = programVersion(parent);
  if (!block.body) return { kind: "unknown", reason: "its body is not in the record" };
  if (!FEES[version]) return { kind: "unknown", reason: `it runs program version ${version}` };
  const metering = block.events && Cursor.decode(block.events, readMetering);
  if (block.events && metering?.length !== block.body.length) {
    return { kind: "invalid", reason: "its events do not have one verdict for each transaction" };
  }

  const run = new BlockRun(block, new State(parent, block.number), version, genesisHash);
  run.begin();
  for (const [index, transaction] of block.body.entries()) {
    const problem = run.apply(index, transaction, metering?.[index]);
    if (problem) return problem;
  }
  return run.end();
}

class BlockRun {
  private fees = 0n;

  constructor(
    private readonly block: Block,
    private readonly state: State,
    private readonly version: number,
    private readonly genesisHash: Hex,
  ) {}

  begin(): void {
    const { state, block } = this;
    state.set(Key.Number, uint(4, block.number));
    state.set(blockHashKey(block.number - 1), unhex(block.parentHash));
    if (block.number > HASHES_KEPT)
      state.set(blockHashKey(block.number - 1 - HASHES_KEPT), undefined);
    if (this.version === 2 && state.trie.get(Key.Total)) {
      state.set(Key.Totals, uint(32, state.uint(Key.Totals) + state.uint(Key.Total)));
      state.set(Key.Total, undefined);
    }
  }

  apply(index: number, { bytes }: Transaction, metering?: Metering): Modelled | void {
    const { state } = this;
    const signed = Cursor.decode(bytes, readTransaction);
    if (!signed) return inadmissible(index, "malformed");
    const [base, perByte, perFuel] = FEES[this.version];
    const fee = BigInt(base + perByte * bytes.length + perFuel * signed.call.limit) + signed.tip;
    const refusal = this.admit(signed, fee);
    if (refusal) return inadmissible(index, refusal);

    const { sender, call, tip } = signed;
    const uncertain = mayAbort(state, call);
    // Alone, compute changes nothing but the events, however it ends.
    if (uncertain && !metering && call.name !== "compute") {
      return { kind: "unknown", reason: "only its events could say whether a call aborted" };
    }

    const [trie, eventCount] = [state.trie, state.events.records.length];
    state.events.transaction = index;
    const failure =
      uncertain && metering?.aborted ? Failure.Aborted : dispatch(state, sender, call);
    if (failure) [state.trie, state.events.records.length] = [trie, eventCount];

    const fuel = metering?.fuel ?? Buffer.alloc(2 * FUEL_SIZE);
    const [used, limit] = [toUint(fuel.subarray(FUEL_SIZE)), BigInt(call.limit)];
    if (metering && (metering.aborted ? used !== limit : used > limit)) {
      return { kind: "invalid", reason: `transaction ${index} used ${used} fuel of ${limit}` };
    }
    state.events.emit("TransactionFeePaid", sender, uint(16, fee), uint(16, tip));
    state.events.emit(failure ? "ExtrinsicFailed" : "ExtrinsicSuccess", failure ?? "0x", fuel);
  }

  end(): Modelled {
    const { state, block } = this;
    state.events.transaction = undefined;
    if (block.body!.length > 0) this.settleFees();
    const elected = this.elect();
    this.enact();
    const beginFuel = block.lastBlock?.subarray(-FUEL_SIZE) ?? Buffer.alloc(FUEL_SIZE);
    const summary = concat(uint(8, block.slot), block.author!, uint(4, this.version), beginFuel);
    const events = state.events.encode();
    state.set(Key.LastBlock, summary);
    state.set(Key.Events, events);

    const exact = Boolean(block.events && block.lastBlock);
    const difference = [
      String(elected) !== String(block.announced) && "announcement",
      block.lastBlock?.equals(summary) === false && "LastBlock",
      block.events?.equals(events) === false && "Events",
      exact && state.trie.root() !== block.stateRoot && "state root",
    ].find(Boolean);
    if (difference) return { kind: "invalid", reason: `its ${difference} is not the model's` };
    return { kind: "valid", trie: state.trie, exact };
  }

  /** Gives the reason for a refusal, or else takes the fee. */
  private admit(signed: Signed, fee: bigint): string | void {
    if (signed.call.limit > MAX_LIMIT) return "fuel";
    const eraHash = this.eraHash(signed.era);
    if (!eraHash) return "era";
    const payload = concat(signed.payloadStart, uint(4, 1), this.genesisHash, eraHash);
    const message = payload.length > 256 ? blake256(payload) : payload;
    if (!isSigned(signed.sender, message, signed.signature)) return "signature";

    const account = this.state.account(signed.sender);
    if (!account) return "account";
    if (signed.nonce !== account.nonce) return signed.nonce < account.nonce ? "stale" : "future";
    if (account.free < fee + MIN_BALANCE) return "fee";
    this.state.save({ ...account, nonce: account.nonce + 1, free: account.free - fee });
    this.fees += fee;
  }

  private eraHash(era: Signed["era"]): Buffer | Hex | undefined {
    if (!era) return this.genesisHash;
    const birth = Math.floor((this.block.number - era.phase) / era.period) * era.period + era.phase;
    return birth < 0 ? undefined : this.state.trie.get(blockHashKey(birth));
  }

  private settleFees(): void {
    const { state, fees } = this;
    const author = this.block.author!;
    if (this.version === 1) {
      state.set(Key.Total, uint(16, state.uint(Key.Total) + fees));
    } else {
      state.set(Key.Totals, uint(32, state.uint(Key.Totals) + (fees << 128n)));
    }
    state.events.emit(state.credit(author, fees) ? "Deposit" : "DustLost", author, uint(16, fees));
  }

  private elect(): Hex[] | undefined {
    const { state } = this;
    const epochLength = Number(state.uint(Key.EpochLength));
    if (epochLength === 0 || state.number % epochLength !== 0) return undefined;
    const seats = Math.min(Number(state.uint(Key.ValidatorCount)), MAX_VALIDATORS);
    const elected = state.trie.keys(Key.Ranking, seats).map((key) => hex(unhex(key).subarray(-32)));
    const stored = new Cursor(state.trie.get(Key.Validators) ?? vec([]));
    const sitting = stored.vec(() => stored.hash());
    if (elected.length === 0 || String(elected.toSorted()) === String(sitting.sort()))
      return undefined;
    state.set(Key.Validators, vec(elected.map(unhex)));
    state.events.emit("NewValidators", uint(4, elected.length));
    return elected;
  }

  private enact(): void {
    const { state } = this;
    if (state.uint(Key.At) !== BigInt(state.number)) return;
    state.set(Key.Code, state.trie.get(Key.NextCode));
    state.set(Key.NextCode, undefined);
    state.set(Key.At, undefined);
    state.events.emit("CodeUpdated");
  }
}

function blockHashKey(number: number): Hex {
  return keyOf(Key.BlockHash, uint(4, number));
}

function inadmissible(index: number, refusal: string): Modelled {
  return {
    kind: "invalid",
    reason: `transaction ${index} is refused: ${refusal}`,
    inadmissible: true,
  };
}
