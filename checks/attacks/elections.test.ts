// Attacks on elections that need a set of full size, and no network. Kestrel builds each block and
// Ordo imports it, so the fuel is what real hosts charge.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { makeGenesis, PRESET } from "../clients/genesis.js";
import { elections, presence, stakerOf, twoSeals } from "../clients/stake.js";
import { Target } from "../clients/target.js";
import { account, keyOf, type Person, person, valueOf } from "../clients/wallet.js";
import { blake256 } from "../history/crypto.js";
import { concat, hex, type Hex, uint, vec } from "../history/scale.js";
import { times } from "./harness/bench.js";
import { bytes, call, Signer, TSR } from "./protocol/transactions.js";

const EPOCH = 4;
const STAKE = 1000n * TSR;

/** An account, and the voting key whose node it runs. */
class Staker {
  readonly owner: Signer;
  key: Signer;
  nonce = 0;

  constructor(
    readonly voter: Person,
    readonly stake = STAKE,
  ) {
    this.owner = new Signer(stakerOf(voter).owner.seed);
    this.key = new Signer(voter.seed);
  }

  /** The key that it has after this many transactions. */
  keyAfter(nonce: number): Signer {
    return new Signer(person(`${this.voter.id} ${nonce}`).seed);
  }
}

const stakers = (name: string, count: number, stake = (_index: number) => STAKE) =>
  times(count, (index) => new Staker(person(`${name} ${index}`), stake(index)));

class Chain {
  mostFuel = 0;
  private head;

  private constructor(
    private readonly genesis: Hex,
    private readonly builder: Target,
    private readonly importer: Target,
  ) {
    this.head = { hash: genesis, number: 0 };
  }

  /** `spares` are keys that may come to author blocks. */
  static async start(context: TestContext, members: Staker[], others: Staker[], spares: Signer[]) {
    const terms = { period: EPOCH, lock: 1000, seats: members.length, minStake: TSR };
    const seats = members.map(({ voter, stake }): [Person, bigint] => [voter, stake]);
    const genesis = await makeGenesis(
      members.map(({ voter }) => voter),
      [
        ...elections(terms, seats, TSR),
        ...others.map(({ owner, stake }) => account(owner.id, stake + TSR)),
      ],
    );
    const [builder, importer] = [new Target("kestrel"), new Target("ordo")];
    context.after(() => Promise.all([builder.close(), importer.close()]));
    const keys = [...[...members, ...others].map(({ key }) => key), ...spares];
    await builder.ask("init", { genesis: genesis.file, seeds: keys.map(({ seed }) => seed) });
    await importer.ask("init", { genesis: genesis.file, seeds: [] });
    return new Chain(genesis.hash, builder, importer);
  }

  send(staker: Staker, ...calls: Buffer[]): Hex {
    return staker.owner.transaction(this.genesis, staker.nonce++, call.batch(calls));
  }

  stand(staker: Staker): Hex {
    const registration = call.register(this.genesis, staker.owner.id, staker.key);
    return this.send(staker, call.bond(staker.stake), registration);
  }

  rotate(staker: Staker): Hex {
    staker.key = staker.keyAfter(staker.nonce);
    return this.send(staker, call.register(this.genesis, staker.owner.id, staker.key));
  }

  offence({ key }: Staker): Hex {
    const item = (tag: number, name: string, data: Buffer) =>
      concat(uint(1, tag), Buffer.from(name), bytes(data));
    const items = [
      item(6, "TSRA", Buffer.alloc(9)),
      item(4, "TSRS", concat(this.genesis, this.genesis)),
    ];
    const sealed = (root: number) => {
      const start = concat(Buffer.alloc(32), uint(1, 4), Buffer.alloc(64, root));
      const hash = blake256(concat(start, vec(items)));
      const seal = key.sign(concat(Buffer.from("tessera/seal"), hash));
      return hex(concat(start, vec([...items, item(5, "TSRA", seal)])));
    };
    return twoSeals(key.id, sealed(1), sealed(2));
  }

