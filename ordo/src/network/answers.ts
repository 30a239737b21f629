/** Answering peers' requests (N10). */

import type { Hash, Header } from "../codec/block.js";
import { encode } from "../codec/scale.js";
import { Justification } from "../codec/votes.js";
import type { Node } from "../node/node.js";
import { proveRange } from "../trie/proof.js";
import { answerType, MAX_JUSTIFICATIONS, MAX_MESSAGE_BYTES, Message } from "./messages.js";
import type { Answers } from "./messages.js";
import type { Peer } from "./peer.js";

const MAX_OUTSTANDING = 16;
const MAX_ANSWER_BYTES = 2 ** 22;
const MAX_STATE_BYTES = 2 ** 20;
const MAX_BACKLOG_BYTES = 2 ** 24;
const NOTHING = { blocks: [], transactions: [], justified: [], nodes: [], witness: null };

export type Request = Message<keyof Answers>;

/** Takes items while they fit in an answer, and always the first. */
function fitting<T>(items: Iterable<T>, bytesOf: (item: T) => number): T[] {
  const taken = [];
  let bytes = 0;
  for (const item of items) {
    bytes += bytesOf(item);
    if (taken.length > 0 && bytes > MAX_ANSWER_BYTES) break;
    taken.push(item);
  }
  return taken;
}

function sizeOf(item: { header: Header; body?: Buffer[] | null; justification: unknown }) {
  const proof = item.justification
    ? encode(Justification, item.justification as Justification)
    : [];
  return [item.header.bytes, proof, ...(item.body ?? [])].reduce((n, { length }) => n + length, 8);
}

export class Answerer {
  private readonly queue: { peer: Peer; request: Request }[] = [];
  private isWorking = false;

  constructor(private readonly node: Node) {}

  take(peer: Peer, request: Request): void {
    if (peer.unanswered >= MAX_OUTSTANDING) return this.reply(peer, request, {});
    // A peer's import of the newest block waits for this one, and it is cheap.
    if (request.type === "getMissing") return this.serve(peer, request);
    peer.unanswered++;
    this.queue.push({ peer, request });
    if (!this.isWorking) this.work();
  }

  /** Rests for as long as each answer took, so that peers get at most half of the node's time. */
  private work(): void {
    const next = this.queue.shift();
    this.isWorking = !!next;
    if (!next) return;
    const startMillis = performance.now();
    next.peer.unanswered--;
    this.serve(next.peer, next.request);
    setTimeout(() => this.work(), performance.now() - startMillis);
  }

  private serve(peer: Peer, request: Request): void {
    if (peer.closedBy) return;
    this.reply(peer, request, peer.backlogBytes > MAX_BACKLOG_BYTES ? {} : this.answer(request));
  }

  private reply(peer: Peer, { type, id }: Request, fields: object): void {
    peer.send({ type: answerType(type), id, ...NOTHING, ...fields } as Message);
  }

  answer(request: Request): object {
    switch (request.type) {
      case "getBlocks":
        return { blocks: fitting(this.blocks(request), sizeOf) };
      case "getMissing":
        const body = this.node.blocks.body(request.block) ?? [];
        const transactions = request.indices.map((index) => body[index]);
        return transactions.every(Boolean) ? { transactions } : {};
      case "getJustifications":
        return { justified: fitting(this.justifications(request.setId), sizeOf) };
      case "getState":
        return { nodes: this.state(request) };
      case "getWitness":
        const witness = this.witness(request.block);
        const { length } = encode(Message, { type: "witness", id: 0, witness });
        return length <= MAX_MESSAGE_BYTES[1] ? { witness } : {};
    }
  }

  private *blocks({ from, count, bodies }: Message<"getBlocks">) {
    const { blocks } = this.node;
    const ascending = typeof from === "number" ? blocks.chainFrom(from, count) : undefined;
    let hash = ascending ? ascending[0] : (from as Hash);
    for (let given = 1, header; hash && given <= count && (header = blocks.header(hash)); given++) {
      const body = (bodies && blocks.body(hash)) || null;
      yield { header, body, justification: this.justification(header) };
      hash = ascending ? ascending[given] : header.parentHash;
    }
  }

  /** The store may be a step ahead of F, while the write that F11 asks for is under way. */
  private justification({ hash, number }: Header): Justification | null {
    const { store, tree } = this.node;
    return (number <= tree.finalized.header.number && store.justification(hash)) || null;
  }

  private *justifications(firstSetId: number) {
    const { consensus, records, tree } = this.node;
    const last = Math.min(consensus.set.id, firstSetId + MAX_JUSTIFICATIONS - 1);
    for (let setId = firstSetId; setId <= last; setId++) {
      const isCurrent = setId === consensus.set.id;
      const header = isCurrent ? tree.finalized.header : records.endOf(setId);
      if (!header || (isCurrent && header.announcement)) return;
      yield { header, justification: this.justification(header)! };
    }
  }

  state({ block, from, until, maxBytes }: Message<"getState">): Buffer[] {
    const { store } = this.node;
    if (!store.isValid(block)) return [];
    const trie = store.state(store.header(block)!);
    return proveRange(trie, from, until, Math.min(maxBytes, MAX_STATE_BYTES));
  }

  private witness(hash: Hash) {
    const { store, chain } = this.node;
    const [header, body] = [store.header(hash), store.body(hash)];
    if (!header || !body || !store.isValid(header.parentHash)) return null;
    return chain.witness({ header, body }, chain.authorOf(header));
  }
}
