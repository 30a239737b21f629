// The accounts of a feed (R6.4). A few go with each call, and more are defined as sets.

import { base58 } from "@scure/base";
import { demand, fromHex, hashOf } from "./bytes.js";
import type { Send } from "./nodes.js";
import type { Page } from "./payments.js";
import { NodeError, type Request } from "./wire.js";

const MAX_SOURCES = 128;
const MAX_SET_ACCOUNTS = 10_000;
const [ID_BYTES, CHECKSUM_BYTES] = [32, 2];
const UNKNOWN_SET = 4008;

export class Followed {
  private readonly sets = new Map<string, string[]>();
  private readonly sources: string[];
  /** What any node has lacked since the last page. */
  private readonly lacked = new Set<string>();

  constructor(accounts: string[]) {
    const most = MAX_SOURCES * MAX_SET_ACCOUNTS;
    demand(accounts.length <= most, `a feed follows at most ${most} accounts`);
    const areFew = accounts.length <= MAX_SOURCES;
    for (let at = 0; !areFew && at < accounts.length; at += MAX_SET_ACCOUNTS) {
      const set = accounts.slice(at, at + MAX_SET_ACCOUNTS);
      this.sets.set(idOf(set), set);
    }
    this.sources = areFew ? [...accounts] : [...this.sets.keys()];
  }

  /** Each missing set goes together with the question, so that a balancer gives both to one node. */
  async page(send: Send, cursor: string | number): Promise<Page> {
    const question: Request = ["tessera_events", this.sources, cursor];
    const lackedEarlier = [...this.lacked];
    let requests = [question];
    for (let defined = 0; ; defined++) {
      try {
        const page = await send(...requests);
        this.lacked.clear();
        return page;
      } catch (error) {
        const isMissing = error instanceof NodeError && error.code === UNKNOWN_SET;
        if (!isMissing || defined === this.sets.size) throw error;
        const missing = error.data as string[];
        missing.forEach((id) => this.lacked.add(id));
        // One node has all after one try. Behind a balancer, the next node may lack another set.
        const ids = [...missing, ...lackedEarlier];
        const set = this.sets.get(ids[Math.floor(Math.random() * ids.length)]);
        requests = [["tessera_accountSet", set], question];
      }
    }
  }
}

/** The node checks each address when the set is defined. */
function idOf(accounts: string[]): string {
  const joined = new Uint8Array(accounts.length * ID_BYTES);
  accounts.forEach((text, index) => {
    const id = text.startsWith("0x")
      ? fromHex(text)
      : base58.decode(text).subarray(-ID_BYTES - CHECKSUM_BYTES, -CHECKSUM_BYTES);
    demand(id.length === ID_BYTES, `${text} is neither an address nor a 0x key`);
    joined.set(id, index * ID_BYTES);
  });
  return `set:${hashOf(joined)}`;
}
