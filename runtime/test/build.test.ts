import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test } from "node:test";
import { program } from "./host.js";

// Genesis hashes, vectors and recorded runs all depend on these bytes. Change them on purpose only.
const SHA_256 = [
  "9fab653d99aedbabcee6fb57be7983e89f99b57749357667f7d0522baf23909e",
  "a42bbda8e5c1395695d2cb74fdac459c05ff0e3dc07ecbdb454e43bd160bde3e",
];

test("the build gives the same bytes on every machine", () => {
  const hashes = [1, 2].map((version) =>
    createHash("sha256").update(program(version)).digest("hex"),
  );
  assert.deepEqual(hashes, SHA_256);
});
