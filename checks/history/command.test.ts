import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import {
  appendFileSync,
  mkdirSync,
  mkdtempSync,
  readFileSync,
  rmSync,
  writeFileSync,
} from "node:fs";
import { tmpdir } from "node:os";
import { test } from "node:test";
import { gzipSync } from "node:zlib";
import { launcher } from "../clients/repository.js";
import { execute } from "./executions.js";
import { checkRecord } from "./report.js";
import { Story } from "./stories/story.js";

test("check-history merges hosts' files, and exits by what it found", (t) => {
  const folder = mkdtempSync(`${tmpdir()}/tessera-record-`);
  t.after(() => rmSync(folder, { recursive: true }));
  const { manifest, genesis, lines } = new Story().record;
  const texts = Object.entries(lines).flatMap(([type, all]) =>
    all.map((line) => `${JSON.stringify({ type, ...line })}\n`),
  );
  const half = (parity: number) => texts.filter((_, index) => index % 2 === parity).join("");
  mkdirSync(`${folder}/host-1`);
  writeFileSync(`${folder}/manifest.json`, JSON.stringify(manifest));
  writeFileSync(`${folder}/genesis.bin`, genesis);
  writeFileSync(`${folder}/host-0.jsonl`, half(0));
  writeFileSync(
    `${folder}/host-1/all.jsonl.gz`,
    gzipSync(`${half(1)}{"type": "cut sh`).subarray(0, -8),
  );

  const run = () =>
    spawnSync(launcher("check-history"), [folder, "--report", `${folder}/report.json`], {
      encoding: "utf8",
    });
  const report = () => JSON.parse(readFileSync(`${folder}/report.json`, "utf8"));
  assert.equal(run().status, 0);
  assert.equal(report().passed, true);

  appendFileSync(
    `${folder}/host-0.jsonl`,
    `${JSON.stringify({ ...lines.read[0], type: "read", value: null })}\n`,
  );
  assert.equal(run().status, 1);
  assert.equal(report().passed, false);

  appendFileSync(`${folder}/host-0.jsonl`, `{"type": "end"}\n`);
  const { status, stderr } = run();
  assert.equal(status, 2);
  assert.match(stderr, /host-0.jsonl:\d+: .* needs "t"/);
});

test("where a bug was planted, both clients execute the blocks afresh", async () => {
  const story = new Story();
  const { hash } = story.diverge();
  story.lines.execution = [];

  story.lines.execution = await execute(story.record);
  const rejections = story.lines.execution.filter(({ result }) => result.verdict === "rejected");
  assert.deepEqual(
    rejections.map((line) => [line.client, line.hash]),
    [
      ["ordo", hash],
      ["kestrel", hash],
    ],
  );
  const { checks } = checkRecord(story.record);
  assert.equal(checks.find(({ name }) => name === "same-execution")!.verdict, "held");
});

test("with no bug planted they execute blocks too, and their results are compared", async () => {
  const { record, lines } = new Story();
  lines.execution = await execute(record);
  const { verdict, evidence } = checkRecord(record).checks.find(
    ({ name }) => name === "same-execution",
  )!;
  assert.deepEqual([verdict, evidence], ["held", lines.block.length]);
});
