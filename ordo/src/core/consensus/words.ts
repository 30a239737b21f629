/** The held words, in which coming authors say whether they are able, and the speakers (B8.1). */

import type { Key } from "../codec/block.js";
import type { Word } from "../codec/votes.js";

export class Words {
  private held: Word[] = [];
  /** The keys whose silence means something. */
  private readonly speakers = new Set<Key>();

  /** No held word makes it needless. */
  isNews({ key, slot, isAble }: Word): boolean {
    return !this.of(slot).some((it) => it.key === key && (it.isAble || !isAble));
  }

  hold(word: Word): void {
    this.held.push(word);
    this.speakers.add(word.key);
  }

  keepSlots(first: number, last: number): void {
    this.held = this.held.filter(({ slot }) => slot >= first && slot <= last);
  }

  /** A key that authors without a word may have stopped saying any. */
  noteBlock(author: Key, slot: number): void {
    if (!this.of(slot).some(({ key }) => key === author)) this.speakers.delete(author);
  }

  keepSpeakers(isMember: (key: Key) => boolean): void {
    for (const key of this.speakers) if (!isMember(key)) this.speakers.delete(key);
  }

  hasAbleOther(slot: number, isOwn: (key: Key) => boolean): boolean {
    return this.of(slot).some(({ key, isAble }) => isAble && !isOwn(key));
  }

  /** B8's `expected`, as things stand now. */
  expectedIn(slot: number, isHeard: (key: Key) => boolean, isOwn: (key: Key) => boolean) {
    const words = this.of(slot);
    if (words.every(({ key }) => isOwn(key))) return isHeard;
    const speakers = new Set(this.speakers);
    const able = words.filter(({ isAble }) => isAble).map(({ key }) => key);
    return (key: Key) => able.includes(key) || (isHeard(key) && !speakers.has(key));
  }

  private of(slot: number): Word[] {
    return this.held.filter((word) => word.slot === slot);
  }
}
