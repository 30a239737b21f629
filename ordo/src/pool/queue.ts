/** What the door knows of a queue: its places, and how long they have been in it (R5.1). */

/** No refusal has helped one that is older. */
export const OLDEST_BLOCKS = 64;

/** `since` is the head's number when it joined. */
export type Queued = { readonly places: number; since: number };

export class Queue {
  places = 0;
  /** The places that joined at each number. */
  private readonly joined = new Map<number, number>();

  get isEmpty(): boolean {
    return this.joined.size === 0;
  }

  /** With 1 for one that joins, and -1 for one that leaves. */
  count({ places, since }: Queued, change: 1 | -1): void {
    this.places += change * places;
    const left = (this.joined.get(since) ?? 0) + change * places;
    if (left > 0) this.joined.set(since, left);
    else this.joined.delete(since);
  }

  ageInBlocks(headNumber: number): number {
    let age = OLDEST_BLOCKS;
    while (age > 0 && !this.joined.has(headNumber - age)) age--;
    return age;
  }

  /** Those that joined more than so many blocks before that one. */
  placesOlderThan(blocks: number, number: number): number {
    let places = 0;
    for (let age = OLDEST_BLOCKS; age > blocks; age--) places += this.joined.get(number - age) ?? 0;
    return places;
  }
}
