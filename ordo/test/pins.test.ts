/** Pinned peers, places for members, and dialling (N5, N5.1). */

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { connect, createServer, type Socket } from "node:net";
import { pipeline } from "node:stream";
import { test, type TestContext } from "node:test";
import { parse, stringify } from "smol-toml";
import { ZERO_HASH } from "../src/core/codec/block.js";
import { parseAddress } from "../src/network/addresses.js";
import { readConfig } from "../src/node/config.js";
import { dialler } from "./stranger.js";
import { member, Testnet, until, type TestNode } from "./testnet.js";

function testnet(context: TestContext): Testnet {
  const net = new Testnet(1);
  context.after(() => net.close());
  return net;
}

const identityOf = (node: TestNode) => node.command("identity").stdout.trim();

function configure(node: TestNode, network: object): TestNode {
  const config = parse(readFileSync(node.config, "utf8"));
  Object.assign(config.network, network);
  writeFileSync(node.config, stringify(config));
  return node;
}

test("a validator behind two full sentries is listed by neither, and outlives one", async (context) => {
  const net = testnet(context);
  const sentries = [net.add([], { max_peers: 0 }), net.add([], { max_peers: 0 })];
  const validator = net.addTrusted([0]);
  const pinned = sentries.map((it) => `${identityOf(it)}@${it.address}`);
  configure(sentries[0], { pinned: [identityOf(validator)] }).start();
  configure(sentries[1], { pinned: [`${identityOf(validator)}@${validator.address}`] }).start();
  configure(validator, { pinned, pinned_only: true, boot_nodes: [] }).start();
  const dial = dialler(net.genesis);
  for (const sentry of sentries) await sentry.finalizesMore();
  // Another peer's word does not make the second sentry list the address that it has pinned.
  const told = await dial(sentries[1], { address: Buffer.from(validator.address) });
  for (const { peer, hears } of [await dial(sentries[0]), told]) {
    peer.send({ type: "getPeers" });
    const { peers } = await hears("peers");
    assert.ok(!peers.some(({ address }) => String(address) === validator.address));
  }
  const caller = await dial(validator);
  assert.deepEqual([await caller.isKept(), caller.heard], [false, []]);
  await sentries[1].stop();
  await sentries[0].finalizesMore();
});

test("a full node with no room keeps a member that calls, and no stranger", async (context) => {
  const net = new Testnet(1, { slotMillis: 600_000 });
  context.after(() => net.close());
  const node = net.add([], { max_peers: 0, discovery: false }).start();
  await node.reaches("it answers", () => true);
  const callers = [await dialler(net.genesis)(node), await dialler(net.genesis, member(0))(node)];
  assert.deepEqual(await Promise.all(callers.map((it) => it.isKept())), [false, true]);
  assert.equal((await callers[1].hears("hello")).address.length, 0);
});

test("a failed dial says why, and another identity at a pinned address is no peer", async (context) => {
  const net = testnet(context);
  const [other, down] = [net.add([]).start(), net.add([])];
  const node = net.add([], {
    boot_nodes: [down.address],
    pinned: [`${ZERO_HASH}@${other.address}`],
  });
  node.start();
  for (const line of [
    `${down.address}: connect ECONNREFUSED`,
    `${other.address}: its identity is`,
  ]) {
    await until("it says why", () => node.output.includes(`cannot reach ${line}`));
  }
  assert.equal((await node.reaches("it answers", () => true)).peers, 0);
});

test("a boot name is reached at its second address", async (context) => {
  const net = testnet(context);
  const { host, port } = parseAddress(net.add([]).start().address)!;
  const node = net.add([], { boot_nodes: [`boot.test:${port}`] });
  const preload = new URL("./two-addresses.js", import.meta.url);
  // No test listens at the first, which only this process's id leads to.
  const down = host.replace(/^127\.(\d+)/, (_, second) => `127.${second - 64}`);
  node.environment = { BOOT_HOSTS: `${down},${host}`, NODE_OPTIONS: `--import ${preload}` };
  await node.start().reaches("it has a peer", ({ peers }) => peers === 1);
});

test("so is one whose first address is the node's own", async (context) => {
  const net = testnet(context);
  const { host, port } = parseAddress(net.add([]).address)!;
  const other = host.replace(/^127\.(\d+)/, (_, second) => `127.${second - 64}`);
  const [own, peer] = [host, other].sort((a, b) => a.localeCompare(b));
  net.add([], { listen: `${peer}:${port}`, boot_nodes: [] }).start();
  const node = net.add([], { listen: `${own}:${port}`, boot_nodes: [`boot.test:${port}`] });
  const preload = new URL("./two-addresses.js", import.meta.url);
  node.environment = { BOOT_HOSTS: `${own},${peer}`, NODE_OPTIONS: `--import ${preload}` };
  await node.start().reaches("it has a peer", ({ peers }) => peers === 1);
  assert.match(node.output, /it is this node/);
});

