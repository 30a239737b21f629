import { Amount } from "./amount";
import { AccountId, addressOf, copy, lengthOf, span } from "./bytes";
import { Span } from "./host";
import { Writer } from "./writer";

/** A pallet's index, then the event's. */
export const enum Event {
  ExtrinsicSuccess = 0x0000,
  ExtrinsicFailed = 0x0001,
  CodeUpdated = 0x0002,
  NewAccount = 0x0003,
  KilledAccount = 0x0004,
  DustLost = 0x0101,
  Transfer = 0x0102,
  Deposit = 0x0107,
  TransactionFeePaid = 0x0200,
  Cleared = 0x0300,
  Computed = 0x0400,
  BatchCompleted = 0x0501,
  Bonded = 0x0600,
  Unbonded = 0x0601,
  NewValidators = 0x0602,
  Scheduled = 0x0700,
}

/** How a call ended: `Ok`, or a pallet's index and then its error's. */
export const enum Result {
  Ok = 0,
  InsufficientBalance = 0x0102,
  ExistentialDeposit = 0x0103,
  Expendability = 0x0104,
  NotBonded = 0x0600,
  StakeTooSmall = 0x0601,
  NotAuthorized = 0x0700,
  TooEarly = 0x0701,
}

/** The most that a dispatch may return (spec X4). Sixteen transfers need under half of it. */
const MAX_OUTPUT_SIZE: u32 = 4096;
const SUCCEEDED: u32 = 0;

/**
 * The events of one call, each after its length. They travel in the call's output, not in storage,
 * so that no key is written by every transaction.
 */
@unmanaged
export class Events {
  private output: Writer = new Writer(MAX_OUTPUT_SIZE).u8(SUCCEEDED);
  /** Where the newest event's length goes once its fields are written. */
  private lengthAt: usize;

  /** Starts an event. The caller writes its fields. */
  emit(event: Event): Writer {
    this.close();
    this.lengthAt = this.output.reserve(1);
    return this.output.indices(event);
  }

  emitAmount(event: Event, id: AccountId, amount: Amount): void {
    this.emit(event).accountId(id).amount(amount);
  }

  /** The output of a dispatch that succeeded. */
  finish(): Span {
    this.close();
    return this.output.written();
  }

  private close(): void {
    if (this.lengthAt != 0) store<u8>(this.lengthAt, this.output.at - this.lengthAt - 1);
  }
}

const MAX_COUNT_SIZE: u32 = 4;
const PHASE_APPLY: u32 = 0;
const PHASE_FINALIZATION: u32 = 1;
const NO_TOPICS: u32 = 0;

/** In place of a transaction's index, for the block's own events. */
export const FINALIZATION: u32 = u32.MAX_VALUE;

/** The value of `System.Events`. */
@unmanaged
export class EventRecords {
  private records: Writer;
  private count: u32;

  constructor(capacity: u32) {
    this.records = new Writer(capacity);
    this.records.reserve(MAX_COUNT_SIZE);
  }

  /** Starts a record. The caller writes its event. */
  open(transaction: u32): Writer {
    this.closeLast();
    this.count++;
    if (transaction == FINALIZATION) return this.records.u8(PHASE_FINALIZATION);
    return this.records.u8(PHASE_APPLY).u32(transaction);
  }

  /** Records each event in the result of `Events.finish`. */
  addAll(transaction: u32, output: Span): void {
    const end = addressOf(output) + lengthOf(output);
    for (let at = addressOf(output) + 1; at < end; at += 1 + load<u8>(at)) {
      this.open(transaction).raw(span(at + 1, load<u8>(at)));
    }
  }

  /** The count's size is known only now, so it goes at the end of the room left for it. */
  finish(): Span {
    this.closeLast();
    const count = new Writer(MAX_COUNT_SIZE).compact(this.count).written();
    const start = this.records.start + MAX_COUNT_SIZE - lengthOf(count);
    copy(start, addressOf(count), lengthOf(count));
    return span(start, u32(this.records.at - start));
  }

  private closeLast(): void {
    if (this.count > 0) this.records.u8(NO_TOPICS);
  }
}
