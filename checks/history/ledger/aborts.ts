// The model has no fuel, so it takes the record's word that a call aborted. It does so only for the
// kinds of call that runtime/README.md says can abort.

import type { Hex } from "../scale.js";
import { itemKey, itemsFrom } from "./calls.js";
import { Key, keyOf, type State } from "./state.js";
import { type Call, partsOf } from "./transactions.js";
import { accountOf } from "./wrappers.js";

const SKIPS_COVERED = 1000;
const TOLLS_COVERED = 1_000_000;
/** What one call can read into its memory: 200 of the largest values, each with its length. */
const BYTES_COVERED = 200 * (65_536 + 4);

/** Spec H5. */
const FREE_DEPTH = 16;
const NODE_FUEL = 20_000;
const CHILD_FUEL = 5000;
const FREE_REWRITE = 300_000;

export function mayAbort(state: State, sender: Hex, call: Call): boolean {
  const parts = partsOf(call);
  const has = (...names: Call["name"][]) => parts.some(({ name }) => names.includes(name));
  if (has("compute", "schedule", "scheduleUploaded")) return true;
  if (!has("put", "clearFrom")) return false;

  const clears = sum(parts.map(itemsOf));
  const owners = ownersIn(sender, call);
  const keys = owners.flatMap(([owner, one]) => {
    if (one.name === "put") return itemKey(owner, one.key);
    return one.name === "clearFrom" ? itemsFrom(state, owner, one.start, clears) : [];
  });
  return (
    (has("clearFrom") && state.clears + clears > SKIPS_COVERED) ||
    sum([...new Set(keys)].map((key) => state.trie.get(key)?.length ?? 0)) > BYTES_COVERED ||
    owners.some(([owner]) => state.parent.depthUnder(keyOf(Key.Data, owner)) > FREE_DEPTH) ||
    mostWriteTolls(state, keys) > TOLLS_COVERED
  );
}

function itemsOf(call: Call): number {
  return call.name === "clearFrom" ? call.count : Number(call.name === "put");
}

/** Each call that holds no other, with the account that makes it. */
function ownersIn(sender: Hex, call: Call): [Hex, Call][] {
  if (call.name === "batch") return call.calls.flatMap((one) => ownersIn(sender, one));
  if (call.name === "sponsored") return ownersIn(call.signer, call.inner);
  if (call.name === "multisig")
    return call.inner ? ownersIn(accountOf(sender, call), call.inner) : [];
  return [[sender, call]];
}

/** What these writes would pay if each were the block's first. */
function mostWriteTolls({ parent }: State, keys: Hex[]): number {
  const tolls = keys.map((key) => {
    const costs = parent.path(key).map((children) => NODE_FUEL + CHILD_FUEL * children);
    return Math.max(0, sum(costs) - FREE_REWRITE);
  });
  return sum(tolls);
}

function sum(terms: number[]): number {
  return terms.reduce((a, b) => a + b, 0);
}
