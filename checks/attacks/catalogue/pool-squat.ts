// One account fills the pool with transactions behind a nonce gap: the largest first, then smaller
// ones into what is left. Their tips outbid everyone, but they can never run, so they never pay.
//
// Must hold: honest payments, with no tip, are still accepted and finalized (spec X11).

import { setTimeout as sleep } from "node:timers/promises";
import { type Attack, megabytes, type Scene } from "../harness/scene.js";
import { MAX_VALUE_BYTES, TSR } from "../protocol/transactions.js";

/** A pool holds 32 MiB by default. One that evicts instead of refusing would take them for ever. */
const MOST_BYTES = 36e6;
const MOST_OF_A_SIZE = 140;
/** So that gossip keeps up, and the other nodes' pools fill too. */
const PAUSE_MILLIS = 40;

export const poolSquat: Attack = {
  name: "pool-squat",
  summary: "One account fills the pool with large transactions that can never run",
  async run(scene: Scene) {
    const { network } = scene;
    const [squatter] = network.takeAccounts(1);
    let [pooled, pooledBytes] = [0, 0];
    for (let size = 4 * MAX_VALUE_BYTES; size >= 1; size /= 2) {
      const action = scene.bulkyCall(size);
      const most = pooledBytes < MOST_BYTES ? MOST_OF_A_SIZE : 2;
      for (let count = 0; count < most; count++) {
        const transaction = squatter.transaction(network.genesis, 1 + pooled, action, 1000n * TSR);
        if (!(await scene.submit([transaction]))) break;
        pooled++;
        pooledBytes += size;
        await sleep(PAUSE_MILLIS);
      }
    }
    scene.mustHappen(pooled > 0, "nothing was pooled");
    await scene.sleepSlots(scene.slots / 2);
    return `had ${pooled} transactions accepted, of ${megabytes(pooledBytes)}`;
  },
};
