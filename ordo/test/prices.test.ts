/** What a stranger, or a member, cannot make a running node spend (N4), and the alarm of D4. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { createConnection } from "node:net";
import { test, type TestContext } from "node:test";
import { bodyRoot, sealHeader, type Body, type Header } from "../src/core/codec/block.js";
import { bytes, encode, fromHex } from "../src/core/codec/scale.js";
import { PRECOMMIT, voteMessage } from "../src/core/codec/votes.js";
import { hashOf } from "../src/core/crypto.js";
import { parseAddress } from "../src/network/addresses.js";
import { entryOf } from "../src/network/entries.js";
import { dialler } from "./stranger.js";
import { member, Testnet, until } from "./testnet.js";

/** A lone node, whose only member is the test. Its chain is a minute old, by default one slot. */
async function lone(context: TestContext, network = {}, slotMillis = 60_000) {
  const net = new Testnet(1, { slotMillis, ageMillis: 60_000 });
  context.after(() => net.close());
  const node = net.add([], network).start();
  await node.reaches("it answers", () => true);
  const dial = (from?: string) => dialler(net.genesis)(node, {}, from);
  const caller = await dial();
  const place = { ...net.genesis, parentHash: net.genesis.hash, number: 1, slot: 1 };
  const seal = (body: Body) =>
    sealHeader({ ...place, announcement: null, bodyRoot: bodyRoot(body) }, member(0));
  async function held({ hash }: Header) {
    const answer = await caller.peer.request({
      type: "getBlocks",
      from: hash,
      count: 1,
      bodies: true,
    });
    return answer!.blocks.map(({ body }) => (body ? "whole" : "header"))[0];
  }
  /** Names a block as its head, and gives its header when asked. */
  async function serve(header: Header, { peer, heard, status } = caller) {
    peer.send({ ...status, head: header.hash, headNumber: 1 });
    const { id } = await until("it asks", () =>
      heard.filter((it) => it.type === "getBlocks").find((it) => it.from === header.hash),
    );
    peer.send({ type: "blocks", id, blocks: [{ header, body: null, justification: null }] });
    await until("it is sent", () => peer.backlogBytes === 0);
  }
  return { net, node, dial, caller, seal, held, serve };
}

const filler = (length: number, fill = 0) => encode(bytes(), Buffer.alloc(length, fill));

test("a body that breaks the limits is taken as missing, however it comes", async (context) => {
  const { caller, seal, held } = await lone(context);
  const large = filler(250_000);
  const [crowded, bomb] = [Array(2001).fill(filler(1)), Array(9).fill(large)];
  const id = entryOf(seal(bomb).hash, hashOf(large));
  caller.peer.send({ type: "announce", header: seal(crowded), entries: crowded });
  caller.peer.send({ type: "announce", header: seal(bomb), entries: Array(9).fill(id) });
  const request = await until("it asks", () => caller.heard.find((it) => it.type === "getMissing"));
  caller.peer.send({ type: "missing", id: request.id, transactions: bomb });
  await until("it is sent", () => caller.peer.backlogBytes === 0);
  assert.deepEqual([await held(seal(crowded)), await held(seal(bomb))], ["header", "header"]);
});

test("a member's rival blocks are bounded, but another peer can still bring one", async (context) => {
  const { dial, caller, seal, held, serve } = await lone(context);
  const bodies = Array.from({ length: 8 }, (_, index) => [filler(1, index)]);
  const rivals = bodies.map(seal);
  for (const [index, header] of rivals.entries()) {
    caller.peer.send({ type: "announce", header, entries: bodies[index] });
  }
  const count = async () => (await Promise.all(rivals.map(held))).filter(Boolean).length;
  assert.equal(await count(), 2);
  for (const index of [2, 3, 4, 5]) await serve(rivals[index]);
  assert.equal(await count(), 4);
  caller.peer.send(caller.status);
  await serve(rivals[6], await dial("127.0.0.9"));
  await until("it is taken", () => held(rivals[6]));
});

