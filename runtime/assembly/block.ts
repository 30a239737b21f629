import { Amount } from "./amount";
import { AccountId, addressOf, HASH_SIZE, indicesAt, lengthOf, span } from "./bytes";
import { inherent, lockTimeAt, pauseLocks, slotsLostBefore, stamp } from "./clock";
import { Context } from "./context";
import { Event, Events, writeError } from "./events";
import { migrateFees, settleFees } from "./fees";
import { closeEpoch } from "./handover";
import { clear, set, Span } from "./host";
import { countAccounts } from "./issuance";
import { Params } from "./params";
import { Demand, movePrice } from "./price";
import { Reader } from "./reader";
import { EventRecords, FINALIZATION } from "./records";
import { currentSeed, renewSeed, takeDraw } from "./seed";
import { Rules, VotingKey } from "./stakers";
import { ABSENT, Keys, setU32 } from "./storage";
import { MAX_PERIOD } from "./transaction";
import { enactIfDue, noteOwnVersion } from "./upgrade";
import { Writer } from "./writer";

/** Spec X4. */
const enum Outcome {
  Succeeded,
  Failed,
  Aborted,
}

const ERROR_ABORTED: u32 = 0;
const LAST_BLOCK_SIZE: u32 = 52;
const MAX_WEIGHT: u64 = (1 << 30) - 1;
const NORMAL_CLASS: u32 = 0;
const MANDATORY_CLASS: u32 = 2;
const PAYS_NO_FEE: u32 = 1;

// A note is `sender, fee: u64, tip: u64, current: bool, length: u32`, or for a report only the length.
const FEE_OFFSET: u32 = 32;
const TIP_OFFSET: u32 = 40;
const CURRENT_OFFSET: u32 = 48;

export function beginBlock(input: Reader): Span {
  const context = new Context(input);
  const slot = input.u64();
  const author = input.accountId();
  const parent = context.number - 1;
  setU32(Keys.number(), context.number);
  set(Keys.blockHash(parent), context.parentHash);
  if (parent >= MAX_PERIOD) clear(Keys.blockHash(parent - MAX_PERIOD));
  migrateFees();
  const params = new Params();
  countAccounts(params);
  if (input.remaining() > 0 && new Rules().period > 0)
    takeDraw(input, author, slot, context.number);
  return inherent(slot, params);
}

export function endBlock(input: Reader): Span {
  const context = new Context(input);
  const slot = input.u64();
  const author = input.accountId();
  const beginFuel = input.u64();

  const receipts = new Receipts(input);
  const failedProbation = input.remaining() > 0;
  const params = new Params();
  const events = new Events();
  const payee = payeeOf(author);
  events.emit(Event.Authored).accountId(payee).accountId(author);
  if (!receipts.fees.isZero()) settleFees(receipts.fees, receipts.tips, payee, events);
  movePrice(context.number, receipts.demand.fills(params), slotsLostBefore(slot));
  const output = closeEpochIfDue(context, slot, events);
  noteOwnVersion();
  enactIfDue(context.number, failedProbation, events);
  receipts.records.addAll(FINALIZATION, events.finish());
  receipts.records.finish();
  receipts.records.issuance.save();

  const summary = new Writer(LAST_BLOCK_SIZE);
  summary.u64(slot).accountId(author).u32(PROGRAM_VERSION).u64(beginFuel);
  set(Keys.lastBlock(), summary.written());
  set(Keys.author(), span(payee, HASH_SIZE));
  stamp(slot, params);
  return output;
}

function payeeOf(author: AccountId): AccountId {
  const key = new VotingKey(author);
  return key.isRegistered ? key.owner : author;
}

/** Returns what `end` does: the set to announce, if any, and on a chain with elections the seed. */
function closeEpochIfDue(context: Context, slot: u64, events: Events): Span {
  const rules = new Rules();
  let validators = ABSENT;
  if (rules.period > 0) pauseLocks(slot);
  if (rules.period > 0 && context.number % rules.epoch() == 0) {
    renewSeed(context.number);
    validators = closeEpoch(context.number, lockTimeAt(slot), rules, events);
  }
  const output = new Writer(1 + lengthOf(validators) + HASH_SIZE);
  output.u8(u32(validators != ABSENT)).raw(validators);
  if (rules.period > 0) output.raw(currentSeed(context));
  return output.written();
}

/** Reads the receipts into events and sums. Outside a census it allocates nothing for each, or memory would cap a block. */
@unmanaged
class Receipts {
  records: EventRecords;
  demand: Demand = new Demand();
  fees: Amount = new Amount();
  tips: Amount = new Amount();

  constructor(input: Reader) {
    this.records = new EventRecords(input.remaining());
    const count = u32(input.compact(u32.MAX_VALUE));
    for (let index: u32 = 0; index < count; index++) {
      this.record(input, index);
      this.records.endTransaction();
    }
    // Indexers want a verdict for every extrinsic, and the inherent is the last.
    const verdict = this.records.open(count).indices(Event.ExtrinsicSuccess);
    verdict.compact(0).compact(0).u8(MANDATORY_CLASS).u8(PAYS_NO_FEE).u64(0).u64(0);
  }

  private record(receipt: Reader, index: u32): void {
    const note = receipt.bytes();
    const outcome: Outcome = receipt.u8();
    const output = receipt.bytes();
    const admitFuel = receipt.u64();
    const dispatchFuel = receipt.u64();
    if (outcome == Outcome.Succeeded) {
      this.records.addAll(index, output);
    } else {
      this.records.makeRoom(0);
    }

    const isFree = lengthOf(note) == sizeof<u32>();
    if (!isFree) this.recordFee(addressOf(note), index);
    if (isFree || load<bool>(addressOf(note), CURRENT_OFFSET)) {
      const length = load<u32>(addressOf(note) + lengthOf(note) - sizeof<u32>());
      this.demand.add(length, admitFuel + dispatchFuel);
    }

    const verdict = this.records.open(index);
    if (outcome == Outcome.Succeeded) {
      verdict.indices(Event.ExtrinsicSuccess);
    } else if (outcome == Outcome.Aborted) {
      verdict.indices(Event.ExtrinsicFailed).u8(ERROR_ABORTED);
    } else {
      writeError(verdict.indices(Event.ExtrinsicFailed), indicesAt(addressOf(output) + 1));
    }
    // Polkadot's DispatchInfo, which explorers read, with fuel for the weight and no proof size.
    const weight = u32(min(admitFuel + dispatchFuel, MAX_WEIGHT));
    verdict.compact(weight).compact(0).u8(NORMAL_CLASS).u8(u32(isFree));
    // Both fuel figures reach the state, so one unit of difference is a different root.
    verdict.u64(admitFuel).u64(dispatchFuel);
  }

  private recordFee(note: usize, index: u32): void {
    const fee = load<u64>(note, FEE_OFFSET);
    const tip = load<u64>(note, TIP_OFFSET);
    const event = this.records.open(index).indices(Event.TransactionFeePaid);
    event.accountId(note).u128(fee, 0).u128(tip, 0);
    const census = this.records.issuance.census;
    if (census) census.debit(note, Amount.of(fee));
    this.fees.increase(fee);
    this.tips.increase(tip);
  }
}
