// What a transaction or a call would do in the next block. A query's writes are discarded (spec X7).

import { admit, Purpose } from "./admission";
import { addressOf, lengthOf, span } from "./bytes";
import { Call, dispatch, dispatchTransaction, peekCall } from "./calls";
import { Context } from "./context";
import { Events, Result, writeError } from "./events";
import { Span } from "./host";
import { invalid } from "./queries";
import { Reader } from "./reader";
import { UNSIGNED_VERSION_4 } from "./reports";
import { readVersion, Transaction } from "./transaction";
import { CallFuel } from "./weights";
import { Writer } from "./writer";

const OK: u32 = 0;
const ERROR: u32 = 1;
const NONE: u32 = 0;
const PAYS_FEE: u32 = 0;
const SYSTEM_ORIGIN: u32 = 0;
const SIGNED_ORIGIN: u32 = 1;
/** All of an answer but its events. */
const FRAME_SIZE: u32 = 16;

/** Polkadot's `ApplyExtrinsicResult`. */
export function applyTransaction(context: Context, input: Reader): Span {
  const verdict = admit(context, new Reader(input.rest()), Purpose.Block);
  if (load<u8>(addressOf(verdict)) != OK) return invalid(verdict);
  const version = readVersion(input);
  const result =
    version == UNSIGNED_VERSION_4
      ? Result.Ok
      : dispatchTransaction(new Transaction(input, version), input, context, new Events());
  const answer = new Writer(FRAME_SIZE).u8(OK);
  return (result == Result.Ok ? answer.u8(OK) : writeError(answer.u8(ERROR), result)).written();
}

/** Polkadot's `CallDryRunEffects`. It needs no signature, and takes no fee. */
export function dryRunCall(context: Context, input: Reader): Span {
  input.require(input.u8() == SYSTEM_ORIGIN);
  input.require(input.u8() == SIGNED_ORIGIN);
  const sender = input.accountId();
  const call = new Reader(input.rest());
  // A sponsored call runs only once admission has used its nonce.
  input.require(peekCall(input) != Call.Sponsored);
  new CallFuel(input);
  input.u32(); // The version in which to give messages to other chains, of which there are none.
  if (input.failed || input.remaining() > 0) unreachable();

  const events = new Events();
  const result = dispatch(call, sender, context, events);
  const output = events.finish();
  const answer = new Writer(FRAME_SIZE + lengthOf(output)).u8(OK);
  answer
    .u8(result == Result.Ok ? OK : ERROR)
    .u8(NONE)
    .u8(PAYS_FEE);
  if (result == Result.Ok) {
    writeEvents(addressOf(output) + 1, addressOf(output) + lengthOf(output), answer);
  } else {
    writeError(answer, result).compact(0);
  }
  return answer.u8(NONE).compact(0).written();
}

function writeEvents(start: usize, end: usize, out: Writer): void {
  let count: u32 = 0;
  for (let at = start; at < end; at += 1 + load<u8>(at)) count++;
  out.compact(count);
  for (let at = start; at < end; at += 1 + load<u8>(at)) out.raw(span(at + 1, load<u8>(at)));
}
