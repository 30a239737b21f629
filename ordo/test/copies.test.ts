/** A transaction is accepted only once a vetted peer keeps it too (R5.3, N15). */

import assert from "node:assert/strict";
import { EventEmitter, once } from "node:events";
import { test, type TestContext } from "node:test";
import { setImmediate as breathe } from "node:timers/promises";
import WebSocket from "ws";
import { ZERO_HASH } from "../src/core/codec/block.js";
import { fromHex } from "../src/core/codec/scale.js";
import { hashOf } from "../src/core/crypto.js";
import { Keeping } from "../src/network/keeping.js";
import type { Message } from "../src/network/messages.js";
import type { Peer } from "../src/network/peer.js";
import type { Peers } from "../src/network/peers.js";
import { Seeking } from "../src/network/seeking.js";
import type { Node } from "../src/node/node.js";
import type { Json } from "./process.js";
import { setClock } from "./set-clock.js";
import { dialler } from "./stranger.js";
import { member, Testnet, until } from "./testnet.js";
import { newPool, transaction } from "./toy-pool.js";

const THIRD_NAME = `0x${"ad".repeat(16)}`;
const NAME = `0x${"ab".repeat(16)}`;
const HALF_T = 500;
const DEADLINE_MILLIS = 3 * 6000 + 5000;
const hashesOf = (...texts: string[]) => texts.map((text) => hashOf(transaction(text)));

/** Over the toy pool, with peers that only listen. The set has the keys a to d. A signer holds capitals. */
function newNode(ownKeys = "", places?: number) {
  const toy = newPool(places, undefined, places);
  Object.assign(toy.consensus, {
    slots: { U: 6000, T: 2 * HALF_T },
    set: { t: 3, has: (key: string) => key <= "d" },
    signers: [...ownKeys].map((it) => ({
      key: it.toLowerCase(),
      pair: it >= "a" ? {} : undefined,
    })),
  });
  const keepers = {
    name: NAME,
    atStart: [],
    awaited: [],
    others: [],
    rely() {},
    note: async () => true,
  };
  const node = Object.assign(toy.node, { keepers, config: { keepers: [] } }) as unknown as Node;
  const peers = Object.assign(new EventEmitter(), {
    connected: new Set<Peer>(),
    isBootNode: () => false,
    status: () => ({ type: "status", finalizedNumber: toy.node.told.finalized.number }),
  });
  const seeking = new Seeking(node, peers as unknown as Peers);
  new Keeping(node, peers as unknown as Peers);
  return {
    ...toy,
    seeking,
    keepers,
    lap: () => peers.emit("lap"),
    join(kind: "member" | "dialled" | "stranger") {
      const heard: Message[] = [];
      const peer = {
        ...{ isMember: kind === "member", isVetted: kind !== "stranger", keepingBytes: 0 },
        ...{ dialled: kind === "dialled" ? "127.0.0.1:1" : undefined },
        ...{ greeting: { address: "" }, allowance: { wantedBytes: 2 ** 26 } },
        ...{ remote: { host: "127.0.0.1" }, send: (message: Message) => heard.push(message) },
      } as unknown as Peer;
      peers.connected.add(peer);
      return {
        peer,
        heard,
        says: (...texts: string[]) => peers.emit("kept", peer, { hashes: hashesOf(...texts) }),
        asks: (...texts: string[]) =>
          peers.emit("keepFor", peer, { name: THIRD_NAME, transactions: texts.map(transaction) }),
        asksFor: (name: string, ...texts: string[]) =>
          peers.emit("keepFor", peer, { name, transactions: texts.map(transaction) }),
        recalls(name: string, from = ZERO_HASH) {
          peers.emit("getKept", peer, { name, from });
          return heard.pop() as Message<"keptPage">;
        },
      };
    },
    /** What its client has been told so far. */
    send(text: string, origin = "client"): { isSafe?: boolean } {
      assert.equal(toy.accept(text, origin), undefined);
      const answer = {};
      const confirmed = seeking.confirm(hashesOf(text)[0], origin);
      void confirmed.then((isSafe) => Object.assign(answer, { isSafe }));
      return answer;
    },
  };
}

