import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test } from "node:test";
import { program } from "./host.js";

// Genesis hashes, vectors and recorded runs all depend on these bytes. Change them on purpose only.
const SHA_256 = [
  "023e02e52cff344053c97488fc40b355acc36a22ff8db2c6fc80ac4adfcc7ace",
  "464c341def0fd5902815fd137716a7ec3996cf86847e50a27619ef1c1d53eb55",
];

test("the build gives the same bytes on every machine", () => {
  const hashes = [1, 2].map((version) =>
    createHash("sha256").update(program(version)).digest("hex"),
  );
  assert.deepEqual(hashes, SHA_256);
});
