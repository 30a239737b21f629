import { Account } from "./accounts";
import { Amount } from "./amount";
import { Bid } from "./bid";
import { ACCOUNT_ID_SIZE } from "./bytes";
import { Context } from "./context";
import { Span } from "./host";
import { Reader } from "./reader";
import { Finding, Report, UNSIGNED_VERSION_4 } from "./reports";
import { Sponsored } from "./sponsored";
import { ABSENT } from "./storage";
import { readVersion, Transaction } from "./transaction";
import { stopEarlierNodes } from "./upload";
import { CallFuel } from "./weights";
import { Writer } from "./writer";

/** Well under the full preset's `block_fuel`, so that whatever a pool holds fits some block. */
const MAX_LIMIT: u64 = 1_000_000_000;

const ACCEPTED: u32 = 0;
const REFUSED: u32 = 1;
const MAX_ANSWER_SIZE: u32 = 72;
const NOTE_SIZE: u32 = ACCOUNT_ID_SIZE + 21;

/** A report that aborted would be admitted again, so this covers tolls (spec H5) on any trie. */
const REPORT_FUEL: u64 = 24_000_000;

export const enum Purpose {
  Block,
  Pool,
}

/** One path for blocks and pools, so that a pool holds only what a block could admit (spec X7). */
export function admit(context: Context, input: Reader, purpose: Purpose): Span {
  const length = input.remaining();
  const version = readVersion(input);
  if (version == UNSIGNED_VERSION_4) return admitReport(input, context, length, purpose);

  const transaction = new Transaction(input, version);
  const fuel = new CallFuel(input);
  if (input.failed || input.remaining() > 0) return refuse("malformed");
  if (fuel.limit > MAX_LIMIT) return refuse("fuel");

  const eraHash = transaction.eraHash(context);
  if (eraHash == ABSENT) return refuse("era");
  if (!transaction.isSigned(context.genesisHash, eraHash)) return refuse("signature");
  const sponsored = fuel.isSponsored ? Sponsored.of(transaction) : null;
  if (sponsored && !sponsored.isSignedFor(transaction.sender, context)) return refuse("signature");

  const account = new Account(transaction.sender);
  if (!account.exists) return refuse("account");
  if (transaction.nonce < account.nonce) return refuse("stale");
  if (transaction.nonce > account.nonce && purpose == Purpose.Block) return refuse("future");

  const bid = new Bid(transaction, transaction.paidLength(length), fuel, context);
  const fee = Amount.of(bid.price() + transaction.tip);
  if (fee.exceeds(account.spendable())) return refuse("fee");
  if (fuel.schedulesUpload) stopEarlierNodes();

  const answer = new Writer(MAX_ANSWER_SIZE).u8(ACCEPTED);
  if (purpose == Purpose.Pool) {
    answer.accountId(account.id).u64(transaction.nonce).u64(account.nonce).u64(bid.priority());
    if (transaction.isMortal) answer.u64(transaction.lastBlock(context));
    return answer.written();
  }

  account.nonce += 1;
  account.free.subtract(fee);
  account.save();
  if (sponsored) sponsored.useNonce(transaction, context);
  answer.u64(fuel.limit).compact(NOTE_SIZE).accountId(account.id).u64(fee.low).u64(transaction.tip);
  return answer.u8(u32(bid.isCurrent())).u32(length).written();
}

/** It leaves the call unread, so that a transaction keeps its name across an upgrade (spec X7). */
export function identify(input: Reader): Span {
  const transaction = new Transaction(input, readVersion(input));
  if (input.failed) return refuse("malformed");
  const answer = new Writer(MAX_ANSWER_SIZE).u8(ACCEPTED).accountId(transaction.sender);
  return answer.u64(transaction.nonce).u64(transaction.tip).written();
}

function admitReport(input: Reader, context: Context, length: u32, purpose: Purpose): Span {
  const report = new Report(input);
  if (input.failed) return refuse("malformed");
  const finding = report.judge(context);
  if (finding != Finding.True) return refuse(finding == Finding.Stale ? "stale" : "signature");

  const answer = new Writer(MAX_ANSWER_SIZE).u8(ACCEPTED);
  if (purpose == Purpose.Pool) {
    return answer.accountId(report.subject()).u64(0).u64(0).u64(report.priority()).written();
  }
  return answer.u64(REPORT_FUEL).compact(sizeof<u32>()).u32(length).written();
}

export function refuse(reason: string): Span {
  return new Writer(MAX_ANSWER_SIZE).u8(REFUSED).compact(reason.length).ascii(reason).written();
}
