import assert from "node:assert/strict";
import { test } from "node:test";
import type { Call } from "@polkadot/types/interfaces";
import { u8aToBigInt } from "@polkadot/util";
import { alice, bob, carol, Chain, MIN, type SignOptions, u32 } from "./chain.js";
import { LATEST } from "./host.js";

const PRIORITY_AT = 49;

/** A chain whose blocks hold one transaction. Carol floods it, and Alice pays. */
class Market extends Chain {
  readonly pay = this.tx.balances.transferKeepAlive(bob.id, MIN);
  readonly put = this.tx.store.put("0x01", "0x02");

  constructor() {
    super(alice, bob, carol);
    this.write("system.params", { maxTransactions: 1 });
  }

  /** How many times the base. */
  get price(): number {
    return (this.read("transactionPayment.multiplier")?.toNumber() ?? 8) / 8;
  }

  bornAt(current: number, tip = 0n): SignOptions {
    return { era: { current, period: 256 }, tip };
  }

  flood(blocks: number, options = () => this.bornAt(this.number)): void {
    while (blocks-- > 0) this.block([this.sign(carol, this.put, options())]);
  }

  quote(transaction: Uint8Array): bigint {
    const name = "TransactionPaymentApi_query_info";
    return this.query(name, transaction, u32(transaction.length)).partialFee.toBigInt();
  }

  paid(transaction: Uint8Array): bigint {
    this.block([transaction]);
    const { event } = this.events().find(({ event }) => event.method === "TransactionFeePaid")!;
    return BigInt(event.data[1].toString());
  }

  /** The priority's high half, and its low half. */
  ranks(call: Call, options: SignOptions): number[] {
    const answer = Buffer.from(this.ask("validate", this.sign(alice, call, options)));
    return [answer.readUInt32LE(PRIORITY_AT + 4), answer.readUInt32LE(PRIORITY_AT)];
  }

  rank(call: Call, options: SignOptions): number {
    return this.ranks(call, options)[0];
  }
}

function baseFee(transfer: Uint8Array): bigint {
  return 246_000_000n + 200_000n * BigInt(transfer.length);
}

test("the price doubles every eight busy blocks after ten, has a top, and halves with any other", () => {
  const market = new Market();
  const prices = [10, 1, 7, 8, 64, 4].map((blocks) => (market.flood(blocks), market.price));
  assert.deepEqual(prices, [1, 1.125, 2, 4, 1024, 1024]);
  market.block();
  assert.equal(market.price, 512);
  for (let block = 0; block < 9; block++) market.block();
  assert.equal(market.price, 1);
});

test("with a pace of four, the price and a payment's age move four times as slowly", () => {
  const market = new Market();
  market.write("system.pace", 4);
  const prices = [43, 1, 28, 32].map((blocks) => (market.flood(blocks), market.price));
  assert.deepEqual(prices, [1, 1.125, 2, 4]);
  for (let block = 0; block < 4; block++) market.block();
  assert.equal(market.price, 2);

  for (let block = 0; block < 80; block++) market.block();
  const rankAt = (age: number) => market.rank(market.pay, market.bornAt(market.number + 1 - age));
  assert.deepEqual([rankAt(64), rankAt(65)], [rankAt(1), rankAt(1) - 1]);
});

test("a payment never pays more than its quote, whether the price rises or falls", () => {
  const market = new Market();
  market.flood(18);
  const early = market.sign(alice, market.pay, market.bornAt(16));
  assert.equal(market.quote(early), 2n * baseFee(early));
  market.flood(24);
  assert.equal(market.paid(early), (14n * baseFee(early)) / 8n);

  market.flood(8);
  const dear = market.sign(alice, market.pay, market.bornAt(market.number));
  market.block();
  assert.equal(market.quote(dear), 16n * baseFee(dear));
  assert.equal(market.paid(dear), 8n * baseFee(dear));
});

test("a payment with no expiry pays the base fee at any price", () => {
  const market = new Market();
  market.flood(40);
  const immortal = market.sign(alice, market.pay);
  assert.equal(market.paid(immortal), baseFee(immortal));
});

test("today's price outranks yesterday's, a transfer a put, and a tip counts by its share", () => {
  const market = new Market();
  market.flood(18);
  const { pay, put } = market;
  const putPrice = market.quote(market.sign(alice, put, market.bornAt(18)));
  assert.deepEqual(
    [
      market.rank(pay, market.bornAt(15)),
      market.rank(pay, market.bornAt(12)),
      market.rank(pay, {}),
      market.rank(put, market.bornAt(18)),
      market.rank(put, market.bornAt(18, 1n)),
      market.rank(put, market.bornAt(18, (17n * putPrice) / 16n)),
    ],
    [17, 16, 8, 9, 9, 17],
  );
});

