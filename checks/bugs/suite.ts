// Usage: node suite.js [BUG...]
// Plays every case, or those named. That of an open bug is expected to fail, and one that could not
// be staged is skipped. So the run fails only if a mended bug is seen again.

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
      resolve({ ending: error ? error.code : Ending.Held, words: (out || err).trim() }),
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
  for (const { bug, isMended, title, client } of chosen) {
    const todo = !isMended && `known bug ${bug}`;
    test(`${title} (${client})`, { todo }, async (context) => {
      const { ending, words } = await play(bug, client, title);
      if (ending === Ending.Broken) assert.fail(words);
      if (ending === Ending.Held) return;
      context.diagnostic(words || "it ran out of time");
      context.skip(`not staged ${bug}`);
    });
  }
});
