// Several calls in one transaction, and the references that remarks give to its payments.

import { AccountId, HASH_SIZE, lengthOf, span } from "./bytes";
import { Call, dispatch, isRemark, isTransfer, peekCall } from "./calls";
import { Context } from "./context";
import { Event, Events, Result, writeError } from "./events";
import { blake2_256, Span } from "./host";
import { padEvent, padItem, padLookup } from "./padding";
import { Reader } from "./reader";

export const MAX_BATCH: u32 = 256;

const MAX_REFERENCE_SIZE: u32 = 64;
/** The fields of a `Transfer`. */
const PAYMENT_SIZE: u32 = 80;
/** The most events of one call: a multisig's last approval, which empties its account into a new one. */
const MOST_ITEM_BYTES: u32 = 384;

/**
 * Runs a batch of any kind. The host undoes only a whole dispatch (spec X4), so the two kinds that
 * outlive a failure hold only calls that check everything before they write.
 */
export function dispatchBatch(
  kind: Call,
  calls: Reader,
  sender: AccountId,
  context: Context,
  events: Events,
): Result {
  const count = u32(calls.compact(MAX_BATCH));
  events.makeRoom(count * MOST_ITEM_BYTES);
  let failures: u32 = 0;
  let payment: usize = 0;
  for (let index: u32 = 0; index < count; index++) {
    const item = peekCall(calls);
    const argumentsAt = calls.at + sizeof<u16>();
    const eventsAt = events.end();
    const result = dispatch(calls, sender, context, events);
    if (payment != 0 && isRemark(item)) {
      refer(payment, new Reader(span(argumentsAt, u32(calls.at - argumentsAt))).bytes(), events);
    }
    payment = isTransfer(item) ? events.find(Event.Transfer, eventsAt) : 0;

    if (result == Result.Ok) {
      if (kind != Call.BatchAll) events.emit(Event.ItemCompleted);
    } else if (kind == Call.BatchAll) {
      return result;
    } else if (kind == Call.Batch) {
      writeError(events.emit(Event.BatchInterrupted).u32(index), result);
      return Result.Ok;
    } else {
      writeError(events.emit(Event.ItemFailed), result);
      failures++;
      padLookup();
    }
  }
  events.emit(failures == 0 ? Event.BatchCompleted : Event.BatchCompletedWithErrors);
  return Result.Ok;
}

/** `Remarked` names only the sender, so the payee's feed would not show it. */
function refer(payment: usize, reference: Span, events: Events): void {
  const size = lengthOf(reference);
  if (size == 0 || size > MAX_REFERENCE_SIZE) return;
  events.emit(Event.Referenced).raw(span(payment, PAYMENT_SIZE)).compact(size).raw(reference);
}

export function remark(sender: AccountId, text: Span, withEvent: bool, events: Events): Result {
  if (!withEvent) {
    padItem();
    return Result.Ok;
  }
  padEvent();
  const hash = span(blake2_256(text), HASH_SIZE);
  events.emit(Event.Remarked).accountId(sender).raw(hash);
  return Result.Ok;
}
