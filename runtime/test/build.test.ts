import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test } from "node:test";
import { program } from "./host.js";

// Genesis hashes, vectors and recorded runs all depend on these bytes. Change them on purpose only.
const SHA_256 = [
  "26da186e899011927e28977be5850081f7d43fd63748176bdad540ffb99ad081",
  "696770d9cc6bb9f21e1591cb79e69d111e7f40cccb9ebd4c73e2d1bcbce89bd0",
];

test("the build gives the same bytes on every machine", () => {
  const hashes = [1, 2].map((version) =>
    createHash("sha256").update(program(version)).digest("hex"),
  );
  assert.deepEqual(hashes, SHA_256);
});
