// An epoch's election, step by step as runtime/STAKE.md gives it.

import { type Hex, uint } from "../../scale.js";
import { Key } from "../state.js";
import { NO_KEY, SERVING, type Stake, type Staker, type VotingKey } from "./records.js";

const MAX_SEATS = 1000;
const QUEUE_EXAMINED = 128;

/** Gives the set to announce, if any. */
export function elect(stake: Stake, slot: number): Hex[] | undefined {
  return new Election(stake).run(slot);
}

function faultsAllowed(list: Hex[]): number {
  return Math.floor((list.length - 1) / 3);
}

class Election {
  private readonly sitting: Hex[];
  private readonly elected: Hex[];
  private readonly leaving: Hex[];
  private changes = 0;

  constructor(private readonly stake: Stake) {
    this.sitting = stake.list(Key.Validators);
    this.elected = stake.list(stake.state.trie.get(Key.Elected) ? Key.Elected : Key.Validators);
    this.leaving = stake.list(Key.Leaving);
  }

  run(slot: number): Hex[] | undefined {
    const { stake, sitting, elected } = this;
    const { state } = stake;
    const [wasStalled, isStalled] = [state.trie.get(Key.Stalled), !this.hasQuorum(sitting)];
    if (wasStalled || isStalled) {
      state.set(Key.Stalled, isStalled ? Buffer.alloc(0) : undefined);
      return undefined;
    }

    this.vacateAll((key) => this.ownerOf(key).incident !== 0);
    const next = this.hasQuorum(elected) ? [...elected] : undefined;
    if (next) this.startLocks(BigInt(slot) + stake.lock);
    const evicted = this.vacateAll((key) => this.age(key) > 3 * stake.period + 2);
    if (evicted > 0) state.events.emit("Evicted", uint(4, evicted));
    if (next) {
      const doubtful = elected.filter((key) => !this.isPresent(key) || !this.isProven(key)).length;
      this.changes = Math.min(
        Math.max(1, faultsAllowed(elected)) - doubtful,
        Math.ceil(elected.length / 8),
      );
      this.followOwners();
      this.seatFromQueue();
    }

    stake.saveList(Key.Elected, elected);
    stake.saveList(Key.Leaving, this.leaving);
    if (!next || String(next) === String(sitting)) return undefined;
    stake.saveList(Key.Validators, next);
    state.events.emit("NewValidators", uint(4, next.length));
    return next;
  }

  private startLocks(freeAt: bigint): void {
    for (const key of this.leaving.splice(0)) {
      this.stake.saveKey({ ...this.record(key), freeAt });
      const owner = this.ownerOf(key);
      if (!owner.seated) this.stake.saveStaker({ ...owner, freeAt });
    }
  }

  /** Step 4.1: owners that have stepped down, or rotated their keys. */
  private followOwners(): void {
    const { elected } = this;
    for (let index = elected.length - 1; index >= 0 && this.changes > 0; index--) {
      const { key } = this.ownerOf(elected[index]);
      if (key === NO_KEY) {
        if (this.vacate(index)) this.changes--;
      } else if (key !== elected[index] && this.isRunning(key)) {
        this.leaving.push(elected[index]);
        this.seat(key, index);
      }
    }
  }

  /** Step 4.2. */
  private seatFromQueue(): void {
    const { stake, elected } = this;
    const seats = Math.min(Number(stake.state.uint(Key.ValidatorCount)), MAX_SEATS);
    for (const id of stake.queue(QUEUE_EXAMINED)) {
      if (this.changes <= 0) return;
      const staker = stake.staker(id);
      if (this.isRunning(staker.key)) {
        const index = elected.length < seats ? elected.length : this.outbid(staker);
        if (index === undefined) return;
        this.seat(staker.key, index);
      }
      stake.leaveQueue(staker);
    }
  }

  /** Dismisses the key with the least stake, if this staker has more, and gives its place. */
  private outbid({ stake }: Staker): number | undefined {
    const stakes = this.elected.map((key) => this.ownerOf(key).stake);
    const least = stakes.reduce((a, b) => (a < b ? a : b));
    if (stake <= least) return undefined;
    const index = stakes.lastIndexOf(least);
    this.dismiss(this.elected[index]);
    return index;
  }

  private seat(key: Hex, index: number): void {
    const { stake } = this;
    stake.saveKey({ ...this.record(key), since: stake.state.number, freeAt: SERVING });
    stake.saveStaker({ ...this.ownerOf(key), freeAt: SERVING, seated: true });
    this.elected[index] = key;
    this.changes--;
  }

  private dismiss(key: Hex): void {
    this.leaving.push(key);
    this.stake.saveStaker({ ...this.ownerOf(key), seated: false });
  }

  private vacate(index: number): boolean {
    const { elected } = this;
    if (elected.length === 1) return false;
    this.dismiss(elected[index]);
    elected[index] = elected.at(-1)!;
    elected.pop();
    return true;
  }

  private vacateAll(mustGo: (key: Hex) => boolean): number {
    const before = this.elected.length;
    for (let index = before - 1; index >= 0; index--) {
      if (mustGo(this.elected[index])) this.vacate(index);
    }
    return before - this.elected.length;
  }

  private hasQuorum(list: Hex[]): boolean {
    const unheard = list.filter((key) => {
      const { seen, since } = this.record(key);
      return !this.isPresent(key) || (since !== 0 && since >= seen);
    });
    return list.length > 0 && unheard.length <= faultsAllowed(list);
  }

  private isPresent(key: Hex): boolean {
    const { period } = this.stake;
    return this.age(key) <= period + Math.floor(period / 2) + 2;
  }

  private isRunning(key: Hex): boolean {
    return this.isPresent(key) && this.record(key).seen !== 0;
  }

  private isProven(key: Hex): boolean {
    const { seen, since } = this.record(key);
    return since === 0 || seen >= since + this.stake.period;
  }

  private age(key: Hex): number {
    return this.stake.state.number - this.record(key).seen;
  }

  private record(key: Hex): VotingKey {
    const record = this.stake.key(key);
    if (!record) throw new Error(`the genesis gives the validator ${key} no Staking.Keys record`);
    return record;
  }

  private ownerOf(key: Hex): Staker {
    return this.stake.staker(this.record(key).owner);
  }
}
