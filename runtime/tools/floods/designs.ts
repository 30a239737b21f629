// The designs that the model compares. Each is a fee, a rank in the pool and a rule for the price.

import { AGED, ARRIVAL, HALVES, type Order, QUARTERS, TURNS_ALONE, turnsBeyond } from "./orders.js";

export interface Transaction {
  kind: Kind;
  /** The block whose hash it signed, or undefined if it has no expiry. */
  birth?: number;
  /** In base fees. */
  tip: number;
  priority: number;
  sentAt: number;
  /** Only ordinary payments have one. It is in base fees. */
  quote?: number;
}

export interface Kind {
  /** The shares of a block's count, bytes and fuel that one takes. */
  shares: number[];
  isPayment: boolean;
}

/** What a block leaves in the state. */
export interface Price {
  pressure: number;
  step: number;
  changes: number;
}

/** `prices` has one entry for each block so far, genesis included. */
export interface Design {
  /** Without the tip, in base fees. Undefined if the transaction must wait. */
  fee(transaction: Transaction, prices: Price[]): number | undefined;
  quote(transaction: Transaction, prices: Price[]): number;
  priority(transaction: Transaction, prices: Price[]): number;
  pressure(block: Transaction[], lostSlots: number, prices: Price[]): number;
  order: Order;
  /** The rank for a block's last places, if that is not the priority. */
  lastRank?(transaction: Transaction): number;
}

const GRACE = 10;
const MOST_PRESSURE = 90;
const FULL = [63 / 64, 15 / 16, 15 / 16];

export const stepOf = (pressure: number) => Math.max(0, pressure - GRACE);
export const multiple = (step: number) => (1 + (step % 8) / 8) * 2 ** Math.floor(step / 8);
export const today = (prices: Price[]) => prices[prices.length - 1];

const todays = (_: Transaction, prices: Price[]) => multiple(today(prices).step);
const births = ({ birth }: Transaction, prices: Price[]) => multiple(prices[birth ?? 0].step);

export function shareUsed(block: Transaction[], resource: number): number {
  return block.reduce((sum, { kind }) => sum + kind.shares[resource], 0);
}

function fills(block: Transaction[]): boolean {
  return FULL.some((full, resource) => shareUsed(block, resource) >= full);
}

/** Lost slots earn credit, and a block that is not busy moves the pressure toward zero. */
function creditedPressure(isBusy: boolean, lostSlots: number, prices: Price[], spent = 8): number {
  const pressure = Math.max(-200, today(prices).pressure - 10 * lostSlots);
  if (isBusy) return Math.min(pressure + 1, MOST_PRESSURE);
  return pressure - Math.max(-spent, Math.min(8, pressure));
}

const noCeiling: Design = {
  fee: todays,
  quote: todays,
  priority: ({ tip }) => tip,
  pressure(block, _, prices) {
    const { pressure } = today(prices);
    return fills(block) ? Math.min(pressure + 1, MOST_PRESSURE) : Math.max(0, pressure - 4);
  },
  order: TURNS_ALONE,
};

/** As EIP-1559, with twice the price at birth for the fee cap. */
const ceiling: Design = {
  fee(transaction, prices) {
    const [price, most] = [todays(transaction, prices), 2 * births(transaction, prices)];
    return price <= most + transaction.tip ? Math.min(price, most) : undefined;
  },
  quote: todays,
  priority: ({ tip }) => tip,
  pressure: (block, lostSlots, prices) => creditedPressure(fills(block), lostSlots, prices),
  order: turnsBeyond(3),
};

/** Each pays the price at its birth, and the highest bid goes first. */
const auction: Design = {
  fee: births,
  quote: births,
  priority: (transaction, prices) => births(transaction, prices) + transaction.tip,
  pressure(block, lostSlots, prices) {
    const least = multiple(Math.max(0, today(prices).step - 5));
    const isBusy = fills(block.filter(({ priority }) => priority >= least));
    return creditedPressure(isBusy, lostSlots, prices);
  },
  order: turnsBeyond(3),
};

/** With a lead of 8, and whole steps alone, it is the program's high half. See runtime/README.md. */
function dated(
  lateChanges: number,
  paymentLead: number,
  tipsBreakTies = true,
  creditSpent = 8,
): Design {
  const fee = (transaction: Transaction, prices: Price[]) =>
    Math.min(births(transaction, prices), todays(transaction, prices));
  const level = (transaction: Transaction, prices: Price[], isAgeless = false) => {
    const { step, changes } = today(prices);
    const { birth, tip } = transaction;
    let tipSteps = 0;
    while (tip > 0 && multiple(tipSteps + 1) <= 1 + tip / fee(transaction, prices)) tipSteps++;
    if (birth === undefined) return changes - step + tipSteps;
    const isYoung = isAgeless || prices.length - birth <= 16;
    return Number(isYoung) + Math.min(changes, prices[birth].changes + lateChanges) + tipSteps;
  };
  return {
    fee,
    quote: (transaction, prices) =>
      Math.max(births(transaction, prices), todays(transaction, prices)),
    priority: (transaction, prices) =>
      level(transaction, prices) +
      (transaction.kind.isPayment ? paymentLead : 0) +
      (tipsBreakTies ? transaction.tip / 1e4 : 0),
    pressure(block, lostSlots, prices) {
      const current = block.filter(
        (each) => level(each, prices, each.kind.isPayment) > today(prices).changes,
      );
      return creditedPressure(fills(current), lostSlots, prices, creditSpent);
    },
    order: turnsBeyond(3),
  };
}

const wholeSteps = dated(5, 8, false);

const shipped: Design = {
  ...dated(5, 8, false, 1),
  order: HALVES,
  // The model's applications are all current when they arrive.
  lastRank: ({ priority, kind }) => priority + (kind.isPayment ? -8 : 8),
};

export const DESIGNS: Record<string, Design> = {
  "no ceiling": noCeiling,
  ceiling,
  auction,
  "dated, no lead": dated(5, 0),
  dated: dated(5, 8),
  "whole steps": wholeSteps,
  arrival: { ...wholeSteps, order: ARRIVAL },
  "ten blocks": { ...wholeSteps, order: turnsBeyond(10) },
  aged: { ...wholeSteps, order: AGED },
  quarters: { ...wholeSteps, order: QUARTERS },
  halves: { ...wholeSteps, order: HALVES },
  "short lead": { ...dated(5, 1, false), order: HALVES },
  shipped,
};
