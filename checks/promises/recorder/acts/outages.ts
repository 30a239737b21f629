// Kills, pauses, cuts and wrong clocks.

import { setTimeout as sleep } from "node:timers/promises";
import { until } from "../../common/time.js";
import { view } from "../chain-view.js";
import * as faults from "../faults.js";
import { type Act, apart, bounce, cut, heal, oneWay, pause, start, stop } from "../faults.js";
import { next, oneOfEach, overAThird, setClocks, victims, withQuorum } from "../faults.js";
import { users } from "../genesis.js";
import {
  connected,
  k0,
  k1,
  k2,
  machines,
  nodes,
  o0,
  o1,
  others,
  pair,
  signer,
} from "../network.js";
import { plan, SLOT_MILLIS, slots } from "../run.js";
import { busyUser, payment, submit } from "../traffic.js";

const HOUR_MILLIS = 3_600_000;
/** Over the backlog from which both clients say that the network is busy (spec/policy/pool.md). */
const CROWD = 12_288;

export const OUTAGES: Record<string, Act> = {
  "kill-one": withQuorum(async () => {
    for (const node of victims()) {
      await next(node, "onFinalized");
      await bounce([node]);
      await slots(3);
    }
  }),

  "kill-third": withQuorum(async () => {
    await stop(victims());
    await slots(6);
  }),

  "kill-over-a-third": async () => {
    await stop(overAThird());
    await slots(8);
  },

  // Each sender keeps to one node, so that its payments are ready there and count as a backlog.
  "crowd-in-a-stall": async () => {
    await stop(overAThird());
    const doors = connected();
    for (let left = CROWD; left > 0; left--) {
      const user = busyUser();
      submit(doors[users.indexOf(user) % doors.length], user, user.nonce++, payment());
      if (left % 8 === 0) await sleep(10);
    }
    await slots(3);
  },

  // Finality needs them, and they must then end when told to.
  "logs-that-nobody-reads": async () => {
    const list = [k0, k1, k2, o0, signer];
    await bounce(list, () => list.forEach((machine) => (machine.isLogUnread = true)));
    await faults.answering(list.filter((machine) => machine !== signer));
    await withQuorum(() => slots(35), 312)();
    await stop(list, "SIGTERM");
    list.forEach((machine) => (machine.isLogUnread = false));
  },

  "kill-all": async () => {
    await next(plan.pick(nodes), "onFinalized");
    await bounce(machines);
  },

  "stop-all": () => bounce(machines, undefined, "SIGTERM"),

  "kill-while-starting": withQuorum(async () => {
    const list = victims();
    for (let left = 4; left > 0; left--) {
      await bounce(list);
      await slots(0.2, 4);
    }
  }),

  "pause-short": withQuorum(async () => {
    for (let left = 5; left > 0; left--) {
      await pause(victims(), SLOT_MILLIS * plan.between(0.1, 2.1));
      await slots(0, 1);
    }
  }),

  "pause-long": withQuorum(() => pause(victims(), 15 * SLOT_MILLIS)),

  "pause-all": () => pause(machines, 12 * SLOT_MILLIS),

  "cut-off": withQuorum(async () => {
    cut(apart(victims()));
    await slots(12);
    heal();
  }),

  "cut-one-way": withQuorum(async () => {
    const [mute, deaf] = plan.shuffle(oneOfEach());
    cut([...oneWay([mute], others([mute])), ...oneWay(others([deaf]), [deaf])]);
    await slots(12);
    heal();
  }),

  "cut-half-one-way": async () => {
    const list = overAThird();
    cut(plan.chance(0.5) ? oneWay(list, others(list)) : oneWay(others(list), list));
    await slots(10);
    heal();
  },

  "accept-and-die": withQuorum(async () => {
    const list = victims();
    cut(apart(list));
    await slots(6);
    await Promise.all(list.map((node) => next(node, "onAccepted").then(() => stop([node]))));
    heal();
  }),

  "clock-steps": withQuorum(async () => {
    const list = plan.shuffle([plan.pick([k1, k2]), plan.pick([o0, o1])]);
    list[0].setClock(HOUR_MILLIS);
    list[1].setClock(-HOUR_MILLIS);
    await slots(5);
    await bounce(list);
    await faults.answering(list);
    await slots(6);
    setClocks(list, 0);
  }, 23),

  "clock-glitch": withQuorum(async () => {
    const list = nodes.filter(({ hasClock }) => hasClock);
    for (const offsetMillis of [plan.pick([-600_000, 600_000]), 0]) {
      setClocks(list, offsetMillis);
      await slots(8);
    }
  }, 23),

  // Two singles are down, so that finality needs the pair.
  "pair-loses-a-node": async () => {
    const [first, second] = plan.shuffle(pair);
    await stop(oneOfEach());
    await withQuorum(async () => {
      await stop([first]);
      await slots(6);
      first.empty("chain");
      start([first]);
      await until(() => first.status?.keys[0]?.voting, faults.START_MILLIS);
      await pause([second], 10 * SLOT_MILLIS);
    }, 46)();
  },

  // The whole pair restarts, and one node has neither a chain nor peers. Then finality needs the pair.
  "pair-restarts-with-a-laggard": async () => {
    const laggard = plan.pick(pair);
    cut(apart([laggard]));
    await bounce([signer, ...pair], () => laggard.empty("chain"));
    await faults.answering(pair);
    await stop(oneOfEach());
    await withQuorum(() => slots(35), 46)();
    heal();
  },

  // Each node of the pair restarts in a long stall, which can then end only with the pair's votes.
  "pair-restarts-in-a-long-stall": async () => {
    const [returning, ...down] = overAThird();
    await stop([returning, ...down]);
    await slots(18);
    for (const node of plan.shuffle(pair)) {
      await bounce([node]);
      await faults.answering([node]);
      await slots(5);
    }
    start([returning]);
    await faults.answering([returning]);
    await withQuorum(() => slots(35), 46)();
  },

  "signer-faults": withQuorum(async () => {
    await faults.backUp([signer]);
    await pause([signer], 6 * SLOT_MILLIS);
    await slots(3);
    await bounce([signer]);
    await slots(8);
    await bounce([signer], () => signer.restore("data"));
    await slots(8);
    await bounce([signer, ...pair]);
  }),
};

/** Longer than states are kept, and than a transaction used to be kept behind a gap. */
async function letManyBlocksPass(): Promise<void> {
  const from = view.height;
  await until(() => view.height > from + 280, 600 * SLOT_MILLIS);
}

/** These are best with `--slot 300`. */
export const LONG_OUTAGES: Record<string, Act> = {
  "long-absence": withQuorum(async () => {
    const list = victims();
    await faults.quiet(list);
    cut(apart(list));
    await letManyBlocksPass();
    heal();
    for (const node of list) node.isAway = false;
  }),

  // What others accepted waits behind nonces that only the absent nodes have.
  "long-absence-with-payments": async () => {
    const list = oneOfEach();
    cut(apart(list));
    await slots(3);
    await stop(list);
    heal();
    await letManyBlocksPass();
  },
};
