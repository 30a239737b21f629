// What each call does, as runtime/README.md describes it.

import { hex, type Hex, uint } from "../scale.js";
import { Failure } from "./events.js";
import { Key, keyOf, MIN_BALANCE, type State } from "./state.js";
import type { Call } from "./transactions.js";

const MIN_STAKE = 10n ** 12n;
const MAX_MEMORY = 2 ** 24;
const SKIPS_COVERED = 1000;

type Named<Name> = Extract<Call, { name: Name }>;

/** Whether the call could abort for a reason that only a metered host knows. */
export function mayAbort(state: State, call: Call): boolean {
  const calls = call.name === "batch" ? call.calls : [call];
  const ownClears = calls.reduce(
    (sum, one) => sum + (one.name === "clearPrefix" ? one.count : 1),
    0,
  );
  return calls.some(
    ({ name }) =>
      name === "compute" ||
      name === "schedule" ||
      (name === "clearPrefix" && state.clears + ownClears > SKIPS_COVERED),
  );
}

/** Runs a call, and gives its failure, if any. Undoing that is the caller's task. */
export function dispatch(state: State, sender: Hex, call: Call): Failure | void {
  switch (call.name) {
    case "transfer":
      return transfer(state, sender, call);
    case "put":
      return state.set(keyOf(Key.Data, sender, call.key), call.value);
    case "clearPrefix": {
      const keys = state.trie.keys(keyOf(Key.Data, sender, call.prefix), call.count);
      keys.forEach((key) => state.set(key, undefined));
      return state.events.emit("Cleared", sender, uint(4, keys.length));
    }
    case "compute":
      if (call.memory > MAX_MEMORY) return Failure.Aborted;
      return state.events.emit("Computed", uint(8, computed(call.steps)));
    case "batch":
      for (const one of call.calls) {
        const failure = dispatch(state, sender, one);
        if (failure) return failure;
      }
      return state.events.emit("BatchCompleted");
    case "stake":
      return stake(state, sender, call);
    case "schedule":
      return schedule(state, sender, call);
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

function stake(state: State, sender: Hex, { value, isBond }: Named<"stake">): Failure | void {
  const account = state.account(sender);
  const change = isBond ? value : -value;
  if (!account || account.free - change < MIN_BALANCE) return Failure.InsufficientBalance;
  const reserved = account.reserved + change;
  if (reserved < 0n) return Failure.NotBonded;
  if (reserved > 0n && reserved < MIN_STAKE) return Failure.StakeTooSmall;

  const ranking = (stake: bigint) =>
    keyOf(Key.Ranking, uint(16, 2n ** 128n - 1n - stake).reverse(), sender);
  state.set(ranking(account.reserved), undefined);
  if (reserved > 0n) state.set(ranking(reserved), Buffer.alloc(0));
  state.save({ ...account, free: account.free - change, reserved });
  state.events.emit(isBond ? "Bonded" : "Unbonded", sender, uint(16, value));
}

function schedule(state: State, sender: Hex, { code, at }: Named<"schedule">): Failure | void {
  const authority = state.trie.get(Key.Authority);
  if (!authority || hex(authority) !== sender) return Failure.NotAuthorized;
  if (at <= state.number) return Failure.TooEarly;
  state.set(Key.NextCode, code);
  state.set(Key.At, uint(4, at));
  state.events.emit("Scheduled", uint(4, at));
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
