/**
 * SCALE (E1, E2). A codec is a pair of functions, and larger codecs are put together from smaller
 * ones, so that a type's declaration reads like its line in the spec.
 */

/** Lower-case `0x` hex. Such strings work as map keys, and `<` orders them as E3 does. */
export type Hex = string;

export const EMPTY = Buffer.alloc(0);

export function toHex(bytes: Buffer): Hex {
  return "0x" + bytes.toString("hex");
}

export function fromHex(text: unknown): Buffer {
  if (typeof text === "string" && text.startsWith("0x")) {
    const bytes = Buffer.from(text.slice(2), "hex");
    // Node stops at the first bad digit, and looks only at the low byte of a wide character.
    if (bytes.length * 2 + 2 === Buffer.byteLength(text)) return bytes;
  }
  throw new Error("expected 0x hex");
}

/** For JSON from outside. */
export function natural(value: unknown, below = 2 ** 53): number {
  if (typeof value === "number" && Number.isInteger(value) && value >= 0 && value < below)
    return value;
  throw new Error(`expected a whole number below ${below}, and got ${value}`);
}

export function byteLength(parts: { length: number }[]): number {
  return parts.reduce((sum, { length }) => sum + length, 0);
}

/** For small parts it is twice as fast as `Buffer.concat`, which checks each. */
export function joined(parts: Buffer[]): Buffer {
  let length = 0;
  for (const part of parts) length += part.length;
  const whole = Buffer.allocUnsafe(length);
  for (let index = 0, at = 0; at < length; at += parts[index++].length) whole.set(parts[index], at);
  return whole;
}

export class DecodeError extends Error {}

export function ensure(condition: boolean, problem: string): asserts condition {
  if (!condition) throw new DecodeError(problem);
}

export class Reader {
  constructor(
    readonly source: Buffer,
    public offset = 0,
    /** How many more items all lists together may have. An item of one byte takes 100 to hold. */
    public itemsLeft = Infinity,
  ) {}

  get remaining(): number {
    return this.source.length - this.offset;
  }

  /** Moves past `length` bytes, and returns where they start. */
  skip(length: number): number {
    ensure(length <= this.remaining, "the input ends too soon");
    this.offset += length;
    return this.offset - length;
  }

  /** The result is a view: keeping it keeps the whole source. */
  take(length: number): Buffer {
    return this.source.subarray(this.skip(length), this.offset);
  }

  byte(): number {
    return this.source[this.skip(1)];
  }

  compact(): number {
    const start = this.offset;
    const value = this.looseCompact();
    ensure(compactLength(value) === this.offset - start, "a Compact is padded");
    return value;
  }

  /** One that need not take its shortest form (D3.1). */
  looseCompact(): number {
    const first = this.byte();
    const mode = first & 3;
    if (mode === 0) return first >> 2;
    if (mode < 3) return this.source.readUIntLE(this.skip(2 * mode - 1) - 1, 2 * mode) >>> 2;
    const value = this.source.readUInt32LE(this.skip(4));
    ensure(!this.take(first >> 2).some(Boolean), "a Compact is 2^32 or more");
    return value;
  }
}

export function compactLength(value: number): number {
  return value < 2 ** 6 ? 1 : value < 2 ** 14 ? 2 : value < 2 ** 30 ? 4 : 5;
}

/** For a value below 2^30. Returns where it ends. */
export function writeCompact(target: Uint8Array, at: number, value: number): number {
  const length = compactLength(value);
  const whole = (value << 2) | (length >> 1);
  for (let shift = 0; shift < 8 * length; shift += 8) target[at++] = whole >> shift;
  return at;
}

export interface Codec<T> {
  read(reader: Reader): T;
  write(value: T): Buffer;
}

/** The type that a codec decodes to. */
export type Decoded<C> = C extends Codec<infer T> ? T : never;

export function encode<T>(codec: Codec<T>, value: T): Buffer {
  return codec.write(value);
}

export function decode<T>(codec: Codec<T>, source: Buffer, maxItems = Infinity): T {
  const reader = new Reader(source, 0, maxItems);
  const value = codec.read(reader);
  ensure(reader.remaining === 0, "bytes are left over");
  return value;
}

export function tryDecode<T>(codec: Codec<T>, source: Buffer): T | undefined {
  try {
    return decode(codec, source);
  } catch (error) {
    if (error instanceof DecodeError) return undefined;
    throw error;
  }
}

function uint(size: number): Codec<number> {
  return {
    read: (reader) => reader.source.readUIntLE(reader.skip(size), size),
    write(value) {
      const bytes = Buffer.allocUnsafe(size);
      bytes.writeUIntLE(value, 0, size);
      return bytes;
    },
  };
}

export const u8 = uint(1);
export const u16 = uint(2);
export const u32 = uint(4);

/** Exact below 2^53. Greater values are rounded, but still compare above every smaller one. */
export const u64: Codec<number> = {
  read: (reader) => u32.read(reader) + u32.read(reader) * 2 ** 32,
  write(value) {
    const bytes = Buffer.allocUnsafe(8);
    bytes.writeUInt32LE(value % 2 ** 32);
    bytes.writeUInt32LE(Math.floor(value / 2 ** 32), 4);
    return bytes;
  },
};

export const compact: Codec<number> = {
  read: (reader) => reader.compact(),
  write(value) {
    const length = compactLength(value);
    if (length === 5) return Buffer.of(3, ...u32.write(value));
    const bytes = Buffer.allocUnsafe(length);
    writeCompact(bytes, 0, value);
    return bytes;
  },
};

