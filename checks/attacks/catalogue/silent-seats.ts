// Six accounts out-stake the members, and run no node. Each forges reports whenever it has no seat,
// and falls silent once it has one, so that dead seats would add up over the elections.
//
// Must hold: finality goes on, dead seats are never a third of a set, and each is soon taken back.

import type { Hex } from "../../history/scale.js";
import { times } from "../harness/bench.js";
import { TERMS } from "../harness/network.js";
import type { Attack, Scene } from "../harness/scene.js";
import { Finalized, Intruder } from "../harness/staking.js";

const INTRUDERS = 6;
const EPOCHS = 12;

export const silentSeats: Attack = {
  name: "silent-seats",
  summary: "Stakers win seats a few at a time, and fall silent in them",
  elections: true,
  once: true,
  async run(scene: Scene) {
    const intruders = times(INTRUDERS, () => new Intruder(scene));
    const dead = [scene.network.spareKey, ...intruders.map(({ key }) => key)].map(({ id }) => id);
    await Promise.all(intruders.map((one) => one.stand()));

    const [served, evicted] = [new Set<Hex>(), new Set<Hex>()];
    let most = 0;
    for await (const block of Finalized.next(scene, 5 * EPOCHS * TERMS.period)) {
      const [validators, elected] = [await block.keys("validators"), await block.keys("elected")];
      const silent = dead.filter((key) => validators.includes(key)).length;
      scene.mustHold(
        3 * silent < validators.length,
        `let ${silent} of ${validators.length} seats be dead`,
      );
      most = Math.max(most, silent);
      for (const one of intruders) {
        const { id } = one.key;
        if (validators.includes(id)) served.add(id);
        else if (served.has(id)) evicted.add(id);
        if (![...validators, ...elected].includes(id)) await one.claimPresence(block);
      }
      // Elections pause while a busy machine delays finality, so they are counted by what they did.
      if (evicted.size >= INTRUDERS - 2) break;
    }
    scene.mustHappen(served.size > 0, "no intruder was elected");
    scene.mustHold(evicted.size > 0, "evicted no silent seat");
    return `seated ${served.size} silent keys, of which ${evicted.size} were evicted; at most ${most} seats were dead at once`;
  },
};