/** Gives a way to let time pass. */
function holdTime(context: TestContext, seeking: Seeking) {
  let now = 0;
  setClock(context, () => now);
  context.mock.timers.enable({ apis: ["setTimeout"] });
  return async (millis: number) => {
    now += millis;
    context.mock.timers.tick(millis);
    seeking.askOthers();
    await breathe();
  };
}

test("vetted peers are asked in turns, and first one that has not failed", async (context) => {
  const { seeking, join, send } = newNode();
  const pass = holdTime(context, seeking);
  const all = [join("stranger"), join("member"), join("dialled")];
  const [stranger, member] = all;
  const asked = () => all.map(({ heard }) => heard.splice(0).length).join("");
  const answers = [send("a 0"), send("a 1")];
  await breathe();
  const turns = [asked()];
  for (const millis of [HALF_T - 1, 1, HALF_T]) turns.push(await pass(millis).then(asked));
  assert.deepEqual(turns, ["001", "000", "010", "001"]);

  stranger.says("a 0", "a 1");
  member.says("a 1");
  await breathe();
  assert.deepEqual(answers, [{}, { isSafe: true }]);
  member.says("a 0");
  send("a 2");
  await breathe();
  assert.equal(asked(), "010");
  member.peer.closedBy = "closed by the peer";
  assert.equal(await pass(0).then(asked), "001");
});

test("with no copy a client is told in time, and the transaction stays", async (context) => {
  const { seeking, join, send, ready } = newNode();
  const pass = holdTime(context, seeking);
  const { heard, says } = join("member");
  const first = send("a 0");
  for (let millis = HALF_T; millis < DEADLINE_MILLIS; millis += HALF_T) await pass(HALF_T);
  await pass(HALF_T - 1);
  const second = send("a 0");
  assert.deepEqual(first, {});
  await pass(1);
  assert.deepEqual([first, second, ready()], [{ isSafe: false }, {}, ["a 0"]]);
  says("a 0");
  await breathe();
  heard.length = 0;
  const third = send("a 0");
  await pass(HALF_T);
  assert.deepEqual([second, third, heard], [{ isSafe: true }, { isSafe: true }, []]);
});

test("a node that was frozen reads the Kept that waits before it gives up", async (context) => {
  const { seeking, join, send } = newNode();
  const pass = holdTime(context, seeking);
  const { says } = join("member");
  const answer = send("a 0");
  await pass(2 * DEADLINE_MILLIS);
  says("a 0");
  await breathe();
  assert.deepEqual(answer, { isSafe: true });
});

test("a large transaction that nobody keeps is sent only a few times", async (context) => {
  const { seeking, join, send } = newNode();
  const pass = holdTime(context, seeking);
  const { heard } = join("member");
  send("a 0 0 0 ".padEnd(513, "x"));
  await breathe();
  for (let millis = 0; millis < DEADLINE_MILLIS; millis += HALF_T) await pass(HALF_T);
  assert.equal(heard.length, 6);
});

for (const addresses of [1, 40]) {
  test(`a flood from ${addresses} addresses puts little before another's Keep`, async (context) => {
    const { seeking, join, send } = newNode("", 2 ** 18);
    holdTime(context, seeking);
    const { heard, says } = join("member");
    const asked = async () => {
      await breathe();
      return heard
        .splice(0)
        .flatMap((it) => (it.type === "keepFor" ? it.transactions.map(String) : []));
    };
    for (let sender = 0; sender < 40; sender++) {
      send(`${sender} 0 0 0 `.padEnd(2 ** 18, "x"), `address ${sender % addresses}`);
    }
    const first = await asked();
    assert.equal(first.length, 2);
    const put = "a 0 0 0 ".padEnd(600, "x");
    send(put);
    assert.deepEqual(await asked(), [put]);
    says(...first, put);
    assert.equal((await asked()).length, first.length);
  });
}

