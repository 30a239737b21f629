// Whatever stakers do, each can leave with all that it was not fined.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Call } from "@polkadot/types/interfaces";
import { u8aToHex } from "@polkadot/util";
import { alice, Person, RICH } from "./chain.js";
import { doubleSeal } from "./evidence.js";
import { Dice } from "./fuzz/dice.js";
import { LATEST } from "./host.js";
import { LOCK, Network, Operator, SERVING, STAKE } from "./network.js";

const RUNS = Number(process.env.LEAVING_RUNS ?? 8);
const EPOCHS = 16;
const MOST_EPOCHS_TO_LEAVE = 60;

/** Stakers that make any call at any time, in the middle of a roll call too. */
class Crowd {
  private readonly network: Network;
  private readonly keys = new Map<Operator, Person[]>();
  /** By the events: what each account has bonded, less what it took back or was fined. */
  private readonly owed = new Map<string, bigint>();

  constructor(
    private readonly dice: Dice,
    version: number,
  ) {
    const size = dice.oneOf([1, 4, 9, 10, 17, 25]);
    const network = new Network(size, size + dice.oneOf([0, 1, 3]), dice.oneOf([4, 6]));
    network.install(version);
    const outsiders = Array.from({ length: dice.oneOf([3, 6, 12]) }, (_, index) =>
      network.candidate(`outsider ${index}`, STAKE - BigInt(dice.from(0, 100))),
    );
    for (const one of [...network.members, ...outsiders]) {
      this.keys.set(one, [one.voter]);
      this.owed.set(u8aToHex(one.id), network.stake(one));
    }
    this.network = network;
  }

  play(): void {
    const { dice, network } = this;
    const unrest = dice.oneOf([0.05, 0.1]);
    const [outages, offences] = [dice.oneOf([0, 0.002, 0.02]), dice.oneOf([0.02, 0.1])];
    const someOperators = (rate: number) => this.operators.filter(() => dice.fraction() < rate);
    for (let block = 0; block < EPOCHS * network.epoch; block++) {
      network.stop(...someOperators(outages));
      network.start(...someOperators(0.05));
      if (dice.fraction() < 0.05) network.lostSlots += LOCK;
      const actors = new Set([...someOperators(unrest), ...dice.some(this.queued(), 2)]);
      const calls = [...actors].map((one) => network.sign(one, this.anyCall(one)));
      const offender = dice.oneOf(this.keys.get(dice.oneOf(this.operators))!);
      this.block(calls, dice.fraction() < offences ? [doubleSeal(offender)] : []);
    }
  }

  /** The last seat cannot be given up, so a successor takes the chain over. */
  leave(): void {
    const { network, operators } = this;
    [...this.keys.values()].flat().forEach((key) => network.running.add(key));
    const successor = network.candidate("successor", 1000n * STAKE);
    this.block(operators.map((one) => network.sign(one, network.tx.staking.stepDown())));
    const last = network.number + MOST_EPOCHS_TO_LEAVE * network.epoch;
    while (this.seats().size > 1 || !network.serves(successor.voter)) {
      assert.ok(network.number < last, "some seat is never given up");
      this.block([]);
    }
    for (let slots = 0; slots < LOCK; slots += 10) {
      network.lostSlots += 9;
      this.block([]);
    }
    this.block(operators.map((one) => network.sign(one, network.tx.staking.unbond(RICH))));

    for (const { id, name } of operators) {
      const reserved = network.read("system.account", id).data.reserved.toBigInt();
      assert.deepEqual([reserved, this.owed.get(u8aToHex(id))], [0n, 0n], `${name} cannot leave`);
    }
    for (const { id } of [...this.keys.values()].flat()) {
      assert.notEqual(network.read("staking.keys", id)?.freeAt.toBigInt(), SERVING);
    }
  }

  private get operators(): Operator[] {
    return [...this.keys.keys()];
  }

  private queued(): Operator[] {
    const places = [...(this.network.read("staking.queue") ?? [])];
    return this.operators.filter(({ id }) => places.some(([, account]) => account.eq(id)));
  }

  private seats(): Set<string> {
    return new Set([...this.network.announced, ...this.network.elected]);
  }

  private anyCall(operator: Operator): Call {
    const { dice, network } = this;
    const { staking, utility } = network.tx;
    const keys = this.keys.get(operator)!;
    const amount = (STAKE * BigInt(dice.from(50, 80))) / 100n;
    // Stakers bid just enough to pass the poorest member, or a rival in the queue.
    const stakes = this.operators
      .filter((it) => network.isElected(it))
      .map((it) => network.stake(it));
    const poorest = stakes.reduce((a, b) => (a < b ? a : b), 10n * STAKE);
    const queued = this.queued();
    const target = queued.includes(operator) ? network.stake(queued[0]) : poorest;
    const lack = target - network.stake(operator);
    const bond = () => staking.bond((lack > 0n ? lack : 0n) + 1n);
    const register = () => {
      operator.voter = new Person(`${operator.name}'s key ${keys.length}`);
      keys.push(operator.voter);
      network.start(operator);
      return network.registration(operator.voter, operator);
    };
    const stand = () => utility.batchAll([bond(), register()]);
    const unbond = () => staking.unbond(amount);
    const stepDown = () => staking.stepDown();
    return dice.oneOf([bond, bond, bond, stand, stand, register, unbond, stepDown])();
  }

