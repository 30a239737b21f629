// The calls that hold other calls: batches, multisig and sponsored calls.

import { blake256 } from "../crypto.js";
import { compact, concat, Cursor, hex, type Hex, prefixed, uint } from "../scale.js";
import { dispatch } from "./calls.js";
import { Failure } from "./events.js";
import { hashedKey, Key, MIN_BALANCE, type State } from "./state.js";
import type { Named, Signed } from "./transactions.js";

const MAX_REFERENCE_SIZE = 64;
const OK = "0x00";

export function batch(
  state: State,
  sender: Hex,
  { calls, onFailure }: Named<"batch">,
): Failure | void {
  const { events } = state;
  let payment: Buffer | undefined;
  let verdict: "BatchCompleted" | "BatchCompletedWithErrors" = "BatchCompleted";
  for (const [index, one] of calls.entries()) {
    const [undo, first] = [state.mark(), events.count];
    const failure = dispatch(state, sender, one);
    if (failure && onFailure === "undo") return failure;
    if (failure) undo();
    const reference = one.name === "remark" && one.text.length <= MAX_REFERENCE_SIZE && one.text;
    if (payment && reference && reference.length > 0) {
      events.emit("Referenced", payment, prefixed(reference));
    }
    payment = one.name === "transfer" ? events.fieldsOf("Transfer", first) : undefined;

    if (failure && onFailure === "stop")
      return events.emit("BatchInterrupted", uint(4, index), failure);
    if (failure) {
      events.emit("ItemFailed", failure);
      verdict = "BatchCompletedWithErrors";
    } else if (onFailure !== "undo") {
      events.emit("ItemCompleted");
    }
  }
  events.emit(verdict);
}

export function multisig(state: State, sender: Hex, call: Named<"multisig">): Failure | void {
  const { action, threshold, others, height, hash, inner } = call;
  if (action !== "alone" && threshold < 2) return Failure.MinimumThreshold;
  if (others.length < Math.max(threshold - 1, 1)) return Failure.TooFewSignatories;
  if (others.some((one, at) => at > 0 && others[at - 1] >= one))
    return Failure.SignatoriesOutOfOrder;
  if (others.includes(sender)) return Failure.SenderInSignatories;
  const account = accountOf(sender, call);
  if (action === "alone") return dispatch(state, account, inner!);

  const key = hashedKey(hashedKey(Key.Multisigs, account), hash);
  const stored = state.trie.get(key);
  if (!stored) {
    if (action === "cancel") return Failure.NotFound;
    if (height !== undefined) return Failure.UnexpectedTimepoint;
    const deposit = BigInt(186e6 + 32e6 * threshold);
    if (!moveDeposit(state, sender, deposit)) return Failure.InsufficientBalance;
    state.set(key, concat(uint(8, state.number), uint(16, deposit), sender, sorted([sender])));
    return state.events.emit("NewMultisig", sender, account, hash);
  }

  const cursor = new Cursor(stored);
  const [when, deposit, depositor] = [cursor.take(8), cursor.big(16), cursor.hash()];
  const head = cursor.since(0);
  const approvals = cursor.vec(() => cursor.hash());
  const fields = [sender, when, account, hash];
  const close = () => {
    state.set(key, undefined);
    moveDeposit(state, depositor, -deposit);
  };
  if (height === undefined) return Failure.NoTimepoint;
  if (height !== when.readUInt32LE()) return Failure.WrongTimepoint;
  if (action === "cancel") {
    if (depositor !== sender) return Failure.NotOwner;
    close();
    return state.events.emit("MultisigCancelled", ...fields);
  }
  const all = new Set([...approvals, sender]);
  if (inner && all.size >= threshold) {
    close();
    return dispatch(state, account, inner) ?? state.events.emit("MultisigExecuted", ...fields, OK);
  }
  if (all.size === approvals.length || all.size > threshold) return Failure.AlreadyApproved;
  state.set(key, concat(head, sorted([...all])));
  state.events.emit("MultisigApproval", ...fields);
}

export function accountOf(sender: Hex, { others, threshold }: Named<"multisig">): Hex {
  const prefix = Buffer.from("modlpy/utilisuba");
  return hex(blake256(concat(prefix, sorted([...others, sender]), uint(2, threshold))));
}

function sorted(accounts: Hex[]): Buffer {
  return concat(compact(accounts.length), ...accounts.toSorted());
}

/** From `free` to `reserved`, or back, but never more than is reserved. False if it cannot. */
export function moveDeposit(state: State, owner: Hex, change: bigint): boolean {
  const account = state.account(owner);
  if (!account) return false;
  const moved = change < -account.reserved ? -account.reserved : change;
  if (account.free - moved < MIN_BALANCE) return false;
  state.save({ ...account, free: account.free - moved, reserved: account.reserved + moved });
  if (moved > 0n) state.events.emit("Reserved", owner, uint(16, moved));
  if (moved < 0n) state.events.emit("Unreserved", owner, uint(16, -moved));
  return true;
}

/** Admission's part, which stays whatever the call does. It gives the failure if the call may not run. */
export function useSponsoredNonce(state: State, { sender, nonce, call }: Signed): Failure | void {
  if (call.name !== "sponsored") return;
  const key = hashedKey(Key.SponsoredNonces, call.signer);
  const next = state.read(key, 4).number(4);
  if (call.nonce < next) return Failure.Stale;
  if (call.lastBlock < state.number) return Failure.Expired;
  if (call.nonce > next) return Failure.Future;
  state.set(key, concat(uint(4, next + 1), sender, uint(4, nonce)));
}

export function sponsored(state: State, sponsor: Hex, call: Named<"sponsored">): Failure | void {
  const { signer, nonce, inner } = call;
  return (
    dispatch(state, signer, inner) ??
    state.events.emit("Dispatched", OK, signer, sponsor, uint(4, nonce))
  );
}
