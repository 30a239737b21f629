// Accounts that belong to several signatories, with the addresses, calls and events of Polkadot's.
// Such an account has no key, and so no pooled transaction that these calls could make unpayable.

import { Account } from "./accounts";
import { Amount } from "./amount";
import { ACCOUNT_ID_SIZE, AccountId, compare, HASH_SIZE, sameAccount, span } from "./bytes";
import { Call, dispatch } from "./calls";
import { Context } from "./context";
import { Event, Events, Result } from "./events";
import { blake2_256, clear, set, Span } from "./host";
import { padLookup } from "./padding";
import { Reader } from "./reader";
import { ABSENT, get, Keys } from "./storage";
import { skipCall } from "./weights";
import { Writer } from "./writer";

const MAX_SIGNATORIES: u32 = 100;
/** As for user storage, 1,000,000 for each byte that an operation can come to hold. */
const DEPOSIT_BASE: u64 = 186_000_000;
const DEPOSIT_FACTOR: u64 = 32_000_000;
const HEAD_SIZE: u32 = 56;
const MAX_COUNT_SIZE: u32 = 2;
const SUCCEEDED: u32 = 0;

/** Accounts in ascending order. */
@unmanaged
class Accounts {
  count: u32;
  private first: usize;

  constructor(input: Reader, most: u32) {
    this.count = u32(input.compact(most));
    this.first = input.take(this.count * ACCOUNT_ID_SIZE);
  }

  ascends(): bool {
    for (let place: u32 = 1; place < this.count; place++) {
      if (compare(this.slice(place - 1, place), this.slice(place, place + 1)) >= 0) return false;
    }
    return true;
  }

  has(id: AccountId): bool {
    const place = this.placeFor(id);
    return place < this.count && sameAccount(this.first + place * ACCOUNT_ID_SIZE, id);
  }

  sizeWithOneMore(): u32 {
    return MAX_COUNT_SIZE + (this.count + 1) * ACCOUNT_ID_SIZE;
  }

  /** Writes them as a `Vec`, with one more in its place. */
  writeWith(id: AccountId, out: Writer): Writer {
    const place = this.placeFor(id);
    out.compact(this.count + 1).raw(this.slice(0, place));
    return out.accountId(id).raw(this.slice(place, this.count));
  }

  private placeFor(id: AccountId): u32 {
    const bytes = span(id, ACCOUNT_ID_SIZE);
    let place: u32 = 0;
    while (place < this.count && compare(this.slice(place, place + 1), bytes) < 0) place++;
    return place;
  }

  private slice(from: u32, to: u32): Span {
    return span(this.first + from * ACCOUNT_ID_SIZE, (to - from) * ACCOUNT_ID_SIZE);
  }
}

/** The arguments that the four calls have before their call, or its hash. */
@unmanaged
export class Signatories {
  threshold: u32;
  others: Accounts;
  hasTimepoint: bool;
  /** A timepoint's index is ignored, since a call is not told its place in the block. */
  height: u32;

  constructor(kind: Call, input: Reader) {
    const isAlone = kind == Call.AsMultiThreshold1;
    this.threshold = isAlone ? 1 : input.u16();
    this.others = new Accounts(input, MAX_SIGNATORIES - 1);
    this.hasTimepoint = kind == Call.CancelAsMulti || (!isAlone && input.bool());
    if (this.hasTimepoint) {
      this.height = input.u32();
      input.u32();
    }
  }

  check(kind: Call, sender: AccountId): Result {
    if (kind != Call.AsMultiThreshold1 && this.threshold < 2) return Result.MinimumThreshold;
    const others = this.others;
    if (others.count == 0 || others.count + 1 < this.threshold) return Result.TooFewSignatories;
    if (!others.ascends()) return Result.SignatoriesOutOfOrder;
    return others.has(sender) ? Result.SenderInSignatories : Result.Ok;
  }

  account(sender: AccountId): AccountId {
    const prefix = "modlpy/utilisuba";
    const seed = new Writer(prefix.length + this.others.sizeWithOneMore() + sizeof<u16>());
    this.others.writeWith(sender, seed.ascii(prefix));
    return blake2_256(
      seed
        .u8(this.threshold)
        .u8(this.threshold >> 8)
        .written(),
    );
  }
}

/** Wallets state the call's weight. It is ignored, since the fee already follows from the call. */
export function skipMaxWeight(kind: Call, input: Reader): void {
  if (kind != Call.AsMulti && kind != Call.ApproveAsMulti) return;
  input.compact(u64.MAX_VALUE);
  input.compact(u64.MAX_VALUE);
}

