/** A node never gives out a nonce that it has accepted, whatever becomes of its data (R5.4, R5.5). */

import assert from "node:assert/strict";
import { EventEmitter } from "node:events";
import { cpSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { connect, createServer } from "node:net";
import { join } from "node:path";
import { pipeline } from "node:stream";
import { test } from "node:test";
import { setImmediate as breathe } from "node:timers/promises";
import { ZERO_HASH } from "../src/core/codec/block.js";
import { parseAddress } from "../src/network/addresses.js";
import type { Peers } from "../src/network/peers.js";
import { Recall } from "../src/network/recall.js";
import type { Node } from "../src/node/node.js";
import { assertWaitsThenKnows, awaitedBy, caughtUp, start } from "./recalling.js";
import { until } from "./testnet.js";

test("a node that has lost its data waits for its keeper, and then knows all", async (context) => {
  const scene = await start(context);
  await Promise.all([1, 2, 3].map(scene.pay));
  await scene.stopAll();
  rmSync(scene.data, { recursive: true });
  await assertWaitsThenKnows(scene, 3);
});

test("so does one whose data is put back from a backup", async (context) => {
  const scene = await start(context);
  const [folder, backup] = [join(scene.data, "accepted"), join(scene.entry.folder, "backup")];
  await scene.pay(1);
  cpSync(folder, backup, { recursive: true });
  await scene.pay(2);
  await scene.stopAll();
  cpSync(backup, folder, { recursive: true });
  await assertWaitsThenKnows(scene, 2);
});

test("and one that has lost its list too, if its keepers are named", async (context) => {
  const scene = await start(context, { isNamed: true });
  await scene.pay(1);
  await scene.stopAll();
  for (const name of ["data", "mirror"])
    rmSync(join(scene.entry.folder, name), { recursive: true });
  await assertWaitsThenKnows(scene, 1);
});

test("one that has passed over a slow keeper gets back what each of the two kept", async (context) => {
  const scene = await start(context, { hasSpare: true });
  const { net, entry, keeper, spare, payment, pay, nextNonce } = scene;
  const rivalsCode = async (nonce: number) =>
    (await entry.answer("author_submitExtrinsic", payment(nonce, net.users[2]))).error?.code;
  await pay(1);
  await caughtUp(spare.start());
  await entry.reaches("it has both peers", ({ peers }) => peers === 2);
  process.kill(keeper.pid, "SIGSTOP");
  await pay(2);
  await scene.stopAll();
  rmSync(scene.data, { recursive: true });
  spare.start();
  await caughtUp(entry.start());
  await until(
    "the spare has answered",
    () => awaitedBy(entry) && !awaitedBy(entry).includes(spare.address),
  );
  // 1014 if the pause outlasted the connection, so that the spare has both.
  assert.ok([4005, 1014].includes(await rivalsCode(1)));
  keeper.start();
  await until("it gives a nonce", async () => !(await nextNonce()).error);
  assert.deepEqual([await rivalsCode(1), await rivalsCode(2)], [1014, 1014]);
  await pay(0);
  assert.equal((await nextNonce()).result, 3);
});

/** With one keeper, which is listed under each of those names, and whose F is 9. */
function toyRecall(...names: string[]) {
  const keeper = { identity: "k", address: "keeper:1" };
  const atStart = names.map((name) => ({ ...keeper, name }));
  const node = {
    on() {},
    accepted: { heirOf: [], table: { rooms: { capacity: 1 } } },
    keepers: { isRecalling: true, awaited: atStart, others: [], paths: [], note: async () => true },
    told: { finalized: { number: 0 } },
    consensus: { slots: { U: 300 } },
  };
  const peer = { ...keeper, status: { finalizedNumber: 9 }, knows: () => true, send() {} };
  const peers = Object.assign(new EventEmitter(), {
    connected: new Set([peer]),
    insistOn() {},
    isSelf: () => false,
  });
  const recall = new Recall(node as unknown as Node, peers as unknown as Peers, { candidates: [] });
  peers.emit("joined");
  return {
    ...{ node, peer, peers },
    giveLastPage: (name: string) =>
      peers.emit("keptPage", peer, { name, from: ZERO_HASH, transactions: [], next: null }),
    async obstacleAt(number: number) {
      node.told.finalized.number = number;
      peers.emit("lap");
      await breathe();
      return recall.obstacle;
    },
  };
}

test("a recall lasts until F is as high as the keeper's was at its last page", async () => {
  const { peer, peers, giveLastPage, obstacleAt } = toyRecall("name");
  giveLastPage("name");
  peer.status.finalizedNumber = 20;
  peers.connected.clear();
  assert.match(String(await obstacleAt(8)), /keeper:1 .*block 9/);
  assert.equal(await obstacleAt(9), undefined);
});

test("a page that comes twice for one name does not stand for another's", async () => {
  const { giveLastPage, obstacleAt } = toyRecall("old", "new");
  giveLastPage("old");
  giveLastPage("old");
  assert.match(String(await obstacleAt(9)), /keeper:1/);
  giveLastPage("new");
  assert.equal(await obstacleAt(9), undefined);
});

test("a keeper whose address leads back to the node is awaited, and dialled again", async (context) => {
  const { entry, keeper, data, pay, nextNonce, stopAll } = await start(context);
  await pay(1);
  await stopAll();
  rmSync(data, { recursive: true });
  let dials = 0;
  const loop = createServer((socket) => {
    pipeline(socket, connect(parseAddress(entry.address)!), socket, () => dials++);
  }).listen(parseAddress(keeper.address)!);
  context.after(() => loop.close());
  await caughtUp(entry.start());
  await until("it has met itself twice", async () => dials >= 2 || !(await nextNonce()).error);
  assert.equal((await nextNonce()).error?.code, 4005);
  loop.close();
  keeper.start();
  await until("it gives a nonce", async () => !(await nextNonce()).error);
  await pay(0);
  assert.equal((await nextNonce()).result, 2);
});

test("a plain restart waits for nobody", async (context) => {
  const { entry, pay, nextNonce, stopAll } = await start(context);
  await pay(1);
  await stopAll();
  await caughtUp(entry.start());
  await pay(0);
  assert.equal((await nextNonce()).result, 2);
});

test("nor does a loss of the data, once all is final", async (context) => {
  const { net, entry, data, pay, nextNonce, stopAll } = await start(context);
  await pay(0);
  await entry.hasUsed(net.users[0], 0);
  await entry.finalizesMore(10);
  await stopAll();
  rmSync(data, { recursive: true });
  await caughtUp(entry.start());
  assert.equal((await nextNonce()).result, 1);
});

test("a copy that its keeper has lost is made again, in time for the node's own loss", async (context) => {
  const scene = await start(context, { isNamed: true });
  const { keeper } = scene;
  await scene.pay(1);
  await keeper.stop();
  rmSync(join(keeper.folder, "data"), { recursive: true });
  const list = () => readFileSync(scene.list);
  const before = list();
  keeper.start();
  await until("a new copy is noted", () => !list().equals(before));
  await scene.stopAll();
  rmSync(scene.data, { recursive: true });
  await assertWaitsThenKnows(scene, 1);
});

test("a node that cannot write its list says so, and answers at finality", async (context) => {
  const { entry, net, pay } = await start(context);
  rmSync(join(entry.folder, "mirror"), { recursive: true, force: true });
  writeFileSync(join(entry.folder, "mirror"), "");
  await pay(0);
  assert.equal((await entry.call("tessera_nonceFate", net.users[0].key, 0)).status, "used");
  assert.match(entry.output, /cannot save the list of keepers/);
});
