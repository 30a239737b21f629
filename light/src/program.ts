// Where the shipped program keeps things (runtime/README.md).

import { blake2b } from "@noble/hashes/blake2.js";
import { concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { base58 } from "@scure/base";
import { u32 } from "scale-ts";
import { demand, fromHex, toHex } from "./bytes.js";

/** How many of its ancestors' hashes a block's state holds. */
export const KEPT_HASHES = 4096;
const SS58_PREFIX = 42;

const system = (item: string, ...rest: Uint8Array[]) =>
  concatBytes(fromHex(`0x26aa394eea5630e07c48ae0c9558cef7${item}`), ...rest);

export const keys = {
  account: (id: Uint8Array) =>
    system("b99d880ec681799c0cf30e8886371da9", blake2b(id, { dkLen: 16 }), id),
  reapedNonce: (id: Uint8Array) =>
    system("8b0c1418943b169d04c986128d8bfaf6", blake2b(id, { dkLen: 16 }), id),
  blockHash: (number: number) => system("a44704b568d21667356a5a050c118746", u32.enc(number)),
  eventPages: system("aaa7fcb6c02c3d37ee5ab9865a10f118"),
  events: (page: number) =>
    page === 0
      ? system("80d41e5e16056765bc8461851072c9d7")
      : system("c874b96bc7ecce46de790548f9f07438", u32.enc(page)),
};

/** Takes a key in hex, or an SS58 address. */
export function accountId(text: string): Uint8Array {
  if (/^0x[0-9a-f]{64}$/i.test(text)) return fromHex(text);
  demand(/^[1-9A-HJ-NP-Za-km-z]{48}$/.test(text), `${text} is neither an address nor a 0x key`);
  const bytes = base58.decode(text);
  const id = bytes.slice(1, 33);
  demand(addressOf(toHex(id)) === text, `${text} is mistyped, or of another network`);
  return id;
}

/** An account as wallets and events show it. */
export function addressOf(account: string): string {
  const body = concatBytes(Uint8Array.of(SS58_PREFIX), accountId(account));
  const checksum = blake2b(concatBytes(utf8ToBytes("SS58PRE"), body)).slice(0, 2);
  return base58.encode(concatBytes(body, checksum));
}
