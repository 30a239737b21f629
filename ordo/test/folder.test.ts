/** When a log on disk is trusted (S10), what moving it keeps (S11), and the rounds beside it. */

import assert from "node:assert/strict";
import {
  cpSync,
  mkdtempSync,
  readdirSync,
  readFileSync,
  renameSync,
  rmSync,
  symlinkSync,
  writeFileSync,
} from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { ZERO_CHALLENGE, ZERO_HASH } from "../src/core/codec/block.js";
import { toHex } from "../src/core/codec/scale.js";
import { PASSED_PREVOTE, PRECOMMIT, PREVOTE, PROPOSAL } from "../src/core/codec/votes.js";
import type { ChainStore } from "../src/chain/store.js";
import type { Consensus } from "../src/core/consensus/consensus.js";
import { ifIntact, withChecksum } from "../src/disk.js";
import { RoundsStore } from "../src/signing/rounds.js";
import { SigningFolder } from "../src/signing/folder.js";
import { baseOf, ClaimSecret, compareClaims } from "../src/core/signing/claim.js";
import type { SigningLog } from "../src/core/signing/log.js";
import type { Json } from "./process.js";
import { member } from "./testnet.js";
import { Mirrors, type FolderOptions } from "../src/signing/mirrors.js";

const { key } = member(0);
const ballot = (kind: number, round: number, targetNumber = 1) => {
  return { setId: 5, round, kind, targetHash: ZERO_HASH, targetNumber };
};

/** A machine whose log is trusted, and has a prevote of round 7. */
async function machine(context: TestContext) {
  const root = mkdtempSync(join(tmpdir(), "ordo-logs-"));
  context.after(() => rmSync(root, { recursive: true }));
  const [folder, mirror, backup, file] = ["logs", "mirror", "backup", "file"].map((it) =>
    join(root, it),
  );
  /** One process, from its start to its end. Gives the log as it left it. */
  async function run(
    act?: (logs: SigningFolder) => Promise<void>,
    odd: Partial<FolderOptions> = {},
  ) {
    const options = { folder, mirror, genesis: ZERO_HASH, keys: [key], autoResume: true };
    const logs = await SigningFolder.open({ ...options, ...odd });
    await Promise.resolve(act?.(logs)).finally(() => logs.close());
    return logs.log(key);
  }
  const change = (act: (log: SigningLog) => void) =>
    run(async (logs) => {
      act(logs.log(key));
      await logs.save();
    });
  function copy(from: string, to: string): void {
    rmSync(to, { recursive: true, force: true });
    cpSync(from, to, { recursive: true });
  }
  /** A process that prevotes in each of those rounds, and is killed. */
  const crash = (...rounds: number[]) =>
    run(async (logs) => {
      logs.close = () => logs["lock"].close();
      for (const round of rounds) {
        logs.log(key).record(ballot(PREVOTE, round));
        await logs.save();
      }
    });
  await run((logs) => logs.setTrust(true));
  await change((log) => log.record(ballot(PREVOTE, 7)));
  copy(folder, backup);
  return { run, change, crash, folder, mirror, file, restore: () => copy(backup, folder) };
}

test("a log stays trusted, unless its mirror is gone or auto_resume is off", async (context) => {
  const [first, second] = [await machine(context), await machine(context)];
  assert.equal((await first.run()).trusted, true);
  await first.run(undefined, { autoResume: false });
  rmSync(second.mirror, { recursive: true });
  assert.deepEqual([(await first.run()).trusted, (await second.run()).trusted], [false, false]);
});

test("a backup gets the precommit that ended a set from its mirror, until the next set's second round", async (context) => {
  const { run, change, restore } = await machine(context);
  const handover = ballot(PRECOMMIT, 7);
  await change((log) => log.record(handover));
  for (const round of [1, 2]) {
    await change((log) => log.record({ ...ballot(PREVOTE, round), setId: 6 }));
    restore();
    const log = await run();
    assert.equal(log.holds(handover), round === 1);
    assert.equal(log.allows(ballot(PREVOTE, 8)), false);
  }
});

const bundleIn = (mirror: string) =>
  readdirSync(mirror)
    .filter((name) => name.includes("running"))
    .map((name) => join(mirror, name));

test("after a kill, a backup takes its last vote from the mirror, whatever other keys it now has", async (context) => {
  for (const rounds of [[8], [8, 9], [8, 9, 10]]) {
    for (const keys of [[key], [key, member(1).key]]) {
      const { run, crash, restore } = await machine(context);
      const latest = await crash(...rounds);
      restore();
      assert.deepEqual((await run(undefined, { keys })).toJSON(), latest.toJSON());
    }
  }
});

