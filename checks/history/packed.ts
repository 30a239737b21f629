// A block on its way to another thread. Its bytes are in shared memory, since many threads skim it.

import type { Block } from "./chain.js";
import { Cursor } from "./scale.js";

/** What the model reads of a block. */
export type PackedBlock = Omit<
  Block,
  "parent" | "nextSet" | "seal" | "body" | "events" | "lastBlock"
> & {
  parent: Pick<Block, "seed">;
  /** Its transactions, one after another. */
  body?: Uint8Array;
  events?: Uint8Array[];
  lastBlock?: Uint8Array;
};

export function share(parts: Buffer[]): Uint8Array {
  const size = parts.reduce((sum, { length }) => sum + length, 0);
  const shared = new Uint8Array(new SharedArrayBuffer(size));
  parts.reduce((at, part) => (shared.set(part, at), at + part.length), 0);
  return shared;
}

export function bufferOf({ buffer, byteOffset, length }: Uint8Array): Buffer {
  return Buffer.from(buffer, byteOffset, length);
}

export function pack({
  parent,
  nextSet,
  seal,
  body,
  events,
  lastBlock,
  ...rest
}: Block): PackedBlock {
  return {
    ...rest,
    parent: { seed: parent?.seed },
    body: body && share(body.map(({ bytes }) => bytes)),
    events: events?.map((page) => share([page])),
    lastBlock: lastBlock && new Uint8Array(lastBlock),
  };
}

/** It has only what the model reads. */
export function unpack({ body, events, lastBlock, ...rest }: PackedBlock): Block {
  const transactions = [];
  for (const cursor = new Cursor(bufferOf(body ?? new Uint8Array())); !cursor.isAtEnd();) {
    const start = cursor.at;
    cursor.pass(cursor.count());
    transactions.push({ bytes: cursor.since(start) });
  }
  return {
    ...rest,
    body: body && transactions,
    events: events?.map(bufferOf),
    lastBlock: lastBlock && bufferOf(lastBlock),
  } as Block;
}
