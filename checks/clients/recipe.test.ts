import assert from "node:assert/strict";
import { test } from "node:test";
import { recipe } from "./recipe.js";

test("the recipe throws if its node cannot tell what used the nonce", async () => {
  let calls = 0;
  // The last answer only ends the loop.
  const rpc = async (): Promise<any> => {
    if (++calls > 3) return { status: "used" };
    throw Object.assign(new Error("4002: pruned"), { code: 4002 });
  };
  await assert.rejects(
    recipe.payOnce(rpc, "account", 0, async () => null, new Set()),
    Error,
    "it went on asking",
  );
});
