/** Claims on real processes: carrying them, logging them, and failing over (S13 to S15, N12.1). */

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { parse, stringify } from "smol-toml";
import { ZERO_CHALLENGE } from "../src/core/codec/block.js";
import { toHex } from "../src/core/codec/scale.js";
import { baseOf, termAbove } from "../src/core/signing/claim.js";
import { dialler } from "./stranger.js";
import { Testnet, until, type TestNode } from "./testnet.js";

function testnet(context: TestContext, ...args: ConstructorParameters<typeof Testnet>): Testnet {
  const net = new Testnet(...args);
  context.after(() => net.close());
  return net;
}

const logOf = async (node: TestNode) => (await node.call("tessera_signingHistory")).logs[0];

const newTerm = (node: TestNode, earlier = ZERO_CHALLENGE) =>
  until("it has a new term", async () => {
    const { term } = await logOf(node);
    return term === earlier ? undefined : (term as string);
  });

test("a key that is no member is admitted through a full node", async (context) => {
  const net = testnet(context, 1);
  const apart = { discovery: false };
  const validator = net.add([0], apart);
  validator.command("history", "trust");
  validator.start();
  const relay = net.add([], apart).start();
  const candidate = net.add([1], { ...apart, boot_nodes: [relay.address] }).start();
  const { peers } = await candidate.votes();
  assert.equal(peers, 1);
  assert.notEqual((await logOf(candidate)).term, ZERO_CHALLENGE);
});

test("a claim is sent only once it is logged", async (context) => {
  const net = testnet(context, 1);
  const node = net.addTrusted([1]);
  const stuck = join(node.folder, "stuck");
  const preload = new URL("./stuck-disk.js", import.meta.url);
  writeFileSync(stuck, "");
  node.environment = { STUCK_DISK: stuck, NODE_OPTIONS: `--import ${preload}` };
  // No key draws before slot 0.
  await node
    .setClock(-3_600_000)
    .start()
    .reaches("it answers", () => true);
  const carrier = await dialler(net.genesis)(node);
  writeFileSync(stuck, "mirror/");
  node.setClock(0);
  await until("a sync hangs", () => /^stuck /m.test(node.output));
  await carrier.hears("status", carrier.all("status").length + 4);
  assert.deepEqual(carrier.all("claims"), []);
  writeFileSync(stuck, "");
  const { values } = await carrier.hears("claims", 2);
  assert.deepEqual(values, [{ challenge: (await logOf(node)).claims[0], hops: 4 }]);
});

test("a full node passes values on with a hop fewer, taking its peers in turn", async (context) => {
  const net = testnet(context, 1);
  const node = net.add([]).start();
  await node.reaches("it answers", () => true);
  const dial = () => dialler(net.genesis)(node);
  const [greedy, modest] = [await dial(), await dial()];
  const value = (hops: number) => ({ challenge: toHex(randomBytes(16)), hops });
  const [spent, wanted] = [value(0), value(2)];
  const passed = () => greedy.all("claims").flatMap(({ values }) => values);
  /** Again and again, as any sender does, since the node forgets them after 2U. */
  function send(): void {
    modest.peer.send({ type: "claims", values: [spent, wanted] });
    greedy.peer.send({ type: "claims", values: Array.from({ length: 16 }, () => value(4)) });
  }
  send();
  await modest.isRead();
  await greedy.isRead();
  const earlier = greedy.all("claims").length;
  const found = await until("it is passed on", () => {
    send();
    return passed().find(({ challenge }) => challenge === wanted.challenge);
  });
  assert.equal(found.hops, 1);
  const place = greedy.all("claims").findIndex(({ values }) => values.includes(found));
  assert.ok(place < earlier + 2, "the greedy peer's values crowded it out");
  const { length } = greedy.all("claims");
  await until("it passes on more", () => {
    send();
    return greedy.all("claims").length > length;
  });
  assert.ok(!passed().some(({ challenge }) => challenge === spent.challenge));
});

test("a member carries no value for a peer that would pass for its commitment (S7.1)", async (context) => {
  const net = testnet(context, 1);
  const node = net.addTrusted([0]).start();
  await newTerm(node);
  const { peer, all } = await dialler(net.genesis)(node);
  const [forged, plain] = [255, 1].map((byte) => toHex(Buffer.alloc(16, byte)));
  const carried = () =>
    all("heartbeats").flatMap(({ heartbeats }) => heartbeats.map((it) => it.challenge));
  await until("it carries the second", async () => {
    peer.send({
      type: "claims",
      values: [forged, plain].map((challenge) => ({ challenge, hops: 4 })),
    });
    await node.finalizesMore(3);
    return carried().includes(plain);
  });
  assert.ok(!carried().includes(forged));
});

