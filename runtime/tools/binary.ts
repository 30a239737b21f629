// WebAssembly's binary format, as far as the tools rewrite it.

export function unsigned(value: number): number[] {
  return value < 0x80 ? [value] : [(value & 0x7f) | 0x80, ...unsigned(value >>> 7)];
}

export function sized(bytes: number[]): number[] {
  return unsigned(bytes.length).concat(bytes);
}

/** Reads one part of a module. */
export class Binary {
  private at = 0;

  constructor(private readonly bytes: Buffer) {}

  get isDone(): boolean {
    return this.at === this.bytes.length;
  }

  take(length: number): Buffer {
    if (length > this.bytes.length - this.at) throw new Error("the module is cut short");
    return this.bytes.subarray(this.at, (this.at += length));
  }

  rest(): number[] {
    return [...this.take(this.bytes.length - this.at)];
  }

  byte(): number {
    return this.take(1)[0];
  }

  /** The bytes of a LEB128 number, signed or not. */
  number(): number[] {
    const first = this.byte();
    return first < 0x80 ? [first] : [first, ...this.number()];
  }

  unsigned(): number {
    return this.number().reduceRight((high, low) => high * 0x80 + (low & 0x7f), 0);
  }

  /** A size, and then so many bytes. */
  part(): Binary {
    return new Binary(this.take(this.unsigned()));
  }

  /** Reads a count and its items, and gives the count and what `item` makes of each. */
  vector(item: (index: number) => number[]): number[] {
    const count = this.unsigned();
    return unsigned(count).concat(Array.from({ length: count }, (_, index) => item(index)).flat());
  }
}
