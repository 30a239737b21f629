/** Real processes, sockets and disks. */

import assert from "node:assert/strict";
import { cpSync, readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:net";
import { availableParallelism } from "node:os";
import { join } from "node:path";
import { describe, it, type TestContext } from "node:test";
import { ZERO_CHALLENGE } from "../src/core/codec/block.js";
import { fromHex, toHex } from "../src/core/codec/scale.js";
import { hashOf } from "../src/core/crypto.js";
import { parseAddress } from "../src/network/addresses.js";
import type { Json } from "./process.js";
import { dialler } from "./stranger.js";
import { member, nodeOptions, Testnet, until, type TestNode } from "./testnet.js";
import { vec } from "#generators/vector.js";
import { item } from "#generators/wallet.js";

// As packaging/ordo has it.
nodeOptions.push("--heap-growing-percent=200");

const stored = (node: TestNode, name: string) => node.call("state_getStorage", toHex(item(name)));

/** Four validators, of which the last may run with a plant. */
async function fourNodes(context: TestContext, plant = "") {
  const net = new Testnet(4);
  context.after(() => net.close());
  for (const member of [0, 1, 2, 3]) net.addTrusted([member]);
  net.nodes.forEach((node, index) => node.start("--plant", index === 3 ? plant : ""));
  await Promise.all(net.nodes.slice(0, 3).map((node) => node.finalizesMore()));
  return net;
}

/** The last two of four are stopped, and the very last has an old data folder again. */
async function rolledBack(context: TestContext, { isOfLastTerm = false } = {}) {
  const net = await fourNodes(context);
  const [, , third, last] = net.nodes;
  const [data, backup] = ["data", "backup"].map((name) => join(last.folder, name));
  const log = async () => (await last.call("tessera_signingHistory")).logs[0];
  if (isOfLastTerm) {
    await until("it is admitted", async () => (await log()).term !== ZERO_CHALLENGE);
    await last.finalizesMore();
    await last.snapshotTo(backup);
  } else {
    await last.stop();
    cpSync(data, backup, { recursive: true });
    await last.start().votes();
  }
  const votes = async () => JSON.stringify((await log()).votes);
  // A voting key may still be listening, and the backup is old only once it has signed.
  for (const _ of [1, 2]) {
    const earlier = await votes();
    await until("it signs a vote", async () => ![earlier, "[]"].includes(await votes()));
  }
  await last.finalizesMore(4);
  await Promise.all([third.stop(), last.stop()]);
  rmSync(data, { recursive: true });
  cpSync(backup, data, { recursive: true });
  return net;
}

async function assertAgreement(nodes: TestNode[]): Promise<void> {
  const { finalized } = await nodes[0].finalizesMore();
  for (const node of nodes) {
    await node.reaches("it is as far", (now) => now.finalized.number >= finalized.number);
    assert.equal(await node.call("chain_getBlockHash", finalized.number), finalized.hash);
  }
}

/** Submits a transfer to one node, and waits until another has finalized it. */
async function transfer(
  net: Testnet,
  from: TestNode,
  to: TestNode,
  { mayBeAlone = false } = {},
): Promise<void> {
  const [alice, bob] = net.users;
  const before = await from.reaches("it is caught up", ({ caughtUp }) => caughtUp);
  const nonce = await from.call("system_accountNextIndex", alice.key);
  const transaction = net.transfer(alice, bob, nonce);
  assert.equal(
    await (mayBeAlone
      ? from.submit(transaction, 1)
      : from.call("author_submitExtrinsic", transaction)),
    hashOf(fromHex(transaction)),
  );
  // No earlier block can hold it, and a crowded machine serves blocks slower than it makes them.
  let number = before.finalized.number + 1;
  await until("the transfer is final", async () => {
    const { finalized } = (await to.call("tessera_status")).progress;
    for (; number <= finalized.number; number++) {
      const hash = await to.call("chain_getBlockHash", number);
      if ((await to.call("chain_getBlock", hash)).block.extrinsics.includes(transaction))
        return true;
    }
  });
}

const isStalled = (blocks: number) => (now: Json) =>
  now.head.number > now.finalized.number + blocks;

const concurrency = Math.min(Math.ceil(availableParallelism() / 2), 4);

describe("a network of four", { concurrency }, () => {
  it("carries a transaction from a late joiner, and stops cleanly", async (context) => {
    const net = await fourNodes(context);
    const joiner = net.add([]).start();
    await joiner.reaches("it has found everyone", ({ peers }) => peers === 4);
    await transfer(net, joiner, net.nodes[1]);
    await assertAgreement(net.nodes);
    for (const node of net.nodes) assert.equal(await node.stop("SIGTERM"), 0);
  });

  it("loses nothing final when all are killed, and resumes by heartbeats", async (context) => {
    const net = await fourNodes(context);
    await transfer(net, net.nodes[0], net.nodes[1]);
    const before = await Promise.all(net.nodes.map((node) => node.call("tessera_status")));
    await Promise.all(net.nodes.map((node) => node.stop()));
    for (const [index, node] of net.nodes.entries()) {
      const { finalized } = await node.start().reaches("it answers", () => true);
      assert.ok(finalized.number >= before[index].progress.finalized.number);
      if (index === 0) assert.equal((await node.answer("chain_getFinalizedHead")).error.code, 4001);
    }
    await assertAgreement(net.nodes);
  });

  it("takes back a validator that lost its disk, and then relies on it", async (context) => {
    const net = await fourNodes(context);
    const [first, second, third, last] = net.nodes;
    await last.votes();
    await last.stop();
    rmSync(join(last.folder, "data"), { recursive: true });
    await last.start().votes();
    await third.stop();
    await assertAgreement([first, second, last]);
  });

  it("ends a stall with a rolled-back log whose mirror is intact", async (context) => {
    const [first, second, , last] = (await rolledBack(context, { isOfLastTerm: true })).nodes;
    await first.reaches("it is stalled", isStalled(5));
    await assertAgreement([first, second, last.start()]);
  });

  const todo = "known bug old-folders-halt-the-chain: needs its operator";
  it("does so with a log from before its last admission", { todo }, async (context) => {
    const [first, second, , last] = (await rolledBack(context)).nodes;
    await first.reaches("it is stalled", isStalled(5));
    const { keys } = await last.start().reaches("it answers", () => true);
    assert.ok(keys[0].trusted, "the key needs its operator");
    await assertAgreement([first, second, last]);
  });

  it("does not let one with no mirror end a stall, but recovers from a long one", async (context) => {
    const net = await rolledBack(context);
    const [first, , third, last] = net.nodes;
    rmSync(join(last.folder, "mirror"), { recursive: true });
    await first.reaches("it is stalled", isStalled(5));
    const stalled = await last.start().reaches("the stall is long", isStalled(30));
    assert.deepEqual([stalled.keys[0].trusted, stalled.keys[0].voting], [false, false]);
    const hasFinalizedIt = ({ finalized }: Json) => finalized.number >= stalled.head.number;
    await third.start().reaches("it has finalized the whole stall", hasFinalizedIt);
    await last.votes();
    await assertAgreement(net.nodes);
  });

  it("seats a candidate whose node reports, and a joiner follows the change", async (context) => {
    const net = new Testnet(2, { hasStake: true, candidates: 1 });
    context.after(() => net.close());
    const [old, heir] = [net.addTrusted([0, 1]).start(), net.add([2]).start()];
    const seats = toHex(vec([0, 1, 2].map((index) => fromHex(member(index).key))));
    await until("it has a seat", async () => (await stored(old, "Staking.Validators")) === seats);
    await heir.finalizesMore(3);
    const joiner = net.add([]).start();
    await joiner.reaches("it has found everyone", ({ peers }) => peers === 2);
    await assertAgreement([old, heir, joiner]);
    const firstSetId = fromHex(net.genesis.hash).readUIntLE(0, 6);
    assert.equal((await joiner.call("tessera_status")).set, firstSetId + 1);
  });

  for (const plant of ["equivocate-votes", "equivocate-blocks"]) {
    it(`reports the offence of ${plant}, and the offender loses its seat`, async (context) => {
      const net = new Testnet(4, { hasStake: true });
      context.after(() => net.close());
      const honest = net.addTrusted([0, 1, 2]).start();
      net.addTrusted([3]).start("--plant", plant);
      const seats = toHex(vec([0, 1, 2].map((index) => fromHex(member(index).key))));
      await until("it is gone", async () => (await stored(honest, "Staking.Validators")) === seats);
      assert.equal(await stored(honest, "Staking.LastIncident"), "0x01000000");
      assert.match(honest.output, /has signed twice/);
      await honest.finalizesMore();
    });
  }

  it("lets a node that is far behind finalize as it catches up (F11)", async (context) => {
    const net = new Testnet(1, { slotMillis: 60 });
    context.after(() => net.close());
    await net
      .addTrusted([0])
      .start()
      .reaches("the chain is long", ({ head }) => head.number > 300);
    const joiner = net.add([]).start();
    await joiner.reaches("it is there", ({ finalized }) => finalized.number > 300);
    const first = Number(/finalized #(\d+)/.exec(joiner.output)![1]);
    assert.ok(first <= 256, `it first finalized #${first}`);
    // To a node whose clock is an hour slow, the whole chain is early.
    const slow = net.add([]).setClock(-3_600_000).start();
    await slow.reaches("it is caught up", ({ caughtUp }) => caughtUp);
    await slow.finalizesMore(20);
  });

  for (const way of ["a copy of another's", "a peer that keeps every block"]) {
    it(`says that its peers have pruned the chain that it lost, and returns with ${way}`, async (context) => {
      const net = new Testnet(4);
      context.after(() => net.close());
      const [pruning, lost] = [net.addTrusted([0, 1]), net.addTrusted([2, 3])];
      const keeper = net.add([], { discovery: false }).start();
      pruning.start("--plant", "prune-early");
      await lost.start().reaches("the chain is long", ({ finalized }) => finalized.number > 24);
      await keeper.finalizesMore();
      await keeper.stop();
      const { finalized } = await lost.finalizesMore();
      await lost.stop();
      assert.doesNotMatch(lost.output, /pruned/);
      const chainOf = ({ folder }: TestNode) => join(folder, "data", "chain");
      rmSync(chainOf(lost), { recursive: true });
      lost.start();
      await until("it says so", () => /stuck at #0 .* pruned .*data.chain/.test(lost.output));
      const votes = async () =>
        (await lost.call("tessera_signingHistory")).logs.map((log: Json) => log.votes);
      const signed = await votes();
      assert.equal(await lost.stop("SIGTERM"), 0);

      if (way.includes("copy")) {
        rmSync(chainOf(lost), { recursive: true });
        cpSync(chainOf(keeper), chainOf(lost), { recursive: true });
      } else {
        const config = readFileSync(lost.config, "utf8");
        writeFileSync(lost.config, config.replace("boot_nodes = [", `$& "${keeper.address}",`));
        keeper.start();
      }
      // Its keys are needed, so they go on from their logs, in the round that they last voted in.
      await pruning.stop();
      await lost.start().reaches("it answers", () => true);
      assert.deepEqual(await votes(), signed);
      pruning.start("--plant", "prune-early");
      await assertAgreement([pruning, lost]);
      assert.equal(await lost.call("chain_getBlockHash", finalized.number), finalized.hash);
      assert.doesNotMatch(lost.output, /untrusted|KEY IN USE ELSEWHERE/);
    });
  }

  it("catches up and pays, though its only peer passes on nothing and the member has no room", async (context) => {
    const net = new Testnet(1);
    context.after(() => net.close());
    const full = net.add([0], { max_peers: 0, discovery: false, boot_nodes: ["@1"] });
    const deaf = net.add([], { boot_nodes: [], discovery: false });
    const ignored = net.add([], { max_peers: 1, boot_nodes: [deaf.address, full.address] });
    writeFileSync(full.config, readFileSync(full.config, "utf8").replace("@1", deaf.address));
    full.command("history", "trust");
    deaf.start("--plant", "pass-nothing-on");
    await full.start().finalizesMore();
    // It drops its one peer to dial the member, which then turns it away.
    await transfer(net, ignored.start(), full, { mayBeAlone: true });
  });

  it("redials a boot node that comes back, though it has no room", async (context) => {
    const net = new Testnet(1, { slotMillis: 60_000 });
    context.after(() => net.close());
    const [boot, full] = [net.add([]), net.add([], { max_peers: 1 })];
    const caller = net.add([], { boot_nodes: [full.address], discovery: false });
    boot.start();
    await full.start().reaches("it has the boot node", ({ peers }) => peers === 1);
    await boot.reaches("it has the full node", ({ peers }) => peers === 1);
    // Peers get Wants in four turns, so one of these shares the full node's.
    // A handshake times out if another test holds this process up, so each may dial again.
    const isKept = async () => (await dialler(net.genesis)(boot)).isKept();
    await Promise.all([1, 2, 3, 4].map(() => until("a later peer gets Wants", isKept)));
    await full.call("tessera_status");
    await boot.stop();
    caller.start();
    await caller.reaches("it has taken the place", ({ peers }) => peers === 1);
    await full.reaches("it is full again", ({ peers }) => peers === 1);
    const listener = createServer().listen(parseAddress(boot.address));
    context.after(() => listener.close());
    let wasDialled = false;
    listener.on("connection", (socket) => (wasDialled = socket.destroy().destroyed));
    await until("the boot node's address is dialled", () => wasDialled);
  });

  it("moves a key to another node by its history", async (context) => {
    const net = await fourNodes(context);
    const old = net.nodes[3];
    const file = join(old.folder, "history.json");
    await old.votes();
    assert.equal(old.command("history", "export", "--file", file).status, 1);
    await old.stop();
    assert.equal(old.command("history", "export", "--file", file).status, 0);
    assert.equal(JSON.parse(readFileSync(file, "utf8")).logs[0].retired, true);
    const heir = net.add([3]);
    assert.match(heir.command("history", "import", "--file", file).stdout, / is trusted\n/);
    await net.nodes[2].stop();
    await heir.start().votes();
    assert.equal((await old.start().finalizesMore(12)).keys[0].voting, false);
  });

  it("stops a node that disagrees, until it is restarted with a fix", async (context) => {
    const net = await fourNodes(context, "wrong-root@3");
    const odd = net.nodes[3];
    const { divergence } = await odd.reaches("it diverges", (now) => now.divergence);
    assert.equal(divergence.rule, "state_root");
    assert.notEqual(divergence.computedRoot, divergence.headerRoot);
    assert.equal((await odd.answer("author_submitExtrinsic", "0x00")).error.code, 4004);
    await odd.stop();
    const again = await odd.start("--plant", "wrong-root@3").reaches("it answers", () => true);
    assert.deepEqual(again.divergence, divergence);
    await odd.stop();
    await odd.start().votes();
    await assertAgreement(net.nodes);
  });

  it("does not forget a divergence whose record is damaged", async (context) => {
    const net = await fourNodes(context, "wrong-root@3");
    const odd = net.nodes[3];
    await odd.reaches("it diverges", (now) => now.divergence);
    await odd.stop();
    const chain = join(odd.folder, "data/chain");
    const log = join(
      chain,
      readdirSync(chain).find((name) => name.endsWith(".log"))!,
    );
    const bytes = readFileSync(log);
    bytes[bytes.indexOf("record/divergence")] ^= 1;
    writeFileSync(log, bytes);
    for (const _ of [1, 2]) assert.match(odd.command("init").stderr, /part of its log is lost/);
  });

  it("ends a stall once the half that ran a bug is patched", async (context) => {
    const net = new Testnet(4);
    context.after(() => net.close());
    const [sound, faulty] = [net.addTrusted([0, 1]), net.addTrusted([2, 3])];
    for (const node of net.nodes) node.start("--plant", node === faulty ? "wrong-root@12" : "");
    // While F is genesis, a half cannot go on alone (S4).
    for (const node of net.nodes)
      await node.reaches("F has moved", (it) => it.finalized.number > 0);
    // With the other gone its fork becomes the longest, which it would never leave.
    const { finalized } = await faulty.reaches(
      "it has a fork of its own",
      (it) => it.head.number > 14 && it.finalized.number >= 10,
    );
    assert.ok(finalized.number <= 11);
    await sound.stop();
    await faulty.reaches("its fork is long", isStalled(30));
    await faulty.stop("SIGTERM");
    for (const node of net.nodes) node.start();
    await assertAgreement(net.nodes);
  });

  /** What shows, in an honest node's log, that the misbehaviour took place. */
  const SIGNS = {
    "equivocate-votes": /finalized/,
    "equivocate-blocks": /rejected #/,
    "bad-block": /rejected #/,
    "forge-justification": /bad justification/,
    "withhold-bodies": /rank [1-3]/,
  };
  for (const [plant, sign] of Object.entries(SIGNS)) {
    it(`carries on past a member that does ${plant}`, async (context) => {
      const net = await fourNodes(context, plant);
      const honest = net.nodes.slice(0, 3);
      await until("it misbehaves", () => honest.some(({ output }) => sign.test(output)));
      await transfer(net, honest[0], honest[1]);
      await assertAgreement(honest);
      assert.equal((await net.nodes[3].call("tessera_status")).divergence, null);
    });
  }
});
