// The queue for seats of runtime/STAKE.md: the candidates that have answered this roll call.

import { concat, type Hex, uint, vec } from "../../scale.js";
import { Key, type State } from "../state.js";

const PLACES = 32;

/** An account, with the stake that it had when it joined. */
interface Place {
  id: Hex;
  stake: bigint;
}

export class Queue {
  constructor(private readonly state: State) {}

  hasRoomFor(stake: bigint): boolean {
    const places = this.read();
    return places.length < PLACES || stake > places.at(-1)!.stake;
  }

  join({ id, stake }: Place): void {
    const others = this.read().filter((place) => place.id !== id);
    const ahead = others.filter((place) => place.stake >= stake);
    this.save([...ahead, { id, stake }, ...others.slice(ahead.length)].slice(0, PLACES));
  }

  /** Says whether it may: nobody leaves a full queue. */
  withdraw(id: Hex): boolean {
    const places = this.read();
    const others = places.filter((place) => place.id !== id);
    if (others.length < places.length && places.length === PLACES) return false;
    this.save(others);
    return true;
  }

  /** Empties it, and gives the accounts in their order. */
  take(): Hex[] {
    const accounts = this.read().map(({ id }) => id);
    this.save([]);
    return accounts;
  }

  private read(): Place[] {
    const cursor = this.state.read(Key.Queue, 1);
    return cursor.vec(() => ({ stake: cursor.big(16), id: cursor.hash() }));
  }

  private save(places: Place[]): void {
    const encoded = places.map(({ id, stake }) => concat(uint(16, stake), id));
    this.state.set(Key.Queue, places.length > 0 ? vec(encoded) : undefined);
  }
}
