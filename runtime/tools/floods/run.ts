// One run of the model: a block each slot, built from a single pool that every author sees.

import { type Design, type Kind, multiple, type Price, stepOf, today } from "./designs.js";
import { shareUsed, type Transaction } from "./designs.js";

const PLACES = 2000;
const FIRST_PLACES = PLACES - Math.floor(PLACES / 64);
const POOL = 65_536;
const ERA = 64;
const SLOT_SECONDS = 6;
const FINALITY_SECONDS = 2;
/** The flood lasts five minutes, and lost slots begin when it would. */
const [START, STOP] = [10, 60];
/** Slots in which the last payment that is timed gets in, or expires. */
const DRAIN = 110;
const BUSY_WALLETS = 20;
const OUTAGE_WALLETS = 24_000;
const APPLICATIONS_PER_SLOT = 12;
/** One unit, in base fees. */
export const UNIT = 5e-9;

type Rank = (transaction: Transaction) => number;

function kind(bytes: number, fuel: number, isPayment = false): Kind {
  return { shares: [1 / PLACES, bytes / 2 ** 21, fuel / 2e9], isPayment };
}

export const TRANSFER = kind(145, 7e5, true);
export const PUT = kind(255, 8e5);
export const LARGE_PUT = kind(4200, 1e6);
export const HEAVY_PUT = kind(255, 4e6);

export interface Flood {
  kind: Kind;
  senders?: number;
  tip?: number;
  signsAgain?: boolean;
  isImmortal?: boolean;
  /** It signs nothing while the price is above this many times the base. */
  budget?: number;
}

export interface Case {
  flood?: Flood;
  paymentsPerSlot?: number;
  immortalWallets?: boolean;
  lostSlots?: number;
  /** The shares of authors who leave their blocks empty, and who fill them with their own. */
  emptiers?: number;
  stuffers?: number;
}

export interface Outcome {
  overQuote: number;
  p99Seconds: number;
  /** The share of ordinary payments that took over 30 s. */
  late: number;
  /** The share of them that never got in. */
  lost: number;
  /** The share of applications' puts that took over 30 s. */
  latePuts: number;
  outbidderSeconds: number;
  peak: number;
  slotsToBase: number;
}

export class Run {
  private readonly prices: Price[] = [{ pressure: 0, step: 0, changes: 0 }];
  private readonly queues = new Map<string, Transaction[]>();
  private readonly waits = new Map<Transaction, number>();
  private overQuote = 0;
  private wallets = 0;

  constructor(
    private readonly design: Design,
    private readonly setup: Case,
    private seed: number,
  ) {}

  /** At nine tenths of capacity, the queue of one lost slot takes nine more to drain. */
  private get lastTimedSlot(): number {
    return STOP + 10 * (this.setup.lostSlots ?? 0);
  }

  play(): Outcome {
    let [lostSlots, lastDearSlot] = [0, STOP];
    for (let slot = 0; slot < this.lastTimedSlot + DRAIN; slot++) {
      this.offerPayments(slot);
      if (this.setup.flood && slot >= START && slot < STOP) {
        this.offerPuts(slot);
        this.offerFlood(this.setup.flood, slot);
      }
      if (slot >= START && slot < START + (this.setup.lostSlots ?? 0)) {
        lostSlots++;
        continue;
      }
      const step = this.close(this.author(slot), lostSlots);
      if (step > 0) lastDearSlot = Math.max(lastDearSlot, slot + 1);
      lostSlots = 0;
    }
    const sorted = (kind: Kind, isTipped: boolean) =>
      [...this.waits]
        .filter(([each]) => each.kind === kind && each.tip > 0 === isTipped)
        .map(([, wait]) => wait)
        .sort((a, b) => (a === b ? 0 : a - b));
    const ordinary = sorted(TRANSFER, false);
    const share = (waits: number[], least: number) =>
      waits.filter((wait) => wait >= least).length / (waits.length || 1);
    return {
      overQuote: this.overQuote,
      p99Seconds: ordinary[Math.floor(0.99 * ordinary.length)],
      late: share(ordinary, 30),
      lost: share(ordinary, Infinity),
      latePuts: share(sorted(PUT, false), 30),
      outbidderSeconds: sorted(TRANSFER, true).at(-1)!,
      peak: multiple(Math.max(...this.prices.map(({ step }) => step))),
      slotsToBase: lastDearSlot - STOP,
    };
  }

  /** A wallet's birth block is up to three behind the head, and its quote may be a block old. */
  private offerPayments(slot: number): void {
    const { paymentsPerSlot = 330, immortalWallets } = this.setup;
    for (let index = 0; index <= paymentsPerSlot; index++) {
      const behind = Math.floor(4 * this.random());
      const draft = (prices: Price[]): Transaction => ({
        kind: TRANSFER,
        birth: immortalWallets ? undefined : Math.max(0, prices.length - 1 - behind),
        tip: index === 0 ? 4 * Math.max(16, multiple(today(prices).step)) : 0,
        priority: 0,
        sentAt: slot - this.random(),
      });
      const quotedAt = slot > 0 && this.random() < 0.2 ? this.prices.slice(0, -1) : this.prices;
      const payment = {
        ...draft(this.prices),
        quote: this.design.quote(draft(quotedAt), quotedAt),
      };
      this.pool(index === 0 ? `wallet ${this.wallets++}` : this.payer(index), payment);
      if (slot >= START && slot < this.lastTimedSlot) this.waits.set(payment, Infinity);
    }
  }