test("in a stall, a boot name that has led to one peer leads to the next", async (context) => {
  const net = testnet(context);
  const { host, port } = parseAddress(net.add([], { discovery: false }).start().address)!;
  const other = host.replace(/^127\.(\d+)/, (_, second) => `127.${second - 64}`);
  net.add([], { listen: `${other}:${port}`, boot_nodes: [], discovery: false }).start();
  const node = net.add([], { boot_nodes: [`boot.test:${port}`], discovery: false });
  const preload = new URL("./two-addresses.js", import.meta.url);
  node.environment = { BOOT_HOSTS: `${host},${other}`, NODE_OPTIONS: `--import ${preload}` };
  node.start();
  await Promise.all(
    net.nodes.slice(0, 2).map((it) => it.reaches("it is called", ({ peers }) => peers > 0)),
  );
});

test("if it leads to the same peer again, the old connection stays", async (context) => {
  const net = testnet(context);
  const target = parseAddress(net.add([], { discovery: false }).address)!;
  await net.nodes[0].start().reaches("it answers", () => true);
  const calls: Socket[] = [];
  const relay = createServer((socket) => {
    calls.push(socket);
    pipeline(socket, connect(target), socket, () => {});
  });
  await once(relay.listen(0, target.host), "listening");
  context.after(() => relay.close());
  const { port } = relay.address() as { port: number };
  const node = net.add([], { boot_nodes: [`boot.test:${port}`], discovery: false });
  const preload = new URL("./two-addresses.js", import.meta.url);
  node.environment = { BOOT_HOSTS: target.host, NODE_OPTIONS: `--import ${preload}` };
  await node.start().reaches("it has a peer", ({ peers }) => peers === 1);
  const first = calls.length - 1;
  await until("a call has ended", () => calls.slice(first).some(({ destroyed }) => destroyed));
  assert.equal(calls[first].destroyed, false);
});

test("a node finds its peers again with no boot node", async (context) => {
  const net = testnet(context);
  net.add([0], { discovery: false }).command("history", "trust");
  net.nodes[0].start();
  const node = net.add([]).start();
  await node.reaches("it is caught up", ({ caughtUp }) => caughtUp);
  await node.finalizesMore(3);
  await node.stop("SIGTERM");
  writeFileSync(node.config, readFileSync(node.config, "utf8").replace(/^boot_nodes.*/m, ""));
  await node.start().reaches("it has a peer", ({ peers }) => peers === 1);
});

test("a remembered peer is not dialled once it is pinned with no address", async (context) => {
  const net = testnet(context);
  const [hidden, other] = [0, 1].map(() =>
    net.add([], { discovery: false, boot_nodes: [] }).start(),
  );
  const node = net.add([], { boot_nodes: [hidden.address, other.address] }).start();
  await node.reaches("it has both", ({ peers }) => peers === 2);
  // It sends a Status in each U, and saves its peers as often.
  await (await dialler(net.genesis)(node)).hears("status", 4);
  await Promise.all([node.stop("SIGTERM"), hidden.stop()]);
  let calls = 0;
  const server = createServer((socket) => (calls++, socket.destroy()));
  await once(server.listen(parseAddress(hidden.address)), "listening");
  context.after(() => server.close());
  configure(node, { boot_nodes: [], pinned: [identityOf(hidden)] });
  await node.start().reaches("it has the other", ({ peers }) => peers === 1);
  assert.equal(calls, 0);
});

test("an offender at a private address is barred, unless that is this machine's", async (context) => {
  const net = testnet(context);
  const node = net.add([]);
  node.environment = {
    NODE_OPTIONS: `--import ${new URL("./private-caller.js", import.meta.url)}`,
  };
  await node.start().reaches("it answers", () => true);
  async function comesBack(host: string): Promise<boolean> {
    const offender = await dialler(net.genesis)(node, {}, host);
    const drops = () => node.output.split("a bad frame").length;
    const before = drops();
    offender.socket.write(Buffer.alloc(3, 255));
    await until("it is dropped", () => drops() > before);
    return dialler(net.genesis)(node, {}, host).then(
      ({ isKept }) => isKept(),
      () => false,
    );
  }
  assert.deepEqual([await comesBack("127.0.0.8"), await comesBack("127.0.0.9")], [true, false]);
});

test("pins that cannot work are refused", (context) => {
  const net = testnet(context);
  for (const network of [
    { pinned: ["0x12"] },
    { pinned: [`${ZERO_HASH}@`] },
    { pinned: [7] },
    { pinned_only: true, boot_nodes: [] },
    { pinned_only: true, pinned: [ZERO_HASH] },
  ]) {
    assert.throws(() => readConfig(net.add([], network).config), /network\.pinned/);
  }
});
