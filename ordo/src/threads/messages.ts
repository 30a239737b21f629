/** What passes between the node and a thread that runs the program. Only plain data can. */

import type { Draw, Key } from "../core/codec/block.js";
import { byteLength } from "../core/codec/scale.js";
import type { Update } from "../core/trie/edit.js";
import type { Address } from "../core/trie/node.js";

export interface Setup {
  genesis: Uint8Array;
  folder: string;
  lastPage: BigInt64Array;
  /** Holds how many jobs have been sent, and not begun. */
  queued: Int32Array;
  /** As `readSubstitutes` takes them, with the code in hex. */
  substitutes: unknown[];
  cachedPages: SharedArrayBuffer;
  /** It gives way to the node's other threads. */
  isHumble: boolean;
  /** A node needs only what they add up to. */
  givesReceipts: boolean;
}

/** A valid block's header, and where its state is. */
export type Base = { header: Uint8Array; address: Address };
export type Authorship = { slot: number; author: Key; draw?: Draw };

export type Packed = { numbers: number[]; lengths: number[]; bytes: Uint8Array<ArrayBuffer> };

/** Holds 1 once the node no longer wants a job's answer. */
export type StopFlag = Int32Array;
export const newStopFlag = (): StopFlag => new Int32Array(new SharedArrayBuffer(4));

export interface Request {
  job: string;
  input: unknown[];
  /** The pages that the database has yet to write, by their first numbers. Each is sent only once. */
  unwritten: Map<number, Packed | undefined>;
}

/**
 * A job ends with one of these. The thread holds the pages that it has `made`, by their first number,
 * as if they had been sent to it. Only the node can tell why a part of a state is `lacking`.
 */
export type Reply =
  { output: unknown; made?: number } | { lacking: string } | { unread: Error } | { failure: Error };

/** In ms, and the same in every thread. */
export const sharedClock = () => Number(process.hrtime.bigint()) / 1e6;

/** A buffer arrives as a bare array. */
export const asBuffer = (it: Uint8Array) => Buffer.from(it.buffer, it.byteOffset, it.length);

export function pack(pages: Update["pages"]): Packed {
  const all = [...pages.values()];
  const bytes = Buffer.allocUnsafeSlow(byteLength(all));
  all.reduce((at, page) => at + page.copy(bytes, at), 0);
  return { numbers: [...pages.keys()], lengths: all.map(({ length }) => length), bytes };
}

export function unpack({ numbers, lengths, bytes }: Packed): Update["pages"] {
  const all = asBuffer(bytes);
  let at = 0;
  return new Map(numbers.map((number, i) => [number, all.subarray(at, (at += lengths[i]))]));
}
