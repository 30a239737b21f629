/**
 * A u128, laid out as SCALE encodes it, so one can be a view into a stored value.
 *
 * Sums cannot wrap: a genesis holds less than 2^127, nothing is minted, and an amount taken from a
 * transaction is compared with a balance before it is added to anything.
 */
@unmanaged
export class Amount {
  low: u64;
  high: u64;

  static of(value: u64): Amount {
    const amount = new Amount();
    amount.low = value;
    return amount;
  }

  static at(address: usize): Amount {
    return changetype<Amount>(address);
  }

  clone(): Amount {
    const amount = Amount.of(this.low);
    amount.high = this.high;
    return amount;
  }

  isZero(): bool {
    return (this.low | this.high) == 0;
  }

  isBelow(value: u64): bool {
    return this.high == 0 && this.low < value;
  }

  exceeds(other: Amount): bool {
    return this.high == other.high ? this.low > other.low : this.high > other.high;
  }

  add(other: Amount): void {
    this.low += other.low;
    this.high += other.high + u64(this.low < other.low);
  }

  subtract(other: Amount): void {
    this.high -= other.high + u64(this.low < other.low);
    this.low -= other.low;
  }
}
