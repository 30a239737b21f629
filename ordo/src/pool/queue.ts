/** What the door knows of a queue: its places, and how long its oldest has been in it (R5.1). */

/** No refusal has helped one that is older. */
const OLDEST_BLOCKS = 64;

/** `since` is the head's number when it joined. */
export type Queued = { readonly places: number; since: number };

export class Queue {
  places = 0;
  /** How many joined at each number. */
  private readonly joined = new Map<number, number>();

  get isEmpty(): boolean {
    return this.joined.size === 0;
  }

  /** With 1 for one that joins, and -1 for one that leaves. */
  count({ places, since }: Queued, change: 1 | -1): void {
    this.places += change * places;
    const count = (this.joined.get(since) ?? 0) + change;
    if (count > 0) this.joined.set(since, count);
    else this.joined.delete(since);
  }

  ageInBlocks(headNumber: number): number {
    let age = OLDEST_BLOCKS;
    while (age > 0 && !this.joined.has(headNumber - age)) age--;
    return age;
  }
}
