const LIMBS: u32 = 4;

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

  increase(value: u64): void {
    this.low += value;
    this.high += u64(this.low < value);
  }

  /** Multiplies by a fraction of at most 1, rounding down. */
  scale(numerator: u32, denominator: u32): void {
    const remainder = this.divide(denominator);
    let carry = (u64(remainder) * numerator) / denominator;
    for (let limb: u32 = 0; limb < LIMBS; limb++) {
      carry += u64(this.limb(limb)) * numerator;
      this.setLimb(limb, u32(carry));
      carry >>= 32;
    }
  }

  subtract(other: Amount): void {
    this.high -= other.high + u64(this.low < other.low);
    this.low -= other.low;
  }

  /** Returns the remainder. */
  private divide(divisor: u32): u32 {
    let rest: u64 = 0;
    for (let limb = LIMBS; limb-- > 0;) {
      rest = (rest << 32) | this.limb(limb);
      this.setLimb(limb, u32(rest / divisor));
      rest %= divisor;
    }
    return u32(rest);
  }

  private limb(index: u32): u32 {
    return load<u32>(changetype<usize>(this) + index * sizeof<u32>());
  }

  private setLimb(index: u32, value: u32): void {
    store<u32>(changetype<usize>(this) + index * sizeof<u32>(), value);
  }
}