test("a tip buys nothing until it is an eighth of the price", () => {
  const market = new Market();
  market.block();
  const step = baseFee(market.sign(alice, market.pay, market.bornAt(1, 20_000_000n))) / 8n;
  const tips = [0n, 1n, step - 1n, step];
  assert.deepEqual(
    tips.map((tip) => market.ranks(market.pay, market.bornAt(1, tip)).join()),
    ["9,1", "9,1", "9,1", "10,2"],
  );
});

test("for a block's last places a put leads a transfer, and a call that is no heavier is behind both", () => {
  const market = new Market();
  market.flood(22);
  const idle = (fuel: number) => market.tx.compute.run(0, 0, 0, 0, fuel);
  const calls = [market.put, market.pay, idle(0), idle(800_000)];
  assert.deepEqual(
    calls.map((call) => market.ranks(call, market.bornAt(22)).join()),
    ["13,21", "21,13", "5,5", "5,5"],
  );
});

test("a reference or a sponsor costs a payment no rank, and any other company does", () => {
  const market = new Market();
  market.flood(22);
  const { pay, put, tx } = market;
  const referenced = tx.utility.batchAll([pay, tx.system.remark("invoice 17")]);
  const ranksOf = (call: Call) => market.ranks(call, market.bornAt(22)).join();
  for (const call of [referenced, market.sponsored(bob, alice, referenced)]) {
    assert.equal(ranksOf(call), ranksOf(pay));
  }
  const others = [pay, tx.store.delete("0x")].map((other) => tx.utility.batchAll([pay, other]));
  for (const call of [...others, tx.multisig.asMultiThreshold1([bob.id], pay)]) {
    assert.equal(ranksOf(call), ranksOf(put));
  }
});

test("a put at an old price, or with no expiry, has no lead for the last places", () => {
  const market = new Market();
  market.flood(22);
  assert.deepEqual(
    [market.bornAt(17), market.bornAt(16), {}].map((born) => market.ranks(market.put, born).join()),
    ["13,21", "12,12", "0,0"],
  );
});

test("a call that pays less than a transfer goes behind a put, until its tip has doubled it", () => {
  const market = new Market();
  const cheap = market.tx.compute.run(0, 0, 0, 0, 0);
  const ranks = () => {
    const born = (tip = 0n) => market.bornAt(market.number, tip);
    const price = market.quote(market.sign(alice, cheap, born()));
    const tips = [1n, (17n * price) / 16n];
    return [market.rank(market.put, born()), ...tips.map((tip) => market.rank(cheap, born(tip)))];
  };
  market.block();
  assert.deepEqual(ranks(), [1, 0, 1]);
  market.flood(22);
  assert.deepEqual(ranks(), [13, 5, 13]);
});

test("a backlog that was signed at a higher price falls behind once the price has fallen", () => {
  const market = new Market();
  market.flood(34);
  const backlog = market.rank(market.put, market.bornAt(34));
  market.block();
  assert.ok(market.rank(market.put, market.bornAt(35)) > backlog);
});

test("blocks that are full of an old backlog, or of what has no expiry, do not hold the price up", () => {
  for (const backlog of [{ era: { current: 10, period: 256 } }, {}]) {
    const market = new Market();
    market.flood(34);
    market.flood(3, () => backlog);
    assert.equal(market.price, 1);
    market.flood(30, () => backlog);
    assert.equal(market.price, 1);
  }
});

test("tips raise the price until it has caught up with them", () => {
  const market = new Market();
  const tip = 3n * market.quote(market.sign(carol, market.put));
  market.flood(25, () => ({ tip }));
  assert.equal(market.price, 3.75);
});

test("the queue that ten lost slots leave does not move the price", () => {
  const market = new Market();
  market.block();
  market.lostSlots = 10;
  market.flood(110);
  assert.equal(market.price, 1);
  market.flood(1);
  assert.equal(market.price, 1.125);
});

test("nor does it if some of the blocks that drain it are short, or hold old transactions", () => {
  const market = new Market();
  market.install(LATEST);
  market.block();
  market.lostSlots = 10;
  for (const _ of [1, 2]) market.block();
  market.flood(20);
  market.flood(20, () => market.bornAt(1));
  market.flood(68);
  assert.equal(market.price, 1);
  market.flood(1);
  assert.equal(market.price, 1.125);
});

