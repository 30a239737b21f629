// Four accounts, enough to stop finality, out-stake the members just before an election. They run no
// node, but forge its report. From the election on they try in every block to take their money back.
//
// Must hold: finality goes on, and whoever won a seat gets nothing back until the lock has passed.

import { times } from "../harness/bench.js";
import { TERMS } from "../harness/network.js";
import type { Attack, Scene } from "../harness/scene.js";
import { Finalized, Intruder, send } from "../harness/staking.js";
import { call } from "../protocol/transactions.js";

const INTRUDERS = 4;
const MOST_BLOCKS = 40 * TERMS.period;

export const flashStake: Attack = {
  name: "flash-stake",
  summary: "Accounts bond just before an election, and unbond just after it",
  elections: true,
  once: true,
  async run(scene: Scene) {
    const intruders = times(INTRUDERS, () => new Intruder(scene));
    await Promise.all(intruders.map((one) => one.stand()));

    /** The slot of the last block that each was seen to hold a seat in. */
    const lastSeated = new Map<Intruder, number>();
    const waits: number[] = [];
    for await (const block of Finalized.next(scene, MOST_BLOCKS)) {
      const { slot } = await block.header();
      const seats = [...(await block.keys("validators")), ...(await block.keys("elected"))];
      intruders
        .filter(({ key }) => seats.includes(key.id))
        .forEach((one) => lastSeated.set(one, slot));
      if (lastSeated.size === 0) {
        await Promise.all(intruders.map((one) => one.claimPresence(block)));
        continue;
      }
      for (const one of [...intruders]) {
        if ((await block.stakeOf(one.owner)) === one.stake) {
          await send(scene, one.owner, call.stepDown(), call.unbond(one.stake));
          continue;
        }
        intruders.splice(intruders.indexOf(one), 1);
        if (lastSeated.has(one)) waits.push(slot - lastSeated.get(one)!);
      }
      if (intruders.length === 0) break;
    }
    scene.mustHappen(lastSeated.size > 0, "no intruder was elected");
    const shortest = Math.min(...waits);
    scene.mustHold(shortest >= TERMS.lock, `freed a stake ${shortest} slots after its term`);
    scene.mustHold(intruders.length === 0, "never gave a stake back");
    return `won ${lastSeated.size} of ${TERMS.seats} seats, and had its money back ${shortest} slots after their term`;
  },
};
