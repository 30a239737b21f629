/** A kept transaction (R5), as it is saved and as it is held in memory. */

import type { Validation } from "../chain/chain.js";
import { Key, type Hash, type Header, type Transaction } from "../core/codec/block.js";
import {
  bool,
  bytes,
  fixedHex,
  option,
  struct,
  text,
  u32,
  u64,
  u8,
  vec,
} from "../core/codec/scale.js";
import type { Decoded } from "../core/codec/scale.js";
import { hashOf } from "../core/crypto.js";
import type { Journal } from "./journal.js";
import { Priority } from "../core/execution/priority.js";

export type Disk = Pick<Journal, "keys" | "read" | "write" | "delete" | "flush">;

/** In the journal, a transaction's key is this and its hash. */
export const SAVED = "transaction/";
/** The key of the identities whose copies this node has taken over (R5.2). */
export const HEIR_OF = "heir of";
/** The `lastBlock` of one that never expires. */
export const NEVER = 2 ** 32 - 1;

/** Under this, peers keep a node's copies (N15). */
export const NodeName = fixedHex(16);

/** From an answer of `validate` that accepted it. */
export type Facts = Decoded<typeof Facts>;
export const Facts = struct({ sender: Key, nonce: u64, priority: Priority, lastBlock: u32 });

export type Saved = Decoded<typeof Saved>;
export const Saved = struct({
  transaction: bytes(),
  facts: option(Facts),
  /** Higher for those that came later. */
  order: u64,
  origin: text,
  room: u8,
  /** It is not kept for peers alone. */
  isOwn: bool,
  /** The nodes that it is kept for. */
  owners: vec(NodeName),
});

/** The block at which an era began, and where that ends. */
export type Birth = Pick<Header, "hash" | "number"> & { lastBlock: number };

/** An unbroken time for which the head has one program. */
export type Reign = { readonly program: string };

/** Its bytes are only on disk, unless it is hearsay. */
export interface Kept extends Omit<Saved, "transaction"> {
  readonly hash: Hash;
  readonly length: number;
  /** Until something has named it, its hash stands in, which is nobody's key. */
  readonly sender: Key;
  readonly nonce: number;
  /** The head's number when it was taken, if that was since the start. */
  takenAt?: number;
  birth?: Birth;
  /** Stands in for a last block that `validate` has not given. */
  endsBy?: number;
  /** The reign in which F refused it, and that F. It is set aside while the reign lasts. */
  aside?: { reign: Reign; at: Header };
  /** Its bytes, while only a peer that may have forged it vouches for it (R5.7). */
  hearsay?: Transaction;
  /** F's number when it began to wait (R5.1). */
  waitsSince?: number;
  /** This node first had it from that address, which gains credit if it is finalized (R5.1). */
  earnsCredit?: boolean;
  /** The block of the head's chain that holds it, if that is known. */
  block?: Hash;
  /** F is outside its era. */
  isDead?: boolean;
  /** What the program last said of it, while it was not pooled. */
  verdict?: { head: Header; refused?: string };
  tip?: bigint;
}

export function factsOf({ sender, nonce, priority, lastBlock = NEVER }: Validation): Facts {
  return { sender, nonce, priority, lastBlock: Math.min(lastBlock, NEVER) };
}

let lastOrder = 0;

/** Microseconds of the wall clock, so that the order goes on from that of earlier processes. */
export function nextOrder(): number {
  return (lastOrder = Math.max(lastOrder + 1, 1000 * Date.now()));
}

/** R5.2: one that is restored is the node's own, and is in the ordinary room, full or not. */
export function restored(transaction: Transaction, facts: Facts | null = null): Saved {
  const place = { order: nextOrder(), origin: "restored", room: 0 };
  return { transaction, facts, ...place, isOwn: true, owners: [] };
}

export function heirOf(disk: Disk): Key[] {
  return disk.read(vec(Key), HEIR_OF) ?? [];
}

export function save(disk: Disk, saved: Saved, hash = hashOf(saved.transaction)): void {
  disk.write(Saved, SAVED + hash, saved);
}
