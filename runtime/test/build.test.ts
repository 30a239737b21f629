import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test } from "node:test";
import { program, shipped } from "./host.js";

// Genesis hashes, vectors and recorded runs all depend on these bytes. They are released, so they never change.
const SHA_256 = [
  "9f91f937dc45f7535973f5b83f335842bb663b7a25dbcd459c15b4d443bc8c0e",
  "924ef4ccdf8754939ad4ea0023dadfca5802bef2596a88606a5347149338cdb0",
  "136feb5ce6aed323fde3c0af4840567ad9d61e5a5811863f657db820e9c97e09",
  "b4ed7d26cf0b06d862ed9bc4a2b2b3f7b5b71aae7e92347945ea3ff90cb26a3d",
  "e587ec71b426555e054fd158c170f9e25aec798dc75294e6e8823f0b7b7b3c02",
];
/** Version 6 is released too. A change to its source must store it in released/, and raise `VERSION`. */
const SHIPPED_SHA_256 = "09d5bf0f94dfa758d1797ab4981f87dab922df2ed1d0d7426831f589b5c83ca8";

test("the released programs keep their bytes", () => {
  const hashes = [1, 2, 3, 4, 5].map((version) =>
    createHash("sha256").update(program(version)).digest("hex"),
  );
  assert.deepEqual(hashes, SHA_256);
  assert.equal(createHash("sha256").update(shipped()).digest("hex"), SHIPPED_SHA_256);
});
