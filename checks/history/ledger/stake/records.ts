// The stored items of runtime/STAKE.md.

import { concat, Cursor, hex, type Hex, uint, unhex, vec } from "../../scale.js";
import { hashedKey, Key, keyOf, type State } from "../state.js";
import { Queue } from "./queue.js";

export const NO_KEY = hex(Buffer.alloc(32));
export const SERVING = 2n ** 64n - 1n;
/** The `incident` of a staker whose penalty can no longer grow. */
export const SETTLED = 2 ** 32 - 1;
export const LEAST_BOND = 10n ** 12n;
const STAKER_SIZE = 77;
const TERMS_SIZE = 12;
const ROLL_SLACK_PACES = 3;
const MOST_PACES_A_BLOCK = 16;

export interface Staker {
  id: Hex;
  stake: bigint;
  slashed: bigint;
  key: Hex;
  freeAt: bigint;
  incident: number;
  seated: boolean;
}

export interface VotingKey {
  id: Hex;
  owner: Hex;
  seen: number;
  since: number;
  freeAt: bigint;
}

export interface Incident {
  id: number;
  lastSlot: bigint;
  offenders: number;
  seats: number;
  staked: bigint;
  /** The greatest of those stakes, greatest first. */
  richest: bigint[];
}

export class Stake {
  readonly period: number;
  readonly lock: bigint;
  /** The lengths of an epoch and of its roll call, in blocks. */
  readonly epoch: number;
  readonly roll: number;
  /** The parent's slot, on the locks' clock. */
  readonly now: bigint;
  readonly isEpochEnd: boolean;
  readonly queue: Queue;

  constructor(readonly state: State) {
    const terms = state.read(Key.Stake, TERMS_SIZE);
    [this.period, this.lock] = [terms.number(4), terms.big(8)];
    this.now = state.read(Key.LastBlock, 8).big(8) - state.uint(Key.Paused);
    this.epoch = Number(state.uint(Key.EpochBlocks)) || this.period;
    this.roll = this.period + ROLL_SLACK_PACES * state.pace;
    this.isEpochEnd = this.period > 0 && state.number % this.epoch === 0;
    this.queue = new Queue(state);
  }

  staker(id: Hex): Staker {
    const cursor = this.state.read(hashedKey(Key.Stakers, id), STAKER_SIZE);
    return {
      id,
      stake: cursor.big(16),
      slashed: cursor.big(16),
      key: cursor.hash(),
      freeAt: cursor.big(8),
      incident: cursor.number(4),
      seated: cursor.number(1) === 1,
    };
  }

  saveStaker({ id, stake, slashed, key, freeAt, incident, seated }: Staker): void {
    const standing = concat(uint(8, freeAt), uint(4, incident), uint(1, Number(seated)));
    this.state.set(
      hashedKey(Key.Stakers, id),
      concat(uint(16, stake), uint(16, slashed), key, standing),
    );
  }

  removeStaker({ id }: Staker): void {
    this.state.set(hashedKey(Key.Stakers, id), undefined);
  }

  key(id: Hex): VotingKey | undefined {
    const record = this.state.trie.get(hashedKey(Key.Keys, id));
    if (!record) return undefined;
    const cursor = new Cursor(record);
    return {
      id,
      owner: cursor.hash(),
      seen: cursor.number(4),
      since: cursor.number(4),
      freeAt: cursor.big(8),
    };
  }

  saveKey({ id, owner, seen, since, freeAt }: VotingKey): void {
    this.state.set(
      hashedKey(Key.Keys, id),
      concat(owner, uint(4, seen), uint(4, since), uint(8, freeAt)),
    );
  }

  incident(id: number): Incident {
    const cursor = this.state.read(keyOf(Key.Incidents, uint(4, id)), 32);
    const list = this.state.read(keyOf(Key.Richest, uint(4, id)), 1);
    return {
      id,
      lastSlot: cursor.big(8),
      offenders: cursor.number(4),
      seats: cursor.number(4),
      staked: cursor.big(16),
      richest: list.vec(() => list.big(16)),
    };
  }

  saveIncident({ id, lastSlot, offenders, seats, staked, richest }: Incident): void {
    const record = concat(uint(8, lastSlot), uint(4, offenders), uint(4, seats), uint(16, staked));
    this.state.set(keyOf(Key.Incidents, uint(4, id)), record);
    this.state.set(keyOf(Key.Richest, uint(4, id)), vec(richest.map((one) => uint(16, one))));
    if (this.state.version < 5) this.state.set(Key.LastIncident, uint(4, id));
  }

