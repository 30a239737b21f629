// Holds the back office of docs/payments.md to booking each deposit once. It is killed and moved
// among four nodes, which are killed, frozen, pruned and reorganized. One joins late.
// Usage: node checks/dist/clients/office-trial.js [DEPOSITS] [SEED]. It takes about ten minutes.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { WebSocket } from "ws";
import { Session } from "../attacks/harness/rpc.js";
import { accountKey, call, readAccount, TSR } from "../attacks/protocol/transactions.js";
import { cableTo } from "../bugs/harness/cable.js";
import { Node } from "../bugs/harness/node.js";
import { Site } from "../bugs/harness/site.js";
import { staged } from "../bugs/harness/staging.js";
import { hex } from "../history/scale.js";
import { Dice } from "../promises/common/dice.js";
import { command } from "../promises/common/layout.js";
import { CODE } from "./genesis.js";
import { launcher, ROOT } from "./repository.js";
import { Shop, socketOf } from "./shop.js";

const { PaymentClient, addressOf } = await import(`${ROOT}light/dist/src/index.js`);
const DEPOSITS = Number(process.argv[2] ?? 100_000);
const SEED = process.argv[3] ?? "1";
const [ACCOUNTS, PAYERS, AT_ONCE, SLOT_MILLIS, LEAST_SECONDS] = [100_000, 40, 16, 250, 360];
/** One payment in so many is an overdraft, which must not be booked. */
const FAILING = 50;

const dice = new Dice(SEED, "faults");
const counts: Record<string, number> = {};
const count = (what: string, by = 1) => (counts[what] = (counts[what] ?? 0) + by);
const note = (text: string) => console.log(`${new Date().toISOString().slice(11, 19)} ${text}`);
process.setMaxListeners(0);
Node.onCrash = (error) => {
  throw error;
};

const accountDice = new Dice(SEED, "accounts");
const accounts = Array.from({ length: ACCOUNTS }, () => hex(accountDice.bytes(32)));
const shop = new Shop();
shop.write("accounts.txt", accounts.map((id) => addressOf(id)).join("\n"));

// The majority finalizes alone. Cut off from it, the minority builds a fork that loses.
const site = await Site.open({
  validators: 4,
  accounts: PAYERS,
  preset: { slotMillis: SLOT_MILLIS, timings: [125, 80, 500] },
});
const majority = site.add("kestrel", { keys: site.keys.slice(1) }).start();
const cable = await cableTo(majority);
const settings = { "network.boot_nodes": [cable.address] };
const minority = site.add("kestrel", { keys: site.keys.slice(0, 1), settings }).start();
const nodes = [majority, minority, site.add("kestrel", { peers: [minority] }).start()];
await Promise.all(nodes.map((node) => node.reach(2)));

/** By amount, which no two share. */
const paid = new Map<string, { to: string; transaction: string; block: unknown }>();
let isPaying = true;

async function pay(place: number): Promise<void> {
  const urls = dice.shuffle(nodes.slice(0, 3).map(socketOf));
  const client = new PaymentClient({ genesisHash: site.genesis, nodes: urls, WebSocket });
  const draws = new Dice(SEED, `payer ${place}`);
  const open = new Set<Promise<unknown>>();
  const began = Date.now();
  let nonce = 0;
  const send = (to: `0x${string}`, amount: bigint, outcome: string) => {
    const signed = site.payers[place].transaction(site.genesis, nonce++, call.transfer(to, amount));
    const done = client.pay(signed).then(({ transaction, block, ...receipt }: any) => {
      assert.equal(receipt.outcome, outcome);
      if (outcome === "succeeded") paid.set(`${amount}`, { to: addressOf(to), transaction, block });
      open.delete(done);
    });
    open.add(done);
  };
  for (let index = place; index < DEPOSITS; index += PAYERS) {
    await sleep(Math.max(0, began + (1000 * LEAST_SECONDS * index) / DEPOSITS - Date.now()));
    while (open.size >= AT_ONCE) await Promise.race(open);
    const to = accounts[Math.floor(ACCOUNTS * draws.fraction() ** 3)];
    if (draws.below(FAILING) === 0) send(to, 2n ** 100n, "failed");
    send(to, TSR + BigInt(index), "succeeded");
  }
  await Promise.all(open);
  client.close();
}

const startOffice = (first = dice.pick(nodes)) =>
  shop.startOffice(site.genesis, [first, ...dice.shuffle(nodes)].map(socketOf));
let office = startOffice();

async function stopOffice(): Promise<void> {
  assert.equal(office.exitCode, null, `the office has exited: see ${shop.folder}/office.log`);
  office.kill("SIGKILL");
  await once(office, "exit");
  count("kills of the office");
}

async function killOffices(): Promise<void> {
  const draws = new Dice(SEED, "office");
  for (let turn = 0; isPaying; turn++) {
    await sleep(draws.between(500, 12_000));
    await stopOffice();
    if (turn === 4) await stayAway();
    office = startOffice(turn === 4 ? nodes[3] : undefined);
  }
}

