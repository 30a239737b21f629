// What a transaction pays, and how it ranks. Both follow from the price at its era's birth, which its
// signature covers, so no later flood can make it cost more. Nor can an upgrade, if it is mortal.

import { Context } from "./context";
import { baseFee, signedBaseFee } from "./fees";
import { pace } from "./params";
import { BASE_MULTIPLIER, multiplierOf, Price, stepOf } from "./price";
import { Transaction } from "./transaction";
import { CallFuel, TRANSFER_FUEL } from "./weights";

/** Wallets take a finalized block for their birth, up to five behind the head. */
const LATE_CHANGES: u32 = 5;
/** In paces. An old backlog is not today's demand, even at an unchanged price. */
const YOUNG: u32 = 16;
/** In steps, so a doubling. */
const LEAD: u32 = 8;
/** Keeps a tip in eighths within 64 bits. */
const MOST_RANKED_TIP: u64 = 1 << 60;

@unmanaged
export class Bid {
  private transaction: Transaction;
  private fuel: CallFuel;
  private today: Price;
  private born: Price = new Price();
  private base: u64;
  /** The changes that the price had seen when it was signed, plus 1 if that was lately. */
  private date: u32;
  private isOld: bool = false;

  constructor(transaction: Transaction, length: u32, fuel: CallFuel, context: Context) {
    const weight = fuel.weight;
    const today = Price.after(context.number - 1);
    this.transaction = transaction;
    this.fuel = fuel;
    this.today = today;
    if (transaction.hasBirth(context)) {
      const age = transaction.age(context);
      // The first test spares most transactions a read.
      this.isOld = age > YOUNG && age > YOUNG * pace();
      const birth = context.number - age;
      if (today.changes > 0) this.born = Price.after(birth);
      this.base = signedBaseFee(birth, length, weight);
      this.date = min(this.born.changes + LATE_CHANGES, today.changes) + u32(!this.isOld);
    } else {
      this.base = baseFee(length, weight);
      this.date = today.changes - today.step;
    }
  }

  /** What it pays, without the tip. */
  price(): u64 {
    return atStep(min(this.born.step, this.today.step), this.base);
  }

  /** For so many of its bytes and so much of its weight. It allows for being signed again at the head. */
  quote(length: u32, weight: u64): u64 {
    return atStep(max(this.born.step, this.today.step), baseFee(length, weight));
  }

  /**
   * Whether it pays today's price, or makes up for an older one with its tip. A payment's age does
   * not count: a flood of them could age in a pool, keep its rank, and never move the price.
   */
  isCurrent(): bool {
    const isOldPayment = this.isOld && this.fuel.isPayment;
    return this.level() + u32(isOldPayment) > this.today.changes;
  }

  /**
   * Two ranks (spec X11). A payment pays about twice as much for each unit of weight as a heavier
   * call, and so leads in the high half. The heavier call pays about twice as much for its place,
   * and so leads in the low half, which orders a block's last places. Those are for today's price, so
   * it must be current. Any other call pays as little as half of a transfer, or burns more fuel for
   * the same fee, and is behind in both.
   */
  priority(): u64 {
    const level = this.level();
    if (this.fuel.isPayment) return halves(level + LEAD, level);
    if (this.fuel.weight > TRANSFER_FUEL)
      return halves(level, level + (this.isCurrent() ? LEAD : 0));
    const behind = max(level, LEAD) - LEAD;
    return halves(behind, behind);
  }

  /** Only a tip's whole steps count, or one unit would go before every wallet. */
  private level(): u32 {
    const eighths = (BASE_MULTIPLIER * min(this.transaction.tip, MOST_RANKED_TIP)) / this.price();
    return this.date + stepOf(BASE_MULTIPLIER + eighths);
  }
}

function atStep(step: u32, amount: u64): u64 {
  return (amount * multiplierOf(step)) / BASE_MULTIPLIER;
}

function halves(high: u32, low: u32): u64 {
  return (u64(high) << 32) + low;
}
