// Every key that the program uses, and reading them.

import { ACCOUNT_ID_SIZE, AccountId, addressOf, lengthOf, span } from "./bytes";
import { blake2_128, set, Span, storageGet, storageNextKey } from "./host";
import { Reader } from "./reader";
import { Writer } from "./writer";

/** No value that the host returns lies at address 0, not even an empty one. */
export const ABSENT: Span = 0;

export const PREFIX_SIZE: u32 = 32;
export const SHORT_HASH_SIZE: u32 = 16;
const HASHED_SIZE: u32 = SHORT_HASH_SIZE + ACCOUNT_ID_SIZE;

// A prefix is the twox128 of a pallet's name and of an item's. The host has no such hash, so they
// are written out, and the tests read every item through polkadot.js, which computes them.

function system(suffixSize: u32 = 0): Writer {
  return new Writer(PREFIX_SIZE + suffixSize).name(0x26aa394eea5630e0, 0x7c48ae0c9558cef7);
}

function balances(): Writer {
  return new Writer(PREFIX_SIZE).name(0xc2261276cc9d1f85, 0x98ea4b6a74b15c2f);
}

function payment(suffixSize: u32 = 0): Writer {
  return new Writer(PREFIX_SIZE + suffixSize).name(0x3f1467a096bcd71a, 0x5b6a0c8155e20810);
}

function userStore(suffixSize: u32): Writer {
  return new Writer(PREFIX_SIZE + suffixSize).name(0x086fd2593b48142c, 0xda1860d38435034d);
}

function staking(suffixSize: u32 = 0): Writer {
  return new Writer(PREFIX_SIZE + suffixSize).name(0x5f3e4907f716ac89, 0xb6347d15ececedca);
}

function upgrade(suffixSize: u32 = 0): Writer {
  return new Writer(PREFIX_SIZE + suffixSize).name(0x82ee77b80d303881, 0xdd76a679995fd15d);
}

function hashed(key: Writer, id: AccountId): Span {
  const hash = blake2_128(span(id, ACCOUNT_ID_SIZE));
  return key.u128(load<u64>(hash), load<u64>(hash, 8)).accountId(id).written();
}

function accountsKey(suffixSize: u32): Writer {
  return system(suffixSize).name(0xb99d880ec681799c, 0x0cf30e8886371da9);
}

function chunksKey(suffixSize: u32): Writer {
  return upgrade(suffixSize).name(0x737485130cb0c317, 0x722077c82dfd0ea9);
}

export namespace Keys {
  export function account(id: AccountId): Span {
    return hashed(accountsKey(HASHED_SIZE), id);
  }

  /** The prefix of them all. */
  export function accounts(): Span {
    return accountsKey(0).written();
  }

  export function totalIssuance(): Span {
    return balances().name(0x57c875e4cff74148, 0xe4628f264b974c80).written();
  }

  export function census(): Span {
    return balances().name(0x8d5044619a583f7d, 0x0983dab56f3bfa6d).written();
  }

  export function digest(): Span {
    return system().name(0x99e7f93fc6a98f08, 0x74fd057f111c4d2d).written();
  }

  export function overflow(sender: AccountId, nonce: u32): Span {
    const key = system(ACCOUNT_ID_SIZE + sizeof<u32>());
    key.name(0xda8933b264c9fa5f, 0xb6c5d4289fe801dd);
    return key.accountId(sender).u32(nonce).written();
  }

  export function multisig(account: AccountId, callHash: usize): Span {
    const key = new Writer(PREFIX_SIZE + 2 * HASHED_SIZE);
    key.name(0x7474449cca95dc5d, 0x0c00e71735a6d17d);
    hashed(key.name(0x3cd15a3fd6e04e47, 0xbee3922dbfa92c8d), account);
    return hashed(key, callHash);
  }

  export function sponsoredNonce(signer: AccountId): Span {
    const key = new Writer(PREFIX_SIZE + HASHED_SIZE);
    key.name(0x603acca30c35543d, 0xae941e4e91d84434);
    return hashed(key.name(0xc20a534ea128e745, 0x456da234cda5e56d), signer);
  }

  export function reapedNonce(id: AccountId): Span {
    const key = system(HASHED_SIZE);
    return hashed(key.name(0x8b0c1418943b169d, 0x04c986128d8bfaf6), id);
  }

  export function blockHash(number: u32): Span {
    return system(sizeof<u32>()).name(0xa44704b568d21667, 0x356a5a050c118746).u32(number).written();
  }

  export function number(): Span {
    return system().name(0x02a5c1b19ab7a04f, 0x536c519aca4983ac).written();
  }

  export function lastBlock(): Span {
    return system().name(0xf14a0235fb533a56, 0x819d689bfe4cf36d).written();
  }

  export function events(): Span {
    return system().name(0x80d41e5e16056765, 0xbc8461851072c9d7).written();
  }

  export function moreEvents(page: u32): Span {
    return system(sizeof<u32>()).name(0xc874b96bc7ecce46, 0xde790548f9f07438).u32(page).written();
  }

  export function moreEventPages(): Span {
    return system().name(0xaaa7fcb6c02c3d37, 0xee5ab9865a10f118).written();
  }

  export function pace(): Span {
    return system().name(0x71a225b5e2547775, 0x9736728ec08e65e8).written();
  }