  /** Gives this block's slot, on the locks' clock. */
  advanceClock(slot: number): bigint {
    const { state } = this;
    if (state.version >= 5 && this.period > 0) {
      const parent = state.trie.get(Key.LastBlock)?.readBigUInt64LE() ?? slot - 1;
      const counted = state.trie.get(Key.Stalled) ? 0 : MOST_PACES_A_BLOCK * state.pace;
      const skipped = BigInt(slot - Number(parent) - counted);
      if (skipped > 0n) state.set(Key.Paused, uint(8, state.uint(Key.Paused) + skipped));
    }
    return BigInt(slot) - state.uint(Key.Paused);
  }

  /** The older of the two that are open. */
  openIncident(time: bigint): number {
    const id = this.state.uint(Key.LastIncident) + 1n + time / (this.lock / 4n || 1n);
    return Math.min(Number(id), SETTLED - 2);
  }

  private incidentsOf({ incident }: Staker): number[] {
    const last = this.incident(Number(this.state.uint(Key.LastIncident)));
    if (incident <= last.id) return [incident];
    const overlaps = last.id !== 0 && incident < this.openIncident(last.lastSlot + this.lock / 2n);
    return [incident, incident + 1, ...(overlaps ? [last.id] : [])];
  }

  /** Counts an offender in each open incident that lacks it, and gives its record after that. */
  count(staker: Staker, time: bigint): Staker {
    const counted = { ...staker, incident: this.openIncident(time) };
    for (const id of this.incidentsOf(counted)) {
      if (!this.incidentsOf(staker).includes(id))
        this.join(id, staker.stake + staker.slashed, time);
    }
    return counted;
  }

  join(id: number, amount: bigint, time: bigint): void {
    const incident = this.incident(id);
    const isInherited = this.state.version >= 5 && id <= this.state.uint(Key.LastIncident);
    const seats = incident.seats || Math.max(1, this.list(Key.Validators).length);
    this.saveIncident({
      id,
      seats,
      lastSlot: isInherited ? incident.lastSlot : time,
      offenders: incident.offenders + 1,
      staked: incident.staked + amount,
      richest: [...incident.richest, amount]
        .sort((a, b) => Number(b - a))
        .slice(0, Math.floor(seats / 3) + 1),
    });
  }

  list(item: Hex): Hex[] {
    const cursor = this.state.read(item, 1);
    return cursor.vec(() => cursor.hash());
  }

  saveList(item: Hex, keys: Hex[]): void {
    this.state.set(item, vec(keys.map(unhex)));
  }

  mayStand({ incident, stake }: Staker): boolean {
    return incident === 0 && stake >= this.state.uint(Key.MinStake, LEAST_BOND);
  }

  isCandidate(key: VotingKey): boolean {
    const owner = this.staker(key.owner);
    return owner.key === key.id && this.mayStand(owner);
  }

  /** Starts the locks of these keys, and of their owners that have none of the seats that stay. */
  release(keys: Hex[], staying: Hex[], freeAt: bigint): void {
    const stayingOwners = new Set(staying.map((id) => this.key(id)!.owner));
    for (const key of keys.map((id) => this.key(id)!)) {
      this.saveKey({ ...key, freeAt });
      if (stayingOwners.has(key.owner)) continue;
      this.saveStaker({ ...this.staker(key.owner), freeAt, seated: false });
    }
  }

  /** Burns what an offender has not yet paid of its penalty, and gives its record after that. */
  settle(staker: Staker): Staker {
    const penalty = this.incidentsOf(staker)
      .map((id) => penaltyOf(staker.stake + staker.slashed, this.incident(id)))
      .reduce((a, b) => (a > b ? a : b));
    const due = penalty - staker.slashed;
    if (due <= 0n) return staker;
    const account = this.state.account(staker.id)!;
    this.state.save({ ...account, reserved: account.reserved - due });
    this.state.events.emit("Slashed", staker.id, uint(16, due));
    return { ...staker, stake: staker.stake - due, slashed: penalty };
  }
}

function penaltyOf(own: bigint, { offenders, seats, staked, richest }: Incident): bigint {
  const byHeads = (heads: number) =>
    (own * BigInt(Math.min(3 * heads - 2, seats)) ** 2n) / BigInt(seats) ** 2n;
  const beyond = (heads: number) => richest.slice(0, heads).reduce((a, b) => a - b, staked);
  return richest
    .map((_, index) => byHeads(index + 1) + beyond(index + 1))
    .reduce((a, b) => (a < b ? a : b), byHeads(offenders));
}
