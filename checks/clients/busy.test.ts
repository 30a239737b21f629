// A stall makes a network busy (spec R5.1). Each client must then refuse a flood, serve others, and
// lose nothing, and the recipe for paying once must get through with each library.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { post, rpcRequest } from "../attacks/harness/rpc.js";
import { call, Signer } from "../attacks/protocol/transactions.js";
import { LIBRARIES, type Library } from "./libraries.js";
import { Network, type Node, SLOT_MILLIS } from "./network.js";
import { AMOUNT } from "./payments.js";
import { recipe } from "./recipe.js";
import { CLIENTS, type Hex } from "./repository.js";
import { account, person } from "./wallet.js";

const SUBMIT = "author_submitExtrinsic";
const NO_ROOM = 1016;
const PRUNED = 4002;
const LEAST_BACKLOG = 2048;
const BATCH = 100;
const FLOODERS = 2 * BATCH;
/** An idle node takes five blocks of 2,000. */
const [FULL_BLOCKS, FULL_BACKLOG] = [5, 10_000];
const MOST_BATCHES = 110;
const SINK = person("sink");

const payerOf = (library: string, client: string) => person(`${library} through ${client}`);

async function submit(node: Node, transactions: Hex[], from?: string): Promise<any[]> {
  const calls = transactions.map((each, id) => rpcRequest(SUBMIT, [each], id));
  const replies: any[] = await post(`http://127.0.0.1:${node.port}`, calls, { from });
  return replies.sort((a, b) => a.id - b.id);
}

/** Each node has senders of its own, which sign again with a nonce that was refused. */
class Flood {
  readonly accepted: Hex[] = [];
  private readonly nonces: number[];

  constructor(
    private readonly genesis: Hex,
    private readonly senders: Signer[],
  ) {
    this.nonces = senders.map(() => 0);
  }

  next(index: number, tip = 0n): Hex {
    const transfer = call.transfer(SINK.id, AMOUNT);
    return this.senders[index].transaction(this.genesis, this.nonces[index], transfer, tip);
  }

  async send(node: Node, transactions: Hex[], from?: string): Promise<any[]> {
    const replies = await submit(node, transactions, from);
    for (const [index, reply] of replies.entries()) {
      if (reply.error) continue;
      this.nonces[index]++;
      this.accepted.push(transactions[index]);
    }
    return replies.flatMap(({ error }) => error ?? []);
  }

  async untilRefused(node: Node): Promise<any> {
    while (this.accepted.length < MOST_BATCHES * BATCH) {
      const [error] = await this.send(
        node,
        this.senders.map((_, index) => this.next(index)),
      );
      if (error) return error;
    }
    assert.fail(`${node.client} refused nothing`);
  }
}

/** The function that it gives waits for the payment, which has been refused by then. */
async function beginToPay(name: string, library: Library, node: Node, ended: AbortSignal) {
  const payer = payerOf(name, node.client);
  const shop = person(`shop of ${payer.id}`);
  const sign = recipe.signers[name](...library.draft(payer, shop, AMOUNT));
  await assert.rejects(
    library.rpc(SUBMIT, [await sign(0)]),
    (error: any) => (error.code ?? parseInt(error.message)) === NO_ROOM,
  );
  // The recipe tries for ever, and so would outlive a test that has failed.
  const rpc: Library["rpc"] = (method, params) =>
    ended.aborted ? Promise.reject({ code: PRUNED }) : library.rpc(method, params);
  const fate = recipe.payOnce(rpc, payer.pair.address, 0, sign, new Set());
  return async () => {
    assert.ok(await fate);
    return library.balance(shop);
  };
}

async function floodInAStall(t: TestContext, network: Network, flooders: Signer[]) {
  const doors = network.nodes.slice(0, CLIENTS.length);
  const libraries = await Promise.all(
    doors.flatMap((node) =>
      Object.entries(LIBRARIES).map(async ([name, open]) => ({
        name,
        node,
        library: await open(t, node),
      })),
    ),
  );
  const genesis = await doors[0].rpc("chain_getBlockHash", 0);
  const floods = doors.map(
    (_, i) => new Flood(genesis, flooders.slice(i * BATCH, (i + 1) * BATCH)),
  );
  const third = network.nodes.at(-1)!;
  third.signal("SIGSTOP");

  for (const [index, node] of doors.entries()) {
    const flood = floods[index];
    const { code, data } = await flood.untilRefused(node);
    assert.equal(code, NO_ROOM);
    assert.ok(data.retry_after_millis >= 1 && data.retry_after_millis <= 4 * SLOT_MILLIS);
    assert.ok(floods[0].accepted.length >= LEAST_BACKLOG);
    assert.ok((await submit(node, [flood.accepted[0]]))[0].result, "what was accepted is known");
    assert.deepEqual(await flood.send(node, [flood.next(0, 10n ** 9n)]), [], "a tip passes");
    assert.deepEqual(await flood.send(node, [flood.next(0)], "127.0.0.2"), [], "so do others");
  }
  // A node also refuses for the age of what is ready, and that ends when a block has taken it.
  const taken = () => floods.flatMap(({ accepted }) => accepted).length;
  for (let before = 0; before < taken() && taken() < FULL_BACKLOG;) {
    before = taken();
    await sleep(FULL_BLOCKS * SLOT_MILLIS);
    for (const [index, node] of doors.entries()) {
      assert.equal((await floods[index].untilRefused(node)).code, NO_ROOM);
    }
  }
  const payments = await Promise.all(
    libraries.map(({ name, library, node }) => beginToPay(name, library, node, t.signal)),
  );
  await sleep(2 * SLOT_MILLIS);
  third.signal("SIGCONT");

  for (const paid of payments) assert.equal(await paid(), AMOUNT);
  const owed = AMOUNT * BigInt(taken());
  const sunk = () => libraries[0].library.balance(SINK);
  while ((await sunk()) < owed) await sleep(SLOT_MILLIS, null, { signal: t.signal });
  assert.equal(await sunk(), owed, "all that was accepted has run, and nothing else");
}

test("a busy network", { timeout: 300_000 }, async (t) => {
  const flooders = Array.from({ length: FLOODERS }, (_, i) => new Signer(person(`${i}`).seed));
  const payers = Object.keys(LIBRARIES).flatMap((name) =>
    CLIENTS.map((client) => payerOf(name, client)),
  );
  const network = await Network.start(
    [...CLIENTS, "kestrel"],
    [...flooders, ...payers].map(({ id }) => account(id, 10n ** 18n)),
  );
  try {
    await network.finalizedHashes(2);
    await t.test("refuses a flood, and loses nothing", (t) => floodInAStall(t, network, flooders));
  } finally {
    await network.stop();
  }
});