  export function params(): Span {
    return system().name(0x9a6912ecfeb5c610, 0x2fecac8201de0a8f).written();
  }

  export function now(): Span {
    const pallet = new Writer(PREFIX_SIZE).name(0xf0c365c3cf59d671, 0xeb72da0e7a4113c4);
    return pallet.name(0x9f1f0515f462cdcf, 0x84e0f1d6045dfcbb).written();
  }

  export function author(): Span {
    const pallet = new Writer(PREFIX_SIZE).name(0xd57bce545fb382c3, 0x4570e5dfbf338f5e);
    return pallet.name(0x326d21bc67a4b340, 0x23d577585d72bfd7).written();
  }

  export function multiplier(): Span {
    return payment().name(0xc301f7fd14cfae58, 0x594ab1d1b631fe93).written();
  }

  export function price(number: u32): Span {
    return payment(sizeof<u32>())
      .name(0xb3c23035bf2835b2, 0x650cfc2d17cef06a)
      .u32(number)
      .written();
  }

  export function pressure(): Span {
    return payment().name(0x7f296ae4eb7455b7, 0x2615cf5c69dfeb22).written();
  }

  export function oldFeesUntil(): Span {
    return payment().name(0xaa180d78006cead9, 0x8db7d141278de490).written();
  }

  export function feeTotal(): Span {
    return payment().name(0xf43d6436dec51f09, 0xc3b71287a8fc9d48).written();
  }

  export function feeTotals(): Span {
    return payment().name(0xb6e8d33e59707e1e, 0x401e3beccb5f223f).written();
  }

  export function userData(owner: AccountId, userKey: Span): Span {
    const key = userStore(ACCOUNT_ID_SIZE + lengthOf(userKey));
    key.name(0x7850a498d577ef1b, 0x372513343d03aee0);
    return key.accountId(owner).raw(userKey).written();
  }

  export function queue(): Span {
    return staking().name(0x7a04cf465f6cde79, 0xf5825e350c74814a).written();
  }

  export function validators(): Span {
    return staking().name(0x88dcde934c658227, 0xee1dfafcd6e16903).written();
  }

  export function validatorCount(): Span {
    return staking().name(0x138e71612491192d, 0x68deab7e6f563fe1).written();
  }

  export function staker(id: AccountId): Span {
    return hashed(staking(HASHED_SIZE).name(0x83e585bbc5fdcec5, 0x7219c0dc81ef5ff4), id);
  }

  export function votingKey(id: AccountId): Span {
    return hashed(staking(HASHED_SIZE).name(0x9f99a2ce711f3a31, 0xb2fc05604c93f179), id);
  }

  export function elected(): Span {
    return staking().name(0x695a95f137c9dd8c, 0xea012412fe7d816d).written();
  }

  export function epochBlocks(): Span {
    return staking().name(0x6226c5997b777e95, 0x782d1bae5c2f8f42).written();
  }

  export function minStake(): Span {
    return staking().name(0x7f899a1d853a23ed, 0x20401ee29d0be14d).written();
  }

  export function stalled(): Span {
    return staking().name(0x7ddd013461b72c30, 0x04f9c0ca3faf9ebe).written();
  }

  export function paused(): Span {
    return staking().name(0x51d47f736dfc5807, 0xb7a3033e859a8dfd).written();
  }

  export function seed(): Span {
    return staking().name(0x0e3dc820907188d2, 0xf964329b19b55a30).written();
  }

  export function mix(): Span {
    return staking().name(0x0069b9b1914889ea, 0x9e3512d2b51d0a04).written();
  }

  export function incident(id: u32): Span {
    return staking(sizeof<u32>()).name(0xefd7c2546e2981b7, 0x333cf3a27ab76905).u32(id).written();
  }

  export function richest(id: u32): Span {
    return staking(sizeof<u32>()).name(0x240c5c09e913aaec, 0x80981f64acff34a2).u32(id).written();
  }

  export function lastIncident(): Span {
    return staking().name(0xc3489cc81dc7342f, 0xe05fe0957ba98a96).written();
  }

  export function stakeRules(): Span {
    return wellKnown(":stake");
  }

  export function commitment(key: AccountId): Span {
    return new Writer(":draw:".length + ACCOUNT_ID_SIZE).ascii(":draw:").accountId(key).written();
  }

  export function council(): Span {
    return upgrade().name(0xaebd463ed9925c48, 0x8c112434d61debc0).written();
  }

  export function notice(): Span {
    return upgrade().name(0xdcee47eef65f1bc0, 0x0ab7a84865da4026).written();
  }

  export function approval(id: AccountId): Span {
    return hashed(upgrade(HASHED_SIZE).name(0x3c9c1284130706f5, 0xaea0c8b3d4c54d89), id);
  }

  export function upgradeAt(): Span {
    return upgrade().name(0x8fd67ef5ae5bdb5b, 0xa4cc9d6b38da65dc).written();
  }

  export function highestVersion(): Span {
    return upgrade().name(0xf5be5b558964e25d, 0xf14f2ff7f7d66857).written();
  }

  /** The prefix of them all. */
  export function chunks(): Span {
    return chunksKey(0).written();
  }

  export function chunk(index: u32): Span {
    return chunksKey(sizeof<u8>()).u8(index).written();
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
