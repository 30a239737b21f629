import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test } from "node:test";
import { program } from "./host.js";

// Genesis hashes, vectors and recorded runs all depend on these bytes. Change them on purpose only.
const SHA_256 = [
  "9f91f937dc45f7535973f5b83f335842bb663b7a25dbcd459c15b4d443bc8c0e",
  "924ef4ccdf8754939ad4ea0023dadfca5802bef2596a88606a5347149338cdb0",
];

test("the build gives the same bytes on every machine", () => {
  const hashes = [1, 2].map((version) =>
    createHash("sha256").update(program(version)).digest("hex"),
  );
  assert.deepEqual(hashes, SHA_256);
});
