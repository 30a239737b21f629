/** Answering peers' requests (N10). */

import { setTimeout as sleep } from "node:timers/promises";
import { unlessDropped } from "../chain/states.js";
import type { Body, Hash, Header } from "../core/codec/block.js";
import { LooseBody } from "../core/codec/malformed.js";
import { byteLength, decode, encode } from "../core/codec/scale.js";
import { Justification } from "../core/codec/votes.js";
import type { Node } from "../node/node.js";
import { inSlices, type Steps } from "../steps.js";
import { provingRange } from "../core/trie/proof.js";
import { frame } from "./link.js";
import { answerType, MAX_JUSTIFICATIONS, MAX_MESSAGE_BYTES, Message } from "./messages.js";
import { JUSTIFIED_SPAN, REQUESTS, type Answers } from "./messages.js";
import { MAX_OUTSTANDING, type Peer } from "./peer.js";
import type { Peers } from "./peers.js";

const MAX_ANSWER_BYTES = 2 ** 22;
/** An entry has 32 bytes or more, so this also keeps an answer within N2's limit of items. */
const MAX_STATE_BYTES = 2 ** 20;
const MAX_BACKLOG_BYTES = 2 ** 24;
/** For each origin and type of request. */
const BYTES_PER_SECOND = 2 ** 23;
const NOTHING = { blocks: [], transactions: [], justified: [], nodes: [], witness: null };

type Request = Message<keyof Answers>;

/** Takes items while they fit in an answer, and always the first. */
function* fitting<T>(items: Iterable<T>, bytesOf: (item: T) => number): Steps<T[]> {
  const taken = [];
  let bytes = 0;
  for (const item of items) {
    bytes += bytesOf(item);
    if (taken.length > 0 && bytes > MAX_ANSWER_BYTES) break;
    taken.push(item);
    yield;
  }
  return taken;
}

function sizeOf(item: { header: Header; body?: Body | null; justification: Justification | null }) {
  const proof = item.justification ? encode(Justification, item.justification) : [];
  return 8 + byteLength([item.header.bytes, proof, ...(item.body ?? [])]);
}

export class Answerer {
  /** By type and origin, so that none delays another, and reconnecting renews nothing (N4). */
  private readonly queues = new Map<string, Promise<void>>();

  constructor(
    private readonly node: Node,
    peers: Peers,
  ) {
    for (const type of REQUESTS) peers.on(type, (peer: Peer, it: Request) => this.take(peer, it));
  }

  take(peer: Peer, request: Request): void {
    if (peer.unanswered >= MAX_OUTSTANDING) return void this.reply(peer, request, {});
    peer.unanswered++;
    // A witness takes too much memory to make one for each origin at once.
    const queue = `${request.type}/${request.type === "getWitness" ? peer.isVetted : peer.origin}`;
    const served = (this.queues.get(queue) ?? Promise.resolve()).then(async () => {
      const bytes = peer.closedBy
        ? 0
        : await inSlices(this.serving(peer, request), peer.share, peer.origin);
      if (bytes > 0) await sleep((1000 * bytes) / BYTES_PER_SECOND);
      if (this.queues.get(queue) === served) this.queues.delete(queue);
    });
    this.queues.set(queue, served);
  }

  /** Once every peer is closed, this waits for the answer that may still be reading the store. */
  async drain(): Promise<void> {
    await Promise.all(this.queues.values());
  }

  private *serving(peer: Peer, request: Request): Steps<number> {
    const isClogged = peer.backlogBytes > MAX_BACKLOG_BYTES;
    const fields = isClogged ? {} : yield* unlessDropped(this.answer(request));
    peer.unanswered--;
    return this.reply(peer, request, fields ?? {});
  }

  /** Returns how many bytes it sent. */
  private reply(peer: Peer, { type, id }: Request, fields: object): number {
    const answer = frame({ type: answerType(type), id, ...NOTHING, ...fields } as Message);
    peer.send(answer);
    return byteLength(answer.frames);
  }

  *answer(request: Request): Steps<object> {
    switch (request.type) {
      case "getBlocks":
        return { blocks: yield* fitting(this.blocks(request), sizeOf) };
      case "getMissing":
        const body = this.node.store.body(request.block) ?? [];
        const transactions = request.indices.map((index) => body[index]);
        return transactions.every(Boolean) ? { transactions } : {};
      case "getJustifications":
        return { justified: yield* fitting(this.justifications(request.setId), sizeOf) };
      case "getState":
        return { nodes: yield* this.state(request) };
      case "getWitness":
        return yield* this.witness(request.block);
    }
  }

  private *blocks({ from, count, bodies }: Message<"getBlocks">) {
    const { blocks } = this.node;
    const ascending = typeof from === "number" ? blocks.chainFrom(from, count) : undefined;
    let hash = ascending ? ascending[0] : (from as Hash);
    let justifiedSpan;
    for (let given = 1, header; hash && given <= count && (header = this.header(hash)); given++) {
      const body = (bodies && this.body(hash)) || null;
      const span = Math.floor(header.number / JUSTIFIED_SPAN);
      const isDue: boolean = span !== justifiedSpan || !!header.announcement;
      const justification = isDue ? blocks.justification(header) : null;
      if (justification) justifiedSpan = span;
      yield { header, body, justification };
      hash = ascending ? ascending[given] : header.parentHash;
    }
  }

  /** Only a node that has diverged gives what is malformed (D3.2). */
  private header(hash: Hash): Header | undefined {
    const { blocks, divergence, records } = this.node;
    return blocks.header(hash) ?? (divergence && records.malformedHeader(hash));
  }

  private body(hash: Hash): Body | undefined {
    const { divergence, records, store } = this.node;
    const isMalformed = divergence?.hash === hash && divergence.rule === "body";
    return isMalformed ? decode(LooseBody, records.malformed) : store.body(hash);
  }

  /** D3.2 */
  private divergenceProof() {
    const justification = this.node.divergence && this.node.records.divergenceProof;
    const header = justification && this.header(justification.targetHash);
    return header && { header, justification };
  }

  private *justifications(firstSetId: number) {
    const { blocks, consensus, records, tree } = this.node;
    const last = Math.min(consensus.set.id, firstSetId + MAX_JUSTIFICATIONS - 1);
    for (let setId = firstSetId; setId <= last; setId++) {
      const isCurrent = setId === consensus.set.id;
      const proof = isCurrent && this.divergenceProof();
      if (proof) return void (yield proof);
      const header = isCurrent ? tree.finalized.header : records.endOf(setId);
      if (!header || (isCurrent && header.announcement)) return;
      yield { header, justification: blocks.justification(header)! };
    }
  }

  *state({ block, from, until, maxBytes }: Message<"getState">): Steps<Buffer[]> {
    const { store } = this.node;
    if (!store.isValid(block)) return [];
    const trie = store.state(store.header(block)!);
    return yield* provingRange(trie, from, until, Math.min(maxBytes, MAX_STATE_BYTES));
  }

  private *witness(hash: Hash): Steps<object> {
    const { store, chain } = this.node;
    const [header, body] = [store.header(hash), store.body(hash)];
    if (!header || !body || !store.isValid(header.parentHash)) return {};
    const witness = yield* chain.witnessing({ header, body });
    const { length } = encode(Message, { type: "witness", id: 0, witness });
    return length <= MAX_MESSAGE_BYTES[1] ? { witness } : {};
  }
}
