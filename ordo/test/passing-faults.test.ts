/** A read, an open or a listing that fails once deletes nothing, and distrusts nothing. */

import assert from "node:assert/strict";
import fs from "node:fs";
import { syncBuiltinESMExports } from "node:module";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { ZERO_HASH } from "../src/core/codec/block.js";
import { text } from "../src/core/codec/scale.js";
import { PREVOTE } from "../src/core/codec/votes.js";
import {
  copyIdentity,
  identityFile,
  loadIdentity,
  newIdentityKey,
} from "../src/network/identity.js";
import { Journal } from "../src/pool/journal.js";
import { KeeperList } from "../src/pool/keepers.js";
import { SigningFolder } from "../src/signing/folder.js";
import { member } from "./testnet.js";
import { diskOf } from "./toy-pool.js";

function newFolder(context: TestContext): string {
  const folder = fs.mkdtempSync(join(tmpdir(), "ordo-faults-"));
  context.after(() => fs.rmSync(folder, { recursive: true }));
  return folder;
}

const quieten = (context: TestContext) => context.mock.method(console, "log", () => {}).mock;

const CALLS = ["openSync", "readSync", "readFileSync", "readdirSync", "statSync", "existsSync"];

/** Runs `act` while the disk fails the calls that `fails` picks by their number. Gives their count. */
async function onBadDisk(
  fails: (call: number, name: string) => boolean,
  act: () => Promise<unknown>,
) {
  let count = 0;
  const places = [
    ...CALLS.map((it) => [fs, it]),
    [fs.promises, "readFile"],
    [fs.promises, "readdir"],
  ];
  const restorers = (places as [Record<string, Function>, string][]).map(([module, name]) => {
    const real = module[name]!;
    module[name] = (...args: unknown[]) => {
      if (!fails(count++, name)) return real(...args);
      if (name === "existsSync") return false;
      const error = Object.assign(new Error("i/o error"), { code: "EIO" });
      if (name.endsWith("Sync")) throw error;
      return Promise.reject(error);
    };
    return () => (module[name] = real);
  });
  syncBuiltinESMExports();
  await act().catch(() => {});
  for (const restore of restorers) restore();
  syncBuiltinESMExports();
  return count;
}

/** Fails each call of a start in turn: alone, with the reads that follow, and with all. A sound start comes after. */
async function failInTurn(
  context: TestContext,
  prepare: (folder: string) => Promise<unknown>,
  start: (folder: string) => Promise<unknown>,
): Promise<Set<unknown>> {
  quieten(context);
  const [root, outcomes] = [newFolder(context), new Set()];
  const [folder, backup] = [join(root, "node"), join(root, "backup")];
  fs.mkdirSync(folder);
  await prepare(folder);
  fs.cpSync(folder, backup, { recursive: true });
  for (const lasting of [/^$/, /^read/, /./]) {
    for (let first = 0, isReached = true; isReached; first++) {
      fs.rmSync(folder, { recursive: true });
      fs.cpSync(backup, folder, { recursive: true });
      const fails = (call: number, name: string) =>
        call === first || (call > first && lasting.test(name));
      isReached = (await onBadDisk(fails, () => start(folder))) > first;
      outcomes.add(await start(folder));
    }
  }
  return outcomes;
}

async function writeJournal(folder: string): Promise<void> {
  const journal = await Journal.open(folder);
  for (const key of "abc") journal.write(text, key, key);
  await journal.close();
}

async function keptIn(folder: string): Promise<string> {
  const journal = await Journal.open(folder);
  await journal.close();
  return journal.keys("").join("");
}

test("accepted transactions outlast any failed read at a start", async (context) => {
  assert.deepEqual(await failInTurn(context, writeJournal, keptIn), new Set(["abc"]));
});

test("a journal whose reads all fail is refused, and left as it is", async (context) => {
  const folder = newFolder(context);
  await writeJournal(folder);
  const { mock } = context.mock.method(fs, "readSync", () => {
    throw Object.assign(new Error(), { code: "EIO" });
  });
  syncBuiltinESMExports();
  const outcome = await keptIn(folder).catch(String);
  mock.restore();
  syncBuiltinESMExports();
  assert.match(outcome, /cannot read all of .*try again/);
  assert.equal(await keptIn(folder), "abc");
});

const asideIn = (folder: string) =>
  fs
    .readdirSync(folder)
    .filter((name) => name.includes(".aside-"))
    .map((name) => fs.readFileSync(join(folder, name), "latin1"));

test("a journal that may have lost something is set aside", async (context) => {
  quieten(context);
  const folder = newFolder(context);
  await writeJournal(folder);
  const files = ["journal", "journal.copy"].map((name) => join(folder, name));
  for (const file of files) fs.truncateSync(file, fs.statSync(file).size - 5);
  const damaged = files.map((file) => fs.readFileSync(file, "latin1"));
  assert.equal(await keptIn(folder), "ab");
  assert.deepEqual(asideIn(folder), damaged);
});

