import assert from "node:assert/strict";
import { createRequire } from "node:module";
import { test } from "node:test";
import { compactAddLength } from "@polkadot/util";
import { ROOT } from "./repository.js";

/** A block of the fast preset has held so many: 3,693 batches, with 20 each. */
const EVENTS = 73_860;
const todo = "known bug sidecar-blind-to-many-events: too many events";

test("Sidecar's decoder takes as many events as a fast block can have", { todo }, () => {
  const asSidecar = createRequire(`${ROOT}checks/node_modules/@substrate/api-sidecar/package.json`);
  const registry = new (asSidecar("@polkadot/types").TypeRegistry)();
  const encoded = compactAddLength(new Uint8Array(EVENTS));
  assert.doesNotThrow(() => registry.createType("Vec<bool>", encoded), "too many events");
});
