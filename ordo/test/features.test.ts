/** The features in a greeting (N3.1). */

import assert from "node:assert/strict";
import { test } from "node:test";
import { featuresIn, withFeatures } from "../src/network/features.js";

test("a greeting has the features that its ending names, and unknown bits are ignored", () => {
  const of = (client: string) => featuresIn(Buffer.from(client));
  assert.deepEqual(of("kestrel/0.2.0 +2"), ["keepers"]);
  assert.deepEqual(of("other +fffffffffffffff9"), ["claims", "accounts"]);
  assert.deepEqual(featuresIn(withFeatures("ordo", ["claims", "keepers"])), ["claims", "keepers"]);
  for (const ending of ["", "+3", " +", " +F", " +3 ", " +3\n", " +00000000000000003"]) {
    assert.deepEqual(of(`ordo/0.2.0${ending}`), [], JSON.stringify(ending));
  }
});
