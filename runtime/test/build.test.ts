import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test } from "node:test";
import { program } from "./host.js";

// Genesis hashes, vectors and recorded runs all depend on these bytes. Change them on purpose only.
const SHA_256 = [
  "f00ea59fbba1063621a84e5e039a97e0292c080ecd5ff98afd1b5147487fcea6",
  "2a060eb2580af67051c47773df0a2b72a91806c76a57ae0467088625a61246e1",
];

test("the build gives the same bytes on every machine", () => {
  const hashes = [1, 2].map((version) =>
    createHash("sha256").update(program(version)).digest("hex"),
  );
  assert.deepEqual(hashes, SHA_256);
});
