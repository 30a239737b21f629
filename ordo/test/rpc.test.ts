/** What one running node gives to a client (R), and what it will not take. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { Agent, request } from "node:http";
import { createConnection, type Socket } from "node:net";
import { after, before, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import WebSocket from "ws";
import { ZERO_HASH } from "../src/core/codec/block.js";
import { fromHex, toHex } from "../src/core/codec/scale.js";
import { hashOf } from "../src/core/crypto.js";
import type { Node } from "../src/node/node.js";
import { Slots } from "../src/core/consensus/slots.js";
import type { RpcError } from "../src/rpc/params.js";
import { invalid, type Attempt } from "../src/rpc/payments.js";
import { query } from "../src/rpc/queries.js";
import { Postponed } from "../src/rpc/waits.js";
import { parseAddress } from "../src/network/addresses.js";
import { provenTrie } from "../src/core/trie/proof.js";
import type { Json } from "./process.js";
import { accountKey, FULL_PRESET } from "./program.js";
import { Testnet, until } from "./testnet.js";

const CODE_KEY = toHex(Buffer.from(":code"));

const net = new Testnet(1, { users: 300 });
const node = net.addTrusted([0]);
const clients: WebSocket[] = [];

before(() => node.start().reaches("it is caught up", ({ caughtUp }) => caughtUp));
after(async () => {
  for (const client of clients) client.terminate();
  await net.close();
});

/** Returns the results so far, a list that grows. */
async function subscribe(method: string, ...params: unknown[]): Promise<any[]> {
  const client = new WebSocket(`ws://${node.rpcAddress}`);
  const results: unknown[] = [];
  clients.push(client);
  client.on("message", (data) => {
    const message: Json = JSON.parse(String(data));
    if (message.method) results.push(message.params.result);
  });
  await once(client, "open");
  client.send(JSON.stringify({ jsonrpc: "2.0", id: 1, method, params }));
  assert.equal(typeof JSON.parse(String((await once(client, "message"))[0])).result, "string");
  return results;
}

test("no two connections are given the same subscription id", async () => {
  async function firstId(): Promise<string> {
    const client = new WebSocket(`ws://${node.rpcAddress}`);
    clients.push(client);
    await once(client, "open");
    client.send(JSON.stringify({ jsonrpc: "2.0", id: 1, method: "chain_subscribeNewHeads" }));
    return JSON.parse(String((await once(client, "message"))[0])).result;
  }
  assert.notEqual(await firstId(), await firstId());
});

/** Gives the answer as it came. */
async function postText(body: string | Buffer, headers = {}): Promise<string> {
  const sent = request(`http://${node.rpcAddress}`, { method: "POST", headers }).end(body);
  const [response] = await once(sent, "response");
  return Buffer.concat(await response.toArray()).toString();
}

test("an id comes back as it was sent, whatever number it is", async () => {
  const ids = [
    "9007199254740993",
    "-9223372036854775807",
    "18446744073709551615",
    "1e400",
    "-0",
    "1.50",
    "0.12345678901234567891",
  ];
  const calls = ids.map((id, index) => {
    return `{"jsonrpc":"2.0", "id": ${id}, "method":"${index ? "system_name" : "none"}"}`;
  });
  const answers = await postText(`[${calls}]`);
  assert.deepEqual(answers.match(/(?<="id":)[^,]+/g), ids);
});

test("a request that is not UTF-8 does not parse", async () => {
  const call = '{"jsonrpc":"2.0","id":"é","method":"system_name"}';
  for (const encoding of ["utf16le", "latin1"] as const) {
    assert.equal(JSON.parse(await postText(Buffer.from(call, encoding))).error?.code, -32700);
  }
  assert.equal(JSON.parse(await postText(call)).id, "é");
});