test("after a kill, either of the log and its mirror has each key's own last votes", async (context) => {
  const keys = [0, 1, 2, 3].map((index) => member(index).key);
  for (const damaged of ["folder", "mirror"] as const) {
    const { run, ...places } = await machine(context);
    const signed: unknown[] = [];
    const note = async ({ own }: SigningFolder) =>
      void signed.push(own.map((log) => ({ ...log.toJSON(), trusted: false })));
    await run(
      async (logs) => {
        logs.close = () => logs["lock"].close();
        await logs.setTrust(true);
        for (const [index, log] of logs.own.entries()) {
          log.record(ballot(PREVOTE, 9, index >> 1));
          log.recordSlots([1 + index]);
        }
        await logs.save().then(() => note(logs));
      },
      { keys },
    );
    for (const file of bundleIn(places[damaged])) writeFileSync(file, "torn", { flag: "r+" });
    assert.equal((await run(note, { keys })).trusted, damaged === "folder");
    assert.deepEqual(signed[1], signed[0]);
  }
});

test("a torn last write of the mirror costs only an old log its trust", async (context) => {
  for (const isOld of [false, true]) {
    const { run, crash, restore, mirror } = await machine(context);
    await crash(8, 9, 10);
    writeFileSync(bundleIn(mirror)[0], "torn", { flag: "r+" });
    if (isOld) restore();
    assert.equal((await run()).trusted, !isOld);
  }
});

test("damage to the mirror's last vote untrusts a log that is just that vote old", async (context) => {
  const { run, crash, restore, mirror } = await machine(context);
  await crash(7, 8);
  for (const file of bundleIn(mirror)) {
    if (readFileSync(file).includes('"round":8')) writeFileSync(file, "torn", { flag: "r+" });
  }
  restore();
  assert.equal((await run()).trusted, false);
  await run((logs) => logs.setTrust(true));
  assert.deepEqual([(await run()).trusted, bundleIn(mirror)], [true, []]);
});

test("a mirror whose bundle is lost vouches for nothing, even at the next start", async (context) => {
  const { run, crash, restore, mirror } = await machine(context);
  await crash(8, 9);
  for (const file of bundleIn(mirror)) rmSync(file);
  for (const _ of [1, 2]) {
    restore();
    assert.equal((await run()).trusted, false);
  }
});

test("a mirror that is put back under a running node has that node's next vote", async (context) => {
  const { run, restore, mirror, file } = await machine(context);
  cpSync(mirror, file, { recursive: true });
  const latest = await run(async (logs) => {
    logs.close = () => logs["lock"].close();
    await logs.save();
    renameSync(mirror, `${file}-replaced`);
    renameSync(file, mirror);
    logs.log(key).record(ballot(PREVOTE, 8));
    await logs.save();
  });
  restore();
  assert.deepEqual((await run()).toJSON(), latest.toJSON());
});

test("so does one whose bundle another process has removed", async (context) => {
  const { run, restore, mirror } = await machine(context);
  const latest = await run(async (logs) => {
    logs.close = () => logs["lock"].close();
    await logs.save();
    for (const file of bundleIn(mirror)) rmSync(file);
    logs.log(key).record(ballot(PREVOTE, 8));
    await logs.save();
  });
  restore();
  assert.deepEqual((await run()).toJSON(), latest.toJSON());
});

/** As eb5758e0 wrote them after a prevote of round 7, and after one more signature. */
const FORMAT_1_MIRRORS = {
  prevote: ["fababd9bfb7cea31", "05000000000000000700000000000000010000000000000000"],
  precommit: ["e96b8a9e0c3cc018", "05000000000000000700000000000000020000000000000000"],
  proposal: ["02d87cc970c8bcea", "05000000000000000800000000000000000000000000000000"],
  seal: ["c788ed31ebd61f53", "05000000000000000700000000000000010900000000000000"],
};
const LAST_SIGNATURES: [string[], (log: SigningLog) => void][] = [
  [FORMAT_1_MIRRORS.precommit, (log) => log.record(ballot(PRECOMMIT, 7))],
  [FORMAT_1_MIRRORS.proposal, (log) => log.record(ballot(PROPOSAL, 8))],
  [FORMAT_1_MIRRORS.seal, (log) => log.recordSlots([9])],
];

