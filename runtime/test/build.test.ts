import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test } from "node:test";
import { program } from "./host.js";

// Genesis hashes, vectors and recorded runs all depend on these bytes. Change them on purpose only.
const SHA_256 = [
  "92f13d44080b2ec23873dafd643a116eaa3146eda81e28095b2cd28f2ccf289b",
  "f4356bff63f0a25585495bd7eb8ac74112a0822a7061abe701f94783d2b10e96",
];

test("the build gives the same bytes on every machine", () => {
  const hashes = [1, 2].map((version) =>
    createHash("sha256").update(program(version)).digest("hex"),
  );
  assert.deepEqual(hashes, SHA_256);
});