for (const [addresses, floodMillis] of [
  [1, 0],
  [40, 0],
  [40, 30_000],
]) {
  test(`a slow keeper confirms a put in time, ${floodMillis} ms into a flood from ${addresses} addresses`, async (context) => {
    const { seeking, join, send } = newNode("", 2 ** 18);
    const pass = holdTime(context, seeking);
    const { heard, says } = join("member");
    let answer: { isSafe?: boolean } | undefined;
    // It works through 64 KiB a second, in order.
    const queue: Buffer[] = [];
    for (let millis = 0, bytes = 0; answer?.isSafe === undefined; millis += HALF_T) {
      for (let sender = 0; sender < 40 && millis % 20_000 === 0; sender++) {
        send(`${sender} 0 0 0 `.padEnd(2 ** 18, "x"), `address ${sender % addresses}`);
      }
      if (millis === floodMillis) answer = send("a 0 0 0 ".padEnd(600, "x"));
      await pass(HALF_T);
      queue.push(
        ...heard.splice(0).flatMap((it) => (it.type === "keepFor" ? it.transactions : [])),
      );
      for (; queue[0]?.length <= bytes; bytes -= queue.shift()!.length) says(String(queue[0]));
      bytes += 2 ** 15;
    }
    assert.equal(answer.isSafe, true);
  });
}

for (const [large, putBytes] of [
  [6, 30_000],
  [10, 30_000],
  [10, 248_000],
  [60, 248_000],
]) {
  test(`puts of ${putBytes} bytes are confirmed beside ${large} large ones that nobody keeps`, async (context) => {
    const { seeking, join, send } = newNode("", 2 ** 18);
    const pass = holdTime(context, seeking);
    const { heard, says } = join("member");
    // The others send theirs again, and the keeper confirms at once the puts and nothing else.
    const passFourSeconds = async () => {
      for (let sender = 0; sender < large + 100; sender++) {
        send(`${sender} 0 0 0 `.padEnd(sender < large ? 2 ** 18 : 0, "x"), `address ${sender}`);
      }
      for (let millis = 0; millis < 4000; millis += HALF_T) {
        await pass(HALF_T);
        const asked = heard
          .splice(0)
          .flatMap((it) => (it.type === "keepFor" ? it.transactions : []));
        says(...asked.filter(({ length }) => length === putBytes).map(String));
      }
    };
    await passFourSeconds();
    for (const nonce of [0, 1, 2]) {
      const answer = send(`a ${nonce} 0 0 `.padEnd(putBytes, "x"));
      while (answer.isSafe === undefined) await passFourSeconds();
      assert.equal(answer.isSafe, true, `put ${nonce}`);
    }
  });
}

test("a keeper that is silent holds up no large one at another", async (context) => {
  const { seeking, join, send } = newNode("", 2 ** 18);
  const pass = holdTime(context, seeking);
  const [{ heard, says }] = [join("member"), join("dialled")];
  const answers = [..."abcdefgh"].map((sender) => send(`${sender} 0 0 0 `.padEnd(2 ** 18, "x")));
  for (let turn = 0; turn < 8; turn++) {
    await pass(HALF_T);
    says(
      ...heard
        .splice(0)
        .flatMap((it) => (it.type === "keepFor" ? it.transactions.map(String) : [])),
    );
  }
  assert.ok(answers.every(({ isSafe }) => isSafe));
});

test("finality ends the wait well, and neither a replacement nor a divergence does", async () => {
  const { send, accept, move, finalize, diverge } = newNode();
  const answers = ["a 0", "b 0", "c 0"].map((text) => send(text));
  accept("b 0 9");
  await move({ number: 1, a: 1 }, [], ["a 0"]);
  await finalize({ number: 1, a: 1 }, ["a 0"]);
  answers.push(send("a 0"));
  diverge();
  await breathe();
  assert.deepEqual(
    answers.map(({ isSafe }) => isSafe),
    [true, false, false, true],
  );
});

test("only a node that itself holds the keys of a quorum needs no copy", () => {
  const isSufficient = (keys: string) => newNode(keys).seeking.isSufficient;
  assert.deepEqual(["ab", "abx", "abc", "ABC"].map(isSufficient), [false, false, true, false]);
});

test("and it needs one all the same while it has a vetted peer", async (context) => {
  const { seeking, join, send } = newNode("abc");
  holdTime(context, seeking);
  join("stranger");
  const alone = send("a 0");
  const { says } = join("dialled");
  const beside = send("a 1");
  await breathe();
  assert.deepEqual([alone, beside], [{ isSafe: true }, {}]);
  says("a 1");
  await breathe();
  assert.deepEqual(beside, { isSafe: true });
});

