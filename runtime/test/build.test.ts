import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test } from "node:test";
import { program } from "./host.js";

// Genesis hashes, vectors and recorded runs all depend on these bytes. Change them on purpose only.
const SHA_256 = [
  "299207295c6d653947fd03e1d46d7b86e30fd5171c46b46dbb7978bbefd15927",
  "c79299487a9b2e0743ffb90fc34655d5cd23784b2e64da1f1a27ee2db258acec",
];

test("the build gives the same bytes on every machine", () => {
  const hashes = [1, 2].map((version) =>
    createHash("sha256").update(program(version)).digest("hex"),
  );
  assert.deepEqual(hashes, SHA_256);
});
