// Receipts and feeds (R6), from nodes that are believed.

import { demand } from "./bytes.js";
import { type Call, type NodeOptions, Nodes } from "./nodes.js";
import { NodeError } from "./wire.js";

const MAX_SOURCES = 128;
const MAX_SET_ACCOUNTS = 10_000;
const STILL_PAUSE_MILLIS = 200;
const UNKNOWN_SET = 4008;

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
  pay(signed: string, { signal }: Ending = {}): Promise<Receipt> {
    return this.nodes.attempt((call) => call("tessera_submitAndWait", signed), signal);
  }

  /** A null receipt says only that the blocks which were searched do not hold it. */
  receipt(
    hash: string,
    { signal }: Ending = {},
  ): Promise<{ searchedFrom: number; searchedTo: number; receipt: Receipt | null }> {
    return this.nodes.attempt((call) => call("tessera_receipt", hash), signal);
  }

  /** A null receipt says that the nonce is unused at that block. */
  receiptByNonce(
    account: string,
    nonce: number,
    { signal }: Ending = {},
  ): Promise<{ finalized: BlockName; receipt: Receipt | null }> {
    return this.nodes.attempt((call) => call("tessera_receiptByNonce", account, nonce), signal);
  }

  nextNonce(account: string, { signal }: Ending = {}): Promise<number> {
    return this.nodes.attempt((call) => call("system_accountNextIndex", account), signal);
  }

  /** The cursor just after the last finalized block. */
  async present({ signal }: Ending = {}): Promise<string> {
    return (await this.nodes.attempt((call) => call("tessera_events", []), signal)).next;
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
    demand(["string", "number"].includes(typeof from), "a feed needs a cursor or a block's number");
    const followed = new Followed(accounts);
    for (let cursor = from; ;) {
      const page = await this.nodes.attempt((call) => followed.page(call, cursor), signal);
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
}

/** A few accounts go with each call. More are defined as sets, on each node that lacks them. */
class Followed {
  private readonly sets: string[][] = [];
  private sources?: string[];

  constructor(accounts: string[]) {
    const most = MAX_SOURCES * MAX_SET_ACCOUNTS;
    demand(accounts.length <= most, `a feed follows at most ${most} accounts`);
    if (accounts.length <= MAX_SOURCES) this.sources = [...accounts];
    for (let at = 0; !this.sources && at < accounts.length; at += MAX_SET_ACCOUNTS) {
      this.sets.push(accounts.slice(at, at + MAX_SET_ACCOUNTS));
    }
  }

  async page(call: Call, cursor: string | number): Promise<Page> {
    const sources = (this.sources ??= await define(call, this.sets));
    try {
      return await call("tessera_events", sources, cursor);
    } catch (error) {
      if (!(error instanceof NodeError && error.code === UNKNOWN_SET)) throw error;
      const missing = error.data as string[];
      await define(
        call,
        this.sets.filter((_, index) => missing.includes(sources[index])),
      );
      return call("tessera_events", sources, cursor);
    }
  }
}

/** One at a time, so that a slow link has the client's whole patience for each. */
async function define(call: Call, sets: string[][]): Promise<string[]> {
  const ids = [];
  for (const set of sets) ids.push(await call("tessera_accountSet", set));
  return ids;
}
