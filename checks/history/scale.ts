// SCALE (spec E1). Hashes and keys are hex, as in the record; everything else is bytes.

export type Hex = `0x${string}`;

class Malformed extends Error {}

const U64_END = 2n ** 64n;
/** A `u128` passes through these, since a buffer's own methods make a `bigint` for each step. */
const wide = new Uint8Array(16);
const halves = new DataView(wide.buffer);

export function hex(bytes: Buffer): Hex {
  return `0x${bytes.toString("hex")}`;
}

export function unhex(text: Hex): Buffer {
  return Buffer.from(text.slice(2), "hex");
}

export function uint(size: number, value: number | bigint): Buffer {
  if (typeof value === "number" && size <= 4 && value < 2 ** (8 * size)) {
    const bytes = Buffer.allocUnsafe(size);
    bytes.writeUIntLE(value, 0, size);
    return bytes;
  }
  if (size === 16 && value >= 0 && value < U64_END) {
    halves.setBigUint64(0, BigInt(value), true);
    halves.setBigUint64(8, 0n, true);
    return Buffer.from(wide);
  }
  return Buffer.from(value.toString(16).padStart(2 * size, "0"), "hex").reverse();
}

export function toUint(bytes: Buffer): bigint {
  if (bytes.length === 8) return bytes.readBigUInt64LE();
  if (bytes.length === 16) return u128At(bytes, 0);
  if (bytes.length > 0 && bytes.length <= 6) return BigInt(bytes.readUIntLE(0, bytes.length));
  return BigInt(`0x0${Buffer.from(bytes).reverse().toString("hex")}`);
}

export function u128At(bytes: Buffer, at: number): bigint {
  for (let i = 0; i < 16; i++) wide[i] = bytes[at + i];
  const [low, high] = [halves.getBigUint64(0, true), halves.getBigUint64(8, true)];
  return high === 0n ? low : low + (high << 64n);
}

/** A `Compact` below 2^30. */
export function compact(value: number): Buffer {
  if (value < 2 ** 6) return uint(1, 4 * value);
  return value < 2 ** 14 ? uint(2, 4 * value + 1) : uint(4, 4 * value + 2);
}

/** Spec E1's `Bytes`. */
export function prefixed(bytes: Buffer): Buffer {
  return Buffer.concat([compact(bytes.length), bytes]);
}

export function concat(...parts: (Buffer | Hex)[]): Buffer {
  let size = 0;
  for (const part of parts) size += typeof part === "string" ? (part.length >> 1) - 1 : part.length;
  const whole = Buffer.allocUnsafe(size);
  let at = 0;
  for (const part of parts) at = put(whole, at, part);
  return at === size ? whole : whole.subarray(0, at);
}

/** Writes the part there, and gives where it ends. */
export function put(whole: Buffer, at: number, part: Buffer | Hex): number {
  if (typeof part === "string") return at + whole.write(part.slice(2), at, "hex");
  whole.set(part, at);
  return at + part.length;
}

export function vec(items: Buffer[]): Buffer {
  return Buffer.concat([compact(items.length), ...items]);
}

/** Throws `Malformed` at anything but the canonical encoding (spec E2). */
export class Cursor {
  at = 0;

  constructor(readonly source: Buffer) {}

  /** Reads exactly these bytes, or gives undefined. */
  static decode<T>(source: Buffer, read: (cursor: Cursor) => T): T | undefined {
    try {
      const cursor = new Cursor(source);
      const value = read(cursor);
      return cursor.isAtEnd() ? value : undefined;
    } catch (error) {
      if (error instanceof Malformed) return undefined;
      throw error;
    }
  }

  require(condition: boolean): void {
    if (!condition) throw new Malformed(`malformed at byte ${this.at}`);
  }

  isAtEnd(): boolean {
    return this.at === this.source.length;
  }

  take(size: number): Buffer {
    return this.since(this.pass(size));
  }

  /** Moves on by so many bytes, and gives where they start. */
  pass(size: number): number {
    this.require(this.at + size <= this.source.length);
    this.at += size;
    return this.at - size;
  }

  since(start: number): Buffer {
    return this.source.subarray(start, this.at);
  }

  /** Consumes these bytes if they are next. */
  skip(expected: Buffer): boolean {
    const found = this.source.subarray(this.at, this.at + expected.length).equals(expected);
    if (found) this.at += expected.length;
    return found;
  }

  hash(): Hex {
    return `0x${this.source.toString("hex", this.pass(32), this.at)}`;
  }

  /** An integer of this many bytes, for those that the spec keeps below 2^53. */
  number(size: number): number {
    return size <= 6
      ? this.source.readUIntLE(this.pass(size), size)
      : Number(toUint(this.take(size)));
  }

  big(size: number): bigint {
    return size === 16 ? u128At(this.source, this.pass(size)) : toUint(this.take(size));
  }

  compact(below: bigint): bigint {
    const first = this.number(1);
    const mode = first & 3;
    let value = BigInt(first >> 2);
    if (mode === 3) {
      const bytes = this.take((first >> 2) + 4);
      value = toUint(bytes);
      this.require(bytes.at(-1) !== 0 && value >= 2n ** 30n);
    } else if (mode > 0) {
      value += BigInt(this.number(2 * mode - 1) * 64);
      this.require(value >= (mode === 1 ? 2n ** 6n : 2n ** 14n));
    }
    this.require(value < below);
    return value;
  }

  count(most = 2 ** 32 - 1): number {
    const first = this.source[this.at];
    if ((first & 3) === 0 && first >> 2 <= most) return this.number(1) >> 2;
    return Number(this.compact(BigInt(most + 1)));
  }

  bytes(most?: number): Buffer {
    return this.take(this.count(most));
  }

  vec<T>(read: () => T, most?: number): T[] {
    const items: T[] = [];
    for (let left = this.count(most); left > 0; left--) items.push(read());
    return items;
  }
}
