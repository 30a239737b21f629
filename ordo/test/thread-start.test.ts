/** See journal/bugs/fixed/ordo-aborts-as-it-stops.md. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { Worker } from "node:worker_threads";

const SCRIPT = `
  const { parentPort, workerData } = require("node:worker_threads");
  const isLoaded = () => Object.keys(require.cache).some((it) => /secp256k1.*[.]node$/.test(it));
  import(workerData).then(({ SCHEMES }) => {
    const atStart = isLoaded();
    const isValid = SCHEMES.ecdsa(Buffer.alloc(32), Buffer.alloc(1), Buffer.alloc(65, 1));
    parentPort.postMessage({ atStart, isValid, atEnd: isLoaded() });
  });`;

test("a thread loads the ECDSA binding only for a signature", async () => {
  const workerData = new URL("../src/core/crypto.js", import.meta.url).href;
  const [seen] = await once(new Worker(SCRIPT, { eval: true, workerData }), "message");
  assert.deepEqual(seen, { atStart: false, isValid: false, atEnd: true });
});