  private block(calls: Uint8Array[], offences: Uint8Array[] = []): void {
    const { network, owed } = this;
    const isRollCall = (network.number + 3) % network.epoch === 0;
    const answers = [...(isRollCall ? network.running : [])].map((key) => network.presence(key));
    network.build([...answers, ...offences], calls);
    for (const { event } of network.events()) {
      const sign = { Bonded: 1n, Unbonded: -1n, Slashed: -1n }[event.method];
      if (!sign) continue;
      const [id, amount] = [event.data[0].toHex(), BigInt(event.data[1].toString())];
      owed.set(id, owed.get(id)! + sign * amount);
    }
    if (network.number % network.epoch === 0) this.checkLocks();
  }

  /** Nobody may leave too soon either. */
  private checkLocks(): void {
    for (const id of this.seats()) {
      const key = this.network.read("staking.keys", id);
      const owner = this.network.read("staking.stakers", key.owner);
      assert.ok(key.freeAt.eq(SERVING) && owner.freeAt.eq(SERVING) && owner.seated.isTrue);
    }
  }
}

for (let seed = 1; seed <= RUNS; seed++) {
  test(`every staker can leave with all that it was not fined, after random run ${seed}`, () => {
    for (const version of [4, LATEST]) {
      const crowd = new Crowd(new Dice(seed), version);
      crowd.play();
      crowd.leave();
    }
  });
}

test("a newcomer that is outbid within one election stays an ordinary candidate", () => {
  const network = new Network(9, 10);
  const ann = network.candidate("ann", (STAKE * 7n) / 10n);
  const bob = network.candidate("bob", (STAKE * 6n) / 10n);
  network.block([...network.running].map((key) => network.presence(key)));
  network.send(bob, network.tx.staking.bond(STAKE / 5n));
  network.runTo(network.epoch);

  assert.ok(network.isElected(bob) && !network.isElected(ann));
  assert.deepEqual(network.locksOf(ann), [0n, 0n]);
  network.stepDown(ann);
  assert.deepEqual(network.unbond(ann), ["Unbonded"]);
});

/** As an earlier program left a newcomer that was outbid. */
function withStuckNewcomer() {
  const network = new Network(4, 5);
  network.fund(alice, RICH);
  const ann = network.candidate("ann", STAKE);
  const staker = { stake: STAKE, key: ann.voter.id, freeAt: SERVING, seated: true };
  network.write("staking.stakers", staker, ann.id);
  network.write("staking.keys", { owner: ann.id, freeAt: SERVING }, ann.voter.id);
  const release = ({ id }: Person) => network.send(alice, network.tx.staking.release(id));
  return { network, ann, release };
}

test("anyone can release a stuck key, whose owner has its stake a whole lock later", () => {
  const { network, ann, release } = withStuckNewcomer();
  network.stepDown(ann);
  const end = network.read("system.lastBlock").slot.toBigInt() + BigInt(LOCK);
  assert.deepEqual(release(ann.voter), []);
  assert.deepEqual(release(ann.voter), ["NotStuck"]);

  assert.deepEqual(network.locksOf(ann), [end, end]);
  assert.deepEqual(network.unbond(ann), ["Locked"]);
  network.live(LOCK);
  assert.deepEqual(network.unbond(ann), ["Unbonded"]);
});

test("a released candidate can win a seat, and no key with a seat can be released", () => {
  const { network, ann, release } = withStuckNewcomer();
  const [leaver] = network.members;
  release(ann.voter);
  network.stepDown(leaver);
  network.epochs();

  assert.ok(network.isElected(ann) && !network.serves(ann.voter));
  assert.ok(!network.isElected(leaver) && network.serves(leaver.voter));
  for (const key of [ann.voter, leaver.voter, alice]) assert.deepEqual(release(key), ["NotStuck"]);
});

test("a release leaves the owner locked while it has a seat under another key", () => {
  for (const list of ["staking.validators", "staking.elected"]) {
    const { network, ann, release } = withStuckNewcomer();
    const other = new Person("ann's other key");
    network.write("staking.keys", { owner: ann.id, freeAt: SERVING }, other.id);
    network.write("staking.elected", network.announced);
    network.write(list, [...network.announced, other.id]);

    assert.deepEqual(release(ann.voter), []);
    const [ofKey, ofOwner] = network.locksOf(ann);
    assert.ok(ofKey < SERVING && ofOwner === SERVING);
  }
});