test("a request that has a field twice does not parse", async () => {
  const code = async (fields: string) =>
    JSON.parse(await postText(`{"jsonrpc":"2.0","id":1,"method":"system_name",${fields}}`)).error
      ?.code;
  assert.equal(await code(`"method":"system_chain"`), -32700);
  assert.equal(await code(`"m\\u0065thod":"system_chain"`), -32700);
  assert.equal(await code(`"params":[{"a":1,"a":1}]`), -32700);
  assert.equal(await code(`"params":[{"id":"\\":\\\\"},{"id":":"}]`), undefined);
});

test("an offer to upgrade to HTTP/2 is ignored", async () => {
  const call = JSON.stringify({ jsonrpc: "2.0", id: 1, method: "system_name" });
  const offer = { connection: "Upgrade, HTTP2-Settings", upgrade: "h2c", "http2-settings": "" };
  for (const _ of [1, 2]) assert.equal(await postText(call, offer), await postText(call));
});

type Call = [method: string, params: unknown[], headers?: string];

const POST = "POST / HTTP/1.1\r\nHost: localhost\r\n";

/** Sends those and the tail at once, and gives all that comes back until the node closes. */
async function pipeline(calls: Call[], tail = "", shutsSending = true): Promise<string> {
  const requests = calls.map(([method, params, headers = ""], id) => {
    const body = JSON.stringify({ jsonrpc: "2.0", id, method, params });
    return `${POST}${headers}Content-Length: ${body.length}\r\n\r\n${body}`;
  });
  let answers = "";
  const socket = createConnection(parseAddress(node.rpcAddress)!);
  socket.write(requests.join("") + tail);
  if (shutsSending) socket.end();
  socket.on("data", (chunk) => (answers += chunk)).on("error", () => {});
  await new Promise((resolve) => socket.on("close", resolve));
  return answers;
}

const answeredIds = async (...calls: Call[]) => (await pipeline(calls)).match(/(?<="id":)\d+/g);

const WEBSOCKET_OFFER =
  "GET / HTTP/1.1\r\nHost: localhost\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n" +
  "Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n";
