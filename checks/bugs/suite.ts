// Usage: node suite.js [BUG...]
// Plays every case, or those named. That of an open bug may fail the one assertion that it names.
// Any other failure, a crash, a stall or running out of time fails the run.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { availableParallelism } from "node:os";
import { describe, test } from "node:test";
import { fileURLToPath } from "node:url";
import { chosenParts } from "../clients/parts.js";
import { CASES } from "./cases/index.js";
import { Ending } from "./harness/case.js";

const CASE_MILLIS = 240_000;
const CORES_FOR_A_CASE = 2;
const PLAY = fileURLToPath(new URL("play.js", import.meta.url));

function play(...choice: string[]): Promise<{ ending: unknown; words: string }> {
  return new Promise((resolve) =>
    execFile(process.execPath, [PLAY, ...choice], { timeout: CASE_MILLIS }, (error, out, err) =>
      resolve({ ending: error ? error.code : Ending.Held, words: (out + err).trim() }),
    ),
  );
}

const plays = CASES.flatMap((each) => each.clients.map((client) => ({ ...each, client })));
const chosen = chosenParts(plays, ({ bug, title, client }) => [
  `${bug}: ${title} (${client})`,
  bug,
]);
const concurrency = Math.ceil(availableParallelism() / CORES_FOR_A_CASE);

describe("the bugs", { concurrency }, () => {
  for (const { bug, failsWith, title, client } of chosen) {
    const todo = failsWith && `known bug ${bug}: ${failsWith}`;
    test(`${title} (${client})`, { todo }, async () => {
      const { ending, words } = await play(bug, client, title);
      if (ending === Ending.Broken) assert.fail(words);
      if (ending !== Ending.Held) throw new Error(words || "it ran out of time");
    });
  }
});