const { key } = member(0);
const vote = (round: number) => {
  return { setId: 0, round, kind: PREVOTE, targetHash: ZERO_HASH, targetNumber: 1 };
};

/** Its own lock is left out, since a start that fails ends the process, and so lets go of that. */
async function openLogs(root: string): Promise<SigningFolder> {
  const [folder, mirror] = [join(root, "logs"), join(root, "mirror")];
  for (const path of [folder, mirror]) fs.mkdirSync(path, { recursive: true });
  const options = { folder, mirror, genesis: ZERO_HASH, keys: [key], autoResume: true };
  const logs: SigningFolder = Reflect.construct(SigningFolder, [options, { close() {} }]);
  await logs["load"]();
  return logs;
}

for (const end of ["a stop", "a kill"]) {
  test(`a log's trust and votes outlast any failed read at the start after ${end}`, async (context) => {
    async function prepare(folder: string): Promise<void> {
      const logs = await openLogs(folder);
      await logs.setTrust(true);
      logs.log(key).record(vote(7));
      await logs.save();
      if (end === "a stop") await logs.close();
    }
    async function isSound(folder: string): Promise<boolean> {
      const log = (await openLogs(folder)).log(key);
      return log.trusted && log.holds(vote(7));
    }
    assert.deepEqual(await failInTurn(context, prepare, isSound), new Set([true]));
  });
}

test("a damaged mirror is set aside", async (context) => {
  const folder = newFolder(context);
  fs.writeFileSync((await openLogs(folder))["mirrors"].file(key), "junk");
  await openLogs(folder);
  assert.deepEqual(asideIn(join(folder, "mirror")), ["junk"]);
});

function openList(mirror: string, data: string): Promise<KeeperList> {
  const settings = { name: "node", mirror, data: join(mirror, data), keepers: [] };
  return KeeperList.open(settings, ZERO_HASH, diskOf(new Map()), {
    key,
    secret: Buffer.from("secret"),
  });
}

for (const data of ["data", "new-path"]) {
  test(`no failed read lets a node that has lost its folder forget its keeper, at ${data}`, async (context) => {
    async function prepare(mirror: string): Promise<void> {
      const list = await openList(mirror, "data");
      const keeper = { identity: ZERO_HASH, address: "a:1", mayBePrivate: true, name: list.name };
      list.rely(ZERO_HASH, [keeper]);
      await list.note();
    }
    let hasGoneOn = false;
    async function awaited(mirror: string): Promise<number> {
      const list = await openList(mirror, data);
      hasGoneOn ||= !list.isRecalling;
      return list.awaited.length;
    }
    assert.deepEqual(
      [await failInTurn(context, prepare, awaited), hasGoneOn],
      [new Set([1]), false],
    );
  });
}

const foldersIn = (root: string) => ({ data: join(root, "data"), mirror: join(root, "mirror") });

async function startedIdentity(root: string): Promise<string> {
  const folders = foldersIn(root);
  fs.mkdirSync(folders.data, { recursive: true });
  const identity = await loadIdentity(folders);
  await copyIdentity(folders, identity);
  return identity.key;
}

test("no failed read gives a new data folder another identity", async (context) => {
  let pinned;
  async function prepare(root: string): Promise<void> {
    pinned = await startedIdentity(root);
    fs.rmSync(foldersIn(root).data, { recursive: true });
  }
  assert.deepEqual(await failInTurn(context, prepare, startedIdentity), new Set([pinned]));
});

for (const isOld of [false, true]) {
  test(`a flipped bit in ${isOld ? "an earlier release's" : "an"} identity is refused, and spares the copy`, async (context) => {
    const root = newFolder(context);
    const { data } = foldersIn(root);
    fs.mkdirSync(data);
    if (isOld) fs.writeFileSync(identityFile(data), newIdentityKey());
    const pinned = await startedIdentity(root);
    const bytes = fs.readFileSync(identityFile(data));
    const at = 55 + bytes.toString("latin1", 55).search(/[a-z]/i);
    bytes.writeUInt8(bytes.readUInt8(at) ^ 32, at);
    fs.writeFileSync(identityFile(data), bytes);
    await assert.rejects(startedIdentity(root), /identity.pem .* is damaged/);
    fs.rmSync(data, { recursive: true });
    assert.equal(await startedIdentity(root), pinned);
  });
}

test("another identity in the data folder is told, and the copy of the last is set aside", async (context) => {
  const [root, log] = [newFolder(context), quieten(context)];
  const file = identityFile(foldersIn(root).data);
  await startedIdentity(root);
  const earlier = fs.readFileSync(file, "latin1");
  fs.writeFileSync(file, newIdentityKey());
  for (const _ of "ab") await startedIdentity(root);
  assert.deepEqual([asideIn(join(root, "mirror/keepers")), log.callCount()], [[earlier], 1]);
});