  /** Around an outage the senders are skewed as in `lost-slots.toml`, so most come back. */
  private payer(index: number): string {
    if (this.setup.lostSlots) return `user ${Math.floor(OUTAGE_WALLETS * this.random() ** 2)}`;
    return this.random() < 0.2 ? `busy ${index % BUSY_WALLETS}` : `wallet ${this.wallets++}`;
  }

  private offerPuts(slot: number): void {
    for (let left = APPLICATIONS_PER_SLOT; left > 0; left--) {
      const birth = this.prices.length - 1 - Math.floor(4 * this.random());
      const put = { kind: PUT, birth, tip: 0, priority: 0, sentAt: slot - this.random() };
      this.pool(`wallet ${this.wallets++}`, put);
      this.waits.set(put, Infinity);
    }
  }

  private offerFlood(flood: Flood, slot: number): void {
    const { kind, senders = 6000, tip = 0, budget = 16, signsAgain, isImmortal } = flood;
    if (multiple(today(this.prices).step) > budget) return;
    const birth = isImmortal ? undefined : this.prices.length - 1;
    for (const queue of signsAgain ? this.queues.values() : []) {
      for (const waiting of queue.filter((each) => !each.quote && !this.waits.has(each))) {
        waiting.birth = birth;
        waiting.priority = this.design.priority(waiting, this.prices);
      }
    }
    for (let left = 3 / Math.max(...kind.shares); left > 0; left--) {
      const sender = `flood ${Math.floor(senders * this.random())}`;
      if ((this.queues.get(sender)?.length ?? 0) >= Math.floor(POOL / senders)) continue;
      this.pool(sender, { kind, birth, tip, priority: 0, sentAt: slot - this.random() });
    }
  }

  private pool(sender: string, transaction: Transaction): void {
    transaction.priority = this.design.priority(transaction, this.prices);
    this.queues.set(sender, [...(this.queues.get(sender) ?? []), transaction]);
  }

  private author(slot: number): Transaction[] {
    const { emptiers = 0, stuffers = 0 } = this.setup;
    const lot = this.random();
    if (lot < emptiers) return [];
    if (lot >= emptiers + stuffers) return this.build(slot);
    const own = {
      kind: TRANSFER,
      birth: this.prices.length - 1,
      tip: 0,
      priority: 0,
      sentAt: slot,
    };
    return Array(PLACES).fill({ ...own, priority: this.design.priority(own, this.prices) });
  }

  private build(slot: number): Transaction[] {
    const isExpired = ({ birth }: Transaction) => this.prices.length - (birth ?? Infinity) >= ERA;
    for (const [sender, queue] of this.queues) {
      if (queue.length === 0 || isExpired(queue[0])) this.queues.delete(sender);
    }
    const { lastRank } = this.design;
    const block: Transaction[] = [];
    this.fill(slot, block, lastRank ? FIRST_PLACES : PLACES, ({ priority }) => priority);
    if (lastRank && block.length === FIRST_PLACES) this.fill(slot, block, PLACES, lastRank);
    return block;
  }

  private fill(slot: number, block: Transaction[], places: number, rankOf: Rank): void {
    let used = [0, 1, 2].map((resource) => shareUsed(block, resource));
    for (const { queue, transaction } of this.candidates(slot, block, places, rankOf)) {
      const fee = this.design.fee(transaction, this.prices);
      const after = used.map((share, resource) => share + transaction.kind.shares[resource]);
      if (queue[0] !== transaction || fee === undefined || Math.max(...after) > 1.00001) continue;
      used = after;
      block.push(queue.shift()!);
      if (transaction.quote) this.overQuote = Math.max(this.overQuote, fee / transaction.quote);
      const wait = SLOT_SECONDS * (slot - transaction.sentAt) + FINALITY_SECONDS;
      if (this.waits.has(transaction)) this.waits.set(transaction, wait);
    }
  }

  /** In the design's order, for as long as the block has fewer than so many. */
  private *candidates(slot: number, block: Transaction[], places: number, rankOf: Rank) {
    const waiting = [...this.queues.values()].flatMap((queue) => {
      // A transaction ranks no higher than those that must run before it.
      let [rank, waited] = [Infinity, Infinity];
      return queue.map((transaction, turn) => {
        rank = Math.min(rank, rankOf(transaction));
        waited = Math.min(waited, slot - transaction.sentAt);
        return { queue, transaction, rank, turn, holds: queue.length, waited, isTried: false };
      });
    });
    const lines = this.design
      .order(waiting.length / PLACES)
      .map((comparison) =>
        [...waiting].sort((a, b) => a.rank - b.rank || comparison(b, a) || b.turn - a.turn),
      );
    while (block.length < places) {
      const next = lines[block.length % lines.length].pop();
      if (next === undefined) return;
      if (!next.isTried) yield next;
      next.isTried = true;
    }
  }

  private close(block: Transaction[], lostSlots: number): number {
    const before = today(this.prices);
    const pressure = this.design.pressure(block, lostSlots, this.prices);
    const step = stepOf(pressure);
    this.prices.push({ pressure, step, changes: before.changes + Number(step !== before.step) });
    return step;
  }

  /** Lehmer's generator. */
  private random(): number {
    this.seed = (this.seed * 48_271) % 0x7fff_ffff;
    return this.seed / 0x7fff_ffff;
  }
}
