// What each call does, as runtime/README.md describes it.

import { blake256 } from "../crypto.js";
import { type Hex, prefixed, uint, unhex } from "../scale.js";
import * as council from "./council.js";
import { Failure } from "./events.js";
import * as staking from "./stake/calls.js";
import { Key, keyOf, MIN_BALANCE, type State } from "./state.js";
import type { Call, Named } from "./transactions.js";
import { batch, moveDeposit, multisig, sponsored } from "./wrappers.js";

const MAX_MEMORY = 2 ** 24;
const DEPOSIT_PER_BYTE = 10n ** 6n;

/** Runs a call, and gives its failure, if any. Undoing that is the caller's task. */
export function dispatch(state: State, sender: Hex, call: Call): Failure | void {
  switch (call.name) {
    case "transfer":
      return transfer(state, sender, call);
    case "put":
      return store(state, sender, [itemKey(sender, call.key)], call.value && prefixed(call.value));
    case "clearFrom":
      return clearFrom(state, sender, call);
    case "compute":
      if (call.memory > MAX_MEMORY) return Failure.Aborted;
      return state.events.emit("Computed", uint(8, computed(call.steps)));
    case "batch":
      return batch(state, sender, call);
    case "multisig":
      return multisig(state, sender, call);
    case "sponsored":
      return sponsored(state, sender, call);
    case "remark":
      if (call.withEvent) state.events.emit("Remarked", sender, blake256(call.text));
      return;
    case "bond":
    case "unbond":
      return staking[call.name](state, sender, call.value);
    case "register":
      return staking.register(state, sender, call);
    case "stepDown":
      return staking.stepDown(state, sender);
    case "release":
      return staking.release(state, call.key);
    default:
      return council.dispatch(state, sender, call);
  }
}

function transfer(state: State, sender: Hex, call: Named<"transfer">): Failure | void {
  const from = state.account(sender);
  if (!from) return Failure.InsufficientBalance;
  const mustLive = call.keepAlive || from.reserved > 0n;
  const value = call.value === "all" ? from.free - (mustLive ? MIN_BALANCE : 0n) : call.value;
  if (value > from.free) return Failure.InsufficientBalance;
  if (value === 0n || call.dest === sender) return;

  from.free -= value;
  if (from.free < MIN_BALANCE && mustLive) return Failure.Expendability;
  if (!state.credit(call.dest, value)) return Failure.ExistentialDeposit;
  state.events.emit("Transfer", sender, call.dest, uint(16, value));
  return from.free < MIN_BALANCE ? state.reap(from) : state.save(from);
}

export function itemKey(sender: Hex, key: Buffer): Hex {
  return keyOf(Key.Data, sender, prefixed(key));
}

/** The sender's first `count` items from `start` on. */
export function itemsFrom({ trie }: State, sender: Hex, start: Buffer, count: number): Hex[] {
  const first = itemKey(sender, start);
  const later = trie.keys(keyOf(Key.Data, sender), count, first);
  return trie.get(first) ? [first, ...later].slice(0, count) : later;
}

/** Sets or clears these items, and moves the change in their deposits. */
function store(state: State, sender: Hex, keys: Hex[], value?: Buffer): Failure | void {
  let bytes = 0;
  for (const key of keys) {
    const size = (stored?: Buffer) => (stored ? unhex(key).length + stored.length : 0);
    bytes += size(value) - size(state.trie.get(key));
    state.set(key, value);
  }
  if (bytes === 0 || moveDeposit(state, sender, BigInt(bytes) * DEPOSIT_PER_BYTE)) return;
  return Failure.InsufficientBalance;
}

function clearFrom(
  state: State,
  sender: Hex,
  { start, count }: Named<"clearFrom">,
): Failure | void {
  const keys = itemsFrom(state, sender, start, count);
  state.events.emit("Cleared", sender, uint(4, keys.length));
  return store(state, sender, keys);
}

/** Applies x ← ax + c that many times to 0, by squaring the map. */
function computed(steps: number): bigint {
  let [x, a, c] = [0n, 6364136223846793005n, 1442695040888963407n];
  for (let left = steps; left > 0; left = Math.floor(left / 2)) {
    if (left % 2) x = BigInt.asUintN(64, a * x + c);
    [a, c] = [BigInt.asUintN(64, a * a), BigInt.asUintN(64, a * c + c)];
  }
  return x;
}
