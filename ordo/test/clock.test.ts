/** Launches, wrong clocks and keys in two places, with real processes. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { cpSync, existsSync, mkdirSync, renameSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:net";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { ZERO_CHALLENGE } from "../src/core/codec/block.js";
import { PREVOTE } from "../src/core/codec/votes.js";
import { heartbeatMessage, TRUSTED } from "../src/core/codec/votes.js";
import { Slots } from "../src/core/consensus/slots.js";
import { parseAddress } from "../src/network/addresses.js";
import type { Json } from "./process.js";
import type { LogJson } from "../src/core/signing/log.js";
import { dialler } from "./stranger.js";
import { member, Testnet, until, type TestNode } from "./testnet.js";
import type { Config } from "../src/node/config.js";
import { Time } from "../src/node/time.js";

const HOUR = 3_600_000;

function testnet(context: TestContext, validators: number): Testnet {
  const net = new Testnet(validators);
  context.after(() => net.close());
  return net;
}

const says = (node: TestNode, text: RegExp) =>
  until(`it says ${text}`, () => text.test(node.output));
const isCaughtUp = (node: TestNode) => node.reaches("it is caught up", ({ caughtUp }) => caughtUp);

test("a launch serves each key once, and ends with the first final block", async (context) => {
  const net = testnet(context, 2);
  const [first, second, twin] = [net.add([0]), net.add([1]), net.add([0])];
  const isTrusted = async (node: TestNode) =>
    (await node.start().reaches("it answers", () => true)).keys[0].trusted;
  const statement = join(first.folder, "../genesis.bin.launch");
  mkdirSync(statement);
  assert.equal(await isTrusted(first), true);
  assert.equal(await isTrusted(twin), false);
  await twin.stop();
  await second.start().finalizesMore();
  assert.equal(existsSync(statement), false);
});

test("a start that fails on a busy port leaves the launch for the next", async (context) => {
  const net = testnet(context, 2);
  const node = net.add([0]);
  mkdirSync(join(node.folder, "../genesis.bin.launch"));
  for (const address of [node.address, node.rpcAddress]) {
    const squatter = createServer().listen(parseAddress(address)!);
    await once(squatter, "listening");
    assert.match(node.command("run").stderr, /EADDRINUSE/);
    await once(squatter.close(), "close");
  }
  assert.equal((await node.start().reaches("it answers", () => true)).keys[0].trusted, true);
});

test("a block that only a stalled minority voted for outlives its chain database", async (context) => {
  const net = testnet(context, 4);
  const [cut, rest] = [net.addTrusted([0, 1]).start(), net.addTrusted([2, 3]).start()];
  await rest.finalizesMore();
  await rest.stop();
  // The votes that it holds by now may still move F, but not once it has made a few more blocks.
  const alone = await cut.reaches("it is alone", ({ peers }) => peers === 0);
  const { finalized } = await cut.reaches("it goes on alone", (now) => {
    return now.head.number > Math.max(now.finalized.number, alone.head.number) + 4;
  });
  // Its last vote may be a precommit for F, if the round's prevotes were split.
  const voted = await until("it has prevoted above F", async () => {
    const { logs } = await cut.call("tessera_signingHistory");
    const prevote = logs[0].votes.findLast(({ kind }: Json) => kind === PREVOTE);
    return prevote.number > finalized.number && prevote;
  });
  await cut.reaches("its head is above that", ({ head }) => head.number > voted.number);
  await cut.stop();
  rmSync(join(cut.folder, "data/chain"), { recursive: true });
  await cut.start().reaches("it answers", () => true);
  const { peer } = await dialler(net.genesis)(cut);
  const request = { from: voted.hash, count: 1, bodies: true };
  assert.deepEqual((await peer.request({ type: "getBlocks", ...request }))!.blocks[0].body, []);
  await rest.start().finalizesMore(5);
});

/** With the clock so far back, a skip's margin is the least, however long the test has taken. */
const A_DAY_MILLIS = 86_400_000;

test("operators can skip to a later round, and never to an earlier one", async (context) => {
  const node = testnet(context, 1).addTrusted([0]).start();
  await node.finalizesMore();
  const skip = (round: string) => node.command("history", "skip", "--round", round).status;
  assert.equal(skip("1000"), 1, "the node is running");
  await node.stop("SIGTERM");
  node.setClock(-A_DAY_MILLIS);
  assert.deepEqual(["1", "1e3", `${2 ** 47}`, "1000", "1000"].map(skip), [1, 1, 1, 0, 1]);
  assert.ok((await node.setClock(0).start().finalizesMore()).round > 1000);
});

