// What an epoch's last block does, step by step as runtime/STAKE.md gives it.

import { type Hex, uint } from "../../scale.js";
import { Key } from "../state.js";
import { NO_KEY, SERVING, type Stake, type Staker, type VotingKey } from "./records.js";

const MAX_SEATS = 1000;
const SILENCE_EPOCHS = 4;
const MOST_CHANGES = 32;

/** Hands over, and then elects the next set. Gives the set to announce, if any. */
export function endEpoch(stake: Stake, time: bigint): Hex[] | undefined {
  const { state } = stake;
  const queue = stake.queue.take();
  const roll = new RollCall(stake);
  const sitting = stake.list(Key.Validators);
  const elected = state.trie.get(Key.Elected) ? stake.list(Key.Elected) : [...sitting];
  countSeatedOffenders(roll, [...sitting, ...elected], time);
  for (const key of sitting) {
    const hasReturned = roll.isPresent(key) && stake.isCandidate(roll.record(key));
    if (hasReturned && !elected.includes(key) && elected.length < capacity(stake))
      elected.push(key);
  }

  const winner = [elected, sitting].find((list) => roll.hasQuorum(list));
  if (!winner) {
    state.set(Key.Stalled, Buffer.alloc(0));
    return undefined;
  }
  const leaving = [...sitting, ...elected].filter((key) => !winner.includes(key));
  stake.release(leaving, winner, time + stake.lock);
  const isNew = String(winner) !== String(sitting);
  if (isNew) {
    stake.saveList(Key.Validators, winner);
    state.events.emit("NewValidators", uint(4, winner.length));
  }
  stake.saveList(Key.Elected, new Election(roll, winner).run(queue));
  return isNew ? winner : undefined;
}

function countSeatedOffenders(roll: RollCall, keys: Hex[], time: bigint): void {
  const { stake } = roll;
  if (stake.state.version < 5) {
    const incident = stake.incident(Number(stake.state.uint(Key.LastIncident)));
    const belongs = (key: Hex) => roll.ownerOf(key).incident === incident.id;
    if (incident.id !== 0 && keys.some(belongs))
      stake.saveIncident({ ...incident, lastSlot: time });
    return;
  }
  let counted = 0;
  for (const key of keys) {
    const owner = roll.ownerOf(key);
    const isDue = owner.incident !== 0 && owner.incident < stake.openIncident(time);
    if (isDue && counted++ < MOST_CHANGES) stake.saveStaker(stake.count(stake.settle(owner), time));
  }
}

function capacity({ state }: Stake): number {
  return Math.min(Number(state.uint(Key.ValidatorCount)), MAX_SEATS);
}

function faultsAllowed(size: number): number {
  return Math.floor((size - 1) / 3);
}

/** What the answers to the roll call say of each key. */
class RollCall {
  constructor(readonly stake: Stake) {}

  hasQuorum(list: Hex[]): boolean {
    const absent = list.filter((key) => !this.isPresent(key));
    return list.length > 0 && absent.length <= faultsAllowed(list.length);
  }

  isPresent(key: Hex): boolean {
    return this.record(key).seen !== 0 && this.age(key) <= this.stake.roll;
  }

  isSilent(key: Hex): boolean {
    return !this.isPresent(key) && this.age(key) > SILENCE_EPOCHS * this.stake.epoch;
  }

  isDoubtful(key: Hex): boolean {
    const { seen, since } = this.record(key);
    const isProven = since === 0 || seen >= since + this.stake.epoch;
    return !this.isPresent(key) || !isProven;
  }

  record(key: Hex): VotingKey {
    const record = this.stake.key(key);
    if (!record) throw new Error(`the genesis gives the validator ${key} no Staking.Keys record`);
    return record;
  }

  ownerOf(key: Hex): Staker {
    return this.stake.staker(this.record(key).owner);
  }

  private age(key: Hex): number {
    return this.stake.state.number - this.record(key).seen;
  }
}