/** The same bytes under another type. */
export function mapped<A, B>(codec: Codec<A>, from: (a: A) => B, to: (b: B) => A): Codec<B> {
  return {
    read: (reader) => from(codec.read(reader)),
    write: (value) => codec.write(to(value)),
  };
}

/** For what is sent or saved many times, and never changed. */
export function writtenOnce<T extends object>(codec: Codec<T>): Codec<T> {
  const written = new WeakMap<T, Buffer>();
  function write(value: T): Buffer {
    if (!written.has(value)) written.set(value, codec.write(value));
    return written.get(value)!;
  }
  return { read: codec.read, write };
}

export function checked<T>(codec: Codec<T>, ok: (value: T) => boolean, problem: string): Codec<T> {
  function read(reader: Reader): T {
    const value = codec.read(reader);
    ensure(ok(value), problem);
    return value;
  }
  return { read, write: codec.write };
}

export function ascending<T>(codec: Codec<T[]>): Codec<T[]> {
  const ascends = (list: T[]) => list.every((item, i) => i === 0 || list[i - 1] < item);
  return checked(codec, ascends, "a list does not strictly ascend");
}

export function nonEmpty<T>(codec: Codec<T[]>): Codec<T[]> {
  return checked(codec, (list) => list.length > 0, "a list is empty");
}

/** Both ends are included. */
export function ranged(codec: Codec<number>, least: number, most: number): Codec<number> {
  return checked(codec, (value) => value >= least && value <= most, "a number is out of range");
}

export const bool = mapped(ranged(u8, 0, 1), Boolean, Number);

export function fixed(length: number): Codec<Buffer> {
  return { read: (reader) => reader.take(length), write: (value) => value };
}

export function fixedHex(length: number): Codec<Hex> {
  return {
    read: (reader) => "0x" + reader.source.toString("hex", reader.skip(length), reader.offset),
    write: fromHex,
  };
}

export function bytes(most = Infinity): Codec<Buffer> {
  const length = ranged(compact, 0, most);
  return {
    read: (reader) => reader.take(length.read(reader)),
    write: (value) => joined([compact.write(value.length), value]),
  };
}

export const text = mapped(bytes(), String, (value) => Buffer.from(value));

/** `Bytes(T)` */
export function wrapped<T>(codec: Codec<T>): Codec<T> {
  const outer = bytes();
  return {
    read(reader) {
      const inner = new Reader(outer.read(reader), 0, reader.itemsLeft);
      const value = codec.read(inner);
      ensure(inner.remaining === 0, "bytes are left over");
      reader.itemsLeft = inner.itemsLeft;
      return value;
    },
    write: (value) => outer.write(codec.write(value)),
  };
}

/** Constant bytes, given one a character, and then T. */
export function prefixed<T>(prefix: string, codec: Codec<T>) {
  const expected = Buffer.from(prefix, "latin1");
  return {
    read(reader: Reader): T {
      const start = reader.skip(expected.length);
      for (let at = 0; at < expected.length; at++) {
        ensure(reader.source[start + at] === expected[at], "a tag is not the expected one");
      }
      return codec.read(reader);
    },
    readIfNext(reader: Reader): T | undefined {
      const next = reader.source.subarray(reader.offset, reader.offset + expected.length);
      return next.equals(expected) ? this.read(reader) : undefined;
    },
    write: (value: T) => joined([expected, codec.write(value)]),
  };
}

export function option<T>(codec: Codec<T>): Codec<T | null> {
  return {
    read: (reader) => (bool.read(reader) ? codec.read(reader) : null),
    write: (value) => (value === null ? u8.write(0) : joined([u8.write(1), codec.write(value)])),
  };
}

export function vec<T>(codec: Codec<T>, most = Infinity): Codec<T[]> {
  return {
    read(reader) {
      const count = reader.compact();
      ensure(count <= most && count <= reader.remaining, "a list is too long");
      reader.itemsLeft -= count;
      ensure(reader.itemsLeft >= 0, "too many items");
      const items: T[] = [];
      while (items.length < count) items.push(codec.read(reader));
      return items;
    },
    write: (items) => joined([compact.write(items.length), ...items.map(codec.write)]),
  };
}

/** Fields are encoded in the order in which they are written here. */
export function struct<T extends object>(fields: { [K in keyof T]: Codec<T[K]> }): Codec<T> {
  const names = Object.keys(fields) as (keyof T)[];
  return {
    read(reader) {
      const value = {} as T;
      for (const name of names) value[name] = fields[name].read(reader);
      return value;
    },
    write: (value) => joined(names.map((name) => fields[name].write(value[name]))),
  };
}

export type Tagged<F, T extends keyof F = keyof F> = { [K in T]: { type: K } & Decoded<F[K]> }[T];

/** A byte for the type's place in `types`, and then its fields. */
export function tagged<F extends Record<string, Codec<any>>>(
  fields: F,
  types = Object.keys(fields),
): Codec<Tagged<F>> {
  return {
    read(reader) {
      const tag = reader.byte();
      ensure(tag in types, `unknown tag ${tag}`);
      return { type: types[tag], ...fields[types[tag]].read(reader) };
    },
    write(value) {
      const type = value.type as string;
      return joined([u8.write(types.indexOf(type)), fields[type].write(value)]);
    },
  };
}

/** The types for `tagged`. Each has the next tag, unless it is given a later one. */
export function byTag<T extends string>(
  fields: Record<T, unknown>,
  jumps: Partial<Record<NoInfer<T>, number>>,
): T[] {
  const types: T[] = [];
  for (const type of Object.keys(fields) as T[]) types[jumps[type] ?? types.length] = type;
  return types;
}
