// Batches, multisig and sponsored calls (runtime/WRAPPERS.md), as far as these checks send them.

import { amount, bytes, type Signer } from "../../attacks/protocol/transactions.js";
import { blake256 } from "../../history/crypto.js";
import { hashedKey, Key } from "../../history/ledger/state.js";
import { concat, type Cursor, hex, type Hex, uint, vec } from "../../history/scale.js";

/** The first version of the program that has them. */
export const WRAPPERS_VERSION = 6;
export const THRESHOLD = 2;

const Index = {
  Remark: "0x0000",
  Transfer: "0x0103",
  Batch: "0x0500",
  ForceBatch: "0x0504",
  AsMulti: "0x0b01",
  Sponsored: "0x0c00",
} as const;

export type Action = { weight: number } & (
  | { name: "transfer"; to: Hex; value: bigint }
  | { name: "remark"; text: Hex }
  | { name: "batch"; isForced: boolean; calls: Action[] }
  | { name: "multisig"; others: Hex[]; openedAt?: number; inner: Action; innerBytes: Hex }
  | { name: "sponsored"; signer: Hex; nonce: number; lastBlock: number; inner: Action }
);

export function isWrapper(index: Hex): boolean {
  return [Index.Batch, Index.ForceBatch, Index.AsMulti, Index.Sponsored].some((it) => it === index);
}

export function readAction(cursor: Cursor, index: Hex = hex(cursor.take(2))): Action {
  const list = <T>(read: () => T) => Array.from({ length: cursor.count() }, read);
  switch (index) {
    case Index.Transfer: {
      const [_address, to, value] = [cursor.take(1), cursor.hash(), cursor.compact(2n ** 128n)];
      return { name: "transfer", to, value, weight: 800_000 };
    }
    case Index.Remark: {
      const text = cursor.bytes();
      return { name: "remark", text: hex(text), weight: 200_000 + 10 * text.length };
    }
    case Index.AsMulti: {
      const [_threshold, others] = [cursor.take(2), list(() => cursor.hash())];
      const openedAt = cursor.number(1) ? cursor.take(8).readUInt32LE() : undefined;
      const start = cursor.pass(0);
      const inner = readAction(cursor);
      const [innerBytes, weight] = [hex(cursor.since(start)), 1_000_000 + inner.weight];
      return { name: "multisig", others, openedAt, inner, innerBytes, weight };
    }
    case Index.Sponsored: {
      const [_signature, signer] = [cursor.take(65), cursor.hash()];
      const [nonce, lastBlock, inner] = [cursor.number(4), cursor.number(4), readAction(cursor)];
      return { name: "sponsored", signer, nonce, lastBlock, inner, weight: 500_000 + inner.weight };
    }
    default: {
      const calls = list(() => readAction(cursor));
      const weight = calls.reduce((sum, call) => sum + call.weight, 100_000);
      return { name: "batch", isForced: index === Index.ForceBatch, calls, weight };
    }
  }
}

function inOrder(accounts: Hex[]): Buffer {
  return vec(accounts.toSorted().map((id) => concat(id)));
}

export function multisigAccount(signatories: Hex[]): Hex {
  const prefix = Buffer.from("modlpy/utilisuba");
  return hex(blake256(concat(prefix, inOrder(signatories), uint(2, THRESHOLD))));
}

export function sponsoredNonceKey(signer: Hex): Hex {
  return hashedKey(Key.SponsoredNonces, signer);
}

export interface Consent {
  genesis: Hex;
  sponsor: Hex;
  nonce: number;
  lastBlock: number;
}

export const wrap = {
  remark: (text: Buffer) => concat(Index.Remark, bytes(text)),

  batch: (calls: Buffer[], isForced: boolean) =>
    concat(isForced ? Index.ForceBatch : Index.Batch, vec(calls)),

  asMulti(others: Hex[], openedAt: number | undefined, call: Buffer): Buffer {
    const when = openedAt === undefined ? "0x00" : concat("0x01", uint(8, openedAt));
    const anyWeight = concat(amount(0), amount(0));
    return concat(Index.AsMulti, uint(2, THRESHOLD), inOrder(others), when, call, anyWeight);
  },

  sponsored(signer: Signer, call: Buffer, { genesis, sponsor, nonce, lastBlock }: Consent): Buffer {
    const terms = concat(signer.id, uint(4, nonce), uint(4, lastBlock), call);
    const message = concat(Buffer.from("tessera/sponsored"), genesis, sponsor, blake256(terms));
    return concat(Index.Sponsored, "0x00", signer.sign(message), terms);
  },
};