  /** An epoch of these transactions, and then these keys' answers to the roll call. */
  async epoch(transactions: Hex[], running: Signer[]): Promise<void> {
    await this.add(transactions);
    await this.add(running.map((key) => presence(this.genesis, key, this.head)));
    while (this.head.number % EPOCH > 0) await this.add([]);
  }

  async keys(list: "validators" | "elected"): Promise<Hex[]> {
    const item = `staking.${list}`;
    const { values } = await this.builder.ask("read", { at: this.head.hash, keys: [keyOf(item)] });
    return [...valueOf(item, values[0] ?? undefined)].map((key) => key.toHex());
  }

  private async add(transactions: Hex[]): Promise<void> {
    const number = this.head.number + 1;
    const { block, hash, end_fuel } = await this.builder.build(
      this.head.hash,
      number,
      transactions,
    );
    assert.equal((await this.importer.ask("import", { block })).verdict, "valid");
    this.mostFuel = Math.max(this.mostFuel, end_fuel);
    this.head = { hash, number };
  }
}

const keysOf = (group: Staker[]) => group.map(({ key }) => key);

test("the costliest elections of 1,000 seats leave a third of the fuel", async (context) => {
  const members = stakers("member", 1000);
  const [offenders, rotating] = [members.slice(0, 900), members.slice(900, 932)];
  // Each pushes all those before it down the queue.
  const candidates = stakers("candidate", 128, (index) => 2n * STAKE + BigInt(index));
  const spares = rotating.map((one) => one.keyAfter(0));
  const chain = await Chain.start(context, members, candidates, spares);

  // The last 64 are silent from the start, and all else happens just as they come to be evicted.
  const running = keysOf(members.slice(0, -64));
  for (let epoch = 0; epoch < 4; epoch++) await chain.epoch([], running);
  const upheaval = [
    ...offenders.map((one) => chain.offence(one)),
    ...rotating.map((one) => chain.rotate(one)),
    ...candidates.map((one) => chain.stand(one)),
  ];
  running.push(...spares, ...keysOf(candidates));
  await chain.epoch(upheaval, running);
  await chain.epoch([], running);

  assert.equal((await chain.keys("validators")).length, 1000 - 32 - 32 + 32);
  context.diagnostic(`the costliest end took ${chain.mostFuel} fuel`);
  assert.ok(3 * chain.mostFuel < 2 * PRESET.endFuel, `${chain.mostFuel} fuel`);
});

test("an eighth of 600 seats that rotate for ever keep no candidate out", async (context) => {
  const [epochs, arrivals] = [6, 25];
  const attackers = stakers("attacker", 75, () => STAKE / 2n);
  const honest = stakers("member", 525);
  const candidates = stakers("candidate", epochs * arrivals, () => 10n * STAKE);
  const spares = attackers.flatMap((one) => times(epochs, (nonce) => one.keyAfter(nonce)));
  const chain = await Chain.start(context, [...attackers, ...honest], candidates, spares);

  const running = keysOf([...attackers, ...honest]);
  for (let epoch = 0; epoch < epochs; epoch++) {
    const turn = (group: Staker[]) => group.slice(epoch * arrivals, (epoch + 1) * arrivals);
    const elected = await chain.keys(epoch === 0 ? "validators" : "elected");
    const rotating = attackers.filter(({ key }) => elected.includes(key.id));
    const transactions = [
      ...rotating.map((one) => chain.rotate(one)),
      ...turn(honest).map((one) => chain.send(one, call.stepDown())),
      ...turn(candidates).map((one) => chain.stand(one)),
    ];
    running.push(...keysOf([...rotating, ...turn(candidates)]));
    await chain.epoch(transactions, running);
  }
  const elected = await chain.keys("elected");
  assert.equal(elected.length, 600);
  assert.ok(candidates.every(({ key }) => elected.includes(key.id)));
});
