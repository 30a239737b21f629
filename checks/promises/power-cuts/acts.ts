// When the power is cut, and whose.

import { setTimeout as sleep } from "node:timers/promises";
import { now, until } from "../common/time.js";
import { Saved } from "./disk.js";
import type { Event, Machine } from "./machine.js";
import { cutOff, kestrels, machines, nodes, ordos, pair, signer } from "./network.js";
import { auditAccepted } from "./payments.js";
import { count, isControl, plan, slots } from "./run.js";
import { auditSigner } from "./signatures.js";

const START_MILLIS = 60_000;

async function each(list: Machine[], work: (machine: Machine) => Promise<void>): Promise<void> {
  await Promise.all(list.map(work));
}

export async function cut(machine: Machine, saved?: Saved): Promise<void> {
  const { role, client, startedAt, status, hasAnswered } = machine;
  count(`cuts of ${role === "signer" ? "the signer" : `a ${role} ${client}`}`);
  if (role === "signer" ? now() - startedAt < 2000 : !status?.caughtUp) {
    count(hasAnswered ? "cuts while catching up" : "cuts during a start");
  }
  await machine.cutPower(saved ?? (!isControl && plan.chance(0.3) ? Saved.Names : Saved.Nothing));
  await (role === "signer" ? auditSigner() : auditAccepted(machine));
}

export async function restart(machine: Machine): Promise<void> {
  const isHeld = plan.chance(0.7);
  await slots(0, 1);
  machine.start({ isHeld });
}

function some(least: number, most: number): Machine[] {
  return plan.shuffle(machines).slice(0, least + plan.below(most - least + 1));
}

/** A random moment, or the one just after the machine has let something out. */
function moment(machine: Machine): Promise<void> {
  const events: Event[] =
    machine === signer ? ["vote", "vote", "seal"] : ["vote", "seal", "accept", "final"];
  const event = plan.pick([...events, undefined]);
  return event ? machine.next(event) : slots(0, 2);
}

async function cutTogether(list: Machine[]): Promise<void> {
  await moment(list[0]);
  await each(list, (machine) => cut(machine));
}

function cutSoon(machine: Machine): Promise<void> {
  return cutTogether([machine]);
}

/** Cuts again just before one of the first syncs of its start, or else a little after it first answers. */
async function stumble(machine: Machine): Promise<void> {
  const [syncs, millis] = machine === signer ? [6, 5000] : [24, START_MILLIS];
  for (let left = 1 + plan.below(3); left > 0; left--) {
    machine.start({ isHeld: true, dieAtSync: 1 + plan.below(syncs) });
    await until(() => !machine.process || machine.isAudited, millis);
    await until(() => !machine.process, 500);
    await cut(machine);
  }
}

/** What a killed process wrote is read back by the next as if it were saved, though it may never have been synced. */
async function killThenCut(machine: Machine): Promise<void> {
  await moment(machine);
  await sleep(plan.between(0, 30));
  await machine.kill();
  count("kills");
  await machine.disconnected();
  machine.start();
  await (machine === signer ? slots(3) : until(() => machine.isAudited, START_MILLIS));
  await slots(0, 1);
  await cut(machine);
}

export const ACTS: Record<string, () => Promise<void>> = {
  "cut-off": async () => {
    const list = [plan.pick(kestrels), plan.pick(ordos), plan.pick(pair)];
    cutOff(list);
    await slots(2, 5);
    await each([...list, signer], cutSoon);
    cutOff([]);
  },

  one: async () => {
    for (const machine of some(2, 2)) {
      await cutSoon(machine);
      await restart(machine);
    }
  },

  several: () => cutTogether(some(2, 5)),

  "one-by-one": () =>
    each(machines, async (machine) => {
      await slots(0, 2);
      await cutSoon(machine);
      await restart(machine);
    }),

  all: () => cutTogether(plan.shuffle(machines)),

  // The calm lets unsynced state pile up.
  "all-at-finality": async () => {
    await slots(4, 16);
    await plan.pick(nodes).next("final");
    await each(machines, (machine) => cut(machine));
  },

  "all-cut-off": async () => {
    cutOff(plan.shuffle(nodes));
    await slots(1, 4);
    await each(machines, cutSoon);
    cutOff([]);
  },

  "during-starts": () =>
    each(some(3, 5), (machine) => cutSoon(machine).then(() => stumble(machine))),

  "all-as-they-resume": async () => {
    await cutTogether(plan.shuffle(machines));
    await each(machines, restart);
    await plan.pick(machines).next(plan.pick<Event>(["vote", "seal"]), 40);
    await each(machines, (machine) => cut(machine));
  },

  "kill-then-cut": async () => {
    const list = some(3, 5);
    if (plan.chance(0.5)) cutOff(list);
    await each(list, killThenCut);
    cutOff([]);
  },
};