function plantMirror(folder: string, [checksum, reach]: string[]): void {
  const [name] = readdirSync(folder);
  writeFileSync(join(folder, name), checksum + ZERO_HASH.slice(2) + reach, "hex");
}

test("a mirror of format 1 keeps its log trusted, and is then a whole copy of it", async (context) => {
  for (const [bytes, sign] of [[FORMAT_1_MIRRORS.prevote, () => {}] as const, ...LAST_SIGNATURES]) {
    const { run, change, restore, mirror } = await machine(context);
    const latest = { ...(await change(sign)).toJSON(), trusted: true };
    plantMirror(mirror, bytes);
    assert.deepEqual((await run()).toJSON(), latest);
    restore();
    assert.deepEqual((await run()).toJSON(), latest);
  }
});

test("a mirror of format 1 that is ahead of its log untrusts it, and bars what it lacks", async (context) => {
  for (const [bytes, sign] of LAST_SIGNATURES) {
    const { run, change, restore, mirror } = await machine(context);
    const latest = await change(sign);
    plantMirror(mirror, bytes);
    restore();
    const log = await run();
    assert.deepEqual([log.trusted, log.accountsFor(latest)], [false, true]);
  }
});

test("a mirror of format 1 vouches for nothing once damaged", async (context) => {
  const { run, mirror } = await machine(context);
  plantMirror(mirror, [FORMAT_1_MIRRORS.seal[0], FORMAT_1_MIRRORS.prevote[1]]);
  assert.equal((await run()).trusted, false);
});

const claim = (base: number, run: number) =>
  toHex(Buffer.concat([Buffer.of(base, 0, 0, 0), Buffer.alloc(12, run)]));

test("the mirror and an export keep the term, and each run's greatest claim above it", async (context) => {
  const [old, heir] = [await machine(context), await machine(context)];
  await old.change((log) => {
    log.recordClaims([claim(9, 1), claim(7, 1), claim(3, 2), claim(8, 3)]);
    log.raiseTerm(claim(5, 4));
  });
  old.restore();
  await old.run((logs) => logs.setTrust(true));
  await old.run((logs) => logs.exportTo(old.file));
  await heir.change((log) => log.recordClaims([claim(4, 5), claim(6, 6)]));
  const { term, claims, trusted } = await heir.run((logs) => logs.importFrom(old.file));
  const kept = [claim(6, 6), claim(8, 3), claim(9, 1)];
  assert.deepEqual([term, claims, trusted], [claim(5, 4), kept, true]);
});

test("a term that has fallen reaches the mirror with the next round, through a stop or a kill", async (context) => {
  for (const isKilled of [false, true]) {
    for (const rounds of [[], [9], [9, 10]]) {
      const { run, change } = await machine(context);
      await change((log) => log.raiseTerm(claim(130, 1)));
      const fallen = await run(async (logs) => {
        if (isKilled) logs.close = () => logs["lock"].close();
        const log = logs.log(key);
        log.record(ballot(PREVOTE, 8));
        await logs.save();
        log.term = claim(8, 255);
        log.recordClaims([claim(9, 2)]);
        await logs.save();
        for (const round of rounds) {
          log.record(ballot(PREVOTE, round));
          await logs.save();
        }
      });
      const log = await run();
      // Before that round the mirror may still have the old term, which costs the log its trust.
      if (rounds.length > 0 || log.trusted) assert.deepEqual(log.toJSON(), fallen.toJSON());
    }
  }
});

test("a folder whose term was given up gets no trust from a mirror that has gone on with a lesser one", async (context) => {
  const { run, change, folder } = await machine(context);
  await change((log) => log.raiseTerm(claim(130, 1)));
  cpSync(folder, `${folder}-old`, { recursive: true });
  await change((log) => {
    log.term = claim(8, 255);
    log.record(ballot(PREVOTE, 20));
  });
  const old = await run(undefined, { folder: `${folder}-old` });
  assert.deepEqual([old.trusted, (await run()).trusted], [false, true]);
});

test("a log and a mirror of format 2, which have no term, stay trusted", async (context) => {
  const { run, folder, mirror } = await machine(context);
  const files = {
    "tessera-history-1": join(folder, "logs"),
    [ZERO_HASH + key]: join(mirror, readdirSync(mirror)[0]),
  };
  for (const [name, file] of Object.entries(files)) {
    const text = ifIntact(name, readFileSync(file))!.toString();
    const older = text.replace(/"term":"0x0+","claims":\[\],/, "");
    assert.notEqual(older, text);
    writeFileSync(file, withChecksum(name, Buffer.from(older)));
  }
  const { term, votes, trusted } = await run();
  assert.deepEqual([term, votes.length, trusted], [ZERO_CHALLENGE, 1, true]);
});

