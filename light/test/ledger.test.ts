import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { fromHex, hashOf, toHex } from "../src/bytes.js";
import { Header } from "../src/header.js";
import { Ledgers } from "../src/ledger.js";
import type { Rpc } from "../src/rpc.js";

type Digest = Header["fields"]["digest"];

const CODE = readFileSync(new URL("../../../runtime/build/tessera-v1.wasm", import.meta.url));
/** A leaf of ten nibbles, with its value's hash. */
const ROOT = concatBytes(Uint8Array.of(0x20 + 10), utf8ToBytes(":code"), fromHex(hashOf(CODE)));
const INHERENT: Digest[0] = { tag: "consensus", value: [utf8ToBytes("TSRT"), Uint8Array.of(4)] };
const MARK: Digest[0] = { tag: "upgrade", value: undefined };

/** From a node that holds only this block, whose state has only the program. */
async function readAccount(...digest: Digest) {
  const other = hashOf(new Uint8Array());
  const block = new Header({
    parent: other,
    number: 9,
    stateRoot: hashOf(ROOT),
    bodyRoot: other,
    digest,
  });
  const rpc: Rpc = async (_method, ...params) => {
    if (params.at(-1) !== block.hash) throw new Error("pruned");
    return { proof: [ROOT, CODE].map(toHex) };
  };
  return (await new Ledgers().at(rpc, block)).account(new Uint8Array(32));
}

test("a node's oldest state is read by its own program, unless its block may have upgraded", async () => {
  assert.equal((await readAccount(INHERENT)).free, 0n);
  await assert.rejects(readAccount(INHERENT, MARK), /pruned/);
  await assert.rejects(readAccount(), /pruned/);
});

test(
  "so is one whose block has upgraded",
  { todo: "known bug light-client-misses-oldest-state: it cannot be read" },
  () => assert.doesNotReject(readAccount(INHERENT, MARK), "it cannot be read"),
);
