import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test } from "node:test";
import { program } from "./host.js";

// Genesis hashes, vectors and recorded runs all depend on these bytes. Change them on purpose only.
const SHA_256 = [
  "127ef54f4d4769b46946852ca9d28c44068cf2255e09590433ee05e9f8f7429f",
  "088c1f7074f8582a87a8955c792e6088ac8c246cd4af5ba17a5ed0cc3e6ecd04",
];

test("the build gives the same bytes on every machine", () => {
  const hashes = [1, 2].map((version) =>
    createHash("sha256").update(program(version)).digest("hex"),
  );
  assert.deepEqual(hashes, SHA_256);
});
