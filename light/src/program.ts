// Where the shipped program keeps things, and what its events say (runtime/README.md).

import { blake2b } from "@noble/hashes/blake2.js";
import { concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { base58 } from "@scure/base";
import { _void, Bytes, compact, Enum, Struct, Tuple, u128, u32, Vector } from "scale-ts";
import { demand, fromHex, toHex } from "./bytes.js";
import { Hex32 } from "./header.js";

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

export const Account = Struct({ nonce: u32, counts: Bytes(12), free: u128, reserved: u128 });

/** Takes a key in hex, or an SS58 address. */
export function accountId(text: string): Uint8Array {
  if (/^0x[0-9a-f]{64}$/i.test(text)) return fromHex(text);
  demand(/^[1-9A-HJ-NP-Za-km-z]{48}$/.test(text), `${text} is neither an address nor a 0x key`);
  const bytes = base58.decode(text);
  const checksum = blake2b(concatBytes(utf8ToBytes("SS58PRE"), bytes.slice(0, 33))).slice(0, 2);
  demand(
    bytes[0] === SS58_PREFIX && toHex(bytes.slice(33)) === toHex(checksum),
    `${text} is mistyped, or of another network`,
  );
  return bytes.slice(1, 33);
}

export interface Transfer {
  from: string;
  to: string;
  amount: bigint;
}

const Cost = Tuple(compact, Bytes(19));
const [Who, Sum] = [Bytes(32), Bytes(48)];
const Event = Enum({
  system: Enum({
    success: Cost,
    failure: Tuple(Enum({ abort: _void, error: Bytes(5) }, [0, 3]), Cost),
    codeUpdated: _void,
    newAccount: Who,
    killedAccount: Who,
  }),
  balances: Enum(
    {
      dustLost: Sum,
      transfer: Struct({ from: Hex32, to: Hex32, amount: u128 }),
      reserved: Sum,
      unreserved: Sum,
      deposit: Sum,
    },
    [1, 2, 4, 5, 7],
  ),
  fees: Enum({ paid: Bytes(64), burned: Bytes(16) }),
  store: Enum({ cleared: Bytes(36) }),
  compute: Enum({ computed: Bytes(8) }),
  utility: Enum({ batchCompleted: _void }, [1]),
  staking: Enum({
    bonded: Sum,
    unbonded: Sum,
    newValidators: u32,
    registered: Bytes(64),
    steppedDown: Who,
    evicted: u32,
    offended: Bytes(64),
    slashed: Sum,
  }),
  upgrade: Enum({ scheduled: u32, approved: Bytes(64), cancelled: _void, newCouncil: _void }),
});
const Events = Vector(
  Struct({
    phase: Enum({ transaction: u32, block: _void }),
    event: Event,
    topics: Enum({ none: _void }),
  }),
);

/** What the transaction at this index did, by all the pages of its block's events. */
export function outcomeOf(index: number, pages: Uint8Array[]) {
  const events = pages
    .flatMap((page) => Events.dec(page))
    .filter(({ phase }) => phase.value === index)
    .map(({ event }) => event.value);
  const succeeded = events.some(({ tag }) => tag === "success");
  demand(succeeded || events.some(({ tag }) => tag === "failure"), "the events give it no outcome");
  const transfers: Transfer[] = events.flatMap((event) =>
    event.tag === "transfer" ? [event.value] : [],
  );
  return { succeeded, transfers };
}
