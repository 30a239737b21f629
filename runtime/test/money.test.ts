// Random blocks of every call that moves money, on few accounts that are often emptied.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Call } from "@polkadot/types/interfaces";
import { stringToHex, u8aSorted, u8aToBigInt, u8aToHex } from "@polkadot/util";
import { createKeyMulti } from "@polkadot/util-crypto";
import { alice, bob, carol, Chain, hashOf, MIN, Person, RICH, type Signer, u32 } from "./chain.js";
import { Dice } from "./fuzz/dice.js";
import { LATEST } from "./host.js";

const SEEDS = Number(process.env.MONEY_SEEDS ?? 4);
const BLOCKS = 40;
const people = Array.from({ length: 8 }, (_, index) => new Person(`person ${index}`));
const signatories = people.slice(0, 3);
const vaults = [1, 2].map((threshold) =>
  createKeyMulti(
    signatories.map(({ id }) => id),
    threshold,
  ),
);
/** They are never paid, and sign nothing for others. */
const sponsors = [bob, carol];

class Crowd {
  /** Every sponsored call so far, to be sent again by anyone. */
  readonly signed: Call[] = [];
  private readonly proposals: Call[] = [];

  constructor(
    private readonly chain: Chain,
    private readonly dice: Dice,
  ) {}

  /** A sender, and its call. */
  next(): [Signer, Call] {
    const { chain, dice, signed } = this;
    const [person, sponsor] = [dice.oneOf(people), dice.oneOf(sponsors)];
    const payee = dice.oneOf([person.id, person.id, ...vaults]);
    const sponsored = (terms = {}) =>
      signed[signed.push(chain.sponsored(person, sponsor, this.callOf(person), terms)) - 1];
    return dice.oneOf<() => [Signer, Call]>([
      () => [alice, chain.tx.balances.transferKeepAlive(payee, BigInt(dice.from(1, 40)) * MIN)],
      () => [person, this.callOf(person)],
      () => [person, this.callOf(person)],
      () => [sponsor, sponsored()],
      () => [
        sponsor,
        sponsored(dice.oneOf([{}, { genesis: hashOf(99) }, { nonce: dice.from(0, 3) }])),
      ],
      () => [sponsor, signed.length > 0 ? dice.oneOf(signed) : sponsored()],
    ])();
  }

  private callOf(sender: Person): Call {
    const { chain, dice, proposals } = this;
    if (!signatories.includes(sender) || dice.from(0, 2) === 0) return this.plainCall();
    const { multisig } = chain.tx;
    const others = u8aSorted(signatories.filter((one) => one !== sender).map(({ id }) => id));
    if (proposals.length === 0 || dice.from(0, 3) === 0) proposals.push(this.plainCall());
    const call = dice.oneOf(proposals.slice(-2));
    const when = chain.read("multisig.multisigs", vaults[1], call.hash)?.when ?? null;
    return dice.oneOf([
      () => multisig.asMultiThreshold1(others, call),
      () => multisig.asMulti(2, others, when, call, {}),
      () => multisig.asMulti(2, others, when, call, {}),
      () => multisig.approveAsMulti(2, others, when, call.hash, {}),
      () => multisig.cancelAsMulti(2, others, when ?? {}, call.hash),
    ])();
  }

  private plainCall(): Call {
    const { dice } = this;
    const { utility, store } = this.chain.tx;
    const payments = () => Array.from({ length: dice.oneOf([1, 3, 6, 60]) }, () => this.payment());
    return dice.oneOf([
      () => this.payment(),
      () => this.payment(),
      () => utility.batch(payments()),
      () => utility.forceBatch(payments()),
      () => utility.batchAll([store.put("0x01", "0x02"), this.payment(), store.delete("0x01")]),
    ])();
  }

  private payment(): Call {
    const { dice } = this;
    const { balances, system } = this.chain.tx;
    const dest = dice.oneOf([...people.map(({ id }) => id), ...vaults]);
    const value = BigInt(dice.from(0, 8)) * MIN + BigInt(dice.from(0, 1) * dice.from(0, 1e9));
    return dice.oneOf([
      () => balances.transferKeepAlive(dest, value),
      () => balances.transferAllowDeath(dest, value),
      () => balances.transferAllowDeath(dest, value),
      () => balances.transferAll(dest, dice.from(0, 1) === 0),
      () => system.remarkWithEvent(stringToHex("reference")),
    ])();
  }
}

/** What each event does to all that its first account holds. */
const SIGNS: Record<string, bigint> = {
  Transfer: -1n,
  TransactionFeePaid: -1n,
  DustLost: -1n,
  Deposit: 1n,
};

