/** Genesis files (X10), which may be far larger than memory. */

import { closeSync, openSync, readSync } from "node:fs";
import { Header } from "../codec/block.js";
import { bytes, checked, EMPTY, prefixed, Reader, struct, wrapped } from "../codec/scale.js";
import { MAX_KEY_BYTES, MAX_VALUE_BYTES } from "../sandbox/overlay.js";
import { Program } from "../sandbox/program.js";
import { finish } from "../steps.js";
import { Edit, type Writes } from "../trie/edit.js";
import type { Nibbles } from "../trie/node.js";
import { EMPTY_ROOT, Trie, type Nodes } from "../trie/trie.js";
import type { Database } from "./database.js";

const GenesisHeader = checked(Header, ({ number }) => number === 0, "the header's number is not 0");
export const Opening = prefixed("TSRG", wrapped(GenesisHeader));
export const Pair = struct({ key: bytes(MAX_KEY_BYTES), value: bytes(MAX_VALUE_BYTES) });

const MAX_PAIR_BYTES = MAX_KEY_BYTES + MAX_VALUE_BYTES + 8;
const BATCH_BYTES = 500_000;

export class GenesisFile {
  private reader: Reader;
  /** Open until the file has been read to its end. */
  private descriptor: number | undefined;

  /** Takes the file's path, or its bytes. */
  constructor(source: string | Buffer) {
    this.reader = new Reader(typeof source === "string" ? EMPTY : source);
    this.descriptor = typeof source === "string" ? openSync(source, "r") : undefined;
  }

  readHeader(): Header {
    return Opening.read(this.refilled());
  }

  /** Writes the pairs that follow the header to the database, as a trie. */
  async loadState(header: Header, database: Database, nodes: Nodes): Promise<void> {
    let state = new Trie(EMPTY_ROOT, nodes);
    // The keys ascend, so each batch rewrites only the right edge of the trie so far.
    for (const batch of this.batches()) {
      const { root, entries } = finish(new Edit(state).applying(batch));
      entries.forEach((entry, hash) => database.put(hash, entry));
      state = new Trie(root, nodes);
      await database.keepUp();
    }
    if (state.root !== header.stateRoot) throw new Error("its pairs do not give its state root");
    Program.inState(state);
    await database.compact();
  }

  close(): void {
    if (this.descriptor !== undefined) closeSync(this.descriptor);
    this.descriptor = undefined;
  }

  private *batches(): Generator<Writes> {
    let last: Nibbles | undefined;
    while (this.refilled().remaining > 0) {
      const batch: Writes = new Map();
      for (let size = 0; size < BATCH_BYTES && this.refilled().remaining > 0;) {
        const { key, value } = Pair.read(this.reader);
        const nibbles = key.toString("hex");
        if (last !== undefined && nibbles <= last) throw new Error("its keys do not ascend");
        batch.set((last = nibbles), value);
        size += key.length + value.length;
      }
      yield batch;
    }
  }

  /** The reader, holding a whole pair unless the file ends first. */
  private refilled(): Reader {
    while (this.descriptor !== undefined && this.reader.remaining < MAX_PAIR_BYTES) {
      const window = Buffer.allocUnsafe(2 * MAX_PAIR_BYTES);
      const kept = this.reader.take(this.reader.remaining).copy(window);
      const added = readSync(this.descriptor, window, kept, window.length - kept, null);
      this.reader = new Reader(window.subarray(0, kept + added));
      if (added === 0) this.close();
    }
    return this.reader;
  }
}
