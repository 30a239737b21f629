/** Between the tree, which knows only headers, and the store, which has bodies and old blocks. */

import { bodyRoot, type Body, type Hash, type Header } from "../codec/block.js";
import { byteLength } from "../codec/scale.js";
import type { Node } from "./node.js";

const MAX_UNPLACED_HEADERS = 16_384;
/** A header that announces a set can take 40 KB. */
const MAX_UNPLACED_BYTES = 2 ** 24;
const MAX_WAITING_BODY_BYTES = 2 ** 25;
const MAX_TIMED_BLOCKS = 4096;

export type Moment = "buildStarted" | "built" | "received" | "imported" | "finalized";

export class Blocks {
  readonly times = new Map<Hash, Record<Moment, number | null>>();
  /** Nothing is stored until it is live, since anyone can make a header that waits. */
  private readonly unstored = new Map<Hash, { header: Header; body: Body | null; bytes: number }>();
  private unstoredBytes = 0;
  private storedAtVersion = -1;

  constructor(private readonly node: Node) {}

  header(hash: Hash): Header | undefined {
    return this.node.tree.header(hash) ?? this.node.store.header(hash);
  }

  body(hash: Hash): Body | undefined {
    return this.unstored.get(hash)?.body ?? this.node.store.body(hash);
  }

  /** Whether this block's body would be of use. */
  lacks(header: Header): boolean {
    const { tree } = this.node;
    const block = tree.live.get(header.hash) ?? tree.waiting.get(header.hash);
    if (block) return block.status === "header";
    return header.number > tree.finalized.header.number && !tree.dead.has(header.hash);
  }

  /** Returns false if the header does not pass (B3), or the body is not this block's (E6). */
  add(header: Header, body: Body | null = null): boolean {
    const { tree, records } = this.node;
    if (!this.lacks(header)) return true;
    tree.add(header, "header");
    // At once, so that checking the seal takes the sender's turn, and only live blocks are exempt.
    if (tree.get(header.parentHash)) tree.place();
    if (!tree.header(header.hash)) return false;
    const matches = !body || bodyRoot(body) === header.bodyRoot;
    const bytes = byteLength(body ?? []);
    const hasRoom = tree.live.has(header.hash) || this.unstoredBytes < MAX_WAITING_BODY_BYTES;
    const kept = matches && hasRoom ? body : null;
    const stored = records.status(header);
    this.unstored.set(header.hash, { header, body: kept, bytes: kept ? bytes : 0 });
    this.storedAtVersion = -1;
    if (kept) {
      this.unstoredBytes += bytes;
      this.note(header.hash, "received");
    }
    tree.add(header, kept && stored === "header" ? "whole" : stored);
    this.node.wake();
    return matches;
  }

  /** Stores what has become live, and tells the network of each block that is now whole (N6). */
  storeLive(): void {
    const { tree, store } = this.node;
    if (this.storedAtVersion === tree.version) return;
    tree.shed(MAX_UNPLACED_HEADERS, MAX_UNPLACED_BYTES);
    this.storedAtVersion = tree.version;
    for (const [hash, { header, body, bytes }] of this.unstored) {
      if (tree.waiting.has(hash)) continue;
      this.unstored.delete(hash);
      this.unstoredBytes -= bytes;
      if (!tree.live.has(hash)) continue;
      store.putHeader(header);
      if (!body) continue;
      store.putBody(hash, body);
      this.node.emit("whole", header, body);
    }
  }

  note(hash: Hash, moment: Moment, millis = this.node.now()): void {
    const none = { buildStarted: null, built: null, received: null, imported: null };
    this.times.set(hash, { ...none, finalized: null, ...this.times.get(hash), [moment]: millis });
    if (this.times.size > MAX_TIMED_BLOCKS) this.times.delete(this.times.keys().next().value!);
  }

  /** Up to `count` hashes of the head's chain, ascending from a number. */
  chainFrom(number: number, count: number): Hash[] {
    const { tree, store } = this.node;
    const last = Math.min(number + count - 1, tree.head.header.number);
    const hashes: Hash[] = [];
    for (let n = number; n <= last && n < tree.finalized.header.number; n++) {
      hashes.push(store.finalizedHash(n)!);
    }
    const above = [...tree.head.chain()].filter(({ header }) => {
      return header.number >= number && header.number <= last;
    });
    return [...hashes, ...above.reverse().map(({ header }) => header.hash)];
  }

  /** The way from one stored block to another: those left, descending, then those entered. */
  route(from: Header, to: Header): { retracted: Header[]; enacted: Header[] } {
    const retracted: Header[] = [];
    const enacted: Header[] = [];
    while (from.hash !== to.hash) {
      if (from.number > to.number) {
        retracted.push(from);
        from = this.header(from.parentHash)!;
      } else {
        enacted.push(to);
        to = this.header(to.parentHash)!;
      }
    }
    return { retracted, enacted: enacted.reverse() };
  }
}
