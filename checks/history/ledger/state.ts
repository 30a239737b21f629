import { xxhashAsHex } from "@polkadot/util-crypto";
import { blake128 } from "../crypto.js";
import { concat, hex, type Hex, toUint, uint, unhex } from "../scale.js";
import { Events } from "./events.js";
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
  Total: prefix("TransactionPayment", "Total"),
  Totals: prefix("TransactionPayment", "Totals"),
  Data: prefix("Store", "Data"),
  Ranking: prefix("Staking", "Ranking"),
  Validators: prefix("Staking", "Validators"),
  ValidatorCount: prefix("Staking", "ValidatorCount"),
  EpochLength: prefix("Staking", "EpochLength"),
  Authority: prefix("Upgrade", "Authority"),
  At: prefix("Upgrade", "At"),
  Code: hex(Buffer.from(":code")),
  NextCode: hex(Buffer.from(":code:next")),
};

export function keyOf(...parts: (Buffer | Hex)[]): Hex {
  return hex(concat(...parts));
}

function hashedKey(prefix: Hex, id: Hex): Hex {
  return keyOf(prefix, blake128(unhex(id)), id);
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

  constructor(
    public trie: Trie,
    readonly number: number,
  ) {}

  set(key: Hex, value: Buffer | undefined): void {
    if (!value) this.clears++;
    this.trie = this.trie.with(key, value);
  }

  /** Absent is 0. */
  uint(key: Hex): bigint {
    return toUint(this.trie.get(key) ?? Buffer.alloc(0));
  }

  account(id: Hex): Account | undefined {
    const info = this.trie.get(hashedKey(Key.Account, id));
    if (!info) return undefined;
    const [free, reserved] = [16, 32].map((at) => toUint(info.subarray(at, at + 16)));
    return { id, nonce: info.readUInt32LE(), free, reserved };
  }

  save({ id, nonce, free, reserved }: Account): void {
    const counters = [nonce, 0, 1, 0].map((counter) => uint(4, counter));
    const info = concat(...counters, uint(16, free), uint(16, reserved), Buffer.alloc(32));
    this.set(hashedKey(Key.Account, id), info);
  }

  /** False, with nothing done, if the amount is too small to create the account. */
  credit(id: Hex, amount: bigint): boolean {
    let account = this.account(id);
    if (!account) {
      if (amount < MIN_BALANCE) return false;
      const reapedKey = hashedKey(Key.ReapedNonce, id);
      account = { id, nonce: Number(this.uint(reapedKey)), free: 0n, reserved: 0n };
      if (account.nonce > 0) this.set(reapedKey, undefined);
      this.events.emit("NewAccount", id);
    }
    this.save({ ...account, free: account.free + amount });
    return true;
  }

  reap({ id, nonce, free }: Account): void {
    this.set(hashedKey(Key.Account, id), undefined);
    this.set(hashedKey(Key.ReapedNonce, id), uint(4, nonce));
    if (free > 0n) this.events.emit("DustLost", id, uint(16, free));
    this.events.emit("KilledAccount", id);
  }
}
