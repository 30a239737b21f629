/** A node on a disk that lies or fails stops with one line, which names what is wrong. */

import { ClassicLevel } from "classic-level";
import assert from "node:assert/strict";
import {
  mkdtempSync,
  readdirSync,
  renameSync,
  rmSync,
  readFileSync,
  symlinkSync,
  writeFileSync,
} from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { fromHex } from "../src/core/codec/scale.js";
import { loadIdentity } from "../src/network/identity.js";
import { accountKey } from "./program.js";
import { Testnet, until, type TestNode } from "./testnet.js";

/** A lone validator, killed after it has finalized a few blocks. */
async function killedNode(context: TestContext, blocks = 3) {
  const net = new Testnet(1, { slotMillis: 60 });
  context.after(() => net.close());
  const node = net.addTrusted([0]).start();
  await node.finalizesMore(blocks);
  const [key, first] = ["0x" + accountKey(net.users[0]), await node.call("chain_getBlockHash", 1)];
  const balance = fromHex(await node.call("state_getStorage", key, first));
  await node.stop();
  return { node, key, first, balance, chain: join(node.folder, "data/chain") };
}

async function assertStops(node: TestNode, line: RegExp): Promise<void> {
  await until(`it says ${line}`, () => line.test(node.output) && node.exitCode === 1);
  assert.doesNotMatch(node.output, /\n\s+at |rejected/);
}

function flipped(bytes: Buffer, at: number): Buffer {
  return Buffer.from(bytes.map((byte, index) => (index === at ? byte ^ 1 : byte)));
}

const levelIn = (chain: string) =>
  new ClassicLevel<Buffer, Buffer>(chain, { keyEncoding: "buffer", valueEncoding: "buffer" });

/** Replaces one value behind the node's back, or removes it. */
async function tamper(chain: string, key: Buffer, change?: (value: Buffer) => Buffer) {
  const level = levelIn(chain);
  await (change ? level.put(key, change((await level.get(key))!)) : level.del(key));
  await level.close();
}

async function assertNoAnswer(node: TestNode, ...call: [string, ...unknown[]]): Promise<void> {
  // It may come upon the damage by itself, before it is asked.
  const answers: unknown[] = [];
  node.start();
  await until("it ends or answers", async () => {
    await node.answer(...call).then(
      (it) => answers.push(it),
      () => {},
    );
    return node.exitCode !== null || answers.length > 0;
  });
  assert.deepEqual(answers, []);
  await assertStops(node, /chain is corrupt.*Delete/);
}

test("a flipped balance is not served", async (context) => {
  const { node, key, first, balance, chain } = await killedNode(context);
  const level = levelIn(chain);
  const holders = (await level.iterator().all()).filter(([, value]) => value.includes(balance));
  await level.close();
  for (const [name] of holders) {
    await tamper(chain, name, (value) => flipped(value, value.indexOf(balance) + 20));
  }
  await assertNoAnswer(node, "state_getStorage", key, first);
});

test("a flipped block hash is not served", async (context) => {
  const { node, chain } = await killedNode(context);
  await tamper(chain, Buffer.from("number/1"), (value) => flipped(value, 20));
  await assertNoAnswer(node, "chain_getBlockHash", 1);
});

test("a lost block is not denied", async (context) => {
  const { node, first, chain } = await killedNode(context);
  await tamper(chain, Buffer.from(`header/${first}`));
  await assertNoAnswer(node, "chain_getHeader", first);
});

test("pages are not written over once the number of the last is lost", async (context) => {
  const { node, chain } = await killedNode(context);
  await tamper(chain, Buffer.from("last-page"));
  assert.match(node.command("init").stderr, /last-page is missing or old/);
});

test("a hole in the database's log is noticed at every start", async (context) => {
  const { node, chain } = await killedNode(context, 40);
  const log = join(
    chain,
    readdirSync(chain).find((name) => name.endsWith(".log"))!,
  );
  assert.ok(readFileSync(log).length > 2 ** 16, "the log goes on past the damaged block");
  writeFileSync(log, flipped(readFileSync(log), 5000));
  for (const _ of [1, 2]) assert.match(node.command("init").stderr, /part of its log is lost/);
});

test("so is a flipped bit in the last finalized block's write", async (context) => {
  const { node, chain } = await killedNode(context);
  const name = readdirSync(chain).find((it) => it.endsWith(".log"))!;
  const log = readFileSync(join(chain, name));
  const [, number] = [...node.output.matchAll(/ finalized #(\d+)/g)].at(-1)!;
  // The log ends with the damaged block, so that no later write shows the hole.
  const at = log.lastIndexOf(`number/${number}`);
  writeFileSync(join(chain, name), flipped(log, at).subarray(0, (at | 0x7fff) + 1));
  assert.match(node.command("init").stderr, /part of its log is lost/);
});

test("a changed digit in the signing log is not believed", async (context) => {
  const { node } = await killedNode(context);
  const file = join(node.folder, "data/signing/logs");
  const stored = readFileSync(file);
  writeFileSync(file, flipped(stored, stored.indexOf(',"floor"') - 1));
  await assertStops(node.start(), /signing\/logs is corrupt/);
});

test("a full disk stops the signing", { skip: process.platform !== "linux" }, async (context) => {
  const { node } = await killedNode(context);
  await node.start().votes();
  const [folder, link] = ["data/signing", "full"].map((it) => join(node.folder, it));
  const name = await until("it has a bundle", () =>
    readdirSync(folder).find((it) => it.endsWith("running.0")),
  );
  symlinkSync("/dev/full", link);
  renameSync(link, join(folder, name));
  await assertStops(node, /cannot write .*signing.*running.0.*no space left/);
});

test("a damaged identity is named, and stays as it is", async (context) => {
  const data = mkdtempSync(join(tmpdir(), "ordo-identity-"));
  context.after(() => rmSync(data, { recursive: true }));
  const file = join(data, "identity.pem");
  writeFileSync(file, "junk");
  await assert.rejects(loadIdentity({ data, mirror: data }), /identity.pem holds no/);
  assert.equal(readFileSync(file, "utf8"), "junk");
});

test("two that make an identity at once get the same, and it is the one on disk", async (context) => {
  const data = mkdtempSync(join(tmpdir(), "ordo-identity-"));
  context.after(() => rmSync(data, { recursive: true }));
  const made = await Promise.all([
    loadIdentity({ data, mirror: data }),
    loadIdentity({ data, mirror: data }),
  ]);
  const { key } = await loadIdentity({ data, mirror: data });
  assert.deepEqual([made[0].key, made[1].key, readdirSync(data)], [key, key, ["identity.pem"]]);
});
