// A model of the program, from runtime/README.md. It runs no WebAssembly, and so has no fuel: it takes
// the figures from the record, works out every other byte of the state, and compares the root.

import type { Block } from "../chain.js";
import { type Params, readParams, type Transaction } from "../formats.js";
import { compact, concat, Cursor, hex, type Hex, prefixed, uint, unhex } from "../scale.js";
import { mayAbort } from "./aborts.js";
import { audit, type Audit } from "./audit.js";
import { dispatch } from "./calls.js";
import { Failure, type Metering, meteringIn, readPage, type RecordedEvent } from "./events.js";
import { type Bill, billFor, isFull, isPriced, type Load, movePrice, settleFees } from "./fees.js";
import { endEpoch } from "./stake/elections.js";
import { Stake } from "./stake/records.js";
import { applyReport, readReport, type Report } from "./stake/reports.js";
import { type Drawn, statedSeed, takeDraw } from "./stake/seed.js";
import { isNewer, noteVersion } from "./council.js";
import { countAccounts, followBalances } from "./issuance.js";
import { hasCompute, versionOf } from "./sections.js";
import { blockHashKey, Key, keyOf, MIN_BALANCE, State } from "./state.js";
import {
  FLAT_WEIGHT,
  hasConsent,
  isOffered,
  isSignedFor,
  limitOf,
  readSigned,
  type Signed,
} from "./transactions.js";
import type { Trie } from "./trie.js";
import { useSponsoredNonce } from "./wrappers.js";

const MAX_LIMIT = 1e9;
const HASHES_KEPT = 4096;
const QUOTE_PACES = 8;
const FUEL_SIZE = 8;
const PARAMS_SIZE = 53;
const MAX_WEIGHT = 2 ** 30 - 1;
const NO_FUEL = Buffer.alloc(2 * FUEL_SIZE);
/** The end of a verdict's `info`: no proof, the normal class, and whether it has a fee. */
const [PAYS, IS_FREE] = [unhex("0x000000"), unhex("0x000001")];

/** What checks need to know of a block, beyond its state. */
export interface Notes {
  /** Absent on a chain with no stake. */
  draw?: Drawn;
  /** The keys that it ejected for an offence. */
  offenders: Hex[];
  /** What its transactions' calls used, or may have, if the record has no figures. */
  fuel: number;
}

export type Modelled =
  /** If it is not `exact`, the record lacks the fuel figures: `Events` and `LastBlock` are unknown. */
  | { kind: "valid"; trie: Trie; exact: boolean; notes?: Notes; audit?: Audit }
  | { kind: "invalid"; reason: string; inadmissible?: boolean; audit?: Audit }
  | { kind: "unknown"; reason: string };

/** No weight, the mandatory class, and no fee. */
const INHERENT_INFO = "0x00000201";

export function programVersion(trie: Trie): number {
  return versionOf(trie.get(Key.Code)!);
}

export function model(block: Block, parent: Trie, genesisHash: Hex): Modelled {
  return runBlock(block, new State(parent, block.number, genesisHash));
}

export function runBlock(block: Block, state: State): Modelled {
  const { version } = state;
  if (!block.body) return { kind: "unknown", reason: "its body is not in the record" };
  if (!isPriced(version)) return { kind: "unknown", reason: `it runs program version ${version}` };
  const recorded = block.events?.flatMap((page) => Cursor.decode(page, readPage) ?? []);
  const metering = recorded && meteringIn(recorded);
  if (block.events && metering?.length !== block.body.length + 1) {
    return { kind: "invalid", reason: "its events do not have one verdict for each extrinsic" };
  }

  const run = new BlockRun(block, state, version);
  run.begin();
  for (const [index, transaction] of block.body.entries()) {
    const problem = run.apply(index, transaction, metering?.[index]);
    if (problem) return problem;
  }
  return run.end(recorded);
}

class BlockRun {
  private fees = 0n;
  private tips = 0n;
  /** By the index of each signed transaction. */
  private readonly bills = new Map<number, Bill>();
  /** Of the current transactions. With no figures in the record, the fuel is the most that could have been used. */
  private readonly load: Load = { transactions: 0, bytes: 0, fuel: 0 };
  private readonly notes: Notes = { offenders: [], fuel: 0 };
  private readonly params: Params;
  private readonly stake: Stake;
  private readonly hasCompute: boolean;

  constructor(
    private readonly block: Block,
    private readonly state: State,
    private readonly version: number,
  ) {
    this.params = readParams(state.read(Key.Params, PARAMS_SIZE));
    this.stake = new Stake(state);
    this.hasCompute = hasCompute(state.parent.get(Key.Code)!);
  }