/** A call that one multisig account has been asked to make, as it is stored. */
@unmanaged
class Operation {
  account: AccountId;
  exists: bool;
  height: u32;
  depositor: AccountId;
  approvals: Accounts;
  private hash: Span;
  private key: Span;
  private deposit: Amount;

  constructor(account: AccountId, hash: usize) {
    const key = Keys.multisig(account, hash);
    const stored = get(key);
    const input = new Reader(stored);
    this.account = account;
    this.hash = span(hash, HASH_SIZE);
    this.key = key;
    this.exists = stored != ABSENT;
    this.height = input.u32();
    input.u32();
    this.deposit = Amount.at(input.take(offsetof<Amount>()));
    this.depositor = input.accountId();
    this.approvals = new Accounts(input, MAX_SIGNATORIES);
  }

  open(sender: AccountId, threshold: u32, number: u32, events: Events): Result {
    const depositor = new Account(sender);
    this.deposit = Amount.of(DEPOSIT_BASE + DEPOSIT_FACTOR * threshold);
    if (!depositor.exists || this.deposit.exceeds(depositor.spendable())) {
      return Result.InsufficientBalance;
    }
    depositor.reserve(this.deposit);
    depositor.save();
    this.height = number;
    this.depositor = sender;
    this.saveWith(sender);
    events.emitAmount(Event.Reserved, sender, this.deposit);
    events.emit(Event.NewMultisig).accountId(sender).accountId(this.account).raw(this.hash);
    return Result.Ok;
  }

  saveWith(approver: AccountId): void {
    const out = new Writer(HEAD_SIZE + this.approvals.sizeWithOneMore());
    out.u32(this.height).u32(0).amount(this.deposit).accountId(this.depositor);
    set(this.key, this.approvals.writeWith(approver, out).written());
  }

  close(events: Events): void {
    clear(this.key);
    const depositor = new Account(this.depositor);
    if (!depositor.exists) return;
    const freed = depositor.release(this.deposit);
    depositor.save();
    if (!freed.isZero()) events.emitAmount(Event.Unreserved, this.depositor, freed);
  }

  report(event: Event, sender: AccountId, events: Events): Writer {
    const fields = events.emit(event).accountId(sender).u32(this.height).u32(0);
    return fields.accountId(this.account).raw(this.hash);
  }
}

export function dispatchMultisig(
  kind: Call,
  input: Reader,
  sender: AccountId,
  context: Context,
  events: Events,
): Result {
  const signatories = new Signatories(kind, input);
  const problem = signatories.check(kind, sender);
  if (problem != Result.Ok) return problem;
  const account = signatories.account(sender);
  const call = kind == Call.AsMulti || kind == Call.AsMultiThreshold1 ? skipCall(input) : ABSENT;
  if (kind == Call.AsMultiThreshold1) {
    padLookup();
    return dispatch(new Reader(call), account, context, events);
  }

  const hash = call == ABSENT ? input.take(HASH_SIZE) : blake2_256(call);
  skipMaxWeight(kind, input);
  const operation = new Operation(account, hash);
  if (!operation.exists) {
    if (kind == Call.CancelAsMulti) return Result.NotFound;
    if (signatories.hasTimepoint) return Result.UnexpectedTimepoint;
    return operation.open(sender, signatories.threshold, context.number, events);
  }
  if (!signatories.hasTimepoint) return Result.NoTimepoint;
  if (signatories.height != operation.height) return Result.WrongTimepoint;
  if (kind == Call.CancelAsMulti) return cancel(operation, sender, events);

  const approvals = operation.approvals;
  const counts = approvals.count < signatories.threshold && !approvals.has(sender);
  if (call != ABSENT && approvals.count + u32(counts) >= signatories.threshold) {
    return execute(operation, call, sender, context, events);
  }
  if (!counts) return Result.AlreadyApproved;
  operation.saveWith(sender);
  operation.report(Event.MultisigApproval, sender, events);
  return Result.Ok;
}

/** If the call fails so does the transaction, so that no receipt calls a failed payment a success. */
function execute(
  operation: Operation,
  call: Span,
  sender: AccountId,
  context: Context,
  events: Events,
): Result {
  operation.close(events);
  const result = dispatch(new Reader(call), operation.account, context, events);
  if (result == Result.Ok) operation.report(Event.MultisigExecuted, sender, events).u8(SUCCEEDED);
  return result;
}

function cancel(operation: Operation, sender: AccountId, events: Events): Result {
  if (!sameAccount(operation.depositor, sender)) return Result.NotOwner;
  operation.close(events);
  operation.report(Event.MultisigCancelled, sender, events);
  return Result.Ok;
}
