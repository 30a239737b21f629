import { createHash } from "node:crypto";

/** The same seed and purpose always give the same draws. */
export class Dice {
  private draws = 0;

  constructor(
    private readonly seed: string,
    private readonly purpose: string,
  ) {}

  /** From 0 up to 1. */
  fraction(): number {
    const digest = createHash("sha256").update(`${this.seed} ${this.purpose} ${this.draws++}`);
    return digest.digest().readUInt32LE() / 2 ** 32;
  }

  chance(probability: number): boolean {
    return this.fraction() < probability;
  }

  below(bound: number): number {
    return Math.floor(this.fraction() * bound);
  }

  between(least: number, most: number): number {
    return least + this.fraction() * (most - least);
  }

  pick<T>(choices: readonly T[]): T {
    return choices[this.below(choices.length)];
  }

  shuffle<T>(items: readonly T[]): T[] {
    return items
      .map((item) => ({ item, place: this.fraction() }))
      .sort((a, b) => a.place - b.place)
      .map(({ item }) => item);
  }

  bytes(count: number): Buffer {
    const digest = createHash("shake256", { outputLength: count });
    return digest.update(`${this.seed} ${this.purpose} ${this.draws++}`).digest();
  }
}
