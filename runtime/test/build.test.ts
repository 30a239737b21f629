import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test } from "node:test";
import { program } from "./host.js";

// Genesis hashes, vectors and recorded runs all depend on these bytes. Change them on purpose only.
const SHA_256 = [
  "d99dd4fe709577f4216da371f684e71fd2f83efdf05a3b90a2fcfd59f491d663",
  "f119d89ee3419aa6387daeb6d7ca356172cd021d8bca15c2a4300ad67b20e574",
];

test("the build gives the same bytes on every machine", () => {
  const hashes = [1, 2].map((version) =>
    createHash("sha256").update(program(version)).digest("hex"),
  );
  assert.deepEqual(hashes, SHA_256);
});