test(
  "a flood of puts raises the price, though each block has a payment with no expiry",
  { todo: "known bug flood-keeps-base-price: the flood stays cheap" },
  () => {
    const market = new Market();
    market.install(LATEST);
    market.write("system.params", { maxTransactions: 8 });
    for (let block = 0; block < 20; block++) {
      const puts = Array.from({ length: 7 }, (_, index) =>
        market.sign(carol, market.put, { ...market.bornAt(block), nonce: 7 * block + index }),
      );
      market.block([market.sign(alice, market.pay), ...puts]);
    }
    assert.ok(market.price > 1, "the flood stays cheap");
  },
);

test("validate says when a mortal transaction expires", () => {
  const market = new Market();
  market.flood(3);
  const answer = market.ask("validate", market.sign(alice, market.pay, market.bornAt(2)));
  assert.equal(u8aToBigInt(answer.subarray(PRIORITY_AT + 8)), 257n);
});

test("a block is busy within a sixteenth of its bytes or its fuel", () => {
  const sample = new Market();
  const { length } = sample.sign(carol, sample.put, sample.bornAt(1));
  const cases: [object, boolean][] = [
    [{ maxBodyBytes: 17 * length + 1 }, true],
    [{ maxBodyBytes: 17 * length + 16 }, false],
    // The test chain's receipts say that each transaction used 33 units of fuel.
    [{ blockFuel: 563 }, true],
    [{ blockFuel: 564 }, false],
    [{ maxTransactions: 17 }, false],
  ];
  for (const [params, isBusy] of cases) {
    const market = new Market();
    market.block();
    market.write("system.params", params);
    const options = (nonce: number) => ({ ...market.bornAt(1), nonce });
    market.block(
      Array.from({ length: 16 }, (_, nonce) => market.sign(carol, market.put, options(nonce))),
    );
    assert.equal(
      market.read("transactionPayment.pressure")?.toNumber(),
      isBusy ? 1 : undefined,
      JSON.stringify(params),
    );
  }
});

test("transfers that have aged in the pool raise the price until they no longer pay today's", () => {
  const market = new Market();
  while (market.number < 20) market.block();
  const priceAfter = (blocks: number, call: Call) => {
    while (blocks-- > 0) market.block([market.sign(carol, call, market.bornAt(1))]);
    return market.price;
  };
  assert.equal(priceAfter(16, market.put), 1);
  assert.equal(priceAfter(16, market.pay), 1.75);
  assert.equal(priceAfter(1, market.pay), 1);

  const other = new Market();
  const referenced = other.tx.utility.batchAll([other.pay, other.tx.system.remark("0x01")]);
  while (other.number < 20) other.block();
  while (other.number < 36) other.block([other.sign(carol, referenced, other.bornAt(1))]);
  assert.equal(other.price, 1.75);
});

test("a transaction ranks higher for sixteen blocks after its birth", () => {
  const market = new Market();
  while (market.number < 20) market.block();
  const ranks = [5, 4].map((birth) => market.rank(market.put, market.bornAt(birth)));
  assert.deepEqual(ranks, [1, 0]);
});

test("no price is stored until one changes, and each goes once no era can have been born in it", () => {
  const market = new Market();
  const stored = () =>
    [10, 11, 12].filter((number) => market.read("transactionPayment.prices", number));
  market.flood(12);
  assert.deepEqual(stored(), [11, 12]);

  market.number = 11 + 4095;
  market.write("transactionPayment.prices", { step: 2, changes: 2 }, market.number);
  market.block();
  assert.deepEqual(stored(), [12]);
});

test("the first change of price counts, and what has no expiry is never today's demand", () => {
  const market = new Market();
  market.flood(20, () => ({}));
  assert.equal(market.price, 1);

  market.flood(11);
  const payment = market.sign(alice, market.pay, market.bornAt(market.number));
  assert.equal(market.paid(payment), (9n * baseFee(payment)) / 8n);
  market.block();
  assert.equal(market.rank(market.put, {}), 3);
});

test("a tip of over 2^60 ranks as one of 2^60", () => {
  const market = new Market();
  market.block();
  const [half, most, more] = [59n, 60n, 61n].map((bits) =>
    market.rank(market.pay, market.bornAt(1, 1n << bits)),
  );
  assert.deepEqual([most - half, more - most], [8, 0]);
});

test("lost slots excuse at most 200 busy blocks", () => {
  const market = new Market();
  market.block();
  market.lostSlots = 100;
  market.flood(1);
  assert.equal(market.read("transactionPayment.pressure").toNumber(), 1 - 200);
});

test("a block of 63 transactions is busy if it may hold 64", () => {
  const market = new Market();
  market.block();
  market.write("system.params", { maxTransactions: 64 });
  market.endWithCopies(market.sign(carol, market.put, market.bornAt(1)), 63);
  assert.equal(market.read("transactionPayment.pressure").toNumber(), 1);
});
