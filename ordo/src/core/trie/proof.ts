/** Proofs (T5). To prove something is to look it up, and note every entry that was fetched. */

import type { Hash } from "../codec/block.js";
import { digest, HASH_BYTES, NO_ADDRESS, type Binary, type Node } from "./node.js";
import { entriesInMemory, Trie } from "./trie.js";

export class Recording {
  private readonly fetched = new Map<Binary, Buffer>();
  /** The same state, but reading it adds to the proof. */
  readonly trie: Trie;
  bytes = 0;

  constructor({ root, address, entries }: Trie) {
    const note = (hash: Binary, entry: Buffer) => {
      if (this.fetched.has(hash)) return;
      this.bytes += entry.length;
      // A copy, since it is a small part of a page.
      this.fetched.set(hash, Buffer.from(entry));
    };
    this.trie = new Trie(root, address, { ...entries, note });
  }

  /** Adds each child that a branch on the path to `key` might have to merge with (X8). */
  addLoneSiblings(key: Buffer): void {
    const path: Node[] = [];
    for (let node = this.trie.lastOnPath(key); node; node = node.above) path.unshift(node);
    for (const node of path) {
      const lacking = [...Array(16).keys()].filter((nibble) => {
        const reference = node.has(nibble) ? node.reference(node.indexOf(nibble)) : "";
        return reference.length === HASH_BYTES && !this.fetched.has(reference);
      });
      if (lacking.length === 1) this.trie.child(node, lacking[0]);
    }
  }

  proof(): Buffer[] {
    return [...this.fetched.values()];
  }
}

/** The answer to GetState (N10). */
export function* provingRange(trie: Trie, from: Buffer, until: Buffer | null, maxBytes: number) {
  const recording = new Recording(trie);
  recording.trie.get(from);
  for (const key of recording.trie.keys(from)) {
    if (until && key.compare(until) >= 0) break;
    recording.trie.get(key);
    if (recording.bytes > maxBytes) break;
    yield;
  }
  // Also when the range was cut short, since the cut may have come at its very last key.
  if (until) recording.trie.find(until);
  return recording.proof();
}

/** The part of a state that a proof shows. Reading any other part throws. */
export function provenTrie(root: Hash, proof: Buffer[]): Trie {
  const entries = new Map(proof.map((entry) => [digest(entry), entry]));
  return new Trie(root, NO_ADDRESS, entriesInMemory(entries));
}
