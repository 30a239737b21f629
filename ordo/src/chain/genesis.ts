/** Genesis files (X10), which may be far larger than memory. */

import { closeSync, openSync, readSync } from "node:fs";
import { Header } from "../core/codec/block.js";
import { bytes, checked, prefixed, Reader, struct, wrapped } from "../core/codec/scale.js";
import { MAX_KEY_BYTES, MAX_VALUE_BYTES } from "../core/sandbox/overlay.js";
import { Program } from "../core/sandbox/program.js";
import { finish } from "../steps.js";
import { cellOf, Edit } from "../core/trie/edit.js";
import type { Cell } from "../core/trie/node.js";
import { emptyTrie, Trie } from "../core/trie/trie.js";
import type { Database } from "./database.js";
import type { States } from "./states.js";

const GenesisHeader = checked(Header, ({ number }) => number === 0, "the header's number is not 0");
const Opening = prefixed("TSRG", wrapped(GenesisHeader));
const Pair = struct({ key: bytes(MAX_KEY_BYTES), value: bytes(MAX_VALUE_BYTES) });

const BATCH_BYTES = 500_000;
/** A batch, and the whole of a pair that starts at its end. */
const WINDOW_BYTES = BATCH_BYTES + MAX_KEY_BYTES + MAX_VALUE_BYTES + 8;

function windowAt(path: string, position: number): Reader {
  const [file, window] = [openSync(path, "r"), Buffer.allocUnsafe(WINDOW_BYTES)];
  try {
    return new Reader(window.subarray(0, readSync(file, window, { position })));
  } finally {
    closeSync(file);
  }
}

export function readGenesis(path: string): Header {
  return Opening.read(windowAt(path, 0));
}

/** Writes the pairs that follow the header to the database, as a trie, and gives its address. */
export async function loadState(path: string, header: Header, database: Database, states: States) {
  let state = emptyTrie(states.entries());
  let last: Buffer | undefined;
  let position = Opening.write(header).length;
  for (let window; (window = windowAt(path, position)).remaining > 0; position += window.offset) {
    const batch: Cell[] = [];
    while (window.remaining > 0 && window.offset < BATCH_BYTES) {
      const { key, value } = Pair.read(window);
      if (last && key.compare(last) <= 0) throw new Error("its keys do not ascend");
      batch.push(cellOf(state, (last = key), value));
    }
    // The keys ascend, so each batch rewrites only the right edge of the trie so far.
    const { root, address, pages } = finish(new Edit(state).applying(batch));
    states.putPages(pages);
    state = new Trie(root, address, state.entries, true);
    await database.keepUp();
  }
  if (state.root !== header.stateRoot) throw new Error("its pairs do not give its state root");
  Program.inState(state);
  await database.compact();
  return state.address;
}
