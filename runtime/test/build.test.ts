import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test } from "node:test";
import { program } from "./host.js";

// Genesis hashes, vectors and recorded runs all depend on these bytes. Change them on purpose only.
const SHA_256 = [
  "c0c83cba047aa0dbf2c5f6dad7de0f83806a62ebb1c1ad676410c9077e49abd7",
  "6eae9938fb318ae3ca1ed3217dec47fab17abb149785c89fee2c80e604b1b550",
];

test("the build gives the same bytes on every machine", () => {
  const hashes = [1, 2].map((version) =>
    createHash("sha256").update(program(version)).digest("hex"),
  );
  assert.deepEqual(hashes, SHA_256);
});
