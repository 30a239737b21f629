/** Which lists of keepers a start waits by (R5.5). */

import assert from "node:assert/strict";
import { existsSync, mkdtempSync, renameSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { ZERO_HASH } from "../src/core/codec/block.js";
import { hashOf } from "../src/core/crypto.js";
import { KeeperList } from "../src/pool/keepers.js";
import { diskOf } from "./toy-pool.js";

const identityNamed = (name: string) => ({
  key: hashOf(Buffer.from(name)),
  secret: Buffer.from(name),
});

/** A mirror with a lost folder's list, which names a keeper. Gives a way to start a node on it. */
async function afterLoss(context: TestContext) {
  const mirror = mkdtempSync(join(tmpdir(), "ordo-lists-"));
  context.after(() => rmSync(mirror, { recursive: true }));
  function open(name: string) {
    const settings = { name, mirror, data: join(mirror, name), keepers: [] };
    return KeeperList.open(settings, ZERO_HASH, diskOf(new Map()), identityNamed(name));
  }
  const lost = await open("lost");
  const keeper = { identity: ZERO_HASH, address: "keeper:1", mayBePrivate: true, name: lost.name };
  lost.rely(ZERO_HASH, [keeper]);
  await lost.note();
  return open;
}

test("a node that recalled nothing by a lost folder's list hides it from no other", async (context) => {
  const open = await afterLoss(context);
  await (await open("keeper")).note();
  assert.ok((await open("owner")).isRecalling);
});

test(
  "a lost folder's list makes new nodes wait only until all that relied on it has closed",
  { todo: "known bug stale-list-hangs-new-node: a later node waits" },
  async (context) => {
    const open = await afterLoss(context);
    const next = await open("next");
    next.rely(ZERO_HASH, next.atStart);
    await next.note();
    next.rely(ZERO_HASH, []);
    await next.note();
    assert.ok(!(await open("later")).isRecalling, "a later node waits");
  },
);

/** Machines that share a mirror, and have their data at one path unless they say otherwise. */
function sharing(context: TestContext) {
  const mirror = mkdtempSync(join(tmpdir(), "ordo-lists-"));
  context.after(() => rmSync(mirror, { recursive: true }));
  function open(name: string, disk = diskOf(new Map()), data = "data") {
    const settings = { name, mirror, data: join(mirror, data), keepers: [] };
    return KeeperList.open(settings, ZERO_HASH, disk, identityNamed(name));
  }
  /** It accepts a payment, which a keeper at an address like its name keeps. */
  async function accepting(address: string, data?: string) {
    const disk = diskOf(new Map());
    const list = await open(address, disk, data);
    list.rely(ZERO_HASH, [{ identity: ZERO_HASH, address, mayBePrivate: true, name: list.name }]);
    await list.note();
    return { disk, path: list.path };
  }
  return { open, accepting };
}

const awaitedBy = ({ awaited }: KeeperList) => awaited.map(({ address }) => address).sort();
/** As an earlier release named it. */
const withoutIdentity = (path: string) => path.replace(/-0x\w+$/, "");

test("two machines with one mirror and one path write over nothing of each other's", async (context) => {
  const { open, accepting } = sharing(context);
  const [a, b] = [await accepting("a"), await accepting("b")];
  assert.deepEqual(
    [awaitedBy(await open("a", a.disk)), awaitedBy(await open("b", b.disk))],
    [[], []],
  );
  for (const name of ["a", "a with a new identity"]) {
    const emptied = await open(name);
    assert.deepEqual(awaitedBy(emptied), ["a", "b"]);
  }
  await (await open("a")).note();
  assert.ok(existsSync(b.path));
});

test("an earlier release's list is waited by if the data is lost, and else only replaced", async (context) => {
  const { open, accepting } = sharing(context);
  const { disk, path } = await accepting("a");
  renameSync(path, withoutIdentity(path));
  assert.deepEqual(awaitedBy(await open("a")), ["a"]);
  await accepting("another machine", "elsewhere");
  const upgraded = await open("a", disk);
  assert.deepEqual(
    [upgraded.isRecalling, upgraded.atStart.map((it) => it.address)],
    [false, ["a"]],
  );
  await upgraded.note();
  assert.deepEqual([path, withoutIdentity(path)].map(existsSync), [true, false]);
});

test("any damaged list of its place holds up a node whose data is lost", async (context) => {
  context.mock.method(console, "log", () => {});
  const { open } = sharing(context);
  const list = await open("a");
  await list.note();
  writeFileSync(withoutIdentity(list.path), "junk");
  assert.equal((await open("a")).unreadable, withoutIdentity(list.path));
});