test("nor to one that is near a round of their chain or logs, though the saved rounds are lost", async (context) => {
  const node = testnet(context, 1).addTrusted([0]).setClock(-A_DAY_MILLIS);
  const skip = (round: number) => node.command("history", "skip", "--round", `${round}`);
  const lose = (path: string) => rmSync(join(node.folder, path), { recursive: true });
  const knownRound = () => Number(/round (\d+)/.exec(skip(1001).stderr)?.[1]);
  assert.deepEqual([skip(499).status, skip(2000).status], [1, 0]);
  await node.setClock(0).start().finalizesMore();
  await node.stop();
  node.setClock(-A_DAY_MILLIS);
  const [chain, aside] = ["data/chain", "aside"].map((it) => join(node.folder, it));
  renameSync(chain, aside);
  lose("data/signing");
  assert.ok(knownRound() >= 2000, "by the mirror");
  for (const path of ["data/chain", "data/signing", "mirror"]) lose(path);
  renameSync(aside, chain);
  const known = knownRound();
  assert.ok(known >= 2000, "by the justification");
  assert.deepEqual([skip(known + 499).status, skip(known + 500).status], [1, 0]);
});

test("a skip gives up a lost finalized block only when told to, and needs more room with time", async (context) => {
  const node = testnet(context, 1).addTrusted([0]).start();
  await node.finalizesMore();
  await node.stop();
  rmSync(join(node.folder, "data/chain"), { recursive: true });
  const skip = (...more: string[]) => node.command("history", "skip", "--round", "100000", ...more);
  assert.match(skip().stderr, /above #0 may be final/);
  assert.match(skip("--give-up-above", "1").stderr, /must be 0/);
  node.setClock(A_DAY_MILLIS);
  assert.match(skip("--give-up-above", "0").stderr, /at least 288\d{4} above/);
  node.setClock(0);
  assert.equal(skip("--give-up-above", "0").status, 0);
});

test("a node that never votes keeps the blocks above F through a kill (F11)", async (context) => {
  const net = testnet(context, 2);
  const [author, other] = [0, 1].map((index) => net.addTrusted([index]).start());
  const node = net.add([]).start();
  await node.finalizesMore();
  await other.stop();
  const { head } = await node.reaches(
    "it is stalled",
    (it) => it.head.number > it.finalized.number + 3,
  );
  await node.reaches("those have long been written", (it) => it.head.number > head.number + 5);
  await Promise.all([author.stop(), node.stop()]);
  assert.ok((await node.start().reaches("it answers", () => true)).head.number >= head.number);
});

test("a node whose key has gone still takes up its saved rounds (S11)", async (context) => {
  const node = testnet(context, 1).addTrusted([0]).start();
  const { round } = await node.finalizesMore(4);
  await node.stop("SIGTERM");
  writeFileSync(join(node.folder, "seeds.txt"), "");
  const { keys } = await node.start().reaches("it is in its round", (now) => now.round >= round);
  assert.deepEqual(keys, []);
});

test("a node that has lost a finalized chain is not launched again", async (context) => {
  const node = testnet(context, 1).addTrusted([0]).start();
  await node.finalizesMore(3);
  await node.stop();
  for (const lost of ["data/chain", "mirror"]) rmSync(join(node.folder, lost), { recursive: true });
  mkdirSync(join(node.folder, "../genesis.bin.launch"));
  assert.equal((await node.start().reaches("it answers", () => true)).keys[0].trusted, false);
});

test("a first start on a new machine makes no mirror that vouches for a backup", async (context) => {
  const node = testnet(context, 1).addTrusted([0]);
  const [data, backup, mirror] = ["data", "backup", "mirror"].map((it) => join(node.folder, it));
  cpSync(data, backup, { recursive: true });
  for (const lost of [data, mirror]) rmSync(lost, { recursive: true });
  await node.start().reaches("it answers", () => true);
  await node.stop();
  rmSync(data, { recursive: true });
  cpSync(backup, data, { recursive: true });
  assert.equal((await node.start().reaches("it answers", () => true)).keys[0].trusted, false);
});

test("a led node that restarts in a stall goes on from its highest head", async (context) => {
  const net = testnet(context, 2);
  const [node, other] = [0, 1].map((index) => net.addTrusted([index]).setClock(HOUR).start());
  await node.finalizesMore();
  await other.stop();
  await node.reaches("it is stalled", ({ head, finalized }) => head.number > finalized.number + 20);
  const { head } = (await node.call("tessera_status")).progress;
  await node.stop("SIGTERM");
  const again = await node
    .setClock(0)
    .start()
    .reaches("it answers", () => true);
  // The last block is early until its window opens again.
  assert.ok(again.head.number >= head.number - 1);
});

test("a challenge is folded through two nodes with no keys", async (context) => {
  const net = testnet(context, 1);
  net.addTrusted([0]).start();
  for (let hop = 0; hop < 3; hop++) {
    const links = { boot_nodes: [net.nodes[hop].address], discovery: false, max_peers: 2 };
    await isCaughtUp(net.add([], links).start());
  }
});

test("finality goes on through clocks that all jump an hour ahead and back", async (context) => {
  const net = testnet(context, 4);
  const nodes = [net.addTrusted([0, 1]).start(), net.addTrusted([2, 3]).start()];
  await nodes[0].finalizesMore();
  for (const offsetMillis of [HOUR, 0]) {
    for (const node of nodes) node.setClock(offsetMillis);
    await nodes[0].finalizesMore(5);
  }
  await says(nodes[0], /clock jumped by -3[56]\d{5} ms/);
  await Promise.all(nodes.map((node) => node.stop()));
  await Promise.all(nodes.map((node) => node.start().finalizesMore(3)));
});

test("a member with an empty disk and a slow clock comes back, and is warned", async (context) => {
  const net = testnet(context, 4);
  const [others, slow] = [net.addTrusted([0, 1, 2]).start(), net.addTrusted([3]).start()];
  await slow.finalizesMore();
  await slow.stop();
  rmSync(join(slow.folder, "data"), { recursive: true });
  slow.setClock(-HOUR);
  const { finalized } = await others.finalizesMore();
  const status = await isCaughtUp(slow.start());
  assert.ok(status.finalized.number > finalized.number);
  await slow.votes();
  await says(slow, /WARNING: the wall clock is \d+ ms behind/);
});

test("a second process with a key gives way, loudly", async (context) => {
  const net = testnet(context, 4);
  const first = net.addTrusted([0, 1, 2, 3]).start();
  await first.finalizesMore();
  const twin = net.addTrusted([3]).start();
  await says(twin, /KEY IN USE ELSEWHERE/);
  const [key] = (await twin.finalizesMore(5)).keys;
  assert.deepEqual([key.voting, key.trusted], [false, false]);
  await first.votes();
});

test("a node that was frozen goes on", async (context) => {
  const net = testnet(context, 1);
  const node = net.addTrusted([0]).start();
  await node.finalizesMore(4);
  process.kill(node.pid, "SIGSTOP");
  // At least `STALL`, and longer does no harm.
  await sleep(4 * net.genesis.params!.slotMillis);
  process.kill(node.pid, "SIGCONT");
  await node.finalizesMore();
});

test("an old log that lacks only a seal learns of that slot", async (context) => {
  const net = testnet(context, 4);
  const node = net.addTrusted([0, 1]);
  const [data, backup] = ["data", "backup"].map((name) => join(node.folder, name));
  await node.start().reaches("it answers", () => true);
  const { peer, status, all } = await dialler(net.genesis)(node);
  // A third member names the node's rolls and backs its seals, but never votes, so round 1 lasts.
  function back(): void {
    const { head } = all("heartbeats").at(-1)?.heartbeats[0] ?? status;
    const slot = new Slots(net.genesis.params!).at(Date.now());
    const beat = { ...status, head, slot, challenge: ZERO_CHALLENGE, standing: TRUSTED };
    const signature = member(2).sign(heartbeatMessage(net.genesis.hash, beat));
    peer.send({ type: "heartbeats", heartbeats: [{ ...beat, key: member(2).key, signature }] });
  }
  await node.reaches("it has authored", ({ head }) => (back(), head.number > 1));
  const before = await until("its keys have cast their only votes", async () => {
    back();
    const logs: LogJson[] = (await node.call("tessera_signingHistory")).logs;
    return logs.every(({ votes }) => votes.length > 0) ? logs : undefined;
  });
  // A backup that lacked the keys' claims would look like a machine that was replaced.
  await node.snapshotTo(backup);
  const backupSlot = new Slots(net.genesis.params!).at(Date.now());
  const { number } = (await node.reaches("it answers", () => true)).head;
  await node.reaches("it has authored more", ({ head }) => (back(), head.number > number + 8));
  await node.stop();
  rmSync(data, { recursive: true });
  cpSync(backup, data, { recursive: true });
  await node.start().reaches("it answers", () => true);
  const { logs } = await node.call("tessera_signingHistory");
  const restored = logs.filter(({ slots }: { slots: number[] }) => slots.at(-1)! > backupSlot);
  assert.ok(restored.length > 0);
  for (const { key, trusted, votes } of restored) {
    assert.deepEqual([trusted, votes], [true, before.find((it) => it.key === key)!.votes]);
  }
});

test("a Status that was held up gives no warning of a wrong clock", (context) => {
  const { mock } = context.mock.method(console, "log", () => {});
  const time = new Time({} as Config);
  const warnings = [-60_000, -60_000, 0, 2000, 2000, 2000].map((leadMillis) => {
    time.compare([leadMillis]);
    return mock.callCount();
  });
  assert.deepEqual(warnings, [0, 0, 0, 0, 0, 1]);
});
