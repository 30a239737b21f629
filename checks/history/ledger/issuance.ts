// The total issuance. The program follows it by its events, and this by the balances themselves.

import { concat, Cursor, hex, type Hex, prefixed, u128At, uint, unhex } from "../scale.js";
import { versionOf } from "./sections.js";
import { hashedKey, Key, type State } from "./state.js";
import type { Trie } from "./trie.js";

const MOST_COUNTED = 250;
const FUEL_PER_ACCOUNT = 400_000;

function followsOlderProgram(parent: Trie): boolean {
  return (parent.get(Key.LastBlock)?.readUInt32LE(40) ?? Infinity) < 6;
}

/** Whether the next block counts accounts. */
export function takesCensus(parent: Trie): boolean {
  const lacksTotal = followsOlderProgram(parent) || !parent.get(Key.TotalIssuance);
  return lacksTotal && versionOf(parent.get(Key.Code)!) >= 6;
}

function censusIn({ trie }: State): { sum: bigint; last: Hex } | undefined {
  const stored = trie.get(Key.Census);
  const cursor = stored && new Cursor(stored);
  return cursor && { sum: cursor.big(16), last: hex(cursor.bytes()) };
}

function saveCensus(state: State, sum: bigint, last: Hex): void {
  state.set(Key.Census, concat(uint(16, sum), prefixed(unhex(last))));
}

export function countAccounts(state: State, beginFuel: number): void {
  if (!takesCensus(state.parent)) return;
  if (followsOlderProgram(state.parent)) {
    state.set(Key.TotalIssuance, undefined);
    state.set(Key.Census, undefined);
  }
  const census = censusIn(state) ?? { sum: 0n, last: Key.Account };
  const most = Math.max(Math.min(Math.floor(beginFuel / FUEL_PER_ACCOUNT), MOST_COUNTED), 1);
  const keys = state.trie.keys(Key.Account, most, census.last);
  const sum = keys
    .map((key) => state.trie.get(key)!)
    .filter((info) => info.length === 80)
    .reduce((sum, info) => sum + u128At(info, 16) + u128At(info, 32), census.sum);
  if (keys.length === most) return saveCensus(state, sum, keys.at(-1)!);
  state.set(Key.TotalIssuance, uint(16, sum));
  state.set(Key.Census, undefined);
}

/** After the block's last change to a balance. */
export function followBalances(state: State): void {
  const census = censusIn(state);
  const gained = state
    .gains()
    .filter(([id]) => !census || hashedKey(Key.Account, id) <= census.last)
    .reduce((sum, [, gain]) => sum + gain, 0n);
  if (census) return saveCensus(state, census.sum + gained, census.last);
  state.set(Key.TotalIssuance, uint(16, state.uint(Key.TotalIssuance) + gained));
}
