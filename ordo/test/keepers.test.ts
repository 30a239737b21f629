/** No address or path stands in for a node, and no list is taken to be the latest (R5.2 to R5.7). */

import assert from "node:assert/strict";
import {
  cpSync,
  existsSync,
  mkdirSync,
  readFileSync,
  renameSync,
  rmSync,
  writeFileSync,
} from "node:fs";
import { connect, createServer } from "node:net";
import { join } from "node:path";
import { pipeline } from "node:stream";
import { test } from "node:test";
import { ifIntact, withChecksum } from "../src/disk.js";
import { parseAddress } from "../src/network/addresses.js";
import { assertWaitsThenKnows, caughtUp, start } from "./recalling.js";
import { Testnet, until, type TestNode } from "./testnet.js";

function reconfigure({ config }: TestNode, from: string, to: string): void {
  writeFileSync(config, readFileSync(config, "utf8").replace(from, to));
}

/** The node's first answer about nonce 1 shows whether it knows the payment that has it. */
async function assertKnows({ net, entry, payment }: Awaited<ReturnType<typeof start>>) {
  const { error } = (await until("it answers", async () => {
    const answer = await entry.answer("author_submitExtrinsic", payment(1, net.users[2]));
    return ![4001, 4005].includes(answer.error?.code) && answer;
  })) as { error?: { code: number } };
  assert.equal(error?.code, 1014);
  // Gossip alone could have put it into the pool.
  await entry.stop("SIGTERM");
  const file = join(entry.folder, "accepted.txt");
  entry.command("accepted", "export", "--file", file);
  assert.ok(readFileSync(file, "utf8").includes(payment(1)));
}

test("another node at a keeper's address does not end a recall", async (context) => {
  const scene = await start(context);
  const { net, entry, keeper, spare } = scene;
  await scene.pay(1);
  await scene.stopAll();
  rmSync(scene.data, { recursive: true });
  const elsewhere = net.add([]).address;
  reconfigure(keeper, keeper.address, elsewhere);
  await Promise.all([keeper, spare].map((node) => caughtUp(node.start())));
  let dials = 0;
  const balancer = createServer((socket) => {
    const address = ++dials <= 2 ? spare.address : elsewhere;
    pipeline(socket, connect(parseAddress(address)!), socket, () => {});
  }).listen(parseAddress(keeper.address)!);
  context.after(() => balancer.close());
  entry.start();
  await assertKnows(scene);
  assert.ok(dials > 2);
});

test("a node whose data has a new path waits by its former list", async (context) => {
  const scene = await start(context);
  await scene.pay(1);
  await scene.stopAll();
  rmSync(scene.data, { recursive: true });
  reconfigure(scene.entry, '"data"', '"other-disk"');
  await assertWaitsThenKnows(scene, 1);
  assert.ok(scene.entry.output.includes(scene.list));
});

test("a list of stored format 3 is still waited by", async (context) => {
  const scene = await start(context);
  await scene.pay(1);
  await scene.stopAll();
  rmSync(scene.data, { recursive: true });
  const whole = ifIntact("ordo keepers 1", readFileSync(scene.list))!;
  const end = whole.indexOf(scene.net.genesis.hash.slice(2), "hex") - 1;
  writeFileSync(scene.list, withChecksum("ordo keepers 1", whole.subarray(0, end)));
  await assertWaitsThenKnows(scene, 1);
});

test("a node that has lost its data, and cannot read its list, gives no nonce", async (context) => {
  const { entry, data, list, pay, stopAll, nextNonce } = await start(context);
  await pay(1);
  await stopAll();
  rmSync(data, { recursive: true });
  writeFileSync(list, "junk");
  await caughtUp(entry.start());
  const { error } = await nextNonce();
  assert.deepEqual([error?.code, error?.data.includes(list)], [4005, false]);
  await until("its log names the list", () => entry.output.includes(`cannot read ${list}`));
});

