// The entries of spec X1, then the queries of clients. Each runs on a fresh instance, so memory is
// never freed, and whatever the host allocates starts out as zeros.

import { Account } from "./accounts";
import { admit, identify, Purpose } from "./admission";
import { beginBlock, endBlock } from "./block";
import { lengthOf, span } from "./bytes";
import { dispatchTransaction } from "./calls";
import { Context } from "./context";
import { applyTransaction, dryRunCall } from "./dry-run";
import { Events, MAX_OUTPUT_SIZE, Result } from "./events";
import { Span } from "./host";
import { storeOverflow } from "./overflow";
import { accountNonce, dispatchInfo, feeDetails, validity } from "./queries";
import { Reader } from "./reader";
import { Report, UNSIGNED_VERSION_4 } from "./reports";
import { readVersion, Transaction } from "./transaction";
import { Writer } from "./writer";

export { __heap_base };

const FAILED: u32 = 1;
const FAILURE_SIZE: u32 = 3;

export function Tessera_begin(address: usize, length: u32): Span {
  return beginBlock(new Reader(span(address, length)));
}

export function Tessera_admit(address: usize, length: u32): Span {
  const input = new Reader(span(address, length));
  return admit(new Context(input), input, Purpose.Block);
}

export function Tessera_dispatch(address: usize, length: u32): Span {
  const input = new Reader(span(address, length));
  const context = new Context(input);
  const version = readVersion(input);
  const events = new Events();
  if (version == UNSIGNED_VERSION_4) {
    new Report(input).apply(events);
    return events.finish();
  }
  const transaction = new Transaction(input, version);
  const result = dispatchTransaction(transaction, input, context, events);
  if (result != Result.Ok) return new Writer(FAILURE_SIZE).u8(FAILED).indices(result).written();
  const output = events.finish();
  return lengthOf(output) <= MAX_OUTPUT_SIZE ? output : storeOverflow(output, transaction);
}

export function Tessera_end(address: usize, length: u32): Span {
  return endBlock(new Reader(span(address, length)));
}

export function Tessera_validate(address: usize, length: u32): Span {
  const input = new Reader(span(address, length));
  return admit(new Context(input), input, Purpose.Pool);
}

export function Tessera_nonce(address: usize, length: u32): Span {
  const account = new Account(new Reader(span(address, length)).accountId());
  return new Writer(sizeof<u64>()).u64(account.nextNonce()).written();
}

export function Tessera_identify(address: usize, length: u32): Span {
  return identify(new Reader(span(address, length)));
}

export function AccountNonceApi_account_nonce(address: usize, length: u32): Span {
  const input = new Reader(span(address, length));
  new Context(input);
  return accountNonce(input);
}

export function TransactionPaymentApi_query_info(address: usize, length: u32): Span {
  const input = new Reader(span(address, length));
  return dispatchInfo(new Context(input), input);
}

export function TransactionPaymentApi_query_fee_details(address: usize, length: u32): Span {
  const input = new Reader(span(address, length));
  return feeDetails(new Context(input), input);
}

export function TaggedTransactionQueue_validate_transaction(address: usize, length: u32): Span {
  const input = new Reader(span(address, length));
  return validity(new Context(input), input);
}

export function BlockBuilder_apply_extrinsic(address: usize, length: u32): Span {
  const input = new Reader(span(address, length));
  return applyTransaction(new Context(input), input);
}

export function DryRunApi_dry_run_call(address: usize, length: u32): Span {
  const input = new Reader(span(address, length));
  return dryRunCall(new Context(input), input);
}
