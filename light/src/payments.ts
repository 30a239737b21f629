// Receipts and feeds (R6), from nodes that are believed.

import { demand, fromHex, hashOf } from "./bytes.js";
import { Followed } from "./followed.js";
import { type NodeOptions, Nodes } from "./nodes.js";
import { NodeError, type Request } from "./wire.js";

const STILL_PAUSE_MILLIS = 200;
const OUTBID = 1014;

export interface BlockName {
  hash: string;
  number: number;
}

/** In `fields`, an account is its address, and an integer of over 32 bits a decimal string. */
export interface ChainEvent {
  pallet: string;
  name: string;
  fields: Record<string, any>;
}

export interface Receipt {
  transaction: string;
  block: BlockName;
  index: number;
  /** Unknown only under a program that does not say. */
  outcome: "succeeded" | "failed" | "unknown";
  /** Such as `Balances.InsufficientBalance`. */
  error: string | null;
  fee: string | null;
  events: ChainEvent[] | null;
}

export interface FeedEvent extends ChainEvent {
  /** Unique on the chain, and the same on every node. */
  id: string;
  block: BlockName;
  /** Null for an event of the block itself, such as an author's reward. */
  transaction: string | null;
}

export interface Page {
  events: FeedEvent[];
  /** Save it together with what the events did, and resume from it. */
  next: string;
  /** The number of the node's last finalized block. */
  finalized: number;
}

interface Ending {
  signal?: AbortSignal;
}

/**
 * Every call goes on, from node to node, until one answers or its signal aborts. It throws a
 * `NodeError` for a lasting refusal, and with the code 4002 if no node has that history.
 */
export class PaymentClient {
  private readonly nodes: Nodes;

  constructor(options: NodeOptions) {
    this.nodes = new Nodes(options);
  }

  /**
   * Gives the receipt once the transaction is final, though its call may have failed. It is safe
   * to repeat with the same bytes. Error 4007 says that another transaction has used the nonce.
   */
  async pay(signed: string, { signal }: Ending = {}): Promise<Receipt> {
    try {
      return await this.ask(["tessera_submitAndWait", signed], signal);
    } catch (error) {
      if (!(error instanceof NodeError && error.code === OUTBID)) throw error;
      // A node that lags may still hold a rival that has lost.
      const { receipt } = await this.receipt(hashOf(fromHex(signed)), { signal });
      if (!receipt) throw error;
      return receipt;
    }
  }

  /** A null receipt says only that the blocks which were searched do not hold it. */
  receipt(
    hash: string,
    { signal }: Ending = {},
  ): Promise<{ searchedFrom: number; searchedTo: number; receipt: Receipt | null }> {
    return this.find(["tessera_receipt", hash], (it) => it.searchedTo - it.searchedFrom, signal);
  }

  /** A null receipt says that the nonce is unused at that block. */
  receiptByNonce(
    account: string,
    nonce: number,
    { signal }: Ending = {},
  ): Promise<{ finalized: BlockName; receipt: Receipt | null }> {
    return this.find(
      ["tessera_receiptByNonce", account, nonce],
      (it) => it.finalized.number,
      signal,
    );
  }

  nextNonce(account: string, { signal }: Ending = {}): Promise<number> {
    return this.ask(["system_accountNextIndex", account], signal);
  }

  /** The cursor just after the last finalized block. */
  async present({ signal }: Ending = {}): Promise<string> {
    return (await this.ask(["tessera_events", []], signal)).next;
  }

  /**
   * Every finalized event that names one of the accounts, once and in order, from a cursor or a
   * block's number. A page comes every few seconds even if it is empty, and the feed never ends.
   */
  async *feed(
    accounts: string[],
    from: string | number,
    { signal }: Ending = {},
  ): AsyncGenerator<Page, never> {
    demand(Array.isArray(accounts), "accounts must be an array");
    demand(
      typeof from === "string" ? /^\d+-\d+$/.test(from) : Number.isSafeInteger(from) && from >= 0,
      `a feed needs a cursor or a block's number, and not ${from}`,
    );
    const followed = new Followed(accounts);
    for (let cursor = from; ;) {
      const page = await this.nodes.attempt((send) => followed.page(send, cursor), signal);
      const isStill = page.next === cursor;
      cursor = page.next;
      yield page;
      // A node lets only so many calls of a connection wait, and answers the others at once.
      if (isStill) await new Promise((done) => setTimeout(done, STILL_PAUSE_MILLIS));
    }
  }

  close(): void {
    this.nodes.close();
  }

  private ask(request: Request, signal?: AbortSignal): Promise<any> {
    return this.nodes.attempt((send) => send(request), signal);
  }

  /** A node that lags, or lacks old blocks, may miss a receipt. So a null is put to the others. */
  private async find<T extends { receipt: Receipt | null }>(
    request: Request,
    reachOf: (answer: T) => number,
    signal?: AbortSignal,
  ): Promise<T> {
    const first: T = await this.ask(request, signal);
    if (first.receipt) return first;
    const all: T[] = [first, ...(await this.nodes.askOthers(request, signal))];
    return all.find(({ receipt }) => receipt) ?? all.sort((a, b) => reachOf(b) - reachOf(a))[0];
  }
}