const TAILS: [what: string, text: string, status: string, shutsSending?: true][] = [
  ["junk", "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + "\0".repeat(100_000), "400"],
  ["a bad chunk", `${POST}Transfer-Encoding: chunked\r\n\r\nzz\r\n`, "400"],
  ["half a request", `${POST}Content-Length: 9\r\n\r\n{`, "400", true],
  ["too long a header", `${POST}Cookie: ${"x".repeat(20_000)}\r\n\r\n`, "431"],
  [
    "too long a body",
    `${POST}Content-Length: ${2 ** 24 + 1}\r\n\r\n${" ".repeat(2 ** 24 + 1)}`,
    "413",
  ],
  ["a foreign page's WebSocket", `${WEBSOCKET_OFFER}Origin: http://page.test\r\n\r\n`, "403"],
  ["a WebSocket", `${WEBSOCKET_OFFER}\r\n`, "101", true],
];

describe("requests are answered first, though one waits", { concurrency: true }, () => {
  const calls: Call[] = [
    ["chain_getHeader", [ZERO_HASH]],
    ["system_name", []],
  ];
  for (const [what, tail, status, shutsSending = false] of TAILS) {
    test(`if ${what} follows them`, async () => {
      const said = (await pipeline(calls, tail, shutsSending)).match(/(?<="id":|HTTP\/1.1 )\d+/g);
      assert.deepEqual(said, ["200", "0", "200", "1", status]);
    });
  }
});

test("a client that has shut its sending side gets an answer that has to wait", async () => {
  const ids = await answeredIds(["chain_getHeader", [ZERO_HASH]], ["system_name", []]);
  assert.deepEqual(ids, ["0", "1"]);
});

test("requests that are sent along with offers of HTTP/2 are answered, in order", async () => {
  const offer = "Connection: Upgrade\r\nUpgrade: h2c\r\n";
  const ids = await answeredIds(
    ["chain_getHeader", [ZERO_HASH], offer],
    ["system_name", ["x".repeat(10_000)], offer],
    ["system_name", [], offer],
    ["system_name", []],
  );
  assert.deepEqual(ids, ["0", "1", "2", "3"]);
});

test("a client follows a transfer to finality, and can prove its effect", async () => {
  const [alice, bob] = net.users;
  const key = "0x" + accountKey(bob);
  const heads = await subscribe("chain_subscribeFinalizedHeads");
  const balances = await subscribe("state_subscribeStorage", [key]);
  const cheap = await subscribe("author_submitAndWatchExtrinsic", net.transfer(alice, bob, 1));
  const dear = net.transfer(alice, bob, 1, 1e9);
  const updates = await subscribe("author_submitAndWatchExtrinsic", dear);
  const submit = (transaction: string) => node.answer("author_submitExtrinsic", transaction);
  assert.equal((await submit(net.transfer(alice, bob, 1, 5e8))).error.code, 1014);
  await submit(net.transfer(alice, bob, 0));

  const at = await until("it is final", () => updates.at(-1).finalized);
  assert.deepEqual(updates, ["future", "ready", { inBlock: at }, { finalized: at }]);
  assert.deepEqual(cheap, ["future"]);
  await until("the rival is told", () => cheap.length > 1);
  assert.deepEqual(cheap, ["future", { usurped: hashOf(fromHex(dear)) }]);
  assert.equal((await submit(dear)).result, hashOf(fromHex(dear)));
  const refusal = await until("it is not behind", async () => {
    const { error = {} } = await submit(net.transfer(alice, bob, 1, 2e9));
    return error.code !== 4005 && error;
  });
  assert.deepEqual(refusal, { code: 1010, message: "Invalid Transaction", data: "stale" });
  const value = await node.call("state_getStorage", key, at);
  assert.equal(fromHex(value).readBigUInt64LE(16), 10n ** 18n + 2_000_000n);
  const { proof } = await node.call("state_getReadProof", [key], at);
  const { stateRoot } = await node.call("chain_getHeader", at);
  assert.deepEqual(provenTrie(stateRoot, proof.map(fromHex)).get(fromHex(key)), fromHex(value));
  await until("three heads are final", () => heads.length >= 3);
  // An author that runs out of time leaves the second transfer for the next block.
  const { block: first } = await node.call("tessera_nonceFate", alice.key, 0);
  const notices = [...new Set([first.hash, at])].map(async (block) => {
    return { block, changes: [[key, await node.call("state_getStorage", key, block)]] };
  });
  await until("it has told of that block", () => balances.at(-1).block === at);
  assert.deepEqual(balances.slice(1), await Promise.all(notices));
  assert.ok(heads.every(({ number }, index) => Number(number) === Number(heads[0].number) + index));
});

/** Sends requests that never end, until one of their senders is dropped. */
async function makeMemoryShort(): Promise<void> {
  const unfinished = "POST / HTTP/1.1\r\nHost: localhost\r\nContent-Length: 16000001\r\n\r\n";
  const hoarders = Array.from({ length: 10 }, () =>
    createConnection(parseAddress(node.rpcAddress)!),
  );
  for (const hoarder of hoarders) {
    hoarder.on("error", () => hoarder.destroy()).resume();
    hoarder.write(unfinished + " ".repeat(16e6));
  }
  await until("one is dropped", () => hoarders.some(({ destroyed }) => destroyed));
  for (const hoarder of hoarders) hoarder.destroy();
}

test("clients that never read are dropped once memory is short, and others are still served", async () => {
  const heads = await subscribe("chain_subscribeNewHeads");
  const request = JSON.stringify({
    jsonrpc: "2.0",
    id: 1,
    method: "state_getStorage",
    params: [CODE_KEY],
  });
  const count = Math.ceil(40e6 / (await node.call("state_getStorage", CODE_KEY)).length);
  const idlers = Array.from({ length: 6 }, () => new WebSocket(`ws://${node.rpcAddress}`));
  clients.push(...idlers);
  await Promise.all(idlers.map((idler) => once(idler, "open")));
  for (const idler of idlers) {
    idler.on("error", () => idler.terminate()).pause();
    for (let sent = 0; sent < count; sent++) idler.send(request);
  }
  await until("some are dropped", async () => {
    await makeMemoryShort().then(() => sleep(2000));
    // Only a write shows a paused socket its reset. Pings will not do: ws itself drops for those.
    for (const idler of idlers) idler.send(request);
    return idlers.some(({ readyState }) => readyState !== WebSocket.OPEN);
  });
  const before = heads.length;
  await until("a reader still hears of heads", () => heads.length > before + 1);
});

test("bad calls get their errors", async () => {
  const code = async (...call: [string, ...unknown[]]) => (await node.answer(...call)).error?.code;
  assert.equal(await code("no_such"), -32601);
  for (const envelope of [
    { jsonrpc: "1.0", id: 1 },
    { jsonrpc: "2.0", id: {} },
  ]) {
    const body = JSON.stringify({ ...envelope, method: "system_chain" });
    assert.equal((await node.post(body)).error.code, -32600);
  }
  assert.equal(await code("state_getStorage", "0xz"), -32602);
  assert.equal(await code("state_getStorage", "0x", ZERO_HASH), 4003);
  assert.equal((await node.answer("chain_getHeader", ZERO_HASH)).error.code, 4002);
  const address = "5GrwvaEF5zXb26Fz9rcQpDWS57CtERHpNehXCPcNoHGKutQY";
  assert.equal(await node.call("system_accountNextIndex", address), 0);
  assert.equal(await code("system_accountNextIndex", address.replace(/Y$/, "Z")), -32602);
});

test("a call for gigabytes is refused, and the node carries on", async () => {
  const keys = Array(10_000).fill(CODE_KEY);
  assert.match((await node.answer("state_queryStorageAt", keys)).error.data, /too large/);
  await node.finalizesMore();
});

test("a client that falls behind gets every answer once it reads again", async () => {
  const client = new WebSocket(`ws://${node.rpcAddress}`);
  clients.push(client);
  await once(client, "open");
  const ids: number[] = [];
  client.on("message", (data) => ids.push(JSON.parse(String(data)).id)).pause();
  const request = { jsonrpc: "2.0", method: "state_getStorage", params: [CODE_KEY] };
  for (let id = 0; id < 500; id++) client.send(JSON.stringify({ ...request, id }));
  await node.finalizesMore();
  client.resume();
  await until("all are answered", () => ids.length === 500);
  assert.ok(ids.every((id, index) => id === index));
});

test("clients that never end their requests share one budget", async () => {
  await makeMemoryShort();
  await node.finalizesMore();
});

test("answers that wait behind an unread one on an HTTP connection count toward the budget", async () => {
  const params = [Array(4).fill(CODE_KEY)];
  const body = JSON.stringify({ jsonrpc: "2.0", id: 1, method: "state_queryStorageAt", params });
  const request = `POST / HTTP/1.1\r\nHost: localhost\r\nContent-Length: ${body.length}\r\n\r\n${body}`;
  const answerBytes = 4 * (await node.call("state_getStorage", CODE_KEY)).length;
  assert.ok(answerBytes < 2 ** 20, "one larger answer would stop the work by itself");
  const idler = createConnection(parseAddress(node.rpcAddress)!).pause();
  idler.on("error", () => idler.destroy());
  idler.write(request.repeat(Math.ceil(200e6 / answerBytes)));
  await until("it is dropped", async () => {
    await makeMemoryShort().then(() => sleep(2000));
    idler.write(request);
    return idler.destroyed;
  }).finally(() => idler.destroy());
  await node.finalizesMore();
});

test("a browser is told that an allowed page may post and read, and that no other may", async () => {
  async function ask(method: string, origin: string, address = node.rpcAddress) {
    const headers = { origin, "access-control-request-headers": "content-type" };
    const [response] = await once(
      request(`http://${address}`, { method, headers }).end(),
      "response",
    );
    const allowed = (what: string) => response.resume().headers[`access-control-allow-${what}`];
    return [
      response.statusCode,
      ...["origin", "methods", "headers"].flatMap((it) => allowed(it) ?? []),
    ];
  }
  const page = "http://localhost:3000";
  assert.deepEqual(await ask("OPTIONS", page), [204, page, "POST", "content-type"]);
  assert.deepEqual(await ask("POST", page), [200, page]);
  assert.deepEqual(await ask("OPTIONS", "https://wallet.example"), [403]);
  assert.deepEqual(await ask("OPTIONS", page, node.operatorAddress), [403]);
});

test("web pages and foreign names are refused, unless the operator allows them", async () => {
  const open = net.add([], {}, { origins: ["https://wallet.example"], hosts: ["*"] }).start();
  await open.reaches("it answers", () => true);
  async function ask(address: string, headers: Record<string, string>, method = "system_chain") {
    const sent = request(`http://${address}`, { method: "POST", headers });
    const [answer] = await once(
      sent.end(JSON.stringify({ jsonrpc: "2.0", id: 1, method })),
      "response",
    );
    const text = (await answer.toArray()).join("");
    return answer.statusCode === 200
      ? (JSON.parse(text).error?.code ?? "served")
      : answer.statusCode;
  }
  const cases: [Record<string, string>, unknown, unknown][] = [
    [{ origin: "http://localhost:3000", host: "localhost:1" }, "served", "served"],
    [{ origin: "http://[::1]", host: "[2001:db8::1]:1" }, "served", "served"],
    [{ origin: "https://wallet.example" }, 403, "served"],
    [{ origin: "http://127.0.0.1.evil.example" }, 403, 403],
    [{ origin: "null" }, 403, 403],
    [{ host: "evil.example" }, 403, "served"],
  ];
  for (const [headers, ...expected] of cases) {
    const got = [await ask(node.rpcAddress, headers), await ask(open.rpcAddress, headers)];
    assert.deepEqual(got, expected, JSON.stringify(headers));
  }
  assert.equal(await ask(node.rpcAddress, {}, "tessera_signingHistory"), -32601);
  assert.ok(!(await node.call("rpc_methods")).methods.includes("tessera_signingHistory"));
  const asOperator = (headers = {}) => ask(open.operatorAddress, headers, "tessera_signingHistory");
  assert.equal(await asOperator(), "served");
  assert.equal(await ask(open.operatorAddress, {}), "served");
  assert.equal(await asOperator({ origin: "http://localhost" }), 403);
  assert.equal(await asOperator({ origin: "https://wallet.example" }), 403);
  const page = new WebSocket(`ws://${node.rpcAddress}`, { origin: "https://evil.example" });
  await assert.rejects(once(page, "open"), /403/);
});

test("one address's idle connections keep no other out", async (context) => {
  const options = { ...parseAddress(node.rpcAddress)!, localAddress: "127.0.0.9" };
  const idlers: Socket[] = [];
  context.after(() => idlers.forEach((idler) => idler.destroy()));
  while (idlers.length < 1100) {
    idlers.push(
      createConnection(options)
        .on("error", () => {})
        .resume(),
    );
    await once(idlers.at(-1)!, "connect");
  }
  await until("some are closed", () => idlers.some(({ destroyed }) => destroyed));
  assert.ok(await subscribe("chain_subscribeNewHeads"));
});

test("an id that cannot be written back ends nothing, even past a batch's limit", async () => {
  const call = { jsonrpc: "2.0", id: 1, method: "state_getStorage", params: [CODE_KEY] };
  const count = Math.ceil(2 ** 25 / (await node.call("state_getStorage", CODE_KEY)).length);
  const nested = `{"id":${"[".repeat(30_000)}${"]".repeat(30_000)}}`;
  const answers = await node.post(`[${Array(count + 1).fill(JSON.stringify(call))},${nested}]`);
  assert.deepEqual([answers.at(-1).id, answers.at(-1).error.code], [null, -32603]);
});

test("a request that would be huge once parsed is refused unparsed", async () => {
  const padding = Array(2 ** 19).fill([]);
  const call = { jsonrpc: "2.0", id: 1, method: "system_chain", padding };
  assert.equal((await node.post(JSON.stringify(call))).error?.data, "it has too many items");
});

test("a body in chunks of one byte is charged for each, and its client is dropped", async () => {
  const socket = createConnection(parseAddress(node.rpcAddress)!).on("error", () => {});
  let answer = "";
  socket.on("data", (chunk) => (answer += chunk));
  socket.write("POST / HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\n");
  socket.write("1\r\n \r\n".repeat(2 ** 20) + "0\r\n\r\n");
  await until("it is dropped or answered", () => socket.destroyed || answer);
  socket.destroy();
  assert.equal(answer, "");
  await node.finalizesMore();
});

test("pipelined requests are answered in their order, though the first waits for the disk", async () => {
  const [alice, bob] = net.users.slice(4);
  const bodies = [net.transfer(alice, bob, 0), "0x00"].map((hex, id) =>
    JSON.stringify({ jsonrpc: "2.0", id, method: "author_submitExtrinsic", params: [hex] }),
  );
  const head = "POST / HTTP/1.1\r\nHost: localhost\r\nContent-Length:";
  const posts = bodies.map((body) => `${head} ${body.length}\r\n\r\n${body}`);
  const socket = createConnection(parseAddress(node.rpcAddress)!);
  let answers = "";
  socket.on("data", (chunk) => (answers += chunk));
  socket.write(`${posts[0]}GET / HTTP/1.1\r\nHost: localhost\r\n\r\n${posts[1]}`);
  await until("the last is answered", () => answers.includes('"id":1'));
  socket.destroy();
  assert.match(answers, /"id":0,"result".* 405 .*"id":1,"error"/s);
});

test("a node that lags refuses nothing for good, and denies no justification that it may have lost", async (context) => {
  const slow = new Testnet(1, { slotMillis: 100 });
  context.after(() => slow.close());
  const author = slow.addTrusted([0]).start();
  await author.finalizesMore(4);
  const late = slow.add([]).start();
  await late.reaches("it is caught up", ({ caughtUp }) => caughtUp);
  for (let number = 1; number <= 4; number++) {
    const hash = await late.call("chain_getBlockHash", number);
    const { result, error } = await late.answer("tessera_justification", hash);
    assert.ok(result || error?.code === 4002, `block ${number}`);
  }
  assert.equal(await late.call("tessera_justification", slow.genesis.hash), null);
  await author.stop();
  const unfunded = slow.transfer(net.users[9], net.users[0], 0);
  await until("it says that it is behind", async () => {
    return (await late.answer("author_submitExtrinsic", unfunded)).error.code === 4005;
  });
});

test("with short slots, a refusal waits for F of the slot in which it came (R3.1)", async () => {
  const timings = { gossipMillis: 500, widthMillis: 400, heardMillis: 1000 };
  const slots = new Slots({ ...FULL_PRESET, slotMillis: 250, timings });
  const told = { finalized: { slot: 97 }, head: { slot: 99 } };
  const node = {
    told,
    now: () => slots.start(told.head.slot + 1),
    consensus: { slots, clock: { slot: 0, finalityAge: 0 } },
  };
  let isOver = () => true;
  const waits = { until: async (_: unknown, holds: () => boolean) => void (isOver = holds) };
  const refuse = (postponed?: Postponed) =>
    invalid(node as unknown as Node, "fee", undefined, {
      waits,
      postponed,
      client: {},
    } as unknown as Attempt);
  // An earlier wait, for an inquiry, does not count.
  const postponed = refuse(new Postponed(Promise.resolve()));
  assert.ok(postponed instanceof Postponed);
  const outcome = () => [isOver(), (refuse(postponed) as RpcError).toJSON().code];
  [told.finalized.slot, told.head.slot] = [99, 102];
  assert.deepEqual(outcome(), [false, 4005]);
  told.finalized.slot = 100;
  assert.deepEqual(outcome(), [true, 1010]);
});

test("a refusal that a missing block could change is final only with F of this slot (R3.1)", () => {
  function codes(finalizedSlot: number, headSlot: number, atF: object = { refused: "stale" }) {
    const told = { finalized: { slot: finalizedSlot }, head: { slot: headSlot } };
    const chain = {
      validate: (at: object) => (at === told.finalized ? atF : { refused: "stale" }),
    };
    const slots = new Slots(FULL_PRESET);
    const lagging = {
      told,
      chain,
      now: () => slots.start(100),
      consensus: { slots, clock: { slot: 0, finalityAge: 0 } },
    };
    return ["signature", "malformed", "fuel", "stale"].map((reason) => {
      return (invalid(lagging as unknown as Node, reason) as RpcError).toJSON().code;
    });
  }
  assert.deepEqual(codes(100, 100), [1010, 1010, 1010, 1010]);
  assert.deepEqual(codes(99, 100), [4005, 4005, 4005, 1010]);
  assert.deepEqual(codes(93, 93), [4005, 4005, 4005, 1010]);
  assert.deepEqual(codes(92, 92), [4005, 4005, 4005, 4005]);
  assert.deepEqual(codes(99, 100, { nonce: 0 }), [4005, 4005, 4005, 4005]);
  assert.deepEqual(codes(100, 100, { refused: "account" }), [1010, 1010, 1010, 4005]);
});

test("a clock that has stepped back makes no old F look fresh", () => {
  const slots = new Slots(FULL_PRESET);
  const told = { finalized: { slot: 100 }, head: { slot: 100 } };
  for (const clock of [
    { slot: 110, finalityAge: 0 },
    { slot: 90, finalityAge: 10 },
  ]) {
    const slow = { told, now: () => slots.start(90), consensus: { slots, clock } };
    assert.equal((invalid(slow as unknown as Node, "fee") as RpcError).toJSON().code, 4005);
  }
});

test("only a section of a later version adds to the metadata", () => {
  const names = ["", "_v14", "_v13", "_v016", "_v15"].map((it) => `tessera_metadata${it}`);
  const customSections = new Map(names.map((name, index) => [name, Buffer.of(index)]));
  const toy = { chain: { program: () => ({ module: { customSections } }) } } as unknown as Node;
  const ask = (name: string) => query(toy, name, Buffer.of(), net.genesis, false).next().value;
  assert.equal(ask("Metadata_metadata"), "0x0400");
  assert.equal(ask("Metadata_metadata_versions"), "0x080e0000000f000000");
});

test("a connection that is kept alive gets an answer to each call", async (context) => {
  const agent = new Agent({ keepAlive: true, maxSockets: 1 });
  context.after(() => agent.destroy());
  for (let id = 0; id < 100; id++) {
    const sent = request(`http://${node.rpcAddress}`, { method: "POST", agent });
    sent.end(JSON.stringify({ jsonrpc: "2.0", id, method: "system_name" }));
    const [response] = await once(sent, "response");
    const answer = JSON.parse(Buffer.concat(await response.toArray()).toString());
    assert.deepEqual([answer.id, sent.reusedSocket], [id, id > 0]);
  }
});

test("until a node is caught up, its status gives blocks only as progress", async () => {
  const hermit = net.add([], { boot_nodes: [] }).start();
  const { head, finalized, progress } = await until("it answers", () =>
    hermit.call("tessera_status"),
  );
  assert.deepEqual([head, finalized, progress.finalized.number], [null, null, 0]);
  const status = await node.call("tessera_status");
  assert.deepEqual({ head: status.head, finalized: status.finalized }, status.progress);
  await hermit.stop();
});
