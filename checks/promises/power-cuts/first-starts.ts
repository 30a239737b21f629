// With no network, cuts a machine's very first start just before each sync in turn. It must then
// start unaided, and its launch must not be lost (spec S2).

import { setTimeout as sleep } from "node:timers/promises";
import { waitFor } from "../../attacks/harness/time.js";
import { Link } from "../common/link.js";
import { until } from "../common/time.js";
import { cut } from "./acts.js";
import { Saved } from "./disk.js";
import type { Machine } from "./machine.js";
import { fail } from "./run.js";

const MOST_SYNCS = 100;
const START_MILLIS = 60_000;
/** A start may still sync for this long after it first answers. */
const AFTERMATH_MILLIS = 1500;

export async function cutFirstStarts(machine: Machine): Promise<void> {
  let isPastLastSync = false;
  for (let sync = 1; !isPastLastSync && sync < MOST_SYNCS; sync++) {
    for (const saved of [Saved.Names, Saved.Nothing]) {
      machine.makeNew();
      await machine.flush();
      machine.start({ dieAtSync: sync });
      isPastLastSync =
        (await comesUp(machine)) && !(await until(() => !machine.process, AFTERMATH_MILLIS));
      await cut(machine, saved);
      await checkSecondStart(machine, `before sync ${sync}; saved: ${Saved[saved]}`);
    }
  }
}

async function checkSecondStart(machine: Machine, where: string): Promise<void> {
  machine.start();
  if (await comesUp(machine)) {
    if (!(await isTrusted(machine))) await sleep(AFTERMATH_MILLIS);
    if (!(await isTrusted(machine))) fail("the launch was lost", machine.name, where);
  } else {
    fail("did not start again", machine.name, where);
  }
  await machine.kill();
}

async function comesUp(machine: Machine): Promise<boolean> {
  const answers = async () => (await isTrusted(machine)) !== undefined;
  return (await waitFor(START_MILLIS, () => !machine.process || answers())) && !!machine.process;
}

/** Undefined until it answers. */
async function isTrusted(machine: Machine): Promise<boolean | undefined> {
  if (machine.role === "signer") {
    const untrusted = /(\d) untrusted/.exec(machine.lastLog());
    return untrusted ? untrusted[1] === "0" : undefined;
  }
  const { result } = await Link.callAsOperator(machine.host, "tessera_signingHistory");
  return result?.logs[0].trusted;
}
