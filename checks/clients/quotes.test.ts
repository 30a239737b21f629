import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { PRESET } from "./genesis.js";
import { LIBRARIES, type Library, NO_EXPIRY, type Payment } from "./libraries.js";
import { Network, type Node } from "./network.js";
import { AMOUNT, connect } from "./payments.js";
import { account, keyOf, type Person, person, tx, valueOf, Wallet } from "./wallet.js";

/** As a multiple of the base. */
const BUDGET = 8;
const BOTS = 1000;
const BOTS_PER_BLOCK = 5;
const POLL_MILLIS = 50;
const SHORT_ERA = 16;
const OUTBID_BLOCKS = 3 * SHORT_ERA;
const HUGE_TIP = 10 ** 15;

const NAMES = Object.keys(LIBRARIES);
const atDefaultNode = (name: string) => `${name} at a default node`;
const RECIPIENT = person("recipient");
const sendersOf = (name: string) => ({ mortal: person(name), immortal: person(`${name} forever`) });

/** It overflows the stack, and so burns its limit in no time. */
const burn = (fuel: number) => tx.compute.run(0, 1000, 0, 0, fuel);
/** Two make a block busy, and leave room for payments. */
const BURN_MOST = burn((PRESET.blockFuel * 15) / 32);
/** Two leave less than a transfer's limit. */
const BURN_ALL = burn(PRESET.blockFuel / 2 - 800_000);

async function priceAt(node: Node, block?: string): Promise<number> {
  const stored = await node.rpc("state_getStorage", keyOf("transactionPayment.multiplier"), block);
  return stored ? valueOf("transactionPayment.multiplier", stored).toNumber() / 8 : 1;
}

/** Fills blocks at each new price until the budget is reached, and then waits for the base. */
async function flood(node: Node, bots: Person[]): Promise<void> {
  const wallet = new Wallet(await node.rpc("chain_getBlockHash", 0));
  for (let last; (await priceAt(node)) < BUDGET; await sleep(POLL_MILLIS)) {
    const { head } = await node.rpc("tessera_status");
    if (head.hash === last) continue;
    last = head.hash;
    assert.ok(bots.length > 0, "the flood ran out of senders before the price reached its budget");
    for (const bot of bots.splice(0, BOTS_PER_BLOCK)) {
      await node.rpc("author_submitExtrinsic", wallet.sign(bot, BURN_MOST, head, 1));
    }
  }
  while ((await priceAt(node)) > 1) await sleep(POLL_MILLIS);
}

/** Buys all the fuel of the next blocks, and gives a number that the last of them reaches. */
async function outbidEveryone(node: Node, bots: Person[]): Promise<number> {
  const wallet = new Wallet(await node.rpc("chain_getBlockHash", 0));
  const { head } = await node.rpc("tessera_status");
  for (const bot of bots) {
    await node.rpc("author_submitExtrinsic", wallet.sign(bot, BURN_ALL, undefined, HUGE_TIP));
  }
  return head.number + bots.length / 2;
}

async function payUntil(isOver: () => boolean, library: Library, sender: Person, era?: number) {
  const payments: Payment[] = [];
  while (!isOver()) payments.push(await library.pay(sender, RECIPIENT, AMOUNT, era));
  return payments;
}

function assertWithinQuotes(t: TestContext, payments: Payment[]): void {
  const most = Math.max(...payments.map(({ charged, quoted }) => Number(charged) / Number(quoted)));
  t.diagnostic(`${payments.length} payments, at most ${most} times the quote`);
  assert.ok(payments.length > 0 && most <= 2);
}

async function payWhileThePriceMoves(
  t: TestContext,
  node: Node,
  library: Library,
  name: string,
  isOver: () => boolean,
) {
  const { mortal, immortal } = sendersOf(name);
  const [expiring, lasting] = await Promise.all([
    payUntil(isOver, library, mortal),
    payUntil(isOver, library, immortal, NO_EXPIRY),
  ]);
  await t.test(`${name} gets in, and never pays over twice its quote`, async (t) => {
    for (const payments of [expiring, lasting]) {
      assertWithinQuotes(t, payments);
      const prices = await Promise.all(payments.map(({ block }) => priceAt(node, block)));
      assert.ok(Math.max(...prices) > 2, "it paid while the price was high");
    }
  });
}

