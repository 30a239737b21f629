/** Damage costs an accepted transaction only if it touches both of its records (R5). */

import assert from "node:assert/strict";
import fs from "node:fs";
import { syncBuiltinESMExports } from "node:module";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { text } from "../src/core/codec/scale.js";
import { DiskFault } from "../src/disk.js";
import { Journal, STAMPS } from "../src/pool/journal.js";
import { Testnet } from "./testnet.js";

const FIRST_PAGE_BYTES = 4096;

/** A closed journal in which "a" has been replaced by "b", and "c" and "d" came later. */
async function written(context: TestContext) {
  const folder = fs.mkdtempSync(join(tmpdir(), "ordo-journal-"));
  context.after(() => fs.rmSync(folder, { recursive: true }));
  const log = context.mock.method(console, "log", () => {}).mock;
  const journal = await Journal.open(folder);
  for (const key of "abcd") {
    if (key === "b") journal.delete("a");
    journal.write(text, key, key);
    await journal.flush();
  }
  await journal.close();
  const [file, copyFile] = ["journal", "journal.copy"].map((name) => join(folder, name));
  return {
    folder,
    log,
    bytes: fs.readFileSync(file),
    copy: fs.readFileSync(copyFile),
    /** What is kept once the files are like that and "e" has been added, and whether it was told. */
    async after(damaged?: Buffer, copy?: Buffer): Promise<[kept: string, isTold: boolean]> {
      for (const path of [file, copyFile]) fs.rmSync(path);
      if (damaged) fs.writeFileSync(file, damaged);
      if (copy) fs.writeFileSync(copyFile, copy);
      log.resetCalls();
      const first = await Journal.open(folder);
      first.write(text, "e", "e");
      await first.close();
      const second = await Journal.open(folder);
      const kept = second.keys("").map((key) => second.read(text, key));
      await second.close();
      // Many of the cases leave the copy out, and that warning must not pass for one of damage.
      const told = log.calls.filter((call) => !/is missing/.test(call.arguments[0]));
      return [kept.join(""), told.length > 0];
    },
  };
}

/** Every line's end, and some of its digits. */
function* flips(bytes: Buffer, start = FIRST_PAGE_BYTES): Generator<[flipped: Buffer, at: number]> {
  for (const at of bytes.keys()) {
    if (at !== 20 && (at < start || (bytes[at] !== 10 && at % 7 !== 0))) continue;
    const flipped = Buffer.from(bytes);
    flipped[at] ^= 1 << (at % 8);
    yield [flipped, at];
  }
}

const zeroed = (bytes: Buffer, from: number, to?: number) => Buffer.from(bytes).fill(0, from, to);

test("a flipped bit in either file costs nothing, and is told unless it only ends a line", async (context) => {
  const { bytes, copy, after } = await written(context);
  for (const [flipped, at] of flips(bytes)) {
    const [kept, isTold] = await after(flipped, copy);
    assert.deepEqual([kept, isTold || bytes[at] === 10], ["bcde", true], `byte ${at}`);
  }
  const [[flipped]] = flips(copy, 3 * FIRST_PAGE_BYTES);
  assert.deepEqual(await after(bytes, flipped), ["bcde", true]);
});

test("nor does a lost sector, a cut, a lost file, or damage to different records of both", async (context) => {
  const { bytes, copy, after } = await written(context);
  assert.deepEqual(await after(bytes, copy), ["bcde", false]);
  for (const damaged of [zeroed(bytes, FIRST_PAGE_BYTES), bytes.subarray(0, -30), Buffer.of()]) {
    assert.deepEqual(await after(damaged, copy), ["bcde", true]);
  }
  assert.deepEqual(await after(bytes, zeroed(copy, 0)), ["bcde", true]);
  assert.equal((await after(undefined, copy))[0], "bcde");
  const allButLast = zeroed(bytes, 0, bytes.lastIndexOf("\n", -2));
  assert.deepEqual(await after(allButLast, copy.subarray(0, -5)), ["bcde", true]);
});

test("a page that the disk cannot read costs nothing", async (context) => {
  const { folder } = await written(context);
  const { readSync } = fs;
  let badFile: number | undefined;
  const bad = context.mock.method(
    fs,
    "readSync",
    (...args: [number, Buffer, 0, number, number]) => {
      const [file, , , , position] = args;
      if (file !== (badFile ??= file) || position !== FIRST_PAGE_BYTES) return readSync(...args);
      throw Object.assign(new Error(), { code: "EIO" });
    },
  );
  syncBuiltinESMExports();
  const journal = await Journal.open(folder).finally(() => {
    bad.mock.restore();
    syncBuiltinESMExports();
  });
  context.after(() => journal.close());
  assert.deepEqual(journal.keys(""), [..."bcd"]);
});

