// How the client for tills and back offices moves among nodes, which are made up here.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { json } from "node:stream/consumers";
import { test, type TestContext } from "node:test";
import { ed25519Signer, PaymentClient, signCall, transfer } from "../src/index.js";

const GENESIS = `0x${"11".repeat(32)}`;
const RECEIPT = { result: { outcome: "succeeded" } };
const refusal = (code: number, data?: unknown) => ({ error: { code, message: "no", data } });

/** Gives the reply, or nothing so as to hang. */
type Script = (method: string, params: any[]) => object | undefined;

async function clientOf(t: TestContext, ...scripts: (Script | [Script, genesis: string])[]) {
  const nodes = [];
  for (const each of scripts) {
    const [script, genesis] = Array.isArray(each) ? each : [each, GENESIS];
    const server = createServer(async (request, response) => {
      const { method, params } = (await json(request)) as any;
      const reply = method === "chain_getBlockHash" ? { result: genesis } : script(method, params);
      if (reply) response.end(JSON.stringify(reply));
    });
    await once(server.listen(0, "127.0.0.1"), "listening");
    t.after(() => server.close().closeAllConnections());
    nodes.push(`http://127.0.0.1:${(server.address() as AddressInfo).port}`);
  }
  const client = new PaymentClient({ genesisHash: GENESIS, nodes, patienceMillis: 1000 });
  t.after(() => client.close());
  return client;
}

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
  const accounts = Array.from({ length: 10_001 }, (_, index) => String(index));
  const nodeFor = (cursor: unknown, next: string): Script => {
    const known = new Set<string>();
    return (method, [list, from]) => {
      if (method === "tessera_accountSet") return (known.add(list[0]), { result: list[0] });
      const missing = list.filter((id: string) => !known.has(id));
      if (missing.length > 0) return refusal(4008, missing);
      return from === cursor ? { result: { events: list, next } } : refusal(4005);
    };
  };
  const feed = (await clientOf(t, nodeFor(1, "5-2"), nodeFor("5-2", "6-0"))).feed(accounts, 1);
  assert.deepEqual((await feed.next()).value, { events: ["0", "10000"], next: "5-2" });
  assert.deepEqual((await feed.next()).value, { events: ["0", "10000"], next: "6-0" });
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
  await assert.rejects(client.feed([], undefined as any).next(), /cursor/);
});