test("a backup that lacks any one signature takes it from its mirror, however often it is restored", async (context) => {
  for (const sign of [
    (log: SigningLog) => log.record(ballot(PRECOMMIT, 7)),
    (log: SigningLog) => log.record(ballot(PREVOTE, 8)),
    (log: SigningLog) => log.recordSlots([9]),
  ]) {
    const { run, change, restore } = await machine(context);
    const latest = await change(sign);
    for (const _ of [1, 2]) {
      restore();
      assert.deepEqual((await run()).toJSON(), { ...latest.toJSON(), trusted: true });
    }
  }
});

test("a log is untrusted if its mirror has a pass where it has a vote", async (context) => {
  const { run, change, restore } = await machine(context);
  await change((log) => (log.votes = [ballot(PASSED_PREVOTE, 7)]));
  restore();
  assert.equal((await run()).trusted, false);
});

test("an old or lost log takes up all that its mirror shows, even if it is then trusted", async (context) => {
  for (const isLost of [false, true]) {
    const { run, change, restore, folder } = await machine(context);
    const latest = await change((log) => {
      log.record(ballot(PRECOMMIT, 9));
      log.recordSlots([12, 14], 10);
    });
    if (isLost) rmSync(folder, { recursive: true });
    else restore();
    await run((logs) => logs.setTrust(true));
    assert.deepEqual((await run()).toJSON(), latest.toJSON());
  }
});

test("a backup does not bring back a log that was since doubted or retired", async (context) => {
  const [doubted, exported] = [await machine(context), await machine(context)];
  await doubted.change((log) => (log.trusted = false));
  await exported.run((logs) => logs.exportTo(exported.file));
  for (const { restore } of [doubted, exported]) restore();
  assert.deepEqual([(await doubted.run()).trusted, (await exported.run()).retired], [false, true]);
});

test("a second data folder that shares the mirror does not lower it", async (context) => {
  const { run, change, restore, folder } = await machine(context);
  async function lagBehind(logs: SigningFolder) {
    await change((log) => log.record(ballot(PREVOTE, 20)));
    logs.log(key).recordSlots([9]);
    await logs.save();
  }
  await run(lagBehind, { folder: `${folder}-twin` });
  restore();
  assert.equal((await run()).allows(ballot(PREVOTE, 20)), false);
});

/** A standby draws a claim, is admitted by it, and votes. */
async function takeOver(logs: SigningFolder): Promise<void> {
  const log = logs.log(key);
  log.recordClaims([claim(9, 1)]);
  await logs.save();
  log.raiseTerm(claim(9, 1));
  await logs.setTrust(true);
  log.record(ballot(PREVOTE, 20));
  await logs.save();
}

test("a replaced folder gets no trust from a shared mirror, and takes none from its standby", async (context) => {
  const { run, folder, file } = await machine(context);
  const standby = { folder: `${folder}-standby` };
  await run(takeOver, standby);
  const replaced = await run(async (logs) => {
    logs.log(key).recordClaims([claim(30, 2)]);
    await logs.save();
  });
  await run((logs) => logs.exportTo(file));
  const { trusted, retired } = await run(undefined, standby);
  assert.deepEqual([replaced.trusted, trusted, retired], [false, true, false]);
});

test("a machine that gives way leaves the bundle of a standby with the same settings", async (context) => {
  const { run, mirror } = await machine(context);
  const replaced = { ...(await run()).toJSON(), trusted: false };
  await run(async (logs) => {
    await takeOver(logs);
    await new Mirrors(logs["options"]).write([replaced], { isBundling: true });
    assert.equal(bundleIn(mirror).length, 2);
  });
});

test("a copy that has claimed and voted does not leave the original trusted", async (context) => {
  for (const hasVoted of [false, true]) {
    const { run, change, restore } = await machine(context);
    await change((log) => {
      log.recordClaims([claim(9, 1)]);
      if (hasVoted) log.record(ballot(PREVOTE, 8));
    });
    restore();
    const log = await run();
    assert.deepEqual([log.trusted, log.knows(claim(9, 1))], [!hasVoted, hasVoted]);
  }
});

