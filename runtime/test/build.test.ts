import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test } from "node:test";
import { program } from "./host.js";

// Genesis hashes, vectors and recorded runs all depend on these bytes. Change them on purpose only.
const SHA_256 = [
  "d8548191414f7db5c6acab55ed81a1333dfae9cbc9fbe278e6164cdb4c5c56c6",
  "9521e484dae093382ffcb878276f896a6aedb33d2204755bd4db5d3222670362",
];

test("the build gives the same bytes on every machine", () => {
  const hashes = [1, 2].map((version) =>
    createHash("sha256").update(program(version)).digest("hex"),
  );
  assert.deepEqual(hashes, SHA_256);
});
