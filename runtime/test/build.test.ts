import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test } from "node:test";
import { program } from "./host.js";

// Genesis hashes, vectors and recorded runs all depend on these bytes. Change them on purpose only.
const SHA_256 = [
  "5661efd8a85122daf18fb2f2891d3d003391910c767b221c8de854b72f629b74",
  "a3ad4ab8c4d486660cd6d878b41838634eb6389b7c23ab1bc65469c8b1d81b8e",
];

test("the build gives the same bytes on every machine", () => {
  const hashes = [1, 2].map((version) =>
    createHash("sha256").update(program(version)).digest("hex"),
  );
  assert.deepEqual(hashes, SHA_256);
});