  begin(): void {
    const { state, block } = this;
    state.set(Key.Number, uint(4, block.number));
    state.set(blockHashKey(block.number - 1), unhex(block.parentHash));
    if (block.number > HASHES_KEPT)
      state.set(blockHashKey(block.number - 1 - HASHES_KEPT), undefined);
    if (this.version >= 2 && state.trie.get(Key.Total)) {
      state.set(Key.Totals, uint(32, state.uint(Key.Totals) + state.uint(Key.Total)));
      state.set(Key.Total, undefined);
    }
    countAccounts(state, this.params.beginFuel);
    this.notes.draw = takeDraw(this.stake, block);
  }

  apply(index: number, { bytes }: Transaction, metering?: Metering): Modelled | void {
    const { events } = this.state;
    events.transaction = index;
    const signed = Cursor.decode(bytes, readSigned);
    const report = signed ? undefined : Cursor.decode(bytes, readReport);
    if (!report && !signed) return inadmissible(index, "malformed");
    const problem = report
      ? this.applyReport(index, report, metering)
      : this.applySigned(index, signed!, metering);
    if (problem) return problem;
    events.endTransaction(this.version);

    const limit = signed ? limitOf(signed.call) : FLAT_WEIGHT;
    if (report || this.bills.get(index)!.isCurrent) {
      this.load.transactions++;
      this.load.bytes += bytes.length;
      this.load.fuel += metering ? totalOf(metering.fuel) : this.params.admitFuel + limit;
    }
    const used = Number((metering?.fuel ?? NO_FUEL).readBigUInt64LE(FUEL_SIZE));
    this.notes.fuel += metering ? totalOf(metering.fuel) : limit;
    if (metering?.aborted ? used !== limit : used > limit) {
      return { kind: "invalid", reason: `transaction ${index} used ${used} fuel of ${limit}` };
    }
  }

  end(recorded?: RecordedEvent[]): Modelled {
    const { state, block, stake, params, load } = this;
    if (!block.events && isFull(params, load) !== isFull(params, { ...load, fuel: 0 })) {
      return { kind: "unknown", reason: "only its events could say whether it was busy" };
    }
    state.events.transaction = block.body!.length;
    state.events.emit("ExtrinsicSuccess", INHERENT_INFO, NO_FUEL);
    state.events.transaction = undefined;
    const payee = stake.key(block.author!)?.owner ?? block.author!;
    if (this.version >= 6) state.events.emit("Authored", payee, block.author!);
    if (this.fees > 0n) settleFees(state, this.version, payee, this.fees, this.tips);
    movePrice(state, block.slot, isFull(params, load));
    const seed = statedSeed(stake) ?? block.parent!.seed?.value;
    const time = stake.advanceClock(block.slot);
    const elected = stake.isEpochEnd ? endEpoch(stake, time) : undefined;
    if (this.version >= 6) followBalances(state);
    noteVersion(state, this.version);
    const upgrades = this.enact();

    const beginFuel = block.lastBlock?.subarray(-FUEL_SIZE) ?? Buffer.alloc(FUEL_SIZE);
    const summary = concat(uint(8, block.slot), block.author!, uint(4, this.version), beginFuel);
    const pages = this.writeEvents();
    const now = BigInt(params.genesisMillis) + BigInt(block.slot) * BigInt(params.slotMillis);
    state.set(Key.LastBlock, summary);
    state.set(Key.Author, unhex(payee));
    state.set(Key.Now, uint(8, BigInt.asUintN(64, now)));
    if (!state.isJudged) return { kind: "valid", trie: state.trie, exact: false };

    const exact = Boolean(block.events && block.lastBlock);
    const difference = [
      String(elected) !== String(block.announced) && "announcement",
      seed !== block.seed?.value && "seed",
      upgrades !== Boolean(block.upgrades) && "upgrade mark",
      inherentOf(BigInt.asUintN(64, now)) !== block.inherent && "inherent",
      block.lastBlock?.equals(summary) === false && "LastBlock",
      block.events && !concat(...block.events).equals(concat(...pages)) && "Events",
      exact && state.trie.root() !== block.stateRoot && "state root",
    ].find(Boolean);
    const audited = { audit: recorded && audit(recorded, this.bills, state) };
    return difference
      ? { kind: "invalid", reason: `its ${difference} is not the model's`, ...audited }
      : { kind: "valid", trie: state.trie, exact, notes: this.notes, ...audited };
  }

  private applyReport(index: number, report: Report, metering?: Metering): Modelled | void {
    const refusal = applyReport(this.stake, report);
    if (refusal) return inadmissible(index, refusal);
    if (report.kind !== "presence") this.notes.offenders.push(report.key);
    this.state.events.emit("ExtrinsicSuccess", ...figures(IS_FREE, metering));
  }

