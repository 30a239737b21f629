import assert from "node:assert/strict";
import { test } from "node:test";
import { replay, stored } from "./replay.js";
import { contentOf, FILES } from "./vectors/files.js";

for (const file of Object.keys(FILES)) {
  test(`${file}.jsonl is what bin/vectors writes`, () => {
    assert.ok(stored(file) === contentOf(file), "run bin/vectors");
  });

  test(`Ordo passes ${file}.jsonl`, async () => assert.deepEqual(await replay(file), []));
}