test("a standby that is never admitted leaves a shared mirror alone", async (context) => {
  const { run, folder } = await machine(context);
  const before = (await run()).toJSON();
  async function draw(logs: SigningFolder): Promise<void> {
    logs.log(key).recordClaims([claim(9, 1)]);
    await logs.save();
  }
  await run(draw, { folder: `${folder}-standby` });
  assert.deepEqual((await run()).toJSON(), before);
});

test("a mirror keeps what another process writes while it is being replaced", async (context) => {
  const { run, change, restore, mirror } = await machine(context);
  const file = join(mirror, readdirSync(mirror)[0]);
  const older = readFileSync(file);
  await change((log) => log.recordSlots([9]));
  const newer = readFileSync(file);
  writeFileSync(file, older);
  restore();
  await run(async (logs) => {
    const writing = logs["mirrors"].write([logs.log(key).toJSON()]);
    writeFileSync(file, newer);
    await writing;
  });
  assert.equal((await run()).allowsSlot(9), false);
});

/** Its first write stops just before the rename, and goes on once `meanwhile` has ended. */
function frozen(options: FolderOptions, meanwhile: () => Promise<unknown>): Mirrors {
  const mirrors = new Mirrors(options);
  const rename = mirrors["rename"];
  mirrors["rename"] = async (...args) => {
    mirrors["rename"] = rename;
    await meanwhile();
    return rename.apply(mirrors, args);
  };
  return mirrors;
}

test("and what another writes while it is frozen just before the rename", async (context) => {
  const { run, change, restore } = await machine(context);
  let options!: FolderOptions;
  const log = await run(async (logs) => void (options = logs["options"]));
  log.recordSlots([8]);
  await frozen(options, () => change((it) => it.recordSlots([9]))).write([log.toJSON()]);
  restore();
  assert.deepEqual((await run()).slots, [8, 9]);
});

test("a copy that freezes as it starts loses no vote of the running original", async (context) => {
  const { run, restore } = await machine(context);
  await run(async (logs) => {
    logs.close = () => logs["lock"].close();
    await logs.save();
    const copied = logs.log(key).toJSON();
    const vote = () => (logs.log(key).record(ballot(PREVOTE, 8)), logs.save());
    await frozen(logs["options"], vote).write([copied], { isOpening: true });
  });
  restore();
  assert.equal((await run()).holds(ballot(PREVOTE, 8)), true);
});

test("a term that does not reach the log does not reach the mirror", async (context) => {
  const { run, folder } = await machine(context);
  await run(async (logs) => {
    logs.close = () => logs["lock"].close();
    await logs.save();
    for (const file of bundleIn(folder)) rmSync(file);
    logs.log(key).raiseTerm(claim(9, 1));
    await assert.rejects(logs.save(), /cannot write/);
  });
  const { trusted, term } = await run();
  assert.deepEqual([trusted, term], [true, ZERO_CHALLENGE]);
});

test("an import may be repeated after the key has gone to work", async (context) => {
  const [old, heir] = [await machine(context), await machine(context)];
  await old.run((logs) => logs.exportTo(old.file));
  await heir.run((logs) => logs.importFrom(old.file));
  const working = (await heir.run(takeOver)).toJSON();
  assert.deepEqual((await heir.run((logs) => logs.importFrom(old.file))).toJSON(), working);
});

test("so may the export before it, though both folders have one mirror", async (context) => {
  const { run, folder, file } = await machine(context);
  const heir = { folder: `${folder}-heir` };
  async function move(): Promise<SigningLog> {
    await run((logs) => logs.exportTo(file));
    return run((logs) => logs.importFrom(file), heir);
  }
  await move();
  const working = (await run(takeOver, heir)).toJSON();
  assert.deepEqual((await move()).toJSON(), working);
});

test("starting an exported log again does not retire its heir on the same machine", async (context) => {
  const { run, folder, file } = await machine(context);
  const heir = { folder: `${folder}-heir` };
  await run((logs) => logs.exportTo(file));
  await run((logs) => logs.importFrom(file), heir);
  assert.equal((await run()).retired, true);
  const { retired, trusted } = await run(undefined, heir);
  assert.deepEqual([retired, trusted], [false, true]);
});

test("an export retires the log for good, and an import keeps all that it bars", async (context) => {
  const [old, heir] = [await machine(context), await machine(context)];
  await old.change((log) => {
    log.record(ballot(PRECOMMIT, 20));
    log.recordSlots([12], 10);
  });
  await old.run((logs) => logs.exportTo(old.file));
  const exported = (await old.run()).toJSON();
  await heir.run((logs) => logs.importFrom(old.file));
  assert.deepEqual([exported.retired, exported.trusted], [true, true]);
  assert.deepEqual((await heir.run()).toJSON(), { ...exported, retired: false });
});

