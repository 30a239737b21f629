// A chain with elections, whose running nodes report their presence as spec X12 says.

import type { Call } from "@polkadot/types/interfaces";
import {
  compactAddLength,
  compactFromU8aLim,
  stringToHex,
  stringToU8a,
  u8aConcat,
  u8aToHex,
} from "@polkadot/util";
import { Chain, hashOf, Person, RICH, u32, u64 } from "./chain.js";

export const EPOCH = 8;
/** With a period of 1. */
export const ROLL = 4;
export const LOCK = 50;
export const STAKE = 10n ** 15n;
export const SERVING = 2n ** 64n - 1n;

/** An account, and the voting key on its node. */
export class Operator extends Person {
  voter: Person;

  constructor(readonly name: string) {
    super(name);
    this.voter = new Person(`${name}'s node`);
  }
}

export class Network extends Chain {
  readonly members: Operator[];
  readonly running = new Set<Person>();
  /** The last set that a block announced, and the seed that the last block stated. */
  announced: string[];
  seed = "";

  constructor(
    size: number,
    readonly seats = size,
    readonly epoch = EPOCH,
    readonly period = 1,
  ) {
    super();
    this.members = Array.from({ length: size }, (_, index) => new Operator(`member ${index}`));
    this.announced = this.members.map(({ voter }) => u8aToHex(voter.id));
    this.state.set(stringToHex(":stake"), u8aConcat(u32(period), u64(LOCK)));
    if (epoch !== period) this.write("staking.epochBlocks", epoch);
    this.write("staking.validatorCount", seats);
    this.write("staking.minStake", STAKE / 2n);
    this.write("staking.validators", this.announced);
    this.members.forEach(({ id, voter }, index) => {
      const stake = STAKE - BigInt(index);
      this.write("system.account", { providers: 1, data: { free: RICH, reserved: stake } }, id);
      this.write("staking.stakers", { stake, key: voter.id, freeAt: SERVING, seated: true }, id);
      this.write("staking.keys", { owner: id, freeAt: SERVING }, voter.id);
      this.running.add(voter);
    });
  }

  override block(...args: Parameters<Chain["block"]>): Uint8Array {
    const output = super.block(...args);
    this.seed = u8aToHex(output.subarray(-32));
    if (output[0] === 1) {
      const [offset, count] = compactFromU8aLim(output.subarray(1));
      const keyAt = (index: number) => output.subarray(1 + offset + 32 * index).subarray(0, 32);
      this.announced = Array.from({ length: count }, (_, index) => u8aToHex(keyAt(index)));
    }
    return output;
  }

  /** Runs up to and including the next elections, with each running node reporting before each. */
  epochs(count = 1): void {
    for (let epoch = 0; epoch < count; epoch++) {
      while (this.number % this.epoch < this.epoch - 1) this.block();
      const reports = [...this.running].map((voter) => this.presence(voter));
      this.block(reports.filter((report) => !this.refusal(report)));
    }
  }

  /** Runs so many blocks, in which each running node answers every roll call. */
  live(blocks: number): void {
    for (; blocks > 0; blocks--) {
      if (this.number % this.epoch === this.epoch - 1) this.epochs();
      else this.block();
    }
  }

  presence(voter: Person, number = this.number, hash = hashOf(number)): Uint8Array {
    const message = u8aConcat(stringToU8a("tessera/here"), hashOf(0), u32(number), hash);
    return compactAddLength(u8aConcat([4, 8, 0], voter.id, u32(number), voter.signature(message)));
  }

  registration(voter: Person, provedFor: Person): Call {
    const claim = u8aConcat(stringToU8a("tessera/owns"), hashOf(0), provedFor.id);
    return this.tx.staking.register(voter.id, voter.signature(claim));
  }

  register(operator: Operator, voter = operator.voter, provedFor = operator): string[] {
    return this.send(operator, this.registration(voter, provedFor));
  }

  /** Bonds and registers, with a node that runs. */
  candidate(name: string, stake = 2n * STAKE): Operator {
    const operator = new Operator(name);
    this.fund(operator, RICH);
    this.send(operator, this.tx.staking.bond(stake));
    this.register(operator);
    this.running.add(operator.voter);
    return operator;
  }

  stop(...operators: Operator[]): void {
    operators.forEach(({ voter }) => this.running.delete(voter));
  }

  start(...operators: Operator[]): void {
    operators.forEach(({ voter }) => this.running.add(voter));
  }

  /** Runs empty blocks up to this one. */
  runTo(number: number): void {
    while (this.number < number) this.block();
  }

  /** Gives the operator a new key, whose node runs beside the old one's. */
  rotate(operator: Operator): void {
    operator.voter = new Person(`${operator.name}'s node of block ${this.number}`);
    this.register(operator);
    this.start(operator);
  }

  stepDown(...operators: Operator[]): void {
    this.block(operators.map((operator) => this.sign(operator, this.tx.staking.stepDown())));
  }

  /** The next epoch's set. */
  get elected(): string[] {
    const keys: Uint8Array[] | undefined = this.read("staking.elected");
    return keys ? [...keys].map((key) => u8aToHex(key)) : this.announced;
  }

  isElected({ voter }: Operator): boolean {
    return this.elected.includes(u8aToHex(voter.id));
  }

  /** When the voting key's lock ends, and its owner's. */
  locksOf({ id, voter }: Operator): bigint[] {
    const records = [this.read("staking.keys", voter.id), this.read("staking.stakers", id)];
    return records.map((record) => record.freeAt.toBigInt());
  }

  /** The last block's own events about stake, such as `Evicted 2`. */
  news(): string[] {
    return this.events()
      .filter(({ phase, event }) => phase.isFinalization && event.section === "staking")
      .map(({ event }) => `${event.method} ${event.data[0]}`);
  }

  serves(voter: Person): boolean {
    return this.announced.includes(u8aToHex(voter.id));
  }

  stake(operator: Operator): bigint {
    return this.read("staking.stakers", operator.id)?.stake.toBigInt() ?? 0n;
  }

  unbond(operator: Operator, value = RICH): string[] {
    return this.send(operator, this.tx.staking.unbond(value));
  }
}