test("a node keeps for any peer what it would accept or only lacks funds, once it is caught up", async () => {
  const { consensus, join, accept, move, nextNonce } = newNode();
  const { peer, heard, asks } = join("stranger");
  await move({ "b's fork has lost": 1, "d is broke": 1 }, [], []);
  consensus.answersClients = false;
  asks("c 0");
  await until("it has been read", () => peer.keepingBytes === 0);
  consensus.answersClients = true;
  accept("a 0");
  asks("b 0 0 9");
  asks("a 0", "b 0 0 9", "a 1", "d 0");
  await until("it answers", () => heard.length > 0);
  assert.deepEqual(heard, [{ type: "kept", hashes: hashesOf("a 0", "a 1", "d 0") }]);
  assert.deepEqual([..."acd"].map(nextNonce), [2, 0, 1]);
});

test("a keeper gives back in pages what it keeps under a name, and nothing else", async () => {
  const { peer, asks, asksFor, recalls } = newNode("", 2 ** 18).join("stranger");
  const own = [..."abcde"].map((sender) => `${sender} 0 0 0 `.padEnd(2 ** 17 + 1, "x"));
  asks("f 0", own[0]);
  asksFor(`0x${"ac".repeat(16)}`, "g 0", own[1]);
  asksFor(NAME, ...own);
  await until("it has been read", () => peer.keepingBytes === 0);
  const pages = [recalls(NAME)];
  for (let next; (next = pages.at(-1)!.next);) pages.push(recalls(NAME, next));
  const given = pages.flatMap(({ transactions }) => transactions.map(hashOf));
  assert.deepEqual([given, pages.length], [hashesOf(...own).sort(), 3]);
});

test("a keeper's Status goes before a page that leaves out what is final for it", async () => {
  const { join, finalize } = newNode();
  const { heard, asksFor, recalls } = join("stranger");
  asksFor(NAME, "a 0");
  await until("it answers", () => heard.pop());
  await finalize({ number: 7, a: 1 }, ["a 0"]);
  assert.deepEqual(
    [recalls(NAME).transactions, heard],
    [[], [{ type: "status", finalizedNumber: 7 }]],
  );
});

test("a keeper takes a replaced one too, under any name", async () => {
  const { join, move, finalize, ready } = newNode();
  const { peer, asksFor, recalls } = join("stranger");
  const other = `0x${"ac".repeat(16)}`;
  asksFor(NAME, "a 0 9 5", "a 0 1");
  asksFor(other, "a 0 2");
  await until("it has been read", () => peer.keepingBytes === 0);
  const given = (name: string) => recalls(name).transactions.map(String).sort();
  assert.deepEqual(
    [given(NAME), given(other), ready()],
    [["a 0 1", "a 0 9 5"], ["a 0 2"], ["a 0 9 5"]],
  );
  await move({ number: 5 }, [], []);
  await finalize({ number: 5 }, []);
  await move({ number: 6 }, [], []);
  assert.deepEqual(ready(), ["a 0 2"]);
});

test("a keeper takes one that is outbid by a rival which it has only pooled", async () => {
  const { join, submit, move, ready } = newNode();
  const { heard, asksFor, recalls } = join("stranger");
  submit("a 0 9 5");
  asksFor(NAME, "a 0 1");
  assert.deepEqual(await until("it answers", () => heard.pop()), {
    type: "kept",
    hashes: hashesOf("a 0 1"),
  });
  const { name, transactions } = recalls(NAME);
  assert.deepEqual([name, transactions.map(String), ready()], [NAME, ["a 0 1"], ["a 0 9 5"]]);
  await move({ number: 5 }, [], []);
  assert.deepEqual(ready(), ["a 0 1"]);
});

test("a copy is made again once its keeper has gone, though no client waits", async (context) => {
  const { seeking, join, send, lap } = newNode();
  holdTime(context, seeking);
  const first = join("dialled");
  send("a 1");
  first.says("a 1");
  await breathe();
  const second = join("member");
  lap();
  assert.deepEqual(second.heard, []);
  first.peer.closedBy = "closed by the peer";
  lap();
  const asked = { type: "keepFor", name: NAME, transactions: [transaction("a 1")] };
  assert.deepEqual(second.heard, [asked]);
});