for (const how of ["frozen", "suspended"])
  test(`a ${how} node whose key was started on an empty machine gives way when it wakes`, async (context) => {
    const net = testnet(context, 4, { hasStake: true });
    const [others, old] = [net.addTrusted([0, 1, 2]).start(), net.addTrusted([3])];
    const preload = new URL("./still-timer.js", import.meta.url);
    if (how === "suspended") old.environment = { NODE_OPTIONS: `--import ${preload}` };
    const oldTerm = await newTerm(old.start());
    process.kill(old.pid, "SIGSTOP");
    const standby = net.add([3]).start();
    const term = await newTerm(standby);
    assert.ok(baseOf(term) > baseOf(oldTerm));
    process.kill(old.pid, "SIGCONT");
    await until("it says so", () => old.output.includes("KEY IN USE ELSEWHERE"));
    const [key] = (await old.finalizesMore(20)).keys;
    assert.deepEqual([key.voting, key.trusted], [false, false]);
    assert.deepEqual([(await logOf(old)).term, (await logOf(standby)).term], [oldTerm, term]);
    await standby.votes();
    assert.doesNotMatch(others.output, /has signed twice/);
  });

test("a log is distrusted at a start if a standby took over while the node ran without the key", async (context) => {
  const net = testnet(context, 4);
  const [others, old] = [net.addTrusted([0, 1, 2]).start(), net.addTrusted([3])];
  const oldTerm = await newTerm(old.start());
  await old.stop();
  const settings = readFileSync(old.config, "utf8");
  writeFileSync(old.config, stringify({ ...parse(settings), validator: undefined }));
  const standby = net.add([3]).start();
  await newTerm(standby);
  // Or its vote in the last justification would give it away (S6.1).
  await standby.stop();
  const { finalized } = await others.finalizesMore(5);
  await old.start().reaches("it has the claim", (it) => it.finalized.number >= finalized.number);
  for (const node of [old, others]) await node.stop("SIGTERM");
  writeFileSync(old.config, settings);
  await old.start().reaches("it answers", () => true);
  const { trusted, term } = await logOf(old);
  assert.deepEqual([trusted, term], [false, oldTerm]);
  await until("it says why", () => old.output.includes("another process claimed the key"));
});

test("history trust raises the term above the stored blocks, and the key is admitted again", async (context) => {
  const net = testnet(context, 1);
  const node = net.addTrusted([0]).start();
  const { finalized } = await node.finalizesMore(5);
  await node.stop("SIGTERM");
  assert.equal(node.command("history", "trust").status, 0);
  const file = join(node.folder, "history.json");
  for (const verb of ["export", "import"]) node.command("history", verb, "--file", file);
  const [{ term }] = JSON.parse(readFileSync(file, "utf8")).logs;
  assert.ok(baseOf(term) >= finalized.number - 1);
  assert.equal(term, termAbove(baseOf(term) + 1));
  assert.ok(baseOf(await newTerm(node.start(), term)) > baseOf(term));
});

test("with auto_resume off, a start untrusts a log, and a command does not", async (context) => {
  const settings = { seed_file: "seeds.txt", mirror: "mirror", auto_resume: false };
  const net = testnet(context, 2);
  const [old, node] = [net.add([0], {}, {}, settings), net.add([0], {}, {}, settings)];
  old.command("history", "trust");
  const file = join(node.folder, "history.json");
  assert.match(old.command("history", "export", "--file", file).stdout, / is trusted, and retired/);
  assert.match(node.command("history", "import", "--file", file).stdout, / is trusted\n/);
  assert.equal((await node.start().reaches("it answers", () => true)).keys[0].trusted, false);
});

test("history trust fails if every key was exported, and names the way back", (context) => {
  const net = new Testnet(1);
  context.after(() => net.close());
  const node = net.addTrusted([0]);
  node.command("history", "export", "--file", join(node.folder, "history.json"));
  const { status, stderr } = node.command("history", "trust");
  assert.deepEqual([status, stderr.includes("history import")], [1, true]);
});