/** Runs a block, and checks it. `ran` has each sponsored nonce that has been used. */
function runBlock(chain: Chain, crowd: Crowd, ran: Set<string>, seen: Set<string>): void {
  const worthOf = (id: string): bigint => {
    const data = chain.read("system.account", id)?.data;
    return data ? data.free.toBigInt() + data.reserved.toBigInt() : 0n;
  };
  const ids = [alice, ...sponsors, ...people]
    .map(({ id }) => id)
    .concat(vaults)
    .map((id) => u8aToHex(id));
  const ledger = new Map<string, bigint>(ids.map((id) => [id, worthOf(id)]));
  const add = (id: string, amount: bigint) =>
    ledger.has(id) && ledger.set(id, ledger.get(id)! + amount);
  const calls = new Map(Array.from({ length: 10 }, () => crowd.next()));
  const candidates = [...calls].map(([sender, call]) => chain.sign(sender, call, { tip: 7n }));
  const dues = sponsors.map((sponsor) => {
    const transaction = candidates[[...calls.keys()].indexOf(sponsor)];
    if (!transaction || chain.refusal(transaction)) return chain.free(sponsor);
    const length = u32(transaction.length);
    const quote = chain.query("TransactionPaymentApi_query_info", transaction, length).partialFee;
    return chain.free(sponsor)! - quote.toBigInt() - 7n;
  });
  let money = chain.money();
  chain.build(candidates);

  for (const { event } of chain.events()) {
    const { method, data } = event;
    const amount = (at: number) => u8aToBigInt(data[at].toU8a());
    seen.add(method);
    if (method in SIGNS)
      add(data[0].toHex(), SIGNS[method] * amount(method === "Transfer" ? 2 : 1));
    if (method === "Transfer") add(data[1].toHex(), amount(2));
    if (method === "DustLost") money -= amount(1);
    if (method === "FeesBurned") money -= amount(0);
    if (method === "Dispatched") {
      const name = `${data[1]} ${data[3]}`;
      assert.ok(!ran.has(name), `${name} ran twice`);
      ran.add(name);
    }
  }
  assert.equal(chain.money(), money);
  assert.deepEqual(ids.map(worthOf), [...ledger.values()]);
  assert.deepEqual(
    sponsors.map((sponsor) => chain.free(sponsor)),
    dues,
  );
  const total = chain.read("balances.totalIssuance");
  seen.add(total ? "a total" : "a census");
  if (total) assert.equal(total.toBigInt(), money);
}

test("no call makes or loses money, and a sponsored one runs once and costs its sponsor its quote", () => {
  const seen = new Set<string>();
  for (let seed = 1; seed <= SEEDS; seed++) {
    // With no `System.Params` a block counts one account, so the census meets many changes.
    const chain = new Chain(alice, ...sponsors);
    people.forEach((person) => chain.fund(person, 20n * MIN));
    const [crowd, ran] = [new Crowd(chain, new Dice(seed)), new Set<string>()];
    for (let block = 0; block < BLOCKS; block++) runBlock(chain, crowd, ran, seen);
  }
  const wanted = ["a census", "a total", "DustLost", "KilledAccount", "Dispatched", "Referenced"];
  wanted.push("ItemFailed", "BatchInterrupted", "MultisigExecuted", "MultisigCancelled");
  assert.deepEqual(
    wanted.filter((name) => !seen.has(name)),
    [],
  );
});

test("a chain that upgrades counts 250 accounts a block, and distrusts an earlier total", () => {
  const chain = new Chain(alice);
  chain.write("system.params", { beginFuel: 1e9 });
  for (let index = 0; index < 600; index++) chain.fund({ id: hashOf(index), sign: bob.sign }, MIN);
  const pay = () =>
    chain.send(alice, chain.tx.balances.transferKeepAlive(hashOf(chain.number), MIN));
  const totalsAfter = (blocks: number) =>
    Array.from({ length: blocks }, () => pay() && chain.read("balances.totalIssuance")?.toBigInt());
  assert.deepEqual(totalsAfter(3), [undefined, undefined, chain.money()]);
  // As under a substitute (spec X2.2).
  chain.install(5);
  pay();
  chain.install(LATEST);
  assert.deepEqual(totalsAfter(3), [undefined, undefined, chain.money()]);
  assert.ok(chain.money() < RICH + 600n * MIN && !chain.read("balances.census"));
});

test("dust that is lost during a census is not in the total, whether or not it had been counted", () => {
  const chain = new Chain(alice, ...people);
  const { balances, utility } = chain.tx;
  const leave = utility.batchAll([
    balances.transferAll(alice.id, true),
    balances.transferAllowDeath(alice.id, 5),
  ]);
  while (chain.number < 4) chain.block();
  chain.block(people.map((person) => chain.sign(person, leave)));
  assert.equal(
    chain.events().filter(({ event }) => event.method === "DustLost").length,
    people.length,
  );
  while (chain.read("balances.census")) chain.block();
  assert.equal(chain.read("balances.totalIssuance").toBigInt(), chain.money());
});