test("a Kept that cannot be noted answers no client, also none that sends again", async (context) => {
  const { seeking, keepers, join, send } = newNode();
  holdTime(context, seeking);
  const { says } = join("dialled");
  keepers.note = async () => false;
  const answers = [send("a 0")];
  says("a 0");
  await breathe();
  answers.push(send("a 0"));
  await breathe();
  assert.deepEqual(answers, [{}, {}]);
});

test("a peer's flood of large transactions leaves its small ones their copies", async (context) => {
  // At 0, every job would first rest for as long as the earlier tests took.
  const now = Math.ceil(performance.now());
  setClock(context, () => now);
  const { peer, heard, asks } = newNode("", 2 ** 18).join("member");
  const large = (sender: number) => `${sender} 0 0 0 `.padEnd(2 ** 18, "x");
  for (let sender = 0; sender < 66; sender++) {
    asks(large(sender));
    while (peer.keepingBytes > 0) await breathe();
  }
  asks("b 0");
  while (peer.keepingBytes > 0) await breathe();
  await breathe();
  const kept = heard.flatMap((message) => (message.type === "kept" ? message.hashes : []));
  const isKept = hashesOf(large(64), large(65), "b 0").map((hash) => kept.includes(hash));
  assert.deepEqual(isKept, [true, false, true]);
});

test("an accepted payment outlives the node that accepted it", async (context) => {
  const net = new Testnet(1);
  context.after(() => net.close());
  const [author, keeper] = [net.addTrusted([0]).start(), net.add([]).start()];
  const entry = net.add([], { boot_nodes: [keeper.address], discovery: false }).start();
  for (const node of [keeper, entry]) await node.reaches("it is caught up", (it) => it.caughtUp);
  await author.stop();
  const [alice, bob] = net.users;
  await entry.call("author_submitExtrinsic", net.transfer(alice, bob, 0));
  await Promise.all([entry.stop(), keeper.stop()]);
  for (const node of [author, keeper]) node.start();
  await until("it has run", () => author.call("system_accountNextIndex", alice.key));
});

test("a lone node refuses, and a watch opens only once its copy is confirmed", async (context) => {
  const net = new Testnet(1);
  context.after(() => net.close());
  const [author, node] = [net.addTrusted([0]).start(), net.add([]).start()];
  await node.reaches("it is caught up", ({ caughtUp }) => caughtUp);
  await author.stop();
  await node.reaches("it is alone", ({ peers }) => peers === 0);
  const [alice, bob] = net.users;
  const [first, second] = [0, 1].map((nonce) => net.transfer(alice, bob, nonce));
  const { error: refusal } = await node.answer("author_submitExtrinsic", first);
  assert.equal(refusal.code, 1016);
  assert.doesNotMatch(refusal.message, /pool/);
  assert.equal(await node.call("system_accountNextIndex", alice.key), 0);

  const keeper = await dialler(net.genesis, member(0))(node);
  await keeper.isKept();
  keeper.confirmsCopies((hash) => hash === hashOf(fromHex(second)));
  const socket = new WebSocket(`ws://${node.rpcAddress}`);
  context.after(() => socket.terminate());
  const heard: Json[] = [];
  socket.on("message", (data) => heard.push(JSON.parse(String(data))));
  await once(socket, "open");
  for (const [id, payment] of [first, second].entries()) {
    const method = "author_submitAndWatchExtrinsic";
    socket.send(JSON.stringify({ jsonrpc: "2.0", id, method, params: [payment] }));
  }
  await until("both are answered", () => heard.some(({ id }) => id === 0));
  const told = heard.map(({ id, error, params }) => params?.result ?? [id, error?.code]);
  assert.deepEqual(told, [[1, undefined], "ready", [0, 4006]]);

  keeper.peer.close("done");
  await node.reaches("it is alone", ({ peers }) => peers === 0);
  assert.equal((await node.answer("author_submitExtrinsic", first)).error.code, 4006);
  assert.equal(heard.length, 3);
});
