// Nodes come back with old or empty disks.

import { view } from "../chain-view.js";
import { type Act, answering, apart, backUp, bounce, comeBackAlone, cut } from "../faults.js";
import { empty, heal, oneOfEach, overAThird, quiet, restore, setClocks } from "../faults.js";
import { start, stop, victims, withQuorum } from "../faults.js";
import type { Machine } from "../machine.js";
import { k1, k2, nodes, o0, o1, others } from "../network.js";
import { plan, SLOT_MILLIS, slots } from "../run.js";

/** Below this height a Kestrel has pruned no block. */
const UNPRUNED_BLOCKS = 3000;

/** Takes a backup, and lets it grow old by that many slots and then by a quiet spell. */
async function age(list: Machine[], count: number): Promise<void> {
  await backUp(list);
  await slots(count);
  await quiet(list);
}

export const LOST_DISKS: Record<string, Act> = {
  "empty-chain": withQuorum(async () => {
    const list = victims();
    await comeBackAlone(list, () => empty(list, "chain"));
  }),

  "empty-chains-in-a-stall": async () => {
    const list = overAThird();
    cut(apart(list));
    await slots(6);
    await bounce(list, () => empty(list, "chain"));
    await answering(list);
    heal();
  },

  "empty-disk": withQuorum(async () => {
    const list = victims();
    await quiet(list);
    await comeBackAlone(list, () => empty(list, "data", "mirror"));
  }),

  "old-chain": withQuorum(async () => {
    const list = victims();
    await backUp(list);
    await slots(8);
    await bounce(list, () => restore(list, "chain"));
  }),

  "old-data": withQuorum(async () => {
    const list = victims();
    await age(list, 6);
    await comeBackAlone(list, () => restore(list, "data"));
  }),

  "old-machine": withQuorum(async () => {
    const list = victims();
    await age(list, 6);
    await bounce(list, () => restore(list, "data", "mirror"));
  }),

  "old-data-slow-clock": withQuorum(async () => {
    const list = [plan.pick([k1, k2]), plan.pick([o0, o1])];
    await age(list, 20);
    await bounce(list, () => {
      restore(list, "data");
      setClocks(list, -30 * SLOT_MILLIS);
    });
    await answering(list);
    await slots(8);
    setClocks(list, 0);
  }, 23),

  "old-data-in-a-stall": async () => {
    const list = oneOfEach();
    await age(list, 4);
    await stop(overAThird(...list));
    await slots(5);
    await comeBackAlone(list, () => restore(list, "data"));
    await slots(5);
  },

  "journal-lost": withQuorum(async () => {
    const list = victims();
    await quiet(list);
    await bounce(list, () => empty(list, "journal"));
  }),

  // All but one lose their chains, or get old ones back, and build on those while the one is out of reach.
  "one-keeps-its-chain": async () => {
    const canKeep = ({ client }: Machine) => client === "ordo" || view.height < UNPRUNED_BLOCKS;
    const keeper = plan.pick(nodes.filter(canKeep));
    const rest = others([keeper]);
    await backUp(rest);
    await slots(10);
    await stop(overAThird(keeper));
    await slots(4);
    await stop(rest);
    for (const node of rest) {
      if (plan.chance(0.3)) node.empty("chain");
      else node.restore("chain");
    }
    cut(apart([keeper]));
    start(rest);
    await answering(rest);
    await slots(30, 80);
    heal();
  },

  "old-machine-in-a-stall": async () => {
    const list = oneOfEach();
    const down = overAThird(...list);
    await quiet(list);
    await backUp(list);
    await stop(down);
    cut(apart(list));
    await slots(5);
    await bounce(others(down), () => restore(list, "data", "mirror"));
    heal();
  },

  "old-data-on-over-a-third": async () => {
    const list = overAThird();
    await age(list, 6);
    await bounce(list, () => restore(list, "data"));
  },

  "journal-lost-while-cut-off": async () => {
    const list = oneOfEach();
    cut(list.flatMap((node) => apart([node])));
    await slots(1);
    await stop(list);
    empty(list, "journal");
    heal();
  },

  // Each has the only copies of what the other accepts.
  "journal-lost-beside-its-keeper": async () => {
    const list = oneOfEach();
    cut(apart(list));
    await slots(10);
    await stop(list);
    empty([plan.pick(list)], "journal");
    heal();
  },
};
