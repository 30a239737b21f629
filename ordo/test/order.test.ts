/** What must be on disk before a signature is let out (S3 to S6), which no script's answer shows. */

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { ZERO_HASH } from "../src/core/codec/block.js";
import { isPass, PREVOTE, stageOf, type Ballot } from "../src/core/codec/votes.js";
import { runScript, type Observer } from "../src/conform/script.js";
import type { Consensus } from "../src/core/consensus/consensus.js";
import type { Position } from "../src/core/consensus/set.js";
import { SigningLog } from "../src/core/signing/log.js";
import { REPOSITORY } from "./process.js";

const SCRIPTS = ["claims", "clocks", "expiry", "finality", "forks", "restarts", "turns"]
  .flatMap((name) =>
    readFileSync(join(REPOSITORY, `spec/vectors/${name}.jsonl`), "utf8").split("\n"),
  )
  .flatMap((line) => (line ? [JSON.parse(line)] : []))
  .filter(({ request, expect }) => request.seeds.length > 0 && !expect.error);

/** What one process has had written. */
class Disk {
  private logs: SigningLog[] = [];
  private ballot?: Ballot;
  /** As they were when the rounds were saved, if that was after the logs. */
  private anchors?: (Position | undefined)[];

  constructor(private readonly node: Consensus) {
    this.saveLogs();
  }

  private saveLogs(): void {
    this.logs = this.node.signers.map(({ log }) => SigningLog.fromJSON(log.toJSON()));
    this.anchors = undefined;
  }

  observe(name: string, effect: Parameters<Observer>[1]): void {
    const { signers, tree } = this.node;
    if (effect?.type === "saveRounds") {
      [this.ballot, this.anchors] = [
        effect.ballot,
        signers.map(({ claimant }) => claimant!["anchor"]),
      ];
    } else if (effect?.type === "saveLogs") {
      for (const [index, { log }] of signers.entries()) {
        if (this.logs[index].trusted || !log.trusted || name.includes("regains its trust"))
          continue;
        const anchor = this.anchors?.[index];
        assert.ok(
          anchor && !log.isAboveFloor(anchor),
          `${name}: it is admitted without S14's steps`,
        );
      }
      this.saveLogs();
    } else if (effect?.type === "voted") {
      const { key, signature: _, ...ballot } = effect.vote;
      // A pass may rest on the save for another key's vote of that stage, which is at or above it.
      const isAbove = tree.get(this.ballot!.targetHash)?.reaches(tree.get(ballot.targetHash)!);
      const { kind, targetHash, targetNumber } = ballot;
      const isCovered = isPass(kind) && isAbove && this.ballot!.kind === stageOf(kind);
      const saved = isCovered ? { ...this.ballot, kind, targetHash, targetNumber } : this.ballot;
      assert.deepEqual(saved, ballot, `${name}: the rounds are not saved for a vote`);
      assert.ok(this.logs.find((log) => log.key === key)!.holds(ballot), `${name}: no log has it`);
    } else if (effect?.type === "sealed") {
      const { slot, rank, parentHash } = effect.header;
      const author = tree.authorsOn(tree.get(parentHash)!)[rank];
      assert.ok(!this.logs.find(({ key }) => key === author)!.allowsSlot(slot), name);
    } else if (!effect || effect.type === "saveFinalized") {
      const logs = signers.map(({ log }) => log);
      assert.equal(
        JSON.stringify(this.logs),
        JSON.stringify(logs),
        `${name}: a change is not saved`,
      );
    }
  }
}

test("in every script, whatever is signed or changed is saved first", () => {
  for (const { name, request } of SCRIPTS) {
    const disks = new WeakMap<Consensus, Disk>();
    runScript(request, (node, effect) => {
      disks
        .set(node, disks.get(node) ?? new Disk(node))
        .get(node)!
        .observe(name, effect);
    });
  }
});

test("a log is untrusted on disk before the F that overtakes it is saved (S15)", () => {
  const { request } = SCRIPTS.find(({ name }) => name.includes("makes the log untrusted"));
  const saves: string[] = [];
  runScript(request, ({ signers }, effect) => {
    if (effect?.type.startsWith("save")) saves.push(`${effect.type} ${signers[0].log.trusted}`);
  });
  assert.deepEqual(saves, ["saveLogs false", "saveFinalized false"]);
});

test("a key that is silenced while it waits for the disk lets nothing out", () => {
  const { request } = SCRIPTS.find(({ name }) => name === "F1: a set of one finalizes alone");
  // The writes are the launch's, the seal's, and the two of each vote.
  const signedBefore = [0, 0, 1, 1, 2, 2];
  for (const [silencedAt, count] of signedBefore.entries()) {
    let writes = 0;
    const { states } = runScript(
      { ...request, steps: request.steps.slice(0, 1) },
      (node, effect) => {
        const isWrite = effect?.type === "saveLogs" || effect?.type === "saveRounds";
        if (!isWrite || writes++ !== silencedAt) return;
        const ballot = { ...node.position, kind: PREVOTE, targetHash: ZERO_HASH, targetNumber: 99 };
        node.hold(node.signers[0].sign(ballot));
      },
    );
    const signed = states[1].signed.filter(({ heartbeat }) => !heartbeat);
    assert.equal(signed.length, count, `write ${silencedAt}`);
  }
});

test("a fold waits for the next slot unless more than T is left (S7.1)", () => {
  const { request } = SCRIPTS.find(
    ({ name }) => name === "S2: a launch before genesis votes, even with no log",
  );
  const fold = `0x${"ab".repeat(16)}`;
  function carriedAt(millis: number): boolean[] {
    const steps = [millis, 6000].map((it) => ({ tick: request.now + 1 + it }));
    let settled = 0;
    const { states } = runScript({ ...request, steps }, (node, effect) => {
      if (!effect && settled++ === 0) node.signers[0].fold = fold;
    });
    return states.slice(1).map(({ signed }) => !!signed[0]?.heartbeat?.includes(fold.slice(2)));
  }
  assert.deepEqual(
    [carriedAt(4999), carriedAt(5000)],
    [
      [true, false],
      [false, true],
    ],
  );
});
