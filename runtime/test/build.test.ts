import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test } from "node:test";
import { program } from "./host.js";

// Genesis hashes, vectors and recorded runs all depend on these bytes. Change them on purpose only.
const SHA_256 = [
  "d24eb9a8ae6c1117d58a602c80591df3bec3aa0e6349c72f067a66e58cf95376",
  "a74f6cf3aec894bd36acb8d5b384c6984ae17c300b02e8f76ebbee8eaa70303b",
];

test("the build gives the same bytes on every machine", () => {
  const hashes = [1, 2].map((version) =>
    createHash("sha256").update(program(version)).digest("hex"),
  );
  assert.deepEqual(hashes, SHA_256);
});
