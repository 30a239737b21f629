import { Amount } from "./amount";
import { ACCOUNT_ID_SIZE, AccountId, addressOf, copy, lengthOf, span } from "./bytes";
import { malloc, Span } from "./host";

/** Encodes SCALE into a buffer of fixed capacity. Overrunning it is a bug, and traps. */
@unmanaged
export class Writer {
  start: usize;
  at: usize;
  end: usize;

  constructor(capacity: u32) {
    this.start = malloc(capacity);
    this.at = this.start;
    this.end = this.start + capacity;
  }

  written(): Span {
    return span(this.start, u32(this.at - this.start));
  }

  u8(value: u32): Writer {
    store<u8>(this.reserve(1), value);
    return this;
  }

  /** A pallet's index and one of its own, as one constant that reads in byte order. */
  indices(pair: u32): Writer {
    store<u16>(this.reserve(2), ((pair & 0xff) << 8) | (pair >> 8));
    return this;
  }

  u32(value: u32): Writer {
    store<u32>(this.reserve(4), value);
    return this;
  }

  u64(value: u64): Writer {
    store<u64>(this.reserve(8), value);
    return this;
  }

  u128(low: u64, high: u64): Writer {
    const at = this.reserve(16);
    store<u64>(at, low);
    store<u64>(at, high, 8);
    return this;
  }

  /** Half of a storage prefix, as it reads. Inlined, so that the compiler turns the bytes around. */
  @inline
  name(first: u64, second: u64): Writer {
    return this.u128(bswap<u64>(first), bswap<u64>(second));
  }

  amount(value: Amount): Writer {
    return this.u128(value.low, value.high);
  }

  /** A `Compact` below 2^30. */
  compact(value: u32): Writer {
    if (value < 1 << 6) return this.u8(value << 2);
    if (value < 1 << 14) return this.u8((value << 2) | 1).u8(value >> 6);
    return this.u32((value << 2) | 2);
  }

  /** A `Compact` of any size. */
  wideCompact(value: u64): Writer {
    if (value < 1 << 30) return this.compact(u32(value));
    this.u8(((4 - u32(clz(value)) / 8) << 2) | 3);
    for (let rest = value; rest > 0; rest >>= 8) {
      this.u8(u32(rest));
    }
    return this;
  }

  accountId(id: AccountId): Writer {
    const at = this.reserve(ACCOUNT_ID_SIZE);
    store<u64>(at, load<u64>(id));
    store<u64>(at, load<u64>(id, 8), 8);
    store<u64>(at, load<u64>(id, 16), 16);
    store<u64>(at, load<u64>(id, 24), 24);
    return this;
  }

  raw(bytes: Span): Writer {
    copy(this.reserve(lengthOf(bytes)), addressOf(bytes), lengthOf(bytes));
    return this;
  }

  ascii(text: string): Writer {
    for (let i = 0; i < text.length; i++) {
      this.u8(text.charCodeAt(i));
    }
    return this;
  }

  reserve(length: u32): usize {
    const start = this.at;
    if (length > this.end - start) unreachable();
    this.at += length;
    return start;
  }
}