test("an import that is not the latest, or not retired, is untrusted, and a conflict is refused", async (context) => {
  const old = await machine(context);
  await old.run((logs) => logs.exportTo(old.file));
  // Each heir has exported the key once, so this comes back from a second move.
  const text = readFileSync(old.file, "utf8").replace('"moves": 1', '"moves": 2');
  async function imports(file: string, sign = (_: SigningLog) => {}, isRestored = false) {
    const heir = await machine(context);
    await heir.change(sign);
    await heir.run((logs) => logs.exportTo(heir.file));
    if (isRestored) heir.restore();
    writeFileSync(heir.file, file);
    return (await heir.run((logs) => logs.importFrom(heir.file))).trusted;
  }
  const goesOn = (log: SigningLog) => log.record(ballot(PRECOMMIT, 7));
  assert.equal(await imports(text), true);
  assert.equal(await imports(text, goesOn), false);
  assert.equal(await imports(text, goesOn, true), false);
  assert.equal(await imports(text.replace('"retired": true', '"retired": false')), false);
  await assert.rejects(imports(text.replace('"number": 1', '"number": 2')), /conflicts/);
  await assert.rejects(imports(text.replace(ZERO_HASH, key)), /another genesis/);
});

test("the saved rounds are ahead of a node until it has their number and their position", async (context) => {
  const folder = mkdtempSync(join(tmpdir(), "ordo-rounds-"));
  context.after(() => rmSync(folder, { recursive: true }));
  const open = () => RoundsStore.open(folder, { finalized: { number: 5 } } as ChainStore);
  const first = await open();
  await first.skipTo({ setId: 1, round: 9 }, []).then(() => first.close());
  const saved = await open();
  await saved.close();
  function isAhead(number: number, round: number) {
    const node = { tree: { finalized: { header: { number } } }, position: { setId: 1, round } };
    return saved.isAheadOf(node as Consensus);
  }
  assert.deepEqual([isAhead(5, 9), isAhead(4, 9), isAhead(5, 8)], [false, true, true]);
});

test("the justifications outlast a save from a lower F, and a skip saves them", async (context) => {
  const folder = mkdtempSync(join(tmpdir(), "ordo-rounds-"));
  context.after(() => rmSync(folder, { recursive: true }));
  /** Gives those that the next process finds. */
  async function run(act: (store: RoundsStore) => Promise<void>) {
    const open = () => RoundsStore.open(folder, { finalized: { number: 5 } } as ChainStore);
    const store = await open();
    await act(store).finally(() => store.close());
    const next = await open();
    await next.close();
    return next.loaded!.justifications.map(({ targetNumber }) => targetNumber);
  }
  const justificationOf = (targetNumber: number) => {
    const targetHash = toHex(Buffer.alloc(32, targetNumber));
    return { round: 1, targetHash, targetNumber, precommits: [], ancestry: [] };
  };
  function saveAt(change: number, number: number) {
    const tree = { finalized: { header: { number } } };
    const justifications = [change, number].map(justificationOf);
    const node = { tree, rounds: { targets: () => [] }, position: { setId: 1, round: 1 } };
    return run((store) => store.save({ ...node, justifications } as unknown as Consensus));
  }
  assert.deepEqual(
    [await saveAt(2, 2), await saveAt(2, 4), await saveAt(1, 3)],
    [[2], [2, 4], [2, 4]],
  );
  const skip = (store: RoundsStore) => store.skipTo({ setId: 1, round: 9 }, [justificationOf(5)]);
  assert.deepEqual(await run(skip), [5]);
});

