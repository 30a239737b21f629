// Operators and their nodes around the real program. This knows what the program cannot: which
// nodes are truly running, and so how far finality gets.

import type { Call } from "@polkadot/types/interfaces";
import { u8aToHex } from "@polkadot/util";
import { Person } from "../chain.js";
import { doubleSeal } from "../evidence.js";
import { Network, Operator, STAKE } from "../network.js";

export const tolerated = (members: number) => Math.floor((members - 1) / 3);

/** One operator, whose machine runs every key that the chain may still want from it. */
export class Validator {
  /** The newest is last. */
  readonly keys: Person[];
  standing: "running for a seat" | "retired" | "offended" = "running for a seat";
  /** It is down in the blocks from the first up to, but not in, the second. */
  outage = [0, 0];
  /** The last block in which it was running. */
  lastUp = 0;

  constructor(
    readonly operator: Operator,
    public stake: bigint,
  ) {
    this.keys = [operator.voter];
  }

  get key(): string {
    return u8aToHex(this.keys.at(-1)!.id);
  }

  get stands(): boolean {
    return this.standing === "running for a seat";
  }
}

export class World {
  readonly validators: Validator[];
  finalized = 0;
  /** The sets that were announced, from the one that votes now to the newest. */
  private readonly sets: { number: number; keys: string[] }[];
  private readonly owners = new Map<string, Validator>();
  private readonly calls = new Map<Validator, Call[]>();
  private offences: Uint8Array[] = [];
  private reports: Uint8Array[] = [];

  constructor(readonly network: Network) {
    this.validators = network.members.map(
      (member, index) => new Validator(member, STAKE - BigInt(index)),
    );
    this.validators.forEach((validator) => this.owners.set(validator.key, validator));
    this.sets = [{ number: 0, keys: network.announced }];
  }

  ownerOf(key: string): Validator {
    return this.owners.get(key)!;
  }

  isUp({ outage: [from, until] }: Validator): boolean {
    return this.network.number < from || this.network.number >= until;
  }

  stop(validator: Validator, blocks: number): void {
    validator.outage = [this.network.number, this.network.number + blocks];
  }

  stand(stake: bigint): void {
    const validator = new Validator(new Operator(`candidate ${this.validators.length}`), 0n);
    // It may bond more later, and a bond that failed would undo the calls in its batch.
    this.network.fund(validator.operator, stake + 1000n * STAKE);
    this.validators.push(validator);
    this.bond(validator, stake);
    this.register(validator);
  }

  bond(validator: Validator, stake: bigint): void {
    validator.stake += stake;
    this.ask(validator, this.network.tx.staking.bond(stake));
  }

  rotate(validator: Validator): void {
    validator.keys.push(new Person(`${validator.operator.name}'s key ${validator.keys.length}`));
    this.register(validator);
  }

  retire(validator: Validator): void {
    validator.standing = "retired";
    this.ask(validator, this.network.tx.staking.stepDown());
  }

  offend(key: string): void {
    const validator = this.ownerOf(key);
    validator.standing = "offended";
    this.offences.push(doubleSeal(validator.keys.find(({ id }) => u8aToHex(id) === key)!));
  }

  /** Adds a block, and lets finality get to within `lag` blocks of it, if a quorum is running. */
  step(lag: number): void {
    const { network } = this;
    const calls = [...this.calls].map(([{ operator }, batch]) =>
      network.sign(operator, network.tx.utility.batchAll(batch)),
    );
    network.build(this.reports, [...calls, ...this.offences]);
    this.calls.clear();
    this.offences = [];
    if (network.announced !== this.sets.at(-1)!.keys) {
      this.sets.push({ number: network.number, keys: network.announced });
    }

    const running = this.validators.filter((validator) => this.isUp(validator));
    const before = this.finalized;
    this.finalize(network.number - lag);
    this.reports = running.flatMap((validator) => this.reportsOf(validator, before));
    running.forEach((validator) => (validator.lastUp = network.number));
  }

  downIn(keys: string[]): number {
    return keys.filter((key) => !this.isUp(this.ownerOf(key))).length;
  }

  /** Spec F1, F3: each set finalizes up to the block that announces the next. */
  private finalize(target: number): void {
    while (this.finalized < target) {
      const [{ keys }, next] = this.sets;
      if (this.downIn(keys) > tolerated(keys.length)) return;
      if (++this.finalized === next?.number) this.sets.shift();
    }
  }

  /** Spec X12. */
  private reportsOf(validator: Validator, before: number): Uint8Array[] {
    const { network, finalized } = this;
    const hasReturned = validator.lastUp < network.number - 1;
    const isWanted = (key: Person, index: number) =>
      index >= validator.keys.length - 3 || network.serves(key);
    const isDue = ({ id }: Person) => {
      const turn = Buffer.from(id).readUInt32LE();
      const turnsBy = (number: number) => Math.floor((number - turn) / network.period);
      return finalized > before && (hasReturned || turnsBy(finalized) > turnsBy(before));
    };
    return validator.keys
      .filter((key, index) => isDue(key) && isWanted(key, index))
      .map((key) => network.presence(key, finalized));
  }

  private register(validator: Validator): void {
    this.owners.set(validator.key, validator);
    this.ask(validator, this.network.registration(validator.keys.at(-1)!, validator.operator));
  }

  private ask(validator: Validator, call: Call): void {
    this.calls.set(validator, [...(this.calls.get(validator) ?? []), call]);
  }
}
