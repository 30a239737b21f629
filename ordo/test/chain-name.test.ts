/** The chain's name and its token (X9.1). */

import assert from "node:assert/strict";
import { test } from "node:test";
import { chainNameIn } from "../src/rpc/chain-name.js";

const nameFor = (hex?: string) =>
  chainNameIn({ get: (key) => (hex && String(key) === ":chain" ? Buffer.from(hex, "hex") : null) });

test("the state names the chain and its token", () => {
  assert.deepEqual(nameFor("1c486172626f75720c484252"), { name: "Harbour", token: "HBR" });
  assert.deepEqual(nameFor("08c3a90431"), { name: "é", token: "1" });
});

test("any other value leaves both at their defaults", () => {
  const long = [`0501${"61".repeat(65)}0431`, `046134${"31".repeat(13)}`];
  for (const hex of [
    undefined,
    "000431",
    "046100",
    "04ff0431",
    "04610420",
    "046108310a",
    "0461043100",
    ...long,
  ]) {
    assert.deepEqual(nameFor(hex), { name: "Tessera", token: "TSR" }, hex);
  }
});