test("the saved votes are those of the last save's two rounds, each once", async (context) => {
  const folder = mkdtempSync(join(tmpdir(), "ordo-rounds-"));
  context.after(() => rmSync(folder, { recursive: true }));
  const open = () => RoundsStore.open(folder, { finalized: { number: 0 } } as ChainStore);
  const votes = [1, 1, 2, 2, 3, 3].map((round, index) => {
    return { ...ballot(index % 2, round), key, signature: Buffer.alloc(64, index) };
  });
  /** One process saves with so many of them held, for each count. Gives what the next one finds. */
  async function saving(...counts: number[]) {
    const store = await open();
    const targets = [0, 1, 2, 3].map(() => ({ votes: new Map() }));
    for (const count of counts) {
      const tree = { finalized: { header: { number: 0 } }, standsFor() {} };
      votes.slice(0, count).forEach((vote, index) => targets[vote.round].votes.set(index, vote));
      const rounds = { targets: (round: number) => [targets[round]] };
      await store.save({
        tree,
        rounds,
        position: votes[count - 1],
        justifications: [],
      } as unknown as Consensus);
    }
    await store.close();
    const next = await open();
    await next.close();
    return next.loaded!.votes;
  }
  assert.deepEqual(await saving(1, 2, 3), votes.slice(0, 3));
  assert.deepEqual(await saving(4), votes.slice(0, 4));
  assert.deepEqual(await saving(4, 5, 6), votes.slice(2));
});

test("a damaged lock is not taken for a running node, and deleting it loses nothing", async (context) => {
  const { run, folder } = await machine(context);
  writeFileSync(join(folder, "lock", "CURRENT"), "damaged");
  await assert.rejects(run(), /lock is damaged/);
  rmSync(join(folder, "lock"), { recursive: true });
  assert.equal((await run()).trusted, true);
});

test("an export touches no file beside its own", async (context) => {
  const { run, file } = await machine(context);
  writeFileSync(`${file}.new`, "a backup");
  await run((logs) => logs.exportTo(file));
  assert.equal(readFileSync(`${file}.new`, "utf8"), "a backup");
});

test("an export to a link is refused, and retires nothing", async (context) => {
  const { run, file } = await machine(context);
  writeFileSync(`${file}.earlier`, "");
  symlinkSync(`${file}.earlier`, file);
  const exporting = run((logs) => logs.exportTo(file));
  await assert.rejects(exporting, /not a plain file/);
  assert.equal((await run()).retired, false);
});

test("a history may begin with a byte order mark", async (context) => {
  const { run, folder, file } = await machine(context);
  await run((logs) => logs.exportTo(file));
  writeFileSync(file, `\ufeff${readFileSync(file, "utf8").replaceAll("\n", "\r\n")}`);
  const heir = await run((logs) => logs.importFrom(file), { folder: `${folder}-heir` });
  assert.equal(heir.trusted, true);
});

const exportedIn = (file: string) => JSON.parse(readFileSync(file, "utf8")).logs[0];

test("an export may be repeated for its purpose, and for any other gives no trust", async (context) => {
  const { run, file } = await machine(context);
  const outcomes = [];
  for (const purpose of ["a switch", "a switch", "", "a switch"]) {
    await run((logs) => logs.exportTo(file, purpose));
    const { trusted, retired_for, moves } = exportedIn(file);
    assert.deepEqual([retired_for, moves], ["a switch", 1]);
    outcomes.push(trusted);
  }
  assert.deepEqual(outcomes, [true, true, false, true]);
});

test("an export's purpose outlasts a crash just after the mirror has retired the key", async (context) => {
  const { run, file } = await machine(context);
  await run(async (logs) => {
    const mirrors = logs["mirrors"];
    const write = mirrors.write.bind(mirrors);
    mirrors.write = (due) => write(due).then(() => Promise.reject(new Error("a crash")));
    await assert.rejects(logs.exportTo(file, "a switch"), /a crash/);
  });
  await run((logs) => logs.exportTo(file));
  assert.equal(exportedIn(file).trusted, false);
  await run((logs) => logs.exportTo(file, "a switch"));
  assert.deepEqual([exportedIn(file).trusted, exportedIn(file).moves], [true, 1]);
});

test("an import that is repeated after the key has moved on wakes nothing, but its return does", async (context) => {
  const [first, second] = [await machine(context), await machine(context)];
  await first.run((logs) => logs.exportTo(first.file));
  await second.run((logs) => logs.importFrom(first.file));
  await second.run((logs) => logs.exportTo(second.file));
  assert.equal((await second.run((logs) => logs.importFrom(first.file))).retired, true);
  const { retired, trusted } = await first.run((logs) => logs.importFrom(second.file));
  assert.deepEqual([retired, trusted, exportedIn(second.file).moves], [false, true, 2]);
});

test("a key comes back from an earlier release, whose file counts no moves", async (context) => {
  const { run, file } = await machine(context);
  await run((logs) => logs.exportTo(file));
  const withoutMoves = (name: string, value: unknown) =>
    ["moves", "retired_for"].includes(name) ? undefined : value;
  writeFileSync(file, JSON.stringify(JSON.parse(readFileSync(file, "utf8"), withoutMoves)));
  const { retired, trusted } = await run((logs) => logs.importFrom(file));
  assert.deepEqual([retired, trusted], [false, true]);
});

