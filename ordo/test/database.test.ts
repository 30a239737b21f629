/** Opening a database gives all that it had, or changes nothing and says why. */

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import fs from "node:fs";
import { syncBuiltinESMExports } from "node:module";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { Database } from "../src/chain/database.js";

const SMALLEST_BUFFER_BYTES = 65_536;
const VALUE = Buffer.alloc(1000, 7);

/** A closed database, with ten records in a table and ten in its log. */
async function stored(context: TestContext) {
  const folder = fs.mkdtempSync(join(tmpdir(), "ordo-database-"));
  context.after(() => fs.rmSync(folder, { recursive: true }));
  const open = () => Database.open(folder, true, "Advice", SMALLEST_BUFFER_BYTES);
  let written = 0;
  async function write(count: number, afterEach = () => {}, value = VALUE): Promise<void> {
    const database = await open();
    for (const end = written + count; written < end; written++) {
      database.put(`record/${1e6 + written}`, value);
      await database.flush().then(afterEach);
    }
    await database.close();
  }
  const named = (pattern: RegExp) =>
    fs.readdirSync(folder).flatMap((name) => (pattern.test(name) ? join(folder, name) : []));
  async function assertRefused(reason: RegExp): Promise<void> {
    const files = () => named(/./).map((path) => [path, fs.lstatSync(path).mtimeMs]);
    const before = files();
    await assert.rejects(
      open().then((it) => it.close()),
      reason,
    );
    assert.deepEqual(files(), before);
  }
  async function assertWhole(): Promise<void> {
    const database = await open();
    assert.equal((await database.keys("record/").finally(() => database.close())).length, written);
  }
  for (const count of [10, 10]) await write(count);
  return { folder, write, named, assertRefused, assertWhole };
}

test("a log that cannot be read is kept for the next start", async (context) => {
  const { named, assertRefused, assertWhole } = await stored(context);
  const [log] = named(/\.log$/);
  fs.renameSync(log, `${log}.aside`);
  fs.mkdirSync(log);
  await assertRefused(/cannot use the database .* IO error/);
  fs.rmdirSync(log);
  fs.renameSync(`${log}.aside`, log);
  await assertWhole();
});

test("a folder that lacks a file is not taken for new, or for whole", async (context) => {
  const { named, assertRefused, assertWhole } = await stored(context);
  for (const file of named(/^CURRENT|^MANIFEST|\.log$|\.ldb$/)) {
    fs.renameSync(file, `${file}.aside`);
    await assertRefused(/is corrupt.* is missing/);
    fs.renameSync(`${file}.aside`, file);
  }
  await assertWhole();
});

test("a manifest that is cut between two records costs no table", async (context) => {
  const { write, named, assertRefused, assertWhole } = await stored(context);
  let early: Buffer | undefined;
  await write(200, () => (early ??= fs.readFileSync(named(/^MANIFEST/)[0])));
  const [manifest] = named(/^MANIFEST/);
  const whole = fs.readFileSync(manifest);
  fs.writeFileSync(manifest, early!);
  await assertRefused(/the end of MANIFEST/);
  fs.writeFileSync(manifest, whole);
  await assertWhole();
});

test("each zeroed sector of a table is named as damage", async (context) => {
  const { named, assertRefused } = await stored(context);
  const [table] = named(/\.ldb$/);
  const whole = fs.readFileSync(table);
  for (let end = whole.length; end > 0; end -= 512) {
    fs.writeFileSync(table, Buffer.from(whole).fill(0, Math.max(end - 512, 0), end));
    await assertRefused(/is corrupt.*\.ldb.*Advice/);
  }
});

/** Damages the table once the start has checked it. */
async function damagedWhileOpen(context: TestContext, damage: (table: string) => void) {
  const { folder, named } = await stored(context);
  const [table] = named(/\.ldb$/);
  const database = await Database.open(folder, true, "Advice");
  assert.deepEqual(database.get(`record/${1e6}`), VALUE);
  damage(table);
  return { database, table };
}

function zeroSector(table: string, sector: number): void {
  const zeroed = fs.readFileSync(table).fill(0, 512 * sector, 512 * (sector + 1));
  fs.writeFileSync(table, zeroed, { flag: "r+" });
}

function assertReadsFail(database: Database): void {
  assert.throws(() => {
    for (let index = 0; index < 10; index++) {
      assert.ok(database.get(`record/${1e6 + index}`)?.equals(VALUE), "a read is wrong");
    }
  }, /is corrupt.*Advice/);
}

test("a sector that is zeroed later fails the reads of it, and gives no wrong one", async (context) => {
  for (let sector = 4; sector < 20; sector++) {
    const { database } = await damagedWhileOpen(context, (table) => zeroSector(table, sector));
    assertReadsFail(database);
    await assert.rejects(database.keys("record/"), /is corrupt.*Advice/);
    await assert.rejects(database.keys("record/", "record/", 10), /is corrupt.*Advice/);
    await database.close();
  }
});

test("so does a table whose end can no longer be read", async (context) => {
  const { database } = await damagedWhileOpen(context, (table) => fs.truncateSync(table, 4096));
  assertReadsFail(database);
  await database.close();
});

