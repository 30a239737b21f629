import { Amount } from "./amount";
import { addressOf, lengthOf } from "./bytes";
import { Context } from "./context";
import { Event, EventRecords, Events, FINALIZATION } from "./events";
import { migrateFees, settleFees } from "./fees";
import { clear, set, Span } from "./host";
import { Reader } from "./reader";
import { electIfDue } from "./staking";
import { ABSENT, Keys, setU32 } from "./storage";
import { MAX_PERIOD } from "./transaction";
import { enactIfDue } from "./upgrade";
import { Writer } from "./writer";

/** Spec X4. */
const enum Outcome {
  Succeeded,
  Failed,
  Aborted,
}

const ERROR_ABORTED: u32 = 0;
const ERROR_MODULE: u32 = 3;
const LAST_BLOCK_SIZE: u32 = 52;
/** A receipt's records are at most twice its size, and the block's own events fit in this. */
const BLOCK_EVENTS_SIZE: u32 = 512;

export function beginBlock(input: Reader): void {
  const context = new Context(input);
  const parent = context.number - 1;
  setU32(Keys.number(), context.number);
  set(Keys.blockHash(parent), context.parentHash);
  if (parent >= MAX_PERIOD) clear(Keys.blockHash(parent - MAX_PERIOD));
  migrateFees();
}

export function endBlock(input: Reader): Span {
  const context = new Context(input);
  const slot = input.u64();
  const author = input.accountId();
  const beginFuel = input.u64();

  const records = new EventRecords(2 * input.remaining() + BLOCK_EVENTS_SIZE);
  const fees = new Amount();
  const count = u32(input.compact(u32.MAX_VALUE));
  for (let index: u32 = 0; index < count; index++) {
    fees.add(recordReceipt(input, index, records));
  }

  const events = new Events();
  if (count > 0) settleFees(fees, author, events);
  const validators = electIfDue(context.number, events);
  enactIfDue(context.number, events);
  records.addAll(FINALIZATION, events.finish());

  const summary = new Writer(LAST_BLOCK_SIZE);
  summary.u64(slot).accountId(author).u32(PROGRAM_VERSION).u64(beginFuel);
  set(Keys.lastBlock(), summary.written());
  set(Keys.events(), records.finish());

  const option = new Writer(1 + lengthOf(validators));
  return option
    .u8(u32(validators != ABSENT))
    .raw(validators)
    .written();
}

/** Records one transaction's events, and returns its fee. */
function recordReceipt(receipt: Reader, index: u32, records: EventRecords): Amount {
  const note = new Reader(receipt.bytes());
  const outcome: Outcome = receipt.u8();
  const output = receipt.bytes();
  if (outcome == Outcome.Succeeded) records.addAll(index, output);

  const sender = note.accountId();
  const fee = Amount.of(note.u64());
  const tip = Amount.of(note.u64());
  records.open(index).indices(Event.TransactionFeePaid).accountId(sender).amount(fee).amount(tip);

  const verdict = records.open(index);
  if (outcome == Outcome.Succeeded) {
    verdict.indices(Event.ExtrinsicSuccess);
  } else if (outcome == Outcome.Aborted) {
    verdict.indices(Event.ExtrinsicFailed).u8(ERROR_ABORTED);
  } else {
    const palletAt = addressOf(output) + 1;
    verdict.indices(Event.ExtrinsicFailed).u8(ERROR_MODULE);
    verdict.u8(load<u8>(palletAt)).u32(load<u8>(palletAt + 1));
  }
  // Both fuel figures reach the state, so one unit of difference is a different root.
  verdict.u64(receipt.u64()).u64(receipt.u64());
  return fee;
}
