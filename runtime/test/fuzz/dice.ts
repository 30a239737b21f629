export class Dice {
  constructor(private state: number) {}

  /** Mulberry32. */
  fraction(): number {
    this.state = (this.state + 0x6d2b79f5) | 0;
    let mixed = Math.imul(this.state ^ (this.state >>> 15), this.state | 1);
    mixed ^= mixed + Math.imul(mixed ^ (mixed >>> 7), mixed | 61);
    return ((mixed ^ (mixed >>> 14)) >>> 0) / 2 ** 32;
  }

  from(least: number, most: number): number {
    return least + Math.floor(this.fraction() * (most - least + 1));
  }

  oneOf<T>(choices: T[]): T {
    return choices[this.from(0, choices.length - 1)];
  }

  some<T>(choices: T[], count: number): T[] {
    const left = [...choices];
    const take = () => left.splice(this.from(0, left.length - 1), 1)[0];
    return Array.from({ length: Math.min(count, left.length) }, take);
  }
}
