// A block on its way to a worker.

import type { Block } from "./chain.js";
import { Cursor } from "./scale.js";

/** What the model reads of a block. */
export type PackedBlock = Omit<Block, "parent" | "nextSet" | "seal" | "body"> & {
  parent: Pick<Block, "seed">;
  /** Its transactions, one after another. */
  body?: Buffer;
};

export function pack({ parent, nextSet, seal, body, ...rest }: Block): PackedBlock {
  return {
    ...rest,
    parent: { seed: parent?.seed },
    body: body && Buffer.concat(body.map(({ bytes }) => bytes)),
  };
}

/** It has only what the model reads. */
export function unpack({ body, ...rest }: PackedBlock): Block {
  const transactions = [];
  for (const cursor = new Cursor(body ?? Buffer.alloc(0)); !cursor.isAtEnd();) {
    const start = cursor.at;
    cursor.pass(cursor.count());
    transactions.push({ bytes: cursor.since(start) });
  }
  return { ...rest, body: body && transactions } as Block;
}