class Election {
  private readonly stake: Stake;
  private readonly list: Hex[];
  private readonly allowance: number;
  /** The keys that were given a seat, as they will be stored if they keep it. */
  private readonly given: VotingKey[] = [];

  constructor(
    private readonly roll: RollCall,
    winner: Hex[],
  ) {
    this.stake = roll.stake;
    this.list = [...winner];
    this.allowance = Math.min(Math.ceil(winner.length / 8), MOST_CHANGES);
  }

  run(queue: Hex[]): Hex[] {
    const standing = queue
      .map((id) => this.stake.staker(id))
      .filter(({ key }) => key !== NO_KEY && this.roll.isPresent(key));
    const evicted = this.evict(standing);
    this.retire();
    this.admit(standing.slice(evicted));
    this.rotate();
    this.given.filter(({ id }) => this.list.includes(id)).forEach((key) => this.store(key));
    return this.list;
  }

  /** Says how many of the candidates it seated. */
  private evict(standing: Staker[]): number {
    const { state } = this.stake;
    const { roll, list } = this;
    if (state.trie.get(Key.Stalled)) {
      state.set(Key.Stalled, undefined);
      return 0;
    }
    const most = Math.min(this.allowance, standing.length);
    const evicted = list.filter((key) => roll.isSilent(key)).slice(0, most);
    evicted.forEach((key, index) => {
      list.splice(list.indexOf(key), 1);
      this.seat({ ...roll.record(standing[index].key), since: state.number });
    });
    if (evicted.length > 0) state.events.emit("Evicted", uint(4, evicted.length));
    return evicted.length;
  }

  private retire(): void {
    const { roll, list } = this;
    const canBeSpared = (key: Hex) =>
      !roll.isPresent(key) ||
      this.doubtfulAmong(list.filter((other) => other !== key)) <= faultsAllowed(list.length - 1);
    this.removeEach((key) => roll.ownerOf(key).key === NO_KEY && canBeSpared(key));
  }

  private admit(standing: Staker[]): void {
    const { stake, roll, list } = this;
    const room = Math.max(1, faultsAllowed(list.length)) - this.doubtfulAmong(list);
    const allowance = Math.max(0, Math.min(this.allowance, room));
    for (const staker of standing.slice(0, allowance)) {
      if (list.length >= capacity(stake)) {
        const stakes = list.map((key) => roll.ownerOf(key).stake);
        const least = stakes.reduce((a, b) => (a < b ? a : b));
        if (staker.stake <= least) return;
        list.splice(stakes.lastIndexOf(least), 1);
      }
      this.seat({ ...roll.record(staker.key), since: stake.state.number });
    }
  }

  private rotate(): void {
    const { roll, list } = this;
    const hasSuccessor = (old: Hex) => {
      const { key } = roll.ownerOf(old);
      return key !== NO_KEY && key !== old && roll.isPresent(key);
    };
    for (const old of list.filter(hasSuccessor).slice(0, this.allowance)) {
      list.splice(list.indexOf(old), 1);
      this.seat({ ...roll.record(roll.ownerOf(old).key), since: roll.record(old).since });
    }
  }

  /** Goes through the list once, within the allowance. */
  private removeEach(mustGo: (key: Hex) => boolean): void {
    const { list } = this;
    let removed = 0;
    for (const key of [...list]) {
      if (removed === this.allowance || list.length === 1) break;
      if (!mustGo(key)) continue;
      list.splice(list.indexOf(key), 1);
      removed++;
    }
  }

  private seat(key: VotingKey): void {
    this.list.push(key.id);
    this.given.push(key);
  }

  private store(key: VotingKey): void {
    const { stake } = this;
    stake.saveKey({ ...key, freeAt: SERVING });
    stake.saveStaker({ ...stake.staker(key.owner), freeAt: SERVING, seated: true });
  }

  private doubtfulAmong(keys: Hex[]): number {
    const isNewcomer = (key: Hex) => this.given.some(({ id }) => id === key);
    return keys.filter((key) => isNewcomer(key) || this.roll.isDoubtful(key)).length;
  }
}
