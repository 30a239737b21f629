/** The real program's storage and calls, as runtime/README.md describes them. */

import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { Header, Params, type Key } from "../src/core/codec/block.js";
import {
  bytes,
  compact,
  decode,
  encode,
  fromHex,
  toHex,
  u32,
  type Hex,
} from "../src/core/codec/scale.js";
import { blake2b, type KeyPair } from "../src/core/crypto.js";
import { CODE } from "../src/core/sandbox/overlay.js";
import { trieInMemory } from "../src/core/trie/edit.js";
import type { Nibbles } from "../src/core/trie/nibbles.js";
import { REPOSITORY } from "./process.js";
import * as vector from "#generators/vector.js";

export const SHIPPED_PROGRAM = join(REPOSITORY, "runtime/build/tessera-v1.wasm");
const ACCOUNT_PREFIX = "26aa394eea5630e07c48ae0c9558cef7b99d880ec681799c0cf30e8886371da9";

/** X9 */
export const FULL_PRESET = {
  genesisMillis: 0,
  slotMillis: 6000,
  ranks: 6,
  maxTransactions: 2000,
  maxBodyBytes: 2_097_152,
  beginFuel: 100e6,
  admitFuel: 5e6,
  endFuel: 400e6,
  blockFuel: 2000e6,
};

export function accountKey({ key }: { key: Key }): Nibbles {
  return ACCOUNT_PREFIX + blake2b(fromHex(key), 16).toString("hex") + key.slice(2);
}

export function accountWith(balance: bigint): Buffer {
  const account = Buffer.alloc(80);
  account[8] = 1;
  account.writeBigUInt64LE(balance, 16);
  return account;
}

export function genesisHeader(params: Params, root: Hex, set: Key[]): Header {
  const items = [
    vector.join(4, "TSRA", vector.bytes(encode(Params, params))),
    vector.announcement(set.map(fromHex)),
  ];
  return decode(Header, vector.header(vector.filled(32), 0, fromHex(root), [], items));
}

/** Adds the shipped program to `pairs` if they have none, and writes them as a genesis file (X10). */
export function writeGenesis(
  path: string,
  params: typeof FULL_PRESET,
  set: Key[],
  pairs: Map<Nibbles, Buffer>,
): Header {
  const code = CODE.toString("hex");
  if (!pairs.has(code)) pairs.set(code, readFileSync(SHIPPED_PROGRAM));
  const header = genesisHeader(params, trieInMemory(pairs).root, set);
  const encoded = [...pairs.keys()]
    .sort()
    .map((key) => [vector.bytes(vector.hex(key)), vector.bytes(pairs.get(key)!)]);
  writeFileSync(path, vector.join("TSRG", vector.bytes(header.bytes), encoded));
  return header;
}

/** Of a million units. */
export function transfer(genesis: Header, from: KeyPair, to: Key, nonce: number, tip = 0): Hex {
  const address = (key: Key) => Buffer.concat([Buffer.of(0), fromHex(key)]);
  const hash = fromHex(genesis.hash);
  const call = Buffer.concat([Buffer.of(1, 3), address(to), encode(compact, 1_000_000)]);
  const extra = Buffer.concat([Buffer.of(0), encode(compact, nonce), encode(compact, tip)]);
  const signature = from.sign(Buffer.concat([call, extra, encode(u32, 1), hash, hash]));
  const parts = [Buffer.of(0x84), address(from.key), Buffer.of(0), signature, extra, call];
  return toHex(encode(bytes(), Buffer.concat(parts)));
}
