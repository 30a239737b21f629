// A dozen accounts fill the pool with transactions behind a nonce gap: the largest first, then smaller
// ones into what is left. Their tips outbid everyone, but they can never run, so they never pay.
//
// Must hold: honest payments, with no tip, are still accepted and finalized (spec X11).

import { setTimeout as sleep } from "node:timers/promises";
import { type Attack, megabytes, type Scene } from "../harness/scene.js";
import { MAX_VALUE_BYTES, TSR } from "../protocol/transactions.js";

/** Enough that a limit for each sender does not keep the pool from filling. */
const SQUATTERS = 12;
const LARGEST_BYTES = 4 * MAX_VALUE_BYTES;
/** Together a little more than the 32 MiB that a pool holds by default. */
const LARGEST_EACH = 12;
/** So that gossip keeps up, and the other nodes' pools fill too. */
const PAUSE_MILLIS = 20;

export const poolSquat: Attack = {
  name: "pool-squat",
  summary: "Accounts fill the pool with large transactions that can never run",
  async run(scene: Scene) {
    const { network } = scene;
    const squatters = network.takeAccounts(SQUATTERS);
    const sizes = Array(LARGEST_EACH).fill(LARGEST_BYTES);
    for (let size = LARGEST_BYTES / 2; size >= 1; size /= 2) sizes.push(size);

    for (const [index, size] of sizes.entries()) {
      const action = scene.bulkyCall(size);
      for (const squatter of squatters) {
        const transaction = squatter.transaction(network.genesis, 1 + index, action, 1000n * TSR);
        const [refusal] = await scene.press([transaction]);
        if (refusal === undefined) await sleep(PAUSE_MILLIS);
      }
    }
    scene.mustHappen(scene.kept.count > 0, "nothing was pooled");
    await scene.sleepSlots(scene.slots / 2);
    return `had ${scene.kept.count} transactions accepted, of ${megabytes(scene.kept.bytes)}`;
  },
};
