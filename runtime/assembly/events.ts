import { Amount } from "./amount";
import { AccountId, indicesAt, lengthOf } from "./bytes";
import { Span } from "./host";
import { Writer } from "./writer";

/** A pallet's index, then the event's. */
export const enum Event {
  ExtrinsicSuccess = 0x0000,
  ExtrinsicFailed = 0x0001,
  CodeUpdated = 0x0002,
  NewAccount = 0x0003,
  KilledAccount = 0x0004,
  Remarked = 0x0005,
  DustLost = 0x0101,
  Transfer = 0x0102,
  Reserved = 0x0104,
  Unreserved = 0x0105,
  Deposit = 0x0107,
  Referenced = 0x0180,
  TransactionFeePaid = 0x0200,
  FeesBurned = 0x0201,
  Cleared = 0x0300,
  Computed = 0x0400,
  BatchInterrupted = 0x0500,
  BatchCompleted = 0x0501,
  BatchCompletedWithErrors = 0x0502,
  ItemCompleted = 0x0503,
  ItemFailed = 0x0504,
  Bonded = 0x0600,
  Unbonded = 0x0601,
  NewValidators = 0x0602,
  Registered = 0x0603,
  SteppedDown = 0x0604,
  Evicted = 0x0605,
  Offended = 0x0606,
  Slashed = 0x0607,
  Scheduled = 0x0700,
  Approved = 0x0701,
  Cancelled = 0x0702,
  NewCouncil = 0x0703,
  Authored = 0x0a00,
  NewMultisig = 0x0b00,
  MultisigApproval = 0x0b01,
  MultisigExecuted = 0x0b02,
  MultisigCancelled = 0x0b03,
  Dispatched = 0x0c00,
}

/** How a call ended: `Ok`, or a pallet's index and then its error's. */
export const enum Result {
  Ok = 0,
  InsufficientBalance = 0x0102,
  ExistentialDeposit = 0x0103,
  Expendability = 0x0104,
  Locked = 0x0600,
  StakeTooSmall = 0x0601,
  KeyTaken = 0x0602,
  BadProof = 0x0603,
  NoKey = 0x0604,
  Ejected = 0x0605,
  NotStuck = 0x0606,
  NotAuthorized = 0x0700,
  TooEarly = 0x0701,
  BadCouncil = 0x0702,
  NotNewer = 0x0703,
  NoMetadata = 0x0704,
  NotScheduled = 0x0705,
  NotUploaded = 0x0706,
  TooLarge = 0x0707,
  MinimumThreshold = 0x0b00,
  AlreadyApproved = 0x0b01,
  TooFewSignatories = 0x0b03,
  SignatoriesOutOfOrder = 0x0b05,
  SenderInSignatories = 0x0b06,
  NotFound = 0x0b07,
  NotOwner = 0x0b08,
  NoTimepoint = 0x0b09,
  WrongTimepoint = 0x0b0a,
  UnexpectedTimepoint = 0x0b0b,
  Future = 0x0c01,
  Stale = 0x0c02,
  Expired = 0x0c03,
}

const MODULE_ERROR: u32 = 3;

/** As Polkadot's `DispatchError`. */
export function writeError(out: Writer, error: Result): Writer {
  return out
    .u8(MODULE_ERROR)
    .u8(error >> 8)
    .u32(error & 0xff);
}

/** The most that a dispatch may return (spec X4). */
export const MAX_OUTPUT_SIZE: u32 = 4096;
/** The last events of a batch, and of a multisig and a sponsor around it. */
const MOST_BESIDE_BATCH: u32 = 256;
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

  /** For so many more bytes, beside what a dispatch can emit outside its batch. Events may move. */
  makeRoom(size: u32): void {
    this.close();
    const written = this.output.written();
    const needed = lengthOf(written) + size + MOST_BESIDE_BATCH;
    if (needed > MAX_OUTPUT_SIZE) this.output = new Writer(needed).raw(written);
    this.lengthAt = 0;
  }

  /** Where the next event will start. */
  end(): usize {
    return this.output.at;
  }

  /** The fields of the first such event that starts here or later, or 0. */
  find(event: Event, from: usize): usize {
    this.close();
    for (let at = from; at < this.output.at; at += 1 + load<u8>(at)) {
      if (indicesAt(at + 1) == event) return at + 1 + sizeof<u16>();
    }
    return 0;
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
