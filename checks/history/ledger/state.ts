import { xxhashAsHex } from "@polkadot/util-crypto";
import { blake128 } from "../crypto.js";
import { concat, Cursor, hex, type Hex, toUint, uint, unhex } from "../scale.js";
import { Events } from "./events.js";
import { versionOf } from "./sections.js";
import type { Trie } from "./trie.js";

export const MIN_BALANCE = 10n ** 9n;

function prefix(pallet: string, item: string): Hex {
  return hex(concat(xxhashAsHex(pallet, 128), xxhashAsHex(item, 128)));
}

export const Key = {
  Account: prefix("System", "Account"),
  ReapedNonce: prefix("System", "ReapedNonce"),
  BlockHash: prefix("System", "BlockHash"),
  Number: prefix("System", "Number"),
  LastBlock: prefix("System", "LastBlock"),
  Events: prefix("System", "Events"),
  MoreEvents: prefix("System", "MoreEvents"),
  EventPages: prefix("System", "EventPages"),
  Pace: prefix("System", "Pace"),
  Params: prefix("System", "Params"),
  Now: prefix("Timestamp", "Now"),
  Author: prefix("Authorship", "Author"),
  Total: prefix("TransactionPayment", "Total"),
  Totals: prefix("TransactionPayment", "Totals"),
  Multiplier: prefix("TransactionPayment", "Multiplier"),
  Pressure: prefix("TransactionPayment", "Pressure"),
  Prices: prefix("TransactionPayment", "Prices"),
  OldFeesUntil: prefix("TransactionPayment", "OldFeesUntil"),
  Data: prefix("Store", "Data"),
  Stakers: prefix("Staking", "Stakers"),
  Keys: prefix("Staking", "Keys"),
  Queue: prefix("Staking", "Queue"),
  Validators: prefix("Staking", "Validators"),
  Elected: prefix("Staking", "Elected"),
  EpochBlocks: prefix("Staking", "EpochBlocks"),
  ValidatorCount: prefix("Staking", "ValidatorCount"),
  MinStake: prefix("Staking", "MinStake"),
  Incidents: prefix("Staking", "Incidents"),
  Richest: prefix("Staking", "Richest"),
  LastIncident: prefix("Staking", "LastIncident"),
  Stalled: prefix("Staking", "Stalled"),
  Paused: prefix("Staking", "Paused"),
  Mix: prefix("Staking", "Mix"),
  Seed: prefix("Staking", "Seed"),
  Council: prefix("Upgrade", "Council"),
  Notice: prefix("Upgrade", "Notice"),
  HighestVersion: prefix("Upgrade", "HighestVersion"),
  Approvals: prefix("Upgrade", "Approvals"),
  At: prefix("Upgrade", "At"),
  Stake: hex(Buffer.from(":stake")),
  Draw: hex(Buffer.from(":draw:")),
  Code: hex(Buffer.from(":code")),
  NextCode: hex(Buffer.from(":code:next")),
};

export function keyOf(...parts: (Buffer | Hex)[]): Hex {
  return hex(concat(...parts));
}

export function hashedKey(prefix: Hex, id: Hex): Hex {
  return keyOf(prefix, blake128(unhex(id)), id);
}

export function blockHashKey(number: number): Hex {
  return keyOf(Key.BlockHash, uint(4, number));
}

export interface Account {
  id: Hex;
  nonce: number;
  free: bigint;
  reserved: bigint;
}

/** The state and events of one block while the model runs it. */
export class State {
  readonly events = new Events();
  /** How many keys this block has cleared, undone or not. */
  clears = 0;
  /** The accounts that this block has written, undone or not. */
  readonly written = new Set<Hex>();

  trie: Trie;

  constructor(
    readonly parent: Trie,
    readonly number: number,
    readonly genesisHash: Hex,
  ) {
    this.trie = parent;
  }

  /** Of the program that runs this block. */
  get version(): number {
    return versionOf(this.parent.get(Key.Code)!);
  }

  set(key: Hex, value: Buffer | undefined): void {
    if (!value) this.clears++;
    this.trie = this.trie.with(key, value);
  }

  uint(key: Hex, absent = 0n): bigint {
    const value = this.trie.get(key);
    return value ? toUint(value) : absent;
  }

  /** A `u32` that is absent when it has its usual value. */
  setCount(key: Hex, value: number, usual = 0): void {
    this.set(key, value === usual ? undefined : uint(4, value));
  }

  /** The stored value, or this many zeros. */
  read(key: Hex, size: number): Cursor {
    return new Cursor(this.trie.get(key) ?? Buffer.alloc(size));
  }

  /** The blocks in a pace. */
  get pace(): number {
    return Number(this.uint(Key.Pace)) || 1;
  }

  /** The hash of one of the last 4,096 blocks. */
  blockHash(number: number): Buffer | undefined {
    return this.trie.get(blockHashKey(number));
  }

  account(id: Hex, trie = this.trie): Account | undefined {
    const info = trie.get(hashedKey(Key.Account, id));
    if (!info) return undefined;
    const [free, reserved] = [16, 32].map((at) => toUint(info.subarray(at, at + 16)));
    return { id, nonce: info.readUInt32LE(), free, reserved };
  }

  save({ id, nonce, free, reserved }: Account): void {
    const counters = [nonce, 0, 1, 0].map((counter) => uint(4, counter));
    const info = concat(...counters, uint(16, free), uint(16, reserved), Buffer.alloc(32));
    this.set(hashedKey(Key.Account, id), info);
    this.written.add(id);
  }

  /** False, with nothing done, if the amount is too small to create the account. */
  credit(id: Hex, amount: bigint): boolean {
    let account = this.account(id);
    if (!account) {
      if (amount < MIN_BALANCE) return false;
      const nonce = Number(this.uint(hashedKey(Key.ReapedNonce, id)));
      account = { id, nonce, free: 0n, reserved: 0n };
      this.events.emit("NewAccount", id);
    }
    this.save({ ...account, free: account.free + amount });
    return true;
  }

  reap({ id, nonce, free }: Account): void {
    this.set(hashedKey(Key.Account, id), undefined);
    this.written.add(id);
    this.set(hashedKey(Key.ReapedNonce, id), uint(4, nonce));
    if (free > 0n) this.events.emit("DustLost", id, uint(16, free));
    this.events.emit("KilledAccount", id);
  }
}
