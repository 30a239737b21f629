/** A thread that checks signatures. What libsodium refuses, the node judges again by E7. */

import { setPriority } from "node:os";
import { workerData } from "node:worker_threads";
import sodium from "sodium-native";
import { CheckRing, PLACES } from "./check-ring.js";

// With no core free, it would take the node's own. Only Linux gives each thread a priority.
if (process.platform === "linux") setPriority(19);

const ring = new CheckRing(workerData);
for (let place = 0; ; place = (place + 1) % PLACES) {
  ring.serve(place, (key, message, signature) =>
    sodium.crypto_sign_verify_detached(signature, message, key),
  );
}