test("a keeper that has moved by export and import gives the copies back", async (context) => {
  const scene = await start(context);
  const { entry, keeper } = scene;
  await scene.pay(1);
  await scene.stopAll();
  rmSync(scene.data, { recursive: true });
  const file = join(keeper.folder, "accepted.txt");
  assert.equal(keeper.command("accepted", "export", "--file", file).status, 0);
  reconfigure(keeper, '"data"', '"new-data"');
  assert.equal(keeper.command("accepted", "import", "--file", file).status, 0);
  keeper.start();
  entry.start();
  await assertKnows(scene);
});

for (const isNamed of [false, true]) {
  test(`a machine that is restored whole asks its ${isNamed ? "named" : "unlisted"} keeper`, async (context) => {
    const scene = await start(context, { isNamed });
    const { net, entry, keeper } = scene;
    await entry.submit(net.transfer(net.users[3], net.users[2], 0));
    await entry.stop("SIGTERM");
    cpSync(entry.folder, `${entry.folder}-backup`, { recursive: true });
    await caughtUp(entry.start());
    await until("it accepts", () => scene.pay(1));
    await scene.stopAll();
    rmSync(entry.folder, { recursive: true });
    renameSync(`${entry.folder}-backup`, entry.folder);
    if (isNamed) return assertWaitsThenKnows(scene, 1);
    rmSync(scene.list);
    keeper.start();
    entry.start();
    await assertKnows(scene);
  });
}

test("an export of a missing, unused or old folder fails, and changes nothing", async (context) => {
  const { entry, data, pay, payment, stopAll } = await start(context);
  const file = join(entry.folder, "accepted.txt");
  const exportAll = () => entry.command("accepted", "export", "--file", file);
  await pay(1);
  await stopAll();
  assert.equal(exportAll().status, 0);
  rmSync(data, { recursive: true });
  assert.deepEqual([exportAll().status, existsSync(data)], [1, false]);
  assert.equal(entry.command("accepted", "import", "--file", `${file}.none`).status, 1);
  assert.match(exportAll().stderr, /no node has saved/);
  await caughtUp(entry.start());
  await entry.stop();
  assert.match(exportAll().stderr, /is older than/);
  assert.ok(readFileSync(file, "utf8").startsWith(payment(1)));
});

test("an import into a Kestrel's data folder fails", async (context) => {
  const net = new Testnet(1);
  context.after(() => net.close());
  const node = net.add([]);
  mkdirSync(join(node.folder, "data/transactions"), { recursive: true });
  assert.match(node.command("accepted", "import", "--file", "/dev/null").stderr, /a Kestrel's/);
});

test("a node whose data has moved leaves neither its identity nor its list at the old path", async (context) => {
  const { entry, data, list, pay } = await start(context);
  await pay(1);
  await entry.stop();
  const identity = entry.command("identity").stdout;
  renameSync(data, `${data}-moved`);
  reconfigure(entry, '"data"', '"data-moved"');
  await caughtUp(entry.start());
  await entry.stop("SIGTERM");
  reconfigure(entry, '"data-moved"', '"data"');
  assert.deepEqual(
    [existsSync(list), entry.command("identity").stdout === identity],
    [false, false],
  );
});

test("a node that has imported its keeper's export still awaits that keeper", async (context) => {
  const scene = await start(context);
  const { entry, keeper } = scene;
  const file = join(keeper.folder, "accepted.txt");
  writeFileSync(file, "");
  writeFileSync(`${file}.names`, `keeper ${keeper.command("identity").stdout}`);
  await scene.pay(1);
  await scene.stopAll();
  rmSync(scene.data, { recursive: true });
  assert.equal(entry.command("accepted", "import", "--file", file).status, 0);
  await assertWaitsThenKnows(scene, 1);
});

test("an identity outlives its data folder, but not the deletion of its own file", async (context) => {
  const net = new Testnet(1);
  context.after(() => net.close());
  const node = net.add([]);
  const identityAfterLosing = async (path: string) => {
    await node.start().reaches("it answers", () => true);
    await node.stop();
    rmSync(join(node.folder, path), { recursive: true });
    return node.command("identity").stdout;
  };
  const first = node.command("identity").stdout;
  assert.equal(await identityAfterLosing("data"), first);
  assert.notEqual(await identityAfterLosing("data/identity.pem"), first);
});