test("no database opens on the publisher's LevelDB, which checks nothing", async (context) => {
  const { folder } = await stored(context);
  const module = new URL("../src/chain/database.js", import.meta.url);
  const opening = `import("${module}").then((it) => it.Database.open(process.argv[1], true, ""))`;
  const env = { ...process.env, PREBUILDS_ONLY: "1" };
  const { stderr } = spawnSync(process.execPath, ["-e", opening, folder], { env });
  assert.match(`${stderr}`, /cannot use the database .* bin\/build-leveldb/);
});

test("a compaction keeps a damaged table, and the next write fails", async (context) => {
  const { database, table } = await damagedWhileOpen(context, (table) => zeroSector(table, 4));
  database.put(`record/${1e6}`, VALUE);
  await database.compact();
  database.put("record/new", VALUE);
  await assert.rejects(database.close(), /is corrupt.*Advice/);
  assert.ok(fs.existsSync(table));
});

test("an old table's damage is named soon after the start, though nothing reads it", async (context) => {
  const { folder, write, named } = await stored(context);
  await write(40, undefined, Buffer.alloc(2 ** 22, 7));
  zeroSector(
    named(/\.ldb$/).find((path) => fs.statSync(path).size > 2 ** 22)!,
    2048,
  );
  const database = await Database.open(folder, true, "Advice");
  await database.checked;
  assert.throws(() => database.put("record/new", VALUE), /is corrupt.*\.ldb.*Advice/);
  await database.close();
});

test("a table that is compacted away before its check is not taken for damaged", async (context) => {
  const { folder, write } = await stored(context);
  await write(60, undefined, Buffer.alloc(2 ** 22, 7));
  const { readFile } = fs.promises;
  let compacted!: Promise<void>;
  context.mock.method(fs.promises, "readFile", async (path: string) => {
    await new Promise(setImmediate).then(() => compacted);
    return readFile(path);
  });
  syncBuiltinESMExports();
  context.after(() => stopMocking(context));
  const database = await Database.open(folder, true, "Advice");
  for (let index = 0; index < 80; index++) database.delete(`record/${1e6 + index}`);
  await (compacted = database.compact());
  await database.checked;
  assert.doesNotThrow(() => database.put("record/new", VALUE));
  await database.close();
});

test("a start that ends before it replaces CURRENT loses nothing", async (context) => {
  const { write, named, assertWhole } = await stored(context);
  const { renameSync } = fs;
  mocking(context, "renameSync", (from: string, to: string) => {
    if (to.endsWith("CURRENT")) throw new Error("cut");
    renameSync(from, to);
  });
  mocking(context, "rmSync", () => {});
  await assert.rejects(write(0), /cut/).finally(() => stopMocking(context));
  assert.equal(named(/^opening/).length, 1);
  await write(10);
  await assertWhole();
  assert.deepEqual(named(/^opening/), []);
});

test("a write is done only once the name of its log is durable", async (context) => {
  const { folder, write, named } = await stored(context);
  const { fsync } = fs;
  let durable: string[] = [];
  mocking(context, "fsync", (file: number, done: fs.NoParamCallback) => {
    if (fs.fstatSync(file).ino === fs.statSync(folder).ino) durable = named(/\.log$/);
    fsync(file, done);
  });
  const logs = new Set<string>();
  await write(200, () => {
    const log = named(/\.log$/).at(-1)!;
    logs.add(log);
    assert.ok(durable.includes(log), `${log} is not durable`);
  }).finally(() => stopMocking(context));
  assert.ok(logs.size > 1);
});

function mocking(context: TestContext, name: "renameSync" | "rmSync" | "fsync", stand: Function) {
  context.mock.method(fs, name, stand);
  syncBuiltinESMExports();
}

function stopMocking(context: TestContext): void {
  context.mock.restoreAll();
  syncBuiltinESMExports();
}

/** Loaded before a process starts. Every `readdir` of a folder in which LevelDB recovers fails. */
const FAILING_LISTING = `
  #include <dirent.h>
  #include <dlfcn.h>
  #include <errno.h>
  #include <fnmatch.h>
  #include <stdio.h>
  #include <unistd.h>
  extern "C" dirent *readdir(DIR *folder) {
    char link[32], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", dirfd(folder));
    if (readlink(link, path, sizeof path - 1) > 0 && !fnmatch("*/opening-??????", path, 0)) {
      errno = EIO;
      return nullptr;
    }
    return ((dirent *(*)(DIR *)) dlsym(RTLD_NEXT, "readdir"))(folder);
  }`;

test("a listing that fails within LevelDB is not taken for missing files", async (context) => {
  const { folder, assertWhole } = await stored(context);
  const LD_PRELOAD = `${folder}.so`;
  context.after(() => fs.rmSync(LD_PRELOAD));
  const flags = ["-x", "c++", "-shared", "-fPIC", "-o", LD_PRELOAD, "-"];
  assert.equal(spawnSync("g++", flags, { input: FAILING_LISTING }).status, 0);
  const script = `
    const { Database } = await import("${new URL("../src/chain/database.js", import.meta.url)}");
    await Database.open(process.argv[1], true, "Advice").catch((it) => console.log(it.message));`;
  const args = ["--input-type=module", "-e", script, folder];
  const { stdout } = spawnSync(process.execPath, args, { env: { LD_PRELOAD }, encoding: "utf8" });
  assert.match(stdout, /cannot use the database .* IO error/);
  await assertWhole();
});
