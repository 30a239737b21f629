// What Polkadot's clients ask through `state_call`, answered in the shapes that they expect.
// No block runs any of this.

import { Account } from "./accounts";
import { admit, Purpose, refuse } from "./admission";
import { Amount } from "./amount";
import { Bid } from "./bid";
import { ACCOUNT_ID_SIZE, HASH_SIZE, sameBytes, span } from "./bytes";
import { Context } from "./context";
import { Span } from "./host";
import { Reader } from "./reader";
import { UNSIGNED_VERSION_4 } from "./reports";
import { readVersion, Transaction } from "./transaction";
import { CallFuel } from "./weights";
import { Writer } from "./writer";

const MAX_ANSWER_SIZE: u32 = 128;
const MAX_WEIGHT: u64 = (1 << 30) - 1;
const NORMAL_CLASS: u32 = 0;

const OK: u32 = 0;
const ERROR: u32 = 1;
const INVALID: u32 = 0;
const TAG_SIZE: u32 = ACCOUNT_ID_SIZE + sizeof<u32>();

/** Polkadot's `InvalidTransaction`. */
const enum Invalid {
  Call = 0,
  Payment = 1,
  Future = 2,
  Stale = 3,
  BadProof = 4,
  AncientBirthBlock = 5,
  ExhaustsResources = 6,
}

/** What a transaction would be charged for. Its signature is not looked at. */
@unmanaged
class Quote {
  /** Null for a report, which is free. */
  bid: Bid | null;
  weight: u64;
  tip: u64;
  length: u32;

  /** Aborts on a malformed transaction, which has no fee. */
  constructor(context: Context, input: Reader) {
    const bytes = new Reader(input.encodedBytes());
    this.length = input.u32();
    const version = readVersion(bytes);
    if (version != UNSIGNED_VERSION_4) {
      const transaction = new Transaction(bytes, version);
      this.length = transaction.paidLength(this.length);
      this.tip = transaction.tip;
      const fuel = new CallFuel(bytes);
      this.weight = fuel.weight;
      this.bid = new Bid(transaction, this.length, fuel, context);
      bytes.require(bytes.remaining() == 0);
    }
    if (input.failed || bytes.failed) unreachable();
  }

  /** Without the tip. */
  fee(): u64 {
    const bid = this.bid;
    return bid ? bid.quote(this.length, this.weight) : 0;
  }
}

export function accountNonce(input: Reader): Span {
  const account = new Account(input.accountId());
  if (input.failed) unreachable();
  return new Writer(sizeof<u32>()).u32(account.nextNonce()).written();
}

export function dispatchInfo(context: Context, input: Reader): Span {
  const quote = new Quote(context, input);
  const weight = u32(min(quote.weight, MAX_WEIGHT));
  const answer = new Writer(MAX_ANSWER_SIZE).compact(weight).compact(0).u8(NORMAL_CLASS);
  return answer.amount(Amount.of(quote.fee())).written();
}

export function feeDetails(context: Context, input: Reader): Span {
  const quote = new Quote(context, input);
  const bid = quote.bid;
  const answer = new Writer(MAX_ANSWER_SIZE).u8(u32(bid != null));
  if (bid) {
    // Differences, so that the three parts add up to the fee however it was rounded.
    const base = bid.quote(0, 0);
    const withLength = bid.quote(quote.length, 0);
    answer.amount(Amount.of(base));
    answer.amount(Amount.of(withLength - base));
    answer.amount(Amount.of(quote.fee() - withLength));
  }
  return answer.amount(Amount.of(quote.tip)).written();
}

/** A pool's own verdict (spec X7), reworded. */
export function validity(context: Context, input: Reader): Span {
  input.u8(); // Where the transaction came from makes no difference.
  const transaction = input.encodedBytes();
  input.take(HASH_SIZE);
  input.require(input.remaining() == 0);
  const verdict = admit(context, new Reader(input.failed ? span(0, 0) : transaction), Purpose.Pool);

  const answer = new Writer(MAX_ANSWER_SIZE);
  const accepted = new Reader(verdict);
  if (accepted.u8() != OK) return invalid(verdict);

  const sender = accepted.accountId();
  const nonce = u32(accepted.u64());
  const waits = nonce > u32(accepted.u64());
  answer.u8(OK).u64(accepted.u64()).compact(u32(waits));
  if (waits) {
    const previous = nonce - 1;
    answer.compact(TAG_SIZE).accountId(sender).u32(previous);
  }
  answer.compact(1).compact(TAG_SIZE).accountId(sender).u32(nonce);
  // The verdict holds for one block, and the transaction may be passed on.
  return answer.u64(1).u8(1).written();
}

/** A refusal, as the error of a result. */
export function invalid(refusal: Span): Span {
  return new Writer(MAX_ANSWER_SIZE).u8(ERROR).u8(INVALID).u8(reasonOf(refusal)).written();
}

function reasonOf(refusal: Span): Invalid {
  if (sameBytes(refusal, refuse("malformed"))) return Invalid.Call;
  if (sameBytes(refusal, refuse("fuel"))) return Invalid.ExhaustsResources;
  if (sameBytes(refusal, refuse("era"))) return Invalid.AncientBirthBlock;
  if (sameBytes(refusal, refuse("signature"))) return Invalid.BadProof;
  if (sameBytes(refusal, refuse("stale"))) return Invalid.Stale;
  if (sameBytes(refusal, refuse("future"))) return Invalid.Future;
  return Invalid.Payment;
}
