import { Amount } from "./amount";
import { ACCOUNT_ID_SIZE, AccountId, addressOf, copy, lengthOf, span } from "./bytes";
import { Span } from "./host";

/** Nothing is kept this low in memory, so a failed read finds zeros. */
const ZEROS: usize = 0;

/**
 * Decodes canonical SCALE (spec E1, E2). After the first bad byte `failed` stays set and nothing
 * traps, so a caller reads a whole structure and asks once.
 */
@unmanaged
export class Reader {
  at: usize;
  end: usize;
  failed: bool;

  constructor(bytes: Span) {
    this.at = addressOf(bytes);
    this.end = this.at + lengthOf(bytes);
  }

  require(condition: bool): void {
    if (!condition) this.failed = true;
  }

  remaining(): u32 {
    return u32(this.end - this.at);
  }

  rest(): Span {
    return span(this.at, this.remaining());
  }

  take(length: u32): usize {
    if (length > this.remaining()) {
      this.failed = true;
      return ZEROS;
    }
    const start = this.at;
    this.at += length;
    return start;
  }

  u8(): u32 {
    return load<u8>(this.take(1));
  }

  u16(): u32 {
    return load<u16>(this.take(2));
  }

  u32(): u32 {
    return load<u32>(this.take(4));
  }

  u64(): u64 {
    return load<u64>(this.take(8));
  }

  bool(): bool {
    const byte = this.u8();
    this.require(byte <= 1);
    return byte == 1;
  }

  accountId(): AccountId {
    return this.take(ACCOUNT_ID_SIZE);
  }

  address(): AccountId {
    this.require(this.u8() == 0);
    return this.accountId();
  }

  /** A `Compact` of at most `max`, or 0 if there is none. */
  compact(max: u64): u64 {
    const first = this.u8();
    let value = u64(first >> 2);
    if ((first & 3) == 1) {
      value |= this.u8() << 6;
      this.require(value >= 1 << 6);
    } else if ((first & 3) == 2) {
      value |= this.u16() << 6;
      value |= this.u8() << 22;
      this.require(value >= 1 << 14);
    } else if ((first & 3) == 3) {
      const big = this.bigCompact(first);
      this.require(big.high == 0);
      value = big.low;
    }
    this.require(value <= max);
    return this.failed ? 0 : value;
  }

  amount(): Amount {
    const isBig = this.remaining() > 0 && (load<u8>(this.at) & 3) == 3;
    return isBig ? this.bigCompact(this.u8()) : Amount.of(this.compact(u32.MAX_VALUE));
  }

  bytes(maxLength: u32 = u32.MAX_VALUE): Span {
    const length = u32(this.compact(maxLength));
    const start = this.take(length);
    return span(start, this.failed ? 0 : length);
  }

  /** A `Bytes` with its length prefix. */
  encodedBytes(): Span {
    const start = this.at;
    this.bytes();
    return span(start, u32(this.at - start));
  }

  private bigCompact(first: u32): Amount {
    const amount = new Amount();
    const length = (first >> 2) + 4;
    const start = this.take(length);
    this.require(length <= offsetof<Amount>());
    if (this.failed) return amount;
    copy(changetype<usize>(amount), start, length);
    this.require(load<u8>(start + length - 1) != 0 && !amount.isBelow(1 << 30));
    return amount;
  }
}
