/** Proofs (T5). To prove something is to look it up, and note every entry that was fetched. */

import type { Hash } from "../codec/block.js";
import { digest, HASH_BYTES, type Binary, type Nibbles } from "./node.js";
import { Nodes, Trie } from "./trie.js";

export class Recording {
  private readonly fetched = new Map<Binary, Buffer>();
  /** The same state, but reading it adds to the proof. */
  readonly trie: Trie;
  bytes = 0;

  constructor(source: Trie) {
    const nodes = new Nodes((hash) => {
      const entry = source.nodes.entry(hash);
      if (!this.fetched.has(hash)) this.bytes += entry.length;
      this.fetched.set(hash, entry);
      return entry;
    });
    this.trie = new Trie(source.root, nodes);
  }

  /** Adds each child that a branch on the path to `key` might have to merge with (X8). */
  addLoneSiblings(key: Nibbles): void {
    this.trie.find(key, ({ children }) => {
      const lacking = children.filter((it) => it?.length === HASH_BYTES && !this.fetched.has(it));
      if (lacking.length === 1) this.trie.nodes.child(lacking[0]!);
    });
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
  if (until) recording.trie.find(until.toString("hex"));
  return recording.proof();
}

/** The part of a state that a proof shows. Reading any other part throws. */
export function provenTrie(root: Hash, proof: Buffer[]): Trie {
  const entries = new Map(proof.map((entry) => [digest(entry), entry]));
  return new Trie(root, new Nodes((hash) => entries.get(hash)));
}
