/** Which lists of keepers a start waits by (R5.5). */

import assert from "node:assert/strict";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { ZERO_HASH } from "../src/core/codec/block.js";
import { KeeperList } from "../src/pool/keepers.js";
import { diskOf } from "./toy-pool.js";

/** A mirror with a lost folder's list, which names a keeper. Gives a way to start a node on it. */
async function afterLoss(context: TestContext) {
  const mirror = mkdtempSync(join(tmpdir(), "ordo-lists-"));
  context.after(() => rmSync(mirror, { recursive: true }));
  function open(name: string) {
    const settings = { name, mirror, data: join(mirror, name), keepers: [] };
    return KeeperList.open(settings, ZERO_HASH, diskOf(new Map()), Buffer.from(name));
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
