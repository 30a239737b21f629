/**
 * Asking peers by account before a nonce is given out (R5.8). A lost machine takes its name with
 * it, so its successor can find what it accepted in no other way.
 */

import { ZERO_HASH, type Key, type Transaction } from "../core/codec/block.js";
import { encode, toHex, u64 } from "../core/codec/scale.js";
import type { Node } from "../node/node.js";
import { hasMark, markOf, SUMMARY_BYTES } from "../pool/nonce-marks.js";
import { attentiveMillis, inSlices, SHARES, type Steps } from "../steps.js";
import { MAX_RUN, weightOfAll, type Keeping } from "./keeping.js";
import type { Message } from "./messages.js";
import type { Peer } from "./peer.js";
import type { Peers } from "./peers.js";
import type { Seeking } from "./seeking.js";

/** A wait that lasts longer is overdue, and uses up the connection's grace. */
const FREE_MILLIS = 1000;
const REFILL_FRACTION = 1 / 10;

interface Question {
  readonly account: Key;
  readonly nonce: number;
  readonly askedMillis: number;
  /** Gives whether a transaction with that very account and nonce found no room. */
  readonly ended: Promise<boolean>;
  end(lacksRoom: boolean | Promise<boolean>): void;
  answer?: { transactions: Transaction[]; finalizedNumber: number };
}

/** What is held for one connection. */
interface Doubts {
  readonly marks: Buffer;
  /** By account and nonce, oldest first. */
  readonly questions: Map<string, Question>;
  readonly grace: { leftMillis: number; atMillis: number; refills: boolean };
  /** The oldest that does not count yet. */
  early?: { summary: Buffer; finalizedNumber: number };
}

const asField = (nonce: number) => toHex(encode(u64, nonce));

export class NonceQuestions {
  private readonly byPeer = new Map<Peer, Doubts>();

  constructor(
    private readonly node: Pick<Node, "on" | "chain" | "consensus" | "told">,
    peers: Pick<Peers, "on">,
    private readonly seeking: Pick<Seeking, "candidates">,
    private readonly keeping: Pick<Keeping, "take">,
    private readonly now = attentiveMillis,
  ) {
    peers.on("keptOf", this.takeAnswer.bind(this));
    peers.on("lap", () => this.askFirst());
    peers.on("lap", () => this.reviewAll());
    node.on("finalized", () => this.reviewAll());
  }

  /** Nothing if every peer has ruled it out. Otherwise it gives whether one found no room. */
  ask(account: Key, nonce: number): Promise<boolean> | undefined {
    const mark = markOf(account, nonce);
    const ends = this.candidates
      .filter((peer) => hasMark(this.doubtsOf(peer).marks, mark))
      .map((peer) => this.question(peer, account, nonce).ended);
    return ends.length > 0 ? Promise.all(ends).then((all) => all.includes(true)) : undefined;
  }

  private get candidates(): Peer[] {
    return this.seeking.candidates.filter((peer) => peer.knows("accounts"));
  }

  private get fullGraceMillis(): number {
    return 2 * this.node.consensus.slots.U + 2000;
  }

  /** Time in which any wait was overdue counts once. It must be told before a wait ends. */
  private updateGrace({ grace, questions }: Doubts): void {
    const [oldest] = questions.values();
    const now = this.now();
    const overdueFrom = (oldest?.askedMillis ?? Infinity) + FREE_MILLIS;
    const calmUntil = Math.min(Math.max(overdueFrom, grace.atMillis), now);
    const refillMillis = grace.refills ? REFILL_FRACTION * (calmUntil - grace.atMillis) : 0;
    const refilledMillis = Math.min(grace.leftMillis + refillMillis, this.fullGraceMillis);
    grace.leftMillis = Math.max(refilledMillis - (now - calmUntil), 0);
    grace.atMillis = now;
  }

  private doubtsOf(peer: Peer): Doubts {
    const doubts = this.byPeer.get(peer) ?? {
      marks: Buffer.alloc(SUMMARY_BYTES, 255),
      questions: new Map(),
      grace: { leftMillis: this.fullGraceMillis, atMillis: this.now(), refills: true },
    };
    this.byPeer.set(peer, doubts);
    return doubts;
  }

  /** For the summary alone, so that most clients need not wait. */
  private askFirst(): void {
    if (!this.node.consensus.caughtUp) return;
    for (const peer of this.candidates) {
      if (!this.byPeer.has(peer)) this.question(peer, ZERO_HASH, 0);
    }
  }

  private question(peer: Peer, account: Key, nonce: number): Question {
    const { questions } = this.doubtsOf(peer);
    const key = account + asField(nonce);
    if (!questions.has(key)) {
      let end!: Question["end"];
      const ended = new Promise<boolean>((resolve) => (end = resolve));
      questions.set(key, { account, nonce, askedMillis: this.now(), ended, end });
      peer.send({ type: "getKeptOf", account, nonce: asField(nonce) });
    }
    return questions.get(key)!;
  }

  private takeAnswer(peer: Peer, message: Message<"keptOf">): void {
    const doubts = this.byPeer.get(peer);
    if (!doubts) return;
    const { finalizedNumber } = peer.status;
    // Copies, since each may be a small part of a large message.
    doubts.early ??= { summary: Buffer.from(message.summary), finalizedNumber };
    const question = doubts.questions.get(message.account + message.nonce);
    if (question && !question.answer) {
      const transactions = message.transactions.slice(0, MAX_RUN).map((it) => Buffer.from(it));
      question.answer = { transactions, finalizedNumber };
      peer.keepingBytes += weightOfAll(transactions);
    }
    this.review(peer, doubts, question ? [question] : []);
  }

  private reviewAll(): void {
    for (const [peer, doubts] of this.byPeer) {
      this.review(peer, doubts, doubts.questions.values());
      if (peer.closedBy) this.byPeer.delete(peer);
    }
  }

  private review(peer: Peer, doubts: Doubts, questions: Iterable<Question>): void {
    // The peer has left out what is final for it.
    const counts = (answer?: { finalizedNumber: number }) =>
      !!answer && answer.finalizedNumber <= this.node.told.finalized.number;
    if (counts(doubts.early)) {
      doubts.early!.summary.forEach((byte, index) => (doubts.marks[index] &= byte));
      doubts.early = undefined;
    }
    this.updateGrace(doubts);
    for (const question of questions) {
      const { account, nonce, askedMillis, answer } = question;
      const mayWait = doubts.grace.leftMillis > 0 || this.now() <= askedMillis + FREE_MILLIS;
      if (!counts(answer) && !peer.closedBy && mayWait) continue;
      doubts.grace.refills = counts(answer);
      doubts.questions.delete(account + asField(nonce));
      const given = answer?.transactions ?? [];
      const taken = counts(answer) && given.length > 0 && this.take(peer, question, given);
      question.end(taken);
      void question.ended.then(() => (peer.keepingBytes -= weightOfAll(given)));
    }
  }

  private take(peer: Peer, question: Question, transactions: Transaction[]): Promise<boolean> {
    return inSlices(this.taking(peer, question, transactions), SHARES.pool, "keep");
  }

  private *taking(peer: Peer, asked: Question, transactions: Transaction[]): Steps<boolean> {
    const { chain, told } = this.node;
    for (const transaction of transactions) {
      const taken = this.keeping.take(peer, transaction);
      if ("why" in taken) {
        const name = taken.why === "full" ? chain.identify(told.head, transaction) : undefined;
        return name?.sender === asked.account && name.nonce === asked.nonce;
      }
      yield;
    }
    return false;
  }
}