test("however many addresses bring rivals, few are taken without a member's vote", async (context) => {
  const { dial, caller, seal, held, serve } = await lone(context);
  const rivals = Array.from({ length: 20 }, (_, index) => seal([filler(1, index)]));
  async function bring(rival: Header, index: number) {
    const bringer = await dial(`127.8.${index}.1`);
    await serve(rival, bringer);
    assert.ok(await bringer.peer.request({ type: "getJustifications", setId: 0 }));
    bringer.peer.close("done");
  }
  await Promise.all(rivals.map(bring));
  let count = 0;
  for (const rival of rivals) if (await held(rival)) count++;
  assert.equal(count, 16);

  const chosen = seal([filler(2)]);
  const target = { targetHash: chosen.hash, targetNumber: 1 };
  const ballot = { setId: caller.status.setId, round: 1, kind: PRECOMMIT, ...target };
  const [bits, signatures] = [Buffer.of(1), [member(0).sign(voteMessage(ballot))]];
  caller.peer.send({ type: "votes", ...ballot, have: bits, included: bits, signatures });
  await serve(chosen);
  await until("it is taken", () => held(chosen));
});

test("a rival that a vote needs is taken from a peer that has used up its allowance", async (context) => {
  const { caller, seal, held, serve } = await lone(context);
  const rivals = Array.from({ length: 7 }, (_, index) => seal([filler(1, index)]));
  for (const rival of rivals.slice(0, 6)) await serve(rival);
  const target = { targetHash: rivals[6].hash, targetNumber: 1 };
  const ballot = { setId: caller.status.setId, round: 1, kind: PRECOMMIT, ...target };
  const [bits, signatures] = [Buffer.of(1), [member(0).sign(voteMessage(ballot))]];
  caller.peer.send({ type: "votes", ...ballot, have: bits, included: bits, signatures });
  await serve(rivals[6]);
  assert.deepEqual([await held(rivals[5]), await held(rivals[6])], [undefined, "header"]);
});

test("a head that is built on several surplus rivals in a row is taken", async (context) => {
  const { net, caller, held } = await lone(context, {}, 500);
  const { peer, heard, status } = caller;
  function chainOf(fill: number, length: number): Header[] {
    const chain = [net.genesis];
    for (let number = 1; number <= length; number++) {
      const place = { parentHash: chain[0].hash, number, slot: number, announcement: null };
      const root = bodyRoot([filler(1, fill)]);
      chain.unshift(sealHeader({ ...net.genesis, ...place, bodyRoot: root }, member(0)));
    }
    return chain.slice(0, -1);
  }
  for (const header of [0, 1].flatMap((fill) => chainOf(fill, 5).reverse())) {
    peer.send({ type: "announce", header, entries: null });
  }
  const chain = chainOf(2, 6);
  await until("its body is asked for, so it is live", async () => {
    peer.send({ ...status, head: chain[0].hash, headNumber: 6 });
    const requests = heard.splice(0).filter((it) => it.type === "getBlocks");
    for (const { id, from, count } of requests) {
      const top = chain.findIndex(({ hash }) => hash === from);
      const given = top < 0 ? [] : chain.slice(top, top + count);
      const blocks = given.map((header) => ({ header, body: null, justification: null }));
      peer.send({ type: "blocks", id, blocks });
    }
    return requests.some(({ from, bodies }) => bodies && from === chain[0].hash);
  });
  assert.deepEqual(await Promise.all(chain.map(held)), Array(6).fill("header"));
});

test("no body is taken from an author that only an unexecuted block announces", async (context) => {
  const { net, caller, seal, held } = await lone(context);
  const change = sealHeader({ ...seal([]), announcement: [member(9).key] }, member(0));
  const body = [filler(1)];
  const place = { parentHash: change.hash, number: 2, slot: 2, announcement: null };
  const child = sealHeader({ ...net.genesis, ...place, bodyRoot: bodyRoot(body) }, member(9));
  caller.peer.send({ type: "announce", header: change, entries: null });
  for (const entries of [null, body])
    caller.peer.send({ type: "announce", header: child, entries });
  assert.equal(await held(child), "header");
  assert.deepEqual(
    caller.all("wantEntries").map(({ block }) => block),
    [change.hash],
  );
});