test("damage that is found while running is made good from the other file", async (context) => {
  const { folder, log, bytes, after } = await written(context);
  const journal = await Journal.open(folder);
  fs.writeFileSync(join(folder, "journal"), zeroed(bytes, FIRST_PAGE_BYTES));
  assert.deepEqual([journal.read(text, "c"), log.callCount()], ["c", 1]);
  await journal.close();
  assert.deepEqual(await after(fs.readFileSync(join(folder, "journal"))), ["bcde", false]);
});

test("a crash that leaves the files different loses and revives nothing", async (context) => {
  const { folder, bytes, copy, after } = await written(context);
  await after(bytes);
  const rewritten = fs.readFileSync(join(folder, "journal"));
  assert.deepEqual(await after(rewritten, copy), ["bcde", false]);
  fs.rmSync(join(folder, "journal"));
  const journal = await Journal.open(folder);
  context.after(() => journal.close());
  assert.deepEqual(journal.keys(""), [..."bcde"]);
});

test("a file that is whole, but lacks the other's last writes, loses nothing", async (context) => {
  const { folder, bytes, copy, after } = await written(context);
  await after(bytes, copy);
  const [newer, newerCopy] = ["journal", "journal.copy"].map((it) =>
    fs.readFileSync(join(folder, it)),
  );
  for (const files of [
    [bytes, newerCopy],
    [newer, copy],
  ]) {
    fs.writeFileSync(join(folder, "journal"), files[0]);
    fs.writeFileSync(join(folder, "journal.copy"), files[1]);
    const journal = await Journal.open(folder);
    assert.deepEqual(journal.keys(""), [..."bcde"]);
    await journal.close();
  }
});

test("a whole file from before a rewrite gives way to a newer copy", async (context) => {
  const { folder, log, bytes, after } = await written(context);
  // With no copy, a start writes both files anew.
  await after(bytes);
  fs.writeFileSync(join(folder, "journal"), bytes);
  const journal = await Journal.open(folder);
  const kept = journal.keys("");
  await journal.close();
  assert.deepEqual(kept, [..."bcde"]);
  assert.match(log.calls.at(-1)!.arguments[0], /journal is older than its copy/);
});

/** Both files as they are once "b" has been replaced by "f", and "g" has come. */
async function later(folder: string, rewrites: number): Promise<Buffer[]> {
  const journal = await Journal.open(folder);
  journal.write(text, "f", "f");
  journal.delete("b");
  await journal.close();
  for (let count = 0; count < rewrites; count++) {
    // Damage that the copy makes up for has both written anew.
    fs.truncateSync(join(folder, "journal"), FIRST_PAGE_BYTES);
    await (await Journal.open(folder)).close();
  }
  const last = await Journal.open(folder);
  last.write(text, "g", "g");
  await last.close();
  return ["journal", "journal.copy"].map((name) => fs.readFileSync(join(folder, name)));
}

for (const rewrites of [0, 1, 3]) {
  test(`either file may be ${rewrites} rewrites old, and either damaged, though the clock goes back`, async (context) => {
    const { folder, log, bytes, copy, after } = await written(context);
    context.mock.method(Date, "now", () => 1000);
    const newer = await later(folder, rewrites);
    for (const [side, old] of [bytes, copy].entries()) {
      const kept = async (older: Buffer, other: Buffer) => {
        const [keys] = await (side === 0 ? after(older, other) : after(other, older));
        return [...keys].sort().join("");
      };
      const other = newer[1 - side];
      for (const older of [old, zeroed(old, 0, 8), old.subarray(0, -5)]) {
        assert.equal(await kept(older, other), "cdefg");
        // A damaged file cannot show that "b" was let go before it was written anew.
        assert.match(await kept(older, zeroed(other, 0, 8)), rewrites ? /^b?cdefg$/ : /^cdefg$/);
        assert.match(await kept(older, other.subarray(0, -5)), /^b?cdef$/);
        assert.ok(log.calls.some((call) => /send their open/.test(call.arguments[0])));
      }
      const start = (side === 0 ? 3 : 1) * FIRST_PAGE_BYTES;
      assert.match(await kept(old, zeroed(other, start, start + 8)), /^b?cdefg$/);
    }
  });
}