/** dedot gives the node's answer only as the cause. */
const isBusy = (error: Error) => /1016|Not taken/.test(`${error} ${error.cause}`);

async function payWhileOutbid(
  t: TestContext,
  node: Node,
  library: Library,
  name: string,
  lastFull: number,
  mayRefuse: boolean,
) {
  const { mortal, immortal } = sendersOf(name);
  const balances = await Promise.all([library.balance(mortal), library.balance(immortal)]);
  const [expiring, lasting] = await Promise.allSettled([
    library.pay(mortal, RECIPIENT, AMOUNT, SHORT_ERA),
    library.pay(immortal, RECIPIENT, AMOUNT, NO_EXPIRY),
  ]);
  const isRefused = (error: Error) => mayRefuse && isBusy(error);
  // A refused payment that was kept all the same would have run by the end of the flood.
  while ((await node.rpc("tessera_status")).finalized.number <= lastFull) await sleep(POLL_MILLIS);
  await t.test(`${name} is outbid: it waits, or hears why not and pays nothing`, async (t) => {
    assert.ok(expiring.status === "rejected", "the short era ends in the flood");
    if (!isRefused(expiring.reason)) assert.match(String(expiring.reason), /invalid/i);
    assert.equal(await library.balance(mortal), balances[0]);
    if (lasting.status === "fulfilled") {
      assertWithinQuotes(t, [lasting.value]);
      assert.ok(Number((await node.rpc("chain_getHeader", lasting.value.block)).number) > lastFull);
    } else {
      assert.ok(isRefused(lasting.reason), lasting.reason);
      assert.equal(await library.balance(immortal), balances[1]);
    }
  });
}

/** What a payment's watch says, but for `InBlock`, which polkadot.js skips if finality is quick. */
async function watch(t: TestContext, node: Node, sender: Person, era: number): Promise<string[]> {
  const api = await connect(t, node);
  const heard: string[] = [];
  return new Promise((resolve, reject) => {
    api.tx.balances
      .transferKeepAlive(RECIPIENT.pair.address, AMOUNT)
      .signAndSend(sender.pair, { era }, ({ status, isError }) => {
        if (!status.isInBlock) heard.push(status.type);
        if (isError || status.isFinalized) resolve(heard);
      })
      .catch(reject);
  });
}

test("stock wallets in a flood", { timeout: 600_000 }, async (t) => {
  const bots = Array.from({ length: BOTS }, (_, index) => person(`bot ${index}`));
  const senders = [...NAMES, ...NAMES.map(atDefaultNode), "watcher"].flatMap((name) =>
    Object.values(sendersOf(name)),
  );
  const funded = [...bots, ...senders].map(({ id }) => account(id, 10n ** 18n));
  const outbidders = bots.splice(0, 2 * OUTBID_BLOCKS);
  // Only a node that refuses nothing takes such floods, and a payment that will expire in one.
  const network = await Network.start(["kestrel", "kestrel"], funded, [
    ["refuse_when_busy = false"],
  ]);
  const [node, usual] = network.nodes;
  try {
    await network.finalizedHashes(2);
    const libraries = await Promise.all(NAMES.map((name) => LIBRARIES[name](t, node)));
    const atUsual = await Promise.all(NAMES.map((name) => LIBRARIES[name](t, usual)));
    let isOver = false;
    await Promise.all([
      flood(node, bots).finally(() => (isOver = true)),
      ...atUsual.map((library, index) =>
        payWhileThePriceMoves(t, usual, library, NAMES[index], () => isOver),
      ),
    ]);

    const lastFull = await outbidEveryone(node, outbidders);
    const [expired, waited] = await Promise.all([
      watch(t, node, sendersOf("watcher").mortal, SHORT_ERA),
      watch(t, node, sendersOf("watcher").immortal, NO_EXPIRY),
      ...libraries.map((library, index) =>
        payWhileOutbid(t, node, library, NAMES[index], lastFull, false),
      ),
      ...atUsual.map((library, index) =>
        payWhileOutbid(t, usual, library, atDefaultNode(NAMES[index]), lastFull, true),
      ),
    ]);
    await t.test("a watch says whether its payment waits or has expired", () => {
      assert.deepEqual(expired, ["Ready", "Invalid"]);
      assert.deepEqual(waited, ["Ready", "Finalized"]);
    });
  } finally {
    // Last, so that the libraries hang up first and do not try to reconnect.
    t.after(() => network.stop());
  }
});
