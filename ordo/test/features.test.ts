/** The features in a greeting (N3.1). */

import assert from "node:assert/strict";
import { test } from "node:test";
import { featuresIn, withFeatures } from "../src/network/features.js";

test("a greeting has the features that its ending names, and unknown bits are ignored", () => {
  const of = (client: string) => featuresIn(Buffer.from(client));
  assert.deepEqual(of("kestrel/0.2.0 +7"), []);
  assert.deepEqual(of("other +fffffffffffffff8"), ["rolls", "accounts", "words", "pings", "trees"]);
  assert.equal(
    parseInt(String(withFeatures("ordo")).split("+")[1], 16) & 7,
    7,
    "0.2.0 looks for these",
  );
  assert.deepEqual(of("other +10"), ["accounts"]);
  for (const ending of ["", "+10", " +", " +1F", " +10 ", " +10\n", " +00000000000000010"]) {
    assert.deepEqual(of(`ordo/0.2.0${ending}`), [], JSON.stringify(ending));
  }
});
