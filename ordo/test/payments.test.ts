/** What a wallet is told of its payments (R1.2, R2.2), and how a transaction is named (X7). */

import assert from "node:assert/strict";
import { once } from "node:events";
import { after, before, test } from "node:test";
import WebSocket from "ws";
import { nameByLayout } from "../src/core/execution/names.js";
import type { Header } from "../src/core/codec/block.js";
import { fromHex, toHex } from "../src/core/codec/scale.js";
import { hashOf } from "../src/core/crypto.js";
import type { Node } from "../src/node/node.js";
import { Fates } from "../src/pool/fates.js";
import { finish } from "../src/steps.js";
import type { Json } from "./process.js";
import { Testnet, until } from "./testnet.js";
import { bytes, join, uint, vec } from "#generators/vector.js";

const net = new Testnet(1, { users: 8 });
const node = net.addTrusted([0]);
const [shop, ...payers] = net.users;

before(() => node.start().reaches("it is caught up", ({ caughtUp }) => caughtUp));
after(() => net.close());

const request = (method: string, transaction: string, id: number) => ({
  jsonrpc: "2.0",
  id,
  method,
  params: [transaction],
});
const codes = (answers: Json[]) => answers.sort((a, b) => a.id - b.id).map((it) => it.error?.code);

test("the same bytes are an error only on a connection that has sent them", async (context) => {
  const payment = net.transfer(payers[0], shop, 0);
  const calls = ["author_submitExtrinsic", "author_submitAndWatchExtrinsic"].map((method, id) =>
    request(method, payment, id),
  );
  for (const _ of ["one WebSocket", "another"]) {
    const socket = new WebSocket(`ws://${node.rpcAddress}`);
    context.after(() => socket.terminate());
    const heard: Json[] = [];
    socket.on("message", (data) => heard.push(JSON.parse(String(data))));
    await once(socket, "open");
    for (const call of calls) socket.send(JSON.stringify(call));
    await node.finalizesMore(3);
    socket.send(JSON.stringify({ ...calls[0], id: 2 }));
    await until("all are answered", () => heard.length >= 3);
    assert.deepEqual(codes(heard), [undefined, 1013, 1013]);
  }
  for (const _ of ["one request", "another"]) {
    const body = JSON.stringify([calls[0], { ...calls[0], id: 1 }]);
    assert.deepEqual(codes(await node.post(body)), [undefined, 1013]);
  }
});

test("one call says what used a nonce, also after a restart", async () => {
  const payer = payers[1];
  const fate = (nonce: number | string) => node.call("tessera_nonceFate", payer.key, nonce);
  assert.deepEqual(Object.keys(await fate(0)), ["status", "finalized"]);
  const payments = [0, 1].map((nonce) => net.transfer(payer, shop, nonce));
  for (const payment of payments.toReversed()) await node.call("author_submitExtrinsic", payment);
  await node.finalizesMore(12);
  await node.stop();
  await node.start().reaches("it is caught up", ({ caughtUp }) => caughtUp);
  for (const [nonce, payment] of payments.entries()) {
    const { status, transaction, block, index, finalized } = await fate(`0x${nonce}`);
    assert.deepEqual([status, transaction], ["used", hashOf(fromHex(payment))]);
    assert.equal((await node.call("chain_getBlock", block.hash)).block.extrinsics[index], payment);
    assert.ok(finalized.number > block.number);
    assert.equal(await node.call("author_submitExtrinsic", payment), transaction);
  }
  assert.equal((await fate(2)).status, "unused");
});

test("the block that used a nonce is found at any depth, in few calls", () => {
  const header = (number: number) =>
    ({ number, hash: `${number}`, parentHash: `${number - 1}` }) as Header;
  let calls = 0;
  // The account begins at nonce 1, and each third block uses one.
  const chain = {
    nonce: ({ number }: Header) => (calls++, 1 + Math.floor(number / 3)),
    identify: (_: Header, bytes: Buffer) => ({ sender: "a", nonce: Number(String(bytes)) }),
  };
  const store = {
    header: (hash: string) => header(Number(hash)),
    finalizedHash: String,
    states: { oldest: 0 },
    body: (hash: string) => [Buffer.from("-1"), Buffer.from(String(Number(hash) / 3))],
  };
  const told = { head: header(3010), finalized: header(3000) };
  const fates = new Fates({ chain, store, told } as unknown as Node);
  for (let nonce = 1; nonce <= 1000; nonce++, calls = 0) {
    const use = finish(fates.findingUse("a", nonce));
    assert.deepEqual([use?.block.number, use?.index, calls <= 25], [3 * nonce, 1, true]);
  }
  assert.equal(finish(fates.findingUse("a", 0)), undefined);
  const holders = ["1003", "1004", "1003.0"].map((it) => fates.blockHolding(Buffer.from(it)));
  assert.deepEqual(holders, [header(3009), undefined, undefined]);

  store.states.oldest = 300;
  const numbers = [99, 100, 101].map((nonce) => finish(fates.findingUse("a", nonce))?.block.number);
  assert.deepEqual(numbers, [undefined, undefined, 303]);
});

test("with a program that names nothing, a name is read from the usual layout", () => {
  const sender = payers[2].key;
  const named = (rest: string, version = "84") =>
    nameByLayout(fromHex(`0x0101${version}00${sender.slice(2)}${"00".repeat(65)}${rest}`));
  assert.deepEqual(nameByLayout(fromHex(net.transfer(payers[2], shop, 70, 2 ** 31))), {
    sender,
    nonce: 70,
    tip: 2n ** 31n,
  });
  assert.deepEqual(named(`15030413${"ff".repeat(8)}`), { sender, nonce: 1, tip: 2n ** 64n - 1n });
  for (const rest of ["", "0004", `000417${"ff".repeat(9)}`, "00040100", "00040301000000"]) {
    assert.equal(named(rest), undefined, rest);
  }
  assert.equal(named("000404", "04"), undefined);
});

test("a query runs the program, and the nonce's counts what waits unless a block is named", async () => {
  const payer = payers[3];
  const at = await node.call("chain_getFinalizedHead");
  await node.call("author_submitExtrinsic", net.transfer(payer, shop, 0));
  const nonceAt = (block?: string) =>
    node.call("state_call", "AccountNonceApi_account_nonce", payer.key, block);
  assert.deepEqual([await nonceAt(), await nonceAt(at)], ["0x01000000", "0x00000000"]);
  const versions = await node.call("state_call", "Metadata_metadata_versions", "");
  assert.equal(versions, toHex(Buffer.of(8, 14, 0, 0, 0, 15, 0, 0, 0)));
  assert.equal(await node.call("state_call", "Metadata_metadata_at_version", "0x63000000"), "0x00");
  for (const name of ["none", "Tessera_begin", "AccountNonceApi_account_nonce", 7]) {
    assert.equal((await node.answer("state_call", name, "0x")).error.code, -32602);
  }
});

test("the node answers Core_version for a program that has no such query", async () => {
  const { specName, implName, apis, ...numbers } = await node.call("state_getRuntimeVersion");
  const expected = join(
    [specName, implName].map((it) => bytes(it)),
    [numbers.authoringVersion, numbers.specVersion, numbers.implVersion].map((it) => uint(it, 4)),
    vec(apis.map(([id, version]: [string, number]) => [fromHex(id), uint(version, 4)])),
    uint(numbers.transactionVersion, 4),
    numbers.stateVersion,
  );
  assert.equal(await node.call("state_call", "Core_version", "0x"), toHex(expected));
});
