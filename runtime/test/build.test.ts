import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test } from "node:test";
import { program } from "./host.js";

// Genesis hashes, vectors and recorded runs all depend on these bytes. Change them on purpose only.
const SHA_256 = [
  "f0f14e17fcfce122850cfdcfb8df561cdd4af87bb6ef13f6ec541a71d9c35c00",
  "6af05141f773f5e428838bed51afb0dce1af69de5aedd3d76379b42b2dbd7dd6",
];

test("the build gives the same bytes on every machine", () => {
  const hashes = [1, 2].map((version) =>
    createHash("sha256").update(program(version)).digest("hex"),
  );
  assert.deepEqual(hashes, SHA_256);
});
