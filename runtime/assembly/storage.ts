// Every key that the program uses, and reading them.

import { Amount } from "./amount";
import { ACCOUNT_ID_SIZE, AccountId, addressOf, lengthOf, span } from "./bytes";
import { blake2_128, set, Span, storageGet, storageNextKey } from "./host";
import { Reader } from "./reader";
import { Writer } from "./writer";

/** No value that the host returns lies at address 0, not even an empty one. */
export const ABSENT: Span = 0;

const PREFIX_SIZE: u32 = 32;
const SHORT_HASH_SIZE: u32 = 16;

// A prefix is the twox128 of a pallet's name and of an item's. The host has no such hash, so they
// are written out, and the tests read every item through polkadot.js, which computes them.

function named(key: Writer, first: u64, second: u64): Writer {
  return key.u64BigEndian(first).u64BigEndian(second);
}

function system(suffixSize: u32 = 0): Writer {
  return named(new Writer(PREFIX_SIZE + suffixSize), 0x26aa394eea5630e0, 0x7c48ae0c9558cef7);
}

function payment(): Writer {
  return named(new Writer(PREFIX_SIZE), 0x3f1467a096bcd71a, 0x5b6a0c8155e20810);
}

function userStore(suffixSize: u32): Writer {
  return named(new Writer(PREFIX_SIZE + suffixSize), 0x086fd2593b48142c, 0xda1860d38435034d);
}

function staking(suffixSize: u32 = 0): Writer {
  return named(new Writer(PREFIX_SIZE + suffixSize), 0x5f3e4907f716ac89, 0xb6347d15ececedca);
}

function upgrade(): Writer {
  return named(new Writer(PREFIX_SIZE), 0x82ee77b80d303881, 0xdd76a679995fd15d);
}

function hashed(key: Writer, id: AccountId): Span {
  const hash = blake2_128(span(id, ACCOUNT_ID_SIZE));
  return key.raw(span(hash, SHORT_HASH_SIZE)).accountId(id).written();
}

export namespace Keys {
  export function account(id: AccountId): Span {
    const key = system(SHORT_HASH_SIZE + ACCOUNT_ID_SIZE);
    return hashed(named(key, 0xb99d880ec681799c, 0x0cf30e8886371da9), id);
  }

  export function reapedNonce(id: AccountId): Span {
    const key = system(SHORT_HASH_SIZE + ACCOUNT_ID_SIZE);
    return hashed(named(key, 0x8b0c1418943b169d, 0x04c986128d8bfaf6), id);
  }

  export function blockHash(number: u32): Span {
    return named(system(sizeof<u32>()), 0xa44704b568d21667, 0x356a5a050c118746)
      .u32(number)
      .written();
  }

  export function number(): Span {
    return named(system(), 0x02a5c1b19ab7a04f, 0x536c519aca4983ac).written();
  }

  export function lastBlock(): Span {
    return named(system(), 0xf14a0235fb533a56, 0x819d689bfe4cf36d).written();
  }

  export function events(): Span {
    return named(system(), 0x80d41e5e16056765, 0xbc8461851072c9d7).written();
  }

  export function feeTotal(): Span {
    return named(payment(), 0xf43d6436dec51f09, 0xc3b71287a8fc9d48).written();
  }

  export function feeTotals(): Span {
    return named(payment(), 0xb6e8d33e59707e1e, 0x401e3beccb5f223f).written();
  }

  export function userData(owner: AccountId, userKey: Span): Span {
    const key = userStore(ACCOUNT_ID_SIZE + lengthOf(userKey));
    named(key, 0x7850a498d577ef1b, 0x372513343d03aee0);
    return key.accountId(owner).raw(userKey).written();
  }

  /** The stake is inverted and big-endian, so that key order is election order. */
  export function ranking(stake: Amount, id: AccountId): Span {
    const key = rankings(offsetof<Amount>() + ACCOUNT_ID_SIZE);
    return key.u64BigEndian(~stake.high).u64BigEndian(~stake.low).accountId(id).written();
  }

  export function rankings(suffixSize: u32 = 0): Writer {
    return named(staking(suffixSize), 0xb4bc022dd2accb88, 0xdfee31e318881f38);
  }

  export function validators(): Span {
    return named(staking(), 0x88dcde934c658227, 0xee1dfafcd6e16903).written();
  }

  export function validatorCount(): Span {
    return named(staking(), 0x138e71612491192d, 0x68deab7e6f563fe1).written();
  }

  export function epochLength(): Span {
    return named(staking(), 0x9c3fd13ec9ab7a55, 0x33b6c5ccca93a44f).written();
  }

  export function upgradeAuthority(): Span {
    return named(upgrade(), 0x695bfb1da5199b1b, 0x0bec6d33ecb7a431).written();
  }

  export function upgradeAt(): Span {
    return named(upgrade(), 0x8fd67ef5ae5bdb5b, 0xa4cc9d6b38da65dc).written();
  }

  export function code(): Span {
    return wellKnown(":code");
  }

  export function nextCode(): Span {
    return wellKnown(":code:next");
  }
}

function wellKnown(name: string): Span {
  return new Writer(name.length).ascii(name).written();
}

function unwrap(option: Span): Span {
  const reader = new Reader(option);
  return reader.bool() ? reader.bytes() : ABSENT;
}

export function get(key: Span): Span {
  return unwrap(storageGet(key));
}

export function nextKey(after: Span): Span {
  return unwrap(storageNextKey(after));
}

/** The address of a value of a known size, which is all zeros if it is absent. */
export function getOrZeros(key: Span, size: u32): usize {
  const value = get(key);
  return value == ABSENT ? new Writer(size).start : addressOf(value);
}

export function getU32(key: Span): u32 {
  return load<u32>(getOrZeros(key, sizeof<u32>()));
}

export function setU32(key: Span, value: u32): void {
  set(key, new Writer(sizeof<u32>()).u32(value).written());
}