test("a file from another journal, or from before a restore of both, takes nothing away", async (context) => {
  const { folder, bytes, copy, after } = await written(context);
  const [abandoned] = await later(folder, 1);
  context.mock.method(Date, "now", () => 2 ** 45);
  await after(bytes, copy);
  const restored = fs.readFileSync(join(folder, "journal.copy"));
  await after();
  const foreign = fs.readFileSync(join(folder, "journal"));
  assert.equal((await after(foreign, copy))[0], "bcde");
  fs.writeFileSync(join(folder, "journal"), abandoned);
  fs.writeFileSync(join(folder, "journal.copy"), restored);
  const journal = await Journal.open(folder);
  context.after(() => journal.close());
  assert.deepEqual(journal.keys(""), [..."bcdfge"]);
});

test("a newer file that is put back after a start on an old one alone is not ignored", async (context) => {
  const { folder, bytes, copy, after } = await written(context);
  const newer = await later(folder, 0);
  const read = (name: string) => fs.readFileSync(join(folder, name));
  for (const [side, old] of [bytes, copy].entries()) {
    const beside = (one: Buffer, other?: Buffer) =>
      side === 0 ? after(one, other) : after(other, one);
    const other = newer[1 - side];
    for (const remains of [undefined, Buffer.of(), other.subarray(0, FIRST_PAGE_BYTES)]) {
      await beside(old, remains);
      const [kept] = await beside(read(["journal", "journal.copy"][side]), other);
      assert.match([...kept].sort().join(""), /^b?cdefg$/);
    }
  }
});

test("a missing file is told", async (context) => {
  const { log, bytes, copy, after } = await written(context);
  for (const files of [[bytes], [undefined, copy]]) {
    await after(...files);
    assert.match(log.calls[0]?.arguments[0], /is missing/);
  }
});

test("an old file that is put back under a running node gives no wrong record", async (context) => {
  const { folder, bytes, after } = await written(context);
  await after(bytes);
  const journal = await Journal.open(folder);
  fs.writeFileSync(join(folder, "journal"), bytes);
  const kept = journal.keys("").map((key) => journal.read(text, key));
  await journal.close();
  assert.deepEqual(kept, [..."bcde"]);
});

test("with no copy, a flipped bit costs at most its own record, revives none, and is told", async (context) => {
  const { bytes, after } = await written(context);
  for (const [flipped, at] of flips(bytes)) {
    const [kept, isTold] = await after(flipped);
    assert.ok(kept === "bcde" || (isTold && ["cde", "bde", "bce"].includes(kept)), `byte ${at}`);
  }
});

test("a cut is told even at the end of a record, and what is before it stays", async (context) => {
  const { bytes, after } = await written(context);
  const last = bytes.lastIndexOf("\n", -2) + 1;
  assert.deepEqual(await after(bytes), ["bcde", false]);
  assert.deepEqual(await after(bytes.subarray(0, -1)), ["bcde", true]);
  assert.deepEqual(await after(bytes.subarray(0, last + 5)), ["bce", true]);
  assert.deepEqual(await after(bytes.subarray(0, last)), ["bce", true]);
  assert.deepEqual(await after(bytes.subarray(0, 0)), ["e", true]);
});

test("the file is written anew as it grows, and loses nothing that comes meanwhile", async (context) => {
  const { folder } = await written(context);
  const journal = await Journal.open(folder);
  const large = "x".repeat(2 ** 20);
  for (let count = 0; count < 12; count++) journal.write(text, "large", large);
  let isSaved = false;
  void journal.flush().then(() => (isSaved = true));
  let count = 0;
  for (; !isSaved; await new Promise(setImmediate)) journal.write(text, `n${count++}`, "");
  journal.delete("c");
  await journal.close();
  assert.ok(fs.statSync(join(folder, "journal")).size < 2 ** 24);
  const reopened = await Journal.open(folder);
  context.after(() => reopened.close());
  const read = ["b", "c", "large"].map((key) => reopened.read(text, key)?.length);
  assert.deepEqual([read, reopened.keys("n").length], [[1, undefined, 2 ** 20], count]);
});

test("clients that come during a sync share the next, so no queue of syncs builds up", async (context) => {
  const journal = await Journal.open((await written(context)).folder);
  context.after(() => journal.close());
  const saves = new Set<Promise<void>>();
  for (const key of "wxyz") {
    journal.write(text, key, key);
    saves.add(journal.flush());
    await Promise.resolve();
  }
  await Promise.all(saves);
  assert.equal(saves.size, 2);
});

