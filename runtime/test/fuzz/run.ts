// One seeded run: a network with a temper of its own is put through random events, and then left
// in peace until its set is the one that it should be.

import assert from "node:assert/strict";
import { Network, STAKE } from "../network.js";
import { LATEST } from "../host.js";
import { Dice } from "./dice.js";
import { Judge } from "./judge.js";
import { tolerated, type Validator, World } from "./world.js";

export type Size = "small" | "full";

const SIZES = {
  small: { members: [1, 2, 4, 4, 5, 7, 10, 10, 13, 16, 24], epochs: 30, epochsToSettle: 100 },
  full: { members: [600, 1000], epochs: 10, epochsToSettle: 0 },
};

/** Stakes just below this differ in each of 29 nibbles, and a crowd of them overfills the queue. */
const DEEP_STAKE = 2n ** 116n - 1n;

export class Run {
  readonly judge: Judge;
  private readonly dice: Dice;
  private readonly world: World;
  /** These take a new key as soon as their last one is elected. */
  private restless: Validator[] = [];

  constructor(
    seed: number,
    private readonly size: Size,
    version = LATEST,
  ) {
    const dice = (this.dice = new Dice(seed));
    const members = dice.oneOf(SIZES[size].members);
    const seats = Math.min(members + dice.oneOf([0, 0, 3]), 1000);
    const period = Math.ceil(seats / 100);
    const network = new Network(members, seats, period + dice.oneOf([3, 7, 14]), period);
    network.install(version);
    this.world = new World(network);
    this.judge = new Judge(this.world);
  }

  play(): void {
    const { dice, judge } = this;
    const { epoch } = this.world.network;
    const { epochs, epochsToSettle } = SIZES[this.size];
    // Each run has only some kinds of event, since all at once would seldom leave a calm epoch.
    const temper = this.events().map((event) => ({ event, rate: dice.oneOf([0, 0, 0.15, 0.6]) }));
    const lag = dice.from(0, 2);
    for (let block = 0; block < epochs * epoch; block++) {
      temper.filter(({ rate }) => dice.fraction() < rate / epoch).forEach(({ event }) => event());
      if (block % epoch === 0) this.rotateRestless();
      this.step(dice.from(0, lag));
    }

    if (epochsToSettle === 0) return;
    this.world.validators.forEach((validator) => this.world.stop(validator, 0));
    for (let block = 0; block < 2 * epoch || judge.unsettled(); block++) {
      assert.ok(block < epochsToSettle * epoch, `never settled: no ${judge.unsettled()}`);
      this.step(0);
    }
  }

  private events(): (() => void)[] {
    const { dice, world } = this;
    const { network } = world;
    const size = () => network.announced.length;
    const few = () => dice.from(1, Math.ceil(size() / 8));
    const members = (count: number) =>
      dice.some(network.announced, count).map((key) => world.ownerOf(key));
    const standing = (count: number) => members(count).filter((one) => one.stands);
    const stop = (group: Validator[], mostEpochs: number) => {
      const blocks = dice.from(1, mostEpochs * network.epoch);
      group.forEach((one) => world.stop(one, blocks));
    };
    const spare = () => tolerated(size()) - world.downIn(network.announced);
    const offend = (count: number) =>
      dice
        .some(network.announced, count)
        .filter((key) => world.ownerOf(key).standing !== "offended")
        .forEach((key) => world.offend(key));
    const times = (count: number, action: (index: number) => void) =>
      Array.from({ length: count }, (_, index) => action(index));
    return [
      () => stop(dice.some(world.validators, few()), 8),
      () => stop(members(Math.max(0, spare())), 8),
      () => stop(members(tolerated(size()) + 1), 3),
      () => standing(few()).forEach((one) => world.rotate(one)),
      () => (this.restless = standing(Math.ceil(size() / dice.oneOf([4, 8])))),
      () => standing(few()).forEach((one) => world.retire(one)),
      () => standing(few()).forEach((one) => world.bond(one, STAKE)),
      () => times(few(), () => world.stand((STAKE * BigInt(dice.from(2, 12))) / 4n)),
      () => times(Math.min(size(), 80), (index) => world.stand(DEEP_STAKE - deepening(index))),
      () => offend(1),
      () => offend(dice.from(1, size())),
    ];
  }

  private rotateRestless(): void {
    const { elected } = this.world.network;
    this.restless
      .filter((one) => one.stands && elected.includes(one.key))
      .forEach((one) => this.world.rotate(one));
  }

  private step(lag: number): void {
    this.judge.beforeBlock();
    this.world.step(lag);
    this.judge.afterBlock();
  }
}

/** The first stakes each differ in one nibble, and all later ones are equal. */
function deepening(index: number): bigint {
  return index < 28 ? 16n ** BigInt(index) : 0n;
}
