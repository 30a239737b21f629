import { now } from "../../common/time.js";
import { apart, backUp, bounce, cut, heal, oneWay, pause, setClocks } from "../faults.js";
import type { Machine } from "../machine.js";
import { machines, nodes, o0, others, signer, singles } from "../network.js";
import { plan, SLOT_MILLIS, slots } from "../run.js";

const LANES = 3;
const CLOCK_ERRORS_IN_SLOTS = [-600, -20, -2, 0, 2, 20, 600];

/** Overlapping faults. One node keeps its chain, only one loses its log, and only two have wrong clocks. */
export async function chaos(): Promise<void> {
  const end = now() + 60 * SLOT_MILLIS;
  const shuffled = plan.shuffle(machines);
  const keeper = o0;
  const forgetful = plan.pick(singles.filter((node) => node !== keeper));
  const drifting = plan.shuffle(nodes.filter(({ hasClock }) => hasClock)).slice(0, 2);
  const mayLose = (machine: Machine) => machine !== signer && machine !== keeper;

  const rollBack = async (node: Machine) => {
    await backUp([node]);
    await slots(2, 8);
    await bounce([node], () => node.restore(node === forgetful ? "signing" : "chain"));
  };
  const faults: ((machine: Machine) => unknown)[] = [
    (it) => bounce([it]),
    (it) => bounce([it], undefined, "SIGTERM"),
    (it) => pause([it], SLOT_MILLIS * plan.between(0, 8)),
    (it) => mayLose(it) && bounce([it], () => it.empty("chain")),
    (it) => mayLose(it) && it.connection && rollBack(it),
    (it) => drifting.includes(it) && it.setClock(SLOT_MILLIS * plan.pick(CLOCK_ERRORS_IN_SLOTS)),
  ];
  // Each machine is in one lane, so that it has one fault at a time.
  const troubleLane = async (_: unknown, lane: number) => {
    const members = shuffled.filter((_, at) => at % LANES === lane);
    while (now() < end) {
      await slots(1, 6);
      await plan.pick(faults)(plan.pick(members));
    }
  };
  await Promise.all([keepCutting(end), ...Array.from({ length: LANES }, troubleLane)]);
  setClocks(drifting, 0);
}

async function keepCutting(end: number): Promise<void> {
  while (now() < end) {
    const list = plan.shuffle(nodes).slice(0, 1 + plan.below(5));
    cut(plan.pick([apart(list), oneWay(list, others(list)), oneWay(others(list), list), []]));
    await slots(2, 10);
  }
  heal();
}