/** Until no node has the state of its cursor's block, and one has joined that lacks its events. */
async function stayAway(): Promise<void> {
  const left = parseInt(shop.entries().at(-1)?.next ?? "1");
  const isPruned = async (node: Node) => {
    const block = await node.ask("chain_getBlockHash", left + 50);
    return block && (await node.call("state_getStorage", [CODE, block])).error?.code === 4002;
  };
  for (const node of nodes) await staged(`${node.home} has pruned`, () => isPruned(node), 600);
  const late = site.add("kestrel", { peers: [majority] });
  await staged(
    "a node has joined",
    async () => {
      const checkpoint = ["checkpoint", "--rpc", new URL(majority.url).host];
      return command(launcher("kestrel"), ...checkpoint)
        .then((text) => late.command("join", "--checkpoint", text))
        .then(
          () => true,
          () => false,
        );
    },
    300,
  );
  await late.start().reach(left);
  nodes.push(late);
  count("blocks of the office's absence", (await late.finalized()) - left);
}

/** Counts the deposits' blocks that the minority had as its head, and that lost. */
async function reorganize(): Promise<void> {
  await minority.reach(await majority.finalized());
  const session = await Session.open(socketOf(minority));
  const heads = new Map<string, any>();
  const reading: Promise<unknown>[] = [];
  await session.call("chain_subscribeNewHeads", [], () =>
    reading.push(
      minority.ask("chain_getBlockHash").then(async (hash) => {
        const answer = hash && (await minority.ask("chain_getBlock", hash));
        if (answer) heads.set(hash, answer.block);
      }),
    ),
  );
  cable.cut();
  await sleep(dice.between(1500, 4000));
  session.close();
  await Promise.all(reading);
  cable.isCut = false;
  const highest = Math.max(0, ...[...heads.values()].map(({ header }) => Number(header.number)));
  await minority.reach(highest);
  for (const [hash, { header, extrinsics }] of heads) {
    if ((await minority.ask("chain_getBlockHash", header.number)) !== hash) {
      count("blocks that lost");
      count("payments in blocks that lost", extrinsics.length - 1);
    }
  }
}

async function troubleNodes(): Promise<void> {
  while (isPaying) {
    await sleep(dice.between(2000, 6000));
    const [node, kind] = [dice.pick(nodes), dice.below(5)];
    if (kind < 2) {
      await reorganize();
    } else if (kind < 4) {
      await node.stop();
      await sleep(dice.between(0, 3000));
      await node.start().reach(0);
      count("kills of nodes");
    } else {
      node.process!.kill("SIGSTOP");
      await sleep(dice.between(1000, 12_000));
      node.process!.kill("SIGCONT");
      count("freezes");
    }
    note(`${paid.size} paid; ${JSON.stringify(counts)}`);
  }
}

const faults = Promise.all([killOffices(), troubleNodes()]);
await Promise.race([Promise.all(site.payers.map((_, place) => pay(place))), faults]);
isPaying = false;
await faults;
const last = await majority.finalized();
await staged("the office has caught up", () => parseInt(shop.entries().at(-1)!.next) > last, 300);

const booked = shop.deposits();
assert.equal(paid.size, DEPOSITS);
assert.equal(
  new Set(booked.map(({ amount }) => amount)).size,
  booked.length,
  "one is booked twice",
);
assert.equal(booked.length, DEPOSITS, "the number of deposits that are booked");
const totals = new Map<string, bigint>();
for (const { amount, to, transaction, block } of booked) {
  assert.deepEqual({ to, transaction, block }, paid.get(amount));
  totals.set(to, (totals.get(to) ?? 0n) + BigInt(amount));
}

// Receipts and feeds share their code, so the books are also held to the chain's own state.
const at = await majority.ask("chain_getFinalizedHead");
for (const [number, hash] of new Map(booked.map(({ block }) => [block.number, block.hash]))) {
  assert.equal(await majority.ask("chain_getBlockHash", number), hash);
}
for (let from = 0; from < ACCOUNTS; from += 1000) {
  const some = accounts.slice(from, from + 1000);
  const [{ changes }] = await majority.ask("state_queryStorageAt", some.map(accountKey), at);
  const stored = new Map<string, `0x${string}` | null>(changes);
  for (const id of some) {
    assert.equal(readAccount(stored.get(accountKey(id))!).free, totals.get(addressOf(id)) ?? 0n);
  }
}

const troubles = readFileSync(`${shop.folder}/office.log`, "utf8").split("\n").slice(0, -1);
count("moves of the office", troubles.length);
count("of those for lack of history", troubles.filter((line) => line.includes(" 4002 ")).length);
for (const needed of [
  "kills of nodes",
  "payments in blocks that lost",
  "of those for lack of history",
]) {
  assert.ok(counts[needed] > 0, `this run showed nothing of: ${needed}`);
}
note(`Each of ${booked.length} deposits, to ${totals.size} accounts, was booked once.`);
note(JSON.stringify(counts));
process.exit(0);
