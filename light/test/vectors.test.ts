import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { fromHex, toHex } from "../src/bytes.js";
import { isSigned } from "../src/finality.js";
import { provenValue } from "../src/trie.js";

function vectors(file: string, op: string) {
  const text = readFileSync(
    new URL(`../../../spec/vectors/${file}.jsonl`, import.meta.url),
    "utf8",
  );
  const all = text
    .trim()
    .split("\n")
    .map((line) => JSON.parse(line));
  const found = all.filter(
    ({ request, expect }) =>
      request.op === op && !request.sr25519 && !request.ecdsa && !expect.error,
  );
  assert.ok(found.length > 10);
  return found;
}

test("every sound proof of the spec's is read as it says", () => {
  for (const { name, request, expect } of vectors("proofs", "read_proof")) {
    const value = provenValue(request.root, request.proof.map(fromHex), fromHex(request.key));
    assert.equal(value && toHex(value), expect.value, name);
  }
});

test("every signature of the spec's that a vote could hold gets its verdict", async () => {
  for (const { name, request, expect } of vectors("signatures", "verify")) {
    const [key, message, signature] = [request.key, request.message, request.signature].map(
      fromHex,
    );
    if (key.length === 32 && signature.length === 64)
      assert.equal(await isSigned(key, message, signature), expect.valid, name);
  }
});
