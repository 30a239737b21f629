// How the client for tills and back offices moves among nodes, which are made up here.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { json } from "node:stream/consumers";
import { test, type TestContext } from "node:test";
import { fromHex, hashOf } from "../src/bytes.js";
import { ed25519Signer, PaymentClient, signCall, transfer } from "../src/index.js";

const GENESIS = `0x${"11".repeat(32)}`;
const RECEIPT = { result: { outcome: "succeeded" } };
const refusal = (code: number, data?: unknown) => ({ error: { code, message: "no", data } });

/** Gives the reply, or nothing so as to hang. */
type Script = (method: string, params: any[]) => object | undefined;

type Node = Script | [Script, genesis: string];

/** An address at which a balancer takes these nodes in turn. */
async function addressOf(t: TestContext, ...nodes: Node[]) {
  let turn = 0;
  const server = createServer(async (request, response) => {
    const node = nodes[turn++ % nodes.length];
    const [script, genesis] = Array.isArray(node) ? node : [node, GENESIS];
    const body = (await json(request)) as any;
    const replies = [body].flat().map(({ id, method, params }) => {
      const reply = method === "chain_getBlockHash" ? { result: genesis } : script(method, params);
      return reply && { id, ...reply };
    });
    if (!replies.every(Boolean)) return;
    response.end(JSON.stringify(Array.isArray(body) ? replies : replies[0]));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

function clientAt(t: TestContext, nodes: string[], WebSocket?: any) {
  const client = new PaymentClient({
    genesisHash: GENESIS,
    nodes,
    WebSocket,
    patienceMillis: 1000,
  });
  t.after(() => client.close());
  return client;
}

const clientOf = async (t: TestContext, ...nodes: Node[]) =>
  clientAt(t, await Promise.all(nodes.map((node) => addressOf(t, node))));

const accountsUpTo = (length: number) =>
  Array.from({ length }, (_, index) => `0x${index.toString(16).padStart(64, "0")}`);
const setOf = (accounts: string[]) =>
  `set:${hashOf(fromHex(`0x${accounts.map((it) => it.slice(2)).join("")}`))}`;

/** A node that has a page only at this cursor. It notes each set that it is sent. */
function feedNode(cursor: unknown, next: string, defined: string[] = []): Script {
  return (method, [list, from]) => {
    if (method === "tessera_accountSet")
      return (defined.push(setOf(list)), { result: setOf(list) });
    const missing = list.filter((id: string) => !defined.includes(id));
    if (missing.length > 0) return refusal(4008, missing);
    return from === cursor ? { result: { events: list, next } } : refusal(4005);
  };
}

const soon = () => ({ signal: AbortSignal.timeout(60_000) });

test("a payment goes past nodes that hang, lag, lack the history or follow another chain", async (t) => {
  const client = await clientOf(
    t,
    () => undefined,
    () => refusal(4005),
    () => refusal(4002),
    [() => refusal(1010), `0x${"22".repeat(32)}`],
    () => RECEIPT,
  );
  assert.deepEqual(await client.pay("0x00"), RECEIPT.result);
});

test("history is called lost only once every node has said so", async (t) => {
  const codes = [4001, 4001, 4001, 4002];
  const client = await clientOf(
    t,
    () => refusal(-32601),
    () => refusal(codes.shift()!),
  );
  await assert.rejects(client.feed([], 1).next(), { code: 4002 });
  assert.deepEqual(codes, []);
});

test("a lasting refusal is thrown at once, and a signal ends the tries", async (t) => {
  const codes = [1010];
  const client = await clientOf(t, () => refusal(codes.shift() ?? 1016, "fee"));
  await assert.rejects(client.pay("0x00"), { code: 1010, data: "fee" });
  await assert.rejects(client.pay("0x00", { signal: AbortSignal.timeout(100) }), {
    name: "TimeoutError",
  });
});

test("a feed takes its cursor and its sets along to the next node", async (t) => {
  const accounts = accountsUpTo(10_001);
  const events = [setOf(accounts.slice(0, -1)), setOf(accounts.slice(-1))];
  const feed = (await clientOf(t, feedNode(1, "5-2"), feedNode("5-2", "6-0"))).feed(accounts, 1);
  assert.deepEqual((await feed.next()).value, { events, next: "5-2" });
  assert.deepEqual((await feed.next()).value, { events, next: "6-0" });
});

test("a feed with one more account sends only its last set", async (t) => {
  const defined: string[] = [];
  const client = await clientOf(t, feedNode(1, "2-0", defined));
  await client.feed(accountsUpTo(20_001), 1).next();
  await client.feed(accountsUpTo(20_002), 1).next();
  assert.deepEqual(defined.slice(3), [setOf(accountsUpTo(20_002).slice(-2))]);
});

test("a feed gets its sets to nodes that a balancer takes in turn", async (t) => {
  const accounts = accountsUpTo(20_001);
  const sets = [0, 1, 2].map((index) => setOf(accounts.slice(10_000 * index).slice(0, 10_000)));
  // Each lacks another set than the one before it.
  const nodes = sets.map((_, index) => feedNode(1, "2-0", sets.toSpliced(index, 1)));
  const feed = clientAt(t, [await addressOf(t, ...nodes)]).feed(accounts, 1, soon());
  assert.equal((await feed.next()).value.next, "2-0");
});

test("over HTTP no answer of another chain is taken, whichever request reaches it", async (t) => {
  const stranger: Node = [() => ({ result: 999 }), `0x${"22".repeat(32)}`];
  const sound = () => ({ result: 1 });
  const client = clientAt(t, [
    await addressOf(t, sound, sound, stranger),
    await addressOf(t, sound),
  ]);
  for (let call = 0; call < 6; call++) assert.equal(await client.nextNonce(GENESIS), 1);
});

test("a receipt that one node lacks is sought at the others", async (t) => {
  const searched = (searchedFrom: number, receipt: unknown) => () => ({
    result: { searchedFrom, searchedTo: 90, receipt },
  });
  const [joined, down] = [searched(51, null), () => refusal(4001)];
  const found = await clientOf(t, joined, down, searched(1, RECEIPT.result));
  assert.deepEqual((await found.receipt(GENESIS)).receipt, RECEIPT.result);
  const absent = await clientOf(t, joined, down, searched(1, null));
  assert.deepEqual(await absent.receipt(GENESIS), searched(1, null)().result);
});

test("a rival that only a lagging node still holds does not hide the receipt", async (t) => {
  const lagging: Script = (method) =>
    method === "tessera_receipt" ? { result: { receipt: null } } : refusal(1014);
  const sound: Script = (_, [hash]) => ({
    result: { receipt: hash === hashOf(fromHex("0x00")) ? RECEIPT.result : null },
  });
  const client = await clientOf(t, lagging, sound);
  assert.deepEqual(await client.pay("0x00"), RECEIPT.result);
  await assert.rejects(client.pay("0x01"), { code: 1014 });
});

test("calls that a rate limit has refused go again one by one, the oldest first", async (t) => {
  const [refused, served] = [new Set<number>(), [] as number[]];
  const calls = Array.from({ length: 100 }, (_, index) => index);
  class LimitedSocket extends EventTarget {
    constructor() {
      super();
      setImmediate(() => this.dispatchEvent(new Event("open")));
    }
    send(text: string) {
      const { id, method, params } = JSON.parse(text);
      let reply: object = { result: GENESIS };
      if (method !== "chain_getBlockHash") {
        const call = Number(params[0]);
        if (refused.has(call)) served.push(call);
        else reply = (refused.add(call), refusal(-32005));
      }
      this.dispatchEvent(new MessageEvent("message", { data: JSON.stringify({ id, ...reply }) }));
    }
    close() {}
  }
  const client = clientAt(t, ["ws://127.0.0.1:1"], LimitedSocket);
  await Promise.all(calls.map((call) => client.nextNonce(String(call))));
  // The first few may go before the rest have come back.
  const later = served.slice(50);
  assert.deepEqual(
    later,
    later.toSorted((a, b) => a - b),
  );
});

test("a gateway's own error is no verdict on a payment", async (t) => {
  const replies = [refusal(-32000), RECEIPT];
  assert.deepEqual(await (await clientOf(t, () => replies.shift())).pay("0x00"), RECEIPT.result);
});

test("a connection that only refuses is given up for a new one", async (t) => {
  const replies = [refusal(4005), RECEIPT];
  class BalancedSocket extends EventTarget {
    readonly reply = replies.shift();
    constructor() {
      super();
      setImmediate(() => this.dispatchEvent(new Event("open")));
    }
    send(text: string) {
      const { id, method } = JSON.parse(text);
      const reply = method === "chain_getBlockHash" ? { result: GENESIS } : this.reply;
      this.dispatchEvent(new MessageEvent("message", { data: JSON.stringify({ id, ...reply }) }));
    }
    close() {}
  }
  const client = clientAt(t, ["ws://127.0.0.1:1"], BalancedSocket);
  assert.deepEqual(await client.pay("0x00", soon()), RECEIPT.result);
});

test("what could not be meant is refused before anything is signed or asked", async (t) => {
  const signer = ed25519Signer(GENESIS);
  const call = transfer(signer.address, 1n);
  const terms = { genesisHash: GENESIS, signer, nonce: 0 };
  assert.throws(() => transfer(`${signer.address.slice(0, -2)}11`, 1n), /mistyped/);
  for (const reference of ["", "é".repeat(33), 17 as any]) {
    assert.throws(() => transfer(signer.address, 1n, reference), /1 to 64 bytes/);
  }
  assert.throws(() => transfer(signer.address, 1.5 as any), /bigint/);
  await assert.rejects(signCall(call, { ...terms, nonce: -1 }), /no nonce/);
  const era = { birth: { hash: GENESIS, number: 0 }, period: 100 };
  await assert.rejects(signCall(call, { ...terms, era }), /period/);
  assert.throws(() => new PaymentClient({ genesisHash: GENESIS, nodes: ["localhost"] }), /address/);
  const client = await clientOf(t, () => RECEIPT);
  for (const from of [undefined as any, NaN, Infinity, -1, 1.5, "", "one"]) {
    await assert.rejects(client.feed([], from).next(), /cursor/);
  }
});
