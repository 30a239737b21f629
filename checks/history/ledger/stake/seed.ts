// The schedule's seed, as runtime/STAKE.md describes it.

import type { Block } from "../../chain.js";
import { blake256 } from "../../crypto.js";
import { concat, Cursor, hex, type Hex, uint, unhex } from "../../scale.js";
import { Key, keyOf } from "../state.js";
import type { Stake } from "./records.js";

const MAX_WAIT_BLOCKS = 32;

/** What an author did about the secret that it had last committed to. */
export type Drawn = "no draw" | "first" | "revealed" | "withheld";

export function takeDraw(stake: Stake, { draw, author, slot }: Block): Drawn | undefined {
  const { state } = stake;
  if (stake.period === 0) return undefined;
  if (!draw) return "no draw";
  const key = keyOf(Key.Draw, author!);
  const record = state.trie.get(key);
  state.set(key, concat(uint(8, slot), uint(4, state.number), draw.commitment));
  if (!record) return "first";

  const last = new Cursor(record.subarray(8));
  const age = state.number - last.number(4);
  if (hex(blake256(unhex(draw.secret))) !== last.hash()) return "withheld";
  if (age >= Math.min(Number(state.uint(Key.ValidatorCount) / 2n), MAX_WAIT_BLOCKS)) {
    state.set(Key.Mix, mixedWith(stake, draw.secret));
  }
  return "revealed";
}

/** It renews the seed first, at an epoch's end. */
export function statedSeed(stake: Stake): Hex | undefined {
  const { state } = stake;
  if (stake.period === 0) return undefined;
  if (stake.isEpochEnd) state.set(Key.Seed, mixedWith(stake, uint(4, state.number)));
  const seed = state.trie.get(Key.Seed);
  return seed ? hex(seed) : state.genesisHash;
}

function mixedWith({ state }: Stake, more: Buffer | Hex): Buffer {
  return blake256(concat(state.read(Key.Mix, 32).hash(), more));
}