test("a bit flipped in every file of the folder costs a node no transaction", async (context) => {
  const net = new Testnet(1);
  context.after(() => net.close());
  const node = net.add([]);
  const [alice, bob] = net.users;
  const file = join(node.folder, "accepted.txt");
  const transfers = Array.from({ length: 20 }, (_, nonce) => net.transfer(alice, bob, nonce));
  fs.writeFileSync(file, transfers.join("\n"));
  node.command("accepted", "import", "--file", file);
  const folder = join(node.folder, "data/accepted");
  for (const name of fs.readdirSync(folder, { recursive: true, encoding: "utf8" })) {
    if (fs.statSync(join(folder, name)).isDirectory()) continue;
    const bytes = fs.readFileSync(join(folder, name));
    bytes[bytes.length >> 1] ^= 1;
    fs.writeFileSync(join(folder, name), bytes);
  }
  const { stdout } = node.command("accepted", "export", "--file", file);
  assert.match(stdout, /accepted\/journal is damaged.*exported 20 /s);
});

test("a start that may have lost something erases the stamps, for later starts too", async (context) => {
  const { folder } = await written(context);
  const files = ["journal", "journal.copy"].map((name) => join(folder, name));
  async function stampsAfter(damaged: string[]) {
    const journal = await Journal.open(folder);
    journal.write(text, STAMPS, "vouched");
    journal.write(text, "last", "last");
    await journal.close();
    for (const file of damaged) fs.truncateSync(file, fs.statSync(file).size - 5);
    await (await Journal.open(folder)).close();
    const later = await Journal.open(folder);
    const stamps = later.read(text, STAMPS);
    await later.close();
    return stamps;
  }
  assert.equal(await stampsAfter([files[0]]), "vouched");
  assert.equal(await stampsAfter(files), undefined);
});

/** Cuts the power during the save of a record and a stamp. `tear` gives what is left of those. */
async function stampsAfterCut(context: TestContext, tear: (unsaved: Buffer) => Buffer) {
  const { folder } = await written(context);
  const files = ["journal", "journal.copy"].map((name) => join(folder, name));
  const journal = await Journal.open(folder);
  journal.write(text, STAMPS, "saved");
  await journal.flush();
  const sizes = files.map((file) => fs.statSync(file).size);
  journal.write(text, "last", "last");
  journal.write(text, STAMPS, "unsaved");
  let syncing: Buffer[] = [];
  const { mock } = context.mock.method(fs, "fsync", (_: number, done: fs.NoParamCallback) => {
    syncing = files.map((file) => fs.readFileSync(file));
    done(null);
  });
  syncBuiltinESMExports();
  await journal.close();
  mock.restore();
  syncBuiltinESMExports();
  for (const [index, bytes] of syncing.entries()) {
    const [saved, unsaved] = [bytes.subarray(0, sizes[index]), bytes.subarray(sizes[index])];
    fs.writeFileSync(files[index], Buffer.concat([saved, tear(unsaved)]));
  }
  await (await Journal.open(folder)).close();
  const later = await Journal.open(folder);
  const stamps = later.read(text, STAMPS);
  await later.close();
  return stamps;
}

test("a power cut that tears both files keeps the saved stamps, and none after a gap", async (context) => {
  assert.equal(await stampsAfterCut(context, (bytes) => bytes.subarray(0, 0)), "saved");
  assert.equal(await stampsAfterCut(context, (bytes) => bytes.subarray(0, -5)), "saved");
  assert.equal(await stampsAfterCut(context, (bytes) => bytes.fill(0, 0, 10)), "saved");
});

test("a backup's file that was written anew displaces nothing from one that went on", async (context) => {
  const { folder } = await written(context);
  const backup = join(folder, "backup");
  fs.mkdirSync(backup);
  for (const name of ["journal", "journal.copy"]) fs.cpSync(join(folder, name), join(backup, name));
  async function add(key: string, to: string): Promise<void> {
    await sleep(5);
    const journal = await Journal.open(to);
    journal.write(text, key, key);
    await journal.close();
  }
  await add("e", folder);
  fs.truncateSync(join(backup, "journal"), FIRST_PAGE_BYTES + 5);
  await add("b", backup);
  await add("f", folder);
  fs.cpSync(join(backup, "journal"), join(folder, "journal"));
  const mixed = await Journal.open(folder);
  const kept = mixed.keys("").sort();
  await mixed.close();
  assert.deepEqual(kept, [..."bcdef"]);
});

test("a record that both files lose under a running node stops it", async (context) => {
  const { folder } = await written(context);
  const journal = await Journal.open(folder);
  context.after(() => journal.close());
  for (const name of ["journal", "journal.copy"]) fs.truncateSync(join(folder, name));
  assert.throws(() => journal.read(text, "c"), DiskFault);
});
