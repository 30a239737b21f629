/** Which lists of keepers a start waits by (R5.5). */

import assert from "node:assert/strict";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { ZERO_HASH } from "../src/codec/block.js";
import { KeeperList } from "../src/pool/keepers.js";
import { diskOf } from "./toy-pool.js";

test("a lost folder's list makes new nodes wait only until all that relied on it has closed", async (context) => {
  const mirror = mkdtempSync(join(tmpdir(), "ordo-lists-"));
  context.after(() => rmSync(mirror, { recursive: true }));
  function open(name: string) {
    const settings = { name, mirror, data: join(mirror, name), keepers: [] };
    return KeeperList.open(settings, ZERO_HASH, diskOf(new Map()), Buffer.from(name));
  }
  const waits = async (name: string) => (await open(name)).isRecalling;
  const lost = await open("lost");
  const keeper = { identity: ZERO_HASH, address: "keeper:1", mayBePrivate: true, name: lost.name };
  lost.rely(ZERO_HASH, [keeper]);
  await lost.note();

  const next = await open("next");
  next.rely(ZERO_HASH, next.atStart);
  await next.note();
  assert.equal(await waits("later"), true);
  next.rely(ZERO_HASH, []);
  await next.note();
  assert.deepEqual([await waits("later"), await waits("lost")], [false, true]);
  await lost.note();
  assert.equal(await waits("later"), true);
});