test("answers are paced in bytes, and reconnecting renews nothing", async (context) => {
  const { dial, caller, seal, held } = await lone(context);
  const body = [filler(250_000)];
  const header = seal(body);
  caller.peer.send({ type: "announce", header, entries: body });
  await until("it is held", async () => (await held(header)) === "whole");
  const startMillis = performance.now();
  for (let connection = 0; connection < 5; connection++) {
    const { peer } = await dial();
    const ask = () =>
      peer.request({ type: "getBlocks", from: header.hash, count: 1, bodies: true });
    for (const answer of await Promise.all(Array.from({ length: 16 }, ask)))
      assert.ok(answer?.blocks[0].body);
    peer.close("to come back");
  }
  assert.ok(performance.now() - startMillis > 2000, "20 MB came at over 10 MB a second");
});

test("one address keeps nobody out, by taking places or by calling and saying nothing", async (context) => {
  const { node, dial } = await lone(context, { max_peers: 4 });
  const squatters = [await dial(), await dial(), await dial()];
  await node.reaches("it is full", ({ peers }) => peers === 4);
  const idlers = Array.from({ length: 400 }, () => createConnection(parseAddress(node.address)!));
  context.after(() => idlers.forEach((idler) => idler.destroy()));
  await Promise.all(
    idlers.map((idler) =>
      once(
        idler.on("error", () => {}),
        "connect",
      ),
    ),
  );
  assert.ok(await (await dial("127.0.0.9")).isKept());
  await until("a squatter has gone", () => squatters.some(({ peer }) => peer.closedBy));
});

test("unfinished handshakes from all over one network push out no other caller's", async (context) => {
  const { node } = await lone(context);
  async function call(localAddress: string) {
    const socket = createConnection({ ...parseAddress(node.address)!, localAddress });
    context.after(() => socket.destroy());
    await once(socket.on("error", () => {}).resume(), "connect");
    return socket;
  }
  const honest = await call("127.9.0.1");
  const idlers = await Promise.all(
    Array.from({ length: 300 }, (_, i) => call(`127.8.${i % 250}.${1 + (i >> 7)}`)),
  );
  await until("some are closed", () => idlers.some(({ destroyed }) => destroyed));
  assert.equal(honest.destroyed, false);
});

test("an address gets few places, and a subnet gives up some of its own", async (context) => {
  const { dial } = await lone(context, { max_peers: 8 });
  const isKept = async (from: string) => (await dial(from)).isKept();
  const kept = [];
  for (const last of [1, 1, 1, 1, 1, 2, 3, 4]) kept.push(await isKept(`127.9.9.${last}`));
  assert.deepEqual(kept, [true, true, true, true, false, true, true, true]);
  for (const last of [5, 6, 7]) assert.ok(await isKept(`127.9.9.${last}`));
  assert.deepEqual([await isKept("127.9.9.8"), await isKept("127.8.8.8")], [false, true]);
});

test("a subnet gets eight places though there is room, and shares them out", async (context) => {
  const { dial } = await lone(context);
  const kept = [];
  for (const last of [1, 1, 2, 3, 4, 5, 6, 7, 8, 9]) {
    kept.push(await (await dial(`127.9.9.${last}`)).isKept());
  }
  assert.deepEqual(kept, [...Array(9).fill(true), false]);
});

test("conflicting finality raises an alarm that outlasts a restart, and a forgery does not", async (context) => {
  const net = new Testnet(1);
  context.after(() => net.close());
  const node = net.addTrusted([0]).start();
  await node.finalizesMore();
  const { peer, heard, status } = await dialler(net.genesis)(node);
  const target = { targetHash: hashOf(fromHex("0x01")), targetNumber: 1, round: 1 };
  peer.send({ ...status, finalized: target.targetHash, finalizedNumber: 1 });
  for (const signer of [member(1), member(0)]) {
    const { id } = await until("it asks", () =>
      heard.find((it) => it.type === "getJustifications"),
    );
    heard.length = 0;
    assert.equal((await node.finalizesMore(1)).alarm, false);
    const signature = signer.sign(voteMessage({ ...target, kind: PRECOMMIT, setId: status.setId }));
    const precommits = [{ hash: target.targetHash, number: 1, signature, key: member(0).key }];
    const justified = [
      { header: net.genesis, justification: { ...target, precommits, ancestry: [] } },
    ];
    peer.send({ type: "justifications", id, justified });
  }
  await until("it is reported", () => node.output.includes("ALARM"));
  await node.stop();
  assert.equal((await node.start().reaches("it answers", () => true)).alarm, true);
});