test("an export of named keys leaves the others at work, and no later export trusts them again", async (context) => {
  const { run, file } = await machine(context);
  const all = { keys: [key, member(1).key, member(2).key] };
  await run((logs) => logs.setTrust(true), all);
  async function exported(purpose?: string, keys?: string[]) {
    await run((logs) => logs.exportTo(file, purpose, keys), all);
    return JSON.parse(readFileSync(file, "utf8")).logs.map((it: SigningLog) => it.trusted);
  }
  await assert.rejects(exported(undefined, [ZERO_HASH]), /not one of this node's keys/);
  assert.deepEqual(await exported(undefined, [key]), [true]);
  await run(
    async ({ own }) =>
      assert.deepEqual(own.map((it) => [it.trusted, it.retired]).slice(1), [
        [true, false],
        [true, false],
      ]),
    all,
  );
  assert.deepEqual(await exported("", all.keys.slice(1, 2)), [true]);
  for (const _ of "ab") assert.deepEqual(await exported(), [false, false, true]);
});

test("a node's own export wakes its key as untrusted", async (context) => {
  const { run, file } = await machine(context);
  await run((logs) => logs.exportTo(file));
  const { retired, trusted } = await run((logs) => logs.importFrom(file));
  assert.deepEqual([retired, trusted], [false, false]);
});

test("a return that is cut short before the mirror is written can be repeated", async (context) => {
  const [first, second] = [await machine(context), await machine(context)];
  await first.run((logs) => logs.exportTo(first.file));
  await second.run((logs) => logs.importFrom(first.file));
  await second.run((logs) => logs.exportTo(second.file));
  await first.run(async (logs) => {
    logs["mirrors"].write = () => Promise.reject(new Error("a crash"));
    await assert.rejects(logs.importFrom(second.file), /a crash/);
  });
  const { retired, trusted } = await first.run((logs) => logs.importFrom(second.file));
  assert.deepEqual([retired, trusted], [false, true]);
});

test("an export that is cut short between two keys' mirrors is repeated with all trusted", async (context) => {
  const { run, file } = await machine(context);
  const all = { keys: [key, member(1).key] };
  await run((logs) => logs.setTrust(true), all);
  await run(async (logs) => {
    logs.close = () => logs["lock"].close();
    const mirrors = logs["mirrors"];
    const write = mirrors.write.bind(mirrors);
    mirrors.write = (due) =>
      write(due.slice(0, 1)).then(() => Promise.reject(new Error("a crash")));
    await assert.rejects(logs.exportTo(file), /a crash/);
  }, all);
  await run(async (logs) => {
    await logs.exportTo(file);
    assert.ok(all.keys.every((it) => logs["mirrors"].read(it)?.log.retired));
  }, all);
  const { logs, ...rest } = JSON.parse(readFileSync(file, "utf8"));
  assert.deepEqual(
    logs.map((it: Json) => `${it.trusted} ${it.moves}`),
    ["true 1", "true 1"],
  );
  assert.deepEqual(Object.keys(rest), ["format", "genesis"]);
});

test("claims are ordered by their base as a number, and then by their run as bytes", () => {
  const ascending = [
    "0x09000000ffffffffffff",
    "0x0a000000090000000000",
    "0x0a0000000a0000000000",
    "0xff000000000000000000",
    "0x00010000000000000000",
    "0x000000f0000000000000",
  ].map((it) => it.padEnd(34, "0"));
  assert.deepEqual(ascending.toReversed().sort(compareClaims), ascending);
  assert.deepEqual(ascending.map(baseOf), [9, 10, 10, 255, 256, 0xf0000000]);
  assert.equal(compareClaims(ascending[0], ascending[0].replace(/0$/, "1")), 0);
});

test("a key knows its own among claims that share a base and a run, in any order", () => {
  const secrets = [0, 1, 2].map((index) => new ClaimSecret(member(index), ZERO_HASH));
  const claimsAt = (base: number) => secrets.map((it) => it.claim(base, "0x010101010101"));
  const [first, second] = [claimsAt(5), claimsAt(6)];
  const values = [...first, ...second, first[1], secrets[1].withdrawal(first[1])];
  assert.deepEqual(
    values.filter((it) => secrets[1].isClaim(it)),
    [first[1], second[1], first[1]],
  );
});
