// Holds each election to the promises of STAKE.md, by what is true of the nodes. It reads only the
// sets that are announced, so it shares no rule with the program.

import assert from "node:assert/strict";
import { StorageFuel } from "../fuel.js";
import { SERVING } from "../network.js";
import { tolerated, type Validator, type World } from "./world.js";

/** Half of the full preset's `end_fuel`. Instructions take some of the rest. */
const MOST_FUEL = 200_000_000;
/** Calm epochs in which no change of a kind may be made, while one is wanted. */
const PATIENCE = 5;
/** Until a silent member's eviction is wanted. */
const SILENT_EPOCHS = 4;

type Kind = "admission" | "rotation" | "departure" | "eviction";

export class Judge {
  /** How many changes of each kind were made, and how much else was seen. */
  readonly counts: Record<string, number> = {};
  mostFuel = 0;
  private set: string[];
  private fuel?: StorageFuel;
  private isCalm = true;
  private wanted = new Map<Kind, Map<Validator, string | undefined>>();
  private readonly idleEpochs = new Map<Kind, number>();

  constructor(private readonly world: World) {
    this.set = world.network.announced;
  }

  beforeBlock(): void {
    const { network } = this.world;
    const endsEpoch = (network.number + 1) % network.epoch === 0;
    network.endMeter = this.fuel = endsEpoch ? new StorageFuel(network.state) : undefined;
  }

  afterBlock(): void {
    const { network, finalized } = this.world;
    const hasRoom = this.world.downIn(this.set) < Math.max(1, tolerated(this.set.length));
    this.isCalm &&= hasRoom && network.number - finalized <= 2;
    if (!this.fuel) return;

    this.mostFuel = Math.max(this.mostFuel, this.fuel.used);
    assert.ok(this.fuel.used <= MOST_FUEL, `unbounded work: storage took ${this.fuel.used} fuel`);
    if (network.announced !== this.set) this.checkHandover(network.announced);
    this.checkProgress();
    this.isCalm = true;
  }

  /** What is still to be done, if anything: the set should be the greatest stakes that run. */
  unsettled(): string | undefined {
    return [...this.wishes()].find(([, who]) => who.size > 0)?.[0];
  }

  private checkHandover(set: string[]): void {
    const { network } = this.world;
    const owners = set.map((key) => this.world.ownerOf(key));
    const roll = Math.ceil(network.seats / 100) + 3;
    const dead = owners.filter(({ lastUp }) => lastUp < network.number - roll).length;
    assert.ok(dead <= tolerated(set.length), `dead set: ${dead} of ${set.length} were long down`);
    assert.ok(new Set(owners).size === set.length && set.length <= network.seats, "bad set");
    const isSound = (one: Validator, key: string) =>
      one.stands && key === one.key && one.outage[1] < network.number - network.epoch;
    const lost = [...this.seats()].some(([one, key]) => isSound(one, key) && !owners.includes(one));
    assert.ok(set.length === network.seats || !lost || !this.isCalm, "needless loss of a member");
    const standing = [...this.seats().keys()].filter((one) => one.stands);
    assert.ok(set.length >= standing.length, "the set has shrunk by more than those who left");
    const locks = set.flatMap((key) => [
      network.read("staking.keys", key).freeAt,
      network.read("staking.stakers", this.world.ownerOf(key).operator.id).freeAt,
    ]);
    assert.ok(
      locks.every((freeAt) => freeAt.eq(SERVING)),
      "a member's lock is running",
    );
    this.set = set;
    this.count("handover");
  }

  /** While changes of some kind are wanted, and the network is calm, some must be made. */
  private checkProgress(): void {
    const seats = this.seats();
    for (const [kind, before] of this.wanted) {
      const made = [...before].filter(([one, seat]) => seats.get(one) !== seat).length;
      const isIdle = made === 0 && before.size > 0 && this.isCalm;
      const epochs = isIdle ? (this.idleEpochs.get(kind) ?? 0) + 1 : 0;
      assert.ok(epochs <= PATIENCE, `starved ${kind}: ${before.size} wait`);
      this.idleEpochs.set(kind, epochs);
      this.count(kind, made);
    }
    this.wanted = this.wishes();
    this.count(this.isCalm ? "calm epoch" : "troubled epoch");
  }

  /** Who wants each kind of change, and the key that it serves with meanwhile. */
  private wishes(): Map<Kind, Map<Validator, string | undefined>> {
    const { network, validators } = this.world;
    const seats = this.seats();
    const members = [...seats.keys()];
    const poorest = members.reduce((a, b) => (a.stake < b.stake ? a : b));
    const winsSeat = (one: Validator) => seats.size < network.seats || one.stake > poorest.stake;
    const runs = (one: Validator) => one.stands && this.world.isUp(one);
    const isSilent = (one: Validator) =>
      network.number - one.lastUp > SILENT_EPOCHS * network.epoch;
    const candidates = validators.filter((one) => runs(one) && !seats.has(one));
    const wishes: [Kind, Validator[]][] = [
      ["admission", candidates.filter(winsSeat)],
      ["rotation", members.filter((one) => runs(one) && seats.get(one) !== one.key)],
      ["departure", members.filter((one) => !one.stands && seats.size > 1)],
      ["eviction", candidates.length > 0 ? members.filter(isSilent) : []],
    ];
    return new Map(
      wishes.map(([kind, who]) => [kind, new Map(who.map((one) => [one, seats.get(one)]))]),
    );
  }

  private seats(): Map<Validator, string> {
    return new Map(this.set.map((key) => [this.world.ownerOf(key), key]));
  }

  private count(what: string, more = 1): void {
    this.counts[what] = (this.counts[what] ?? 0) + more;
  }
}
