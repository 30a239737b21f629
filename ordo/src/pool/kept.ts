/** A kept transaction (R5), as it is saved and as it is held in memory. */

import type { Validation } from "../chain/chain.js";
import { Hash, Key, type Header } from "../codec/block.js";
import { bytes, struct, text, u32, u64, u8, vec, type Codec } from "../codec/scale.js";
import { Priority } from "./priority.js";

/** A record of an earlier version ends before this. */
const Replaced: Codec<Hash[]> = {
  read: (reader) => (reader.remaining > 0 ? vec(Hash).read(reader) : []),
  write: vec(Hash).write,
};

/** The `lastBlock` of one that never expires. */
export const NEVER = 2 ** 32 - 1;

export const Stored = struct({
  hash: Hash,
  sender: Key,
  nonce: u64,
  priority: Priority,
  lastBlock: u32,
  origin: text,
  room: u8,
  /** F's number when it was accepted. */
  acceptedAt: u32,
  transaction: bytes(),
  replaced: Replaced,
});

/** Its bytes are only on disk. */
export interface Kept {
  readonly hash: Hash;
  readonly sender: Key;
  readonly nonce: number;
  readonly priority: Priority;
  readonly lastBlock: number;
  readonly origin: string;
  room: number;
  readonly acceptedAt: number;
  readonly weight: number;
  /** Those that held its nonce here before it, and may not come back (X11). */
  readonly replaced: Hash[];
  /** This node first had it from that address, which gains credit if it is finalized (R5.1). */
  readonly earnsCredit?: boolean;
  /** A vetted peer has said, since this process began, that it keeps it too (R5.3). */
  hasCopy?: boolean;
  /** The block of the head's chain that holds it, if that is known. */
  block?: Hash;
  /** A lower nonce of its sender was missing when it was last looked at. */
  isBehindGap?: boolean;
  /** If its sender is unknown, or it is old: how often F had moved when refusals of it began. */
  refusedSince?: number;
  /** What the program last said of it, while it was not pooled. */
  verdict?: { head: Header; mayRun: boolean };
}

/**
 * Only `validate` names a sender, and it admits a transaction in no state that the node has if one
 * block both funds the sender and holds it. Until it does, the hash stands in, which is nobody's key.
 */
export function withUnknownSender(hash: Hash): Validation {
  return { sender: hash, nonce: 0, accountNonce: 0, priority: 0n };
}

export const hasUnknownSender = ({ sender, hash }: Pick<Kept, "sender" | "hash">) =>
  sender === hash;