  private applySigned(index: number, signed: Signed, metering?: Metering): Modelled | void {
    const { state } = this;
    const { sender, call, tip } = signed;
    const bill = this.admit(signed);
    if (typeof bill === "string") return inadmissible(index, bill);
    this.bills.set(index, bill);

    const uncertain = state.isJudged ? mayAbort(state, sender, call) : metering !== undefined;
    // Alone, compute changes nothing but the events, however it ends.
    if (uncertain && !metering && call.name !== "compute") {
      return { kind: "unknown", reason: "only its events could say whether a call aborted" };
    }
    const refused = useSponsoredNonce(state, signed);
    const undo = state.mark();
    const failure =
      uncertain && metering?.aborted ? Failure.Aborted : (refused ?? dispatch(state, sender, call));
    if (failure) undo();

    state.events.emit("TransactionFeePaid", sender, uint(16, bill.fee), uint(16, tip));
    const verdict = failure ? "ExtrinsicFailed" : "ExtrinsicSuccess";
    state.events.emit(verdict, ...(failure ? [failure] : []), ...figures(PAYS, metering));
  }

  /** Gives the reason for a refusal, or else takes the fee. */
  private admit(signed: Signed): string | Bill {
    const { state } = this;
    if (!isOffered(signed.call, this.version, this.hasCompute)) return "malformed";
    if (limitOf(signed.call) > MAX_LIMIT) return "fuel";
    const birth = signed.era && birthOf(signed.era, state.number);
    const eraHash = birth === undefined ? state.genesisHash : birth >= 0 && state.blockHash(birth);
    if (!eraHash) return "era";
    if (state.isJudged && !isSignedFor(signed, state.genesisHash, eraHash)) return "signature";
    if (state.isJudged && !hasConsent(signed, state.genesisHash)) return "signature";

    const account = state.account(signed.sender);
    if (!account) return "account";
    if (signed.nonce !== account.nonce) return signed.nonce < account.nonce ? "stale" : "future";
    const bill = billFor(state, this.version, signed, birth);
    if (account.free < bill.fee + MIN_BALANCE) return "fee";
    state.save({ ...account, nonce: account.nonce + 1, free: account.free - bill.fee });
    this.fees += bill.fee;
    this.tips += signed.tip;
    return bill;
  }

  private writeEvents(): Buffer[] {
    const { state } = this;
    const pages = state.events.pages();
    const last = Math.max(pages.length - 1, Number(state.uint(Key.EventPages)));
    state.set(Key.Events, pages[0]);
    for (let page = 1; page <= last; page++)
      state.set(keyOf(Key.MoreEvents, uint(4, page)), pages[page]);
    state.setCount(Key.EventPages, pages.length - 1);
    return pages;
  }

  /**
   * Says whether the code changes. The model runs no probation (spec X2.1), so it holds a version that
   * it knows to pass, and takes the header's word for any other.
   */
  private enact(): boolean {
    const { state } = this;
    if (state.uint(Key.At) !== BigInt(state.number)) return false;
    const [code, next] = [state.trie.get(Key.Code)!, state.trie.get(Key.NextCode)!];
    state.set(Key.NextCode, undefined);
    state.set(Key.At, undefined);
    const isOutdated = this.version >= 6 && !isNewer(state, next);
    if (isOutdated || (!isPriced(versionOf(next)) && !this.block.upgrades)) {
      state.events.emit("Cancelled");
      return false;
    }
    state.set(Key.Code, next);
    noteVersion(state, versionOf(next));
    if (this.version === 1)
      state.set(Key.OldFeesUntil, uint(4, state.number + QUOTE_PACES * state.pace));
    state.events.emit("CodeUpdated");
    return !next.equals(code);
  }
}

/** An unsigned `timestamp.set`. */
function inherentOf(millis: bigint): Hex {
  const size = Math.ceil(millis.toString(16).length / 2);
  const wide = concat(uint(1, (4 * (size - 4) + 3) & 0xff), uint(8, millis).subarray(0, size));
  return hex(prefixed(concat("0x040900", millis < 2n ** 30n ? compact(Number(millis)) : wide)));
}

function birthOf({ period, phase }: NonNullable<Signed["era"]>, number: number): number {
  return Math.floor((number - phase) / period) * period + phase;
}

function totalOf(fuel: Buffer): number {
  return Number(fuel.readBigUInt64LE() + fuel.readBigUInt64LE(FUEL_SIZE));
}

/** A verdict's `info` and fuel figures. */
function figures(kind: Buffer, metering?: Metering): Buffer[] {
  const fuel = metering?.fuel ?? NO_FUEL;
  return [compact(Math.min(totalOf(fuel), MAX_WEIGHT)), kind, fuel];
}

function inadmissible(index: number, refusal: string): Modelled {
  return {
    kind: "invalid",
    reason: `transaction ${index} is refused: ${refusal}`,
    inadmissible: true,
  };
}
