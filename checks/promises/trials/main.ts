// `bin/promises trials [NAME...]`: plays each trial against each client, and counts the evidence.

import { fork } from "node:child_process";
import { once } from "node:events";
import { fileURLToPath } from "node:url";
import { parseArgs } from "node:util";
import { type Client, CLIENTS } from "../../clients/repository.js";
import { Outcome } from "../checker/verdicts.js";
import { conflictingFinality } from "./conflicting-finality.js";
import { council } from "./council.js";
import { longAbsence } from "./long-absence.js";
import { standby } from "./standby.js";
import type { Trial } from "./trial.js";

const TRIALS = [conflictingFinality, council, longAbsence, standby];
const NOT_STAGED = 2;

async function play(trial: Trial, client: Client): Promise<number> {
  const title = `P${trial.promise} ${trial.name} (${client})`;
  let [judged, broken] = [0, 0];
  try {
    await trial.play(client, (isKept, what) => {
      judged++;
      if (isKept) return;
      broken++;
      console.log(`BROKEN ${title}: not so that ${what}`);
    });
  } catch (error: any) {
    console.log(`NOT STAGED ${title}: ${error.message}`);
    return broken ? Outcome.Broken : NOT_STAGED;
  }
  console.log(broken ? `${title} BROKEN ${broken}/${judged}` : `${title} held ${judged}`);
  return broken ? Outcome.Broken : Outcome.Held;
}

/** A site's nodes end with its process, so each play has one of its own. */
async function playApart({ name }: Trial, client: Client): Promise<number> {
  const child = fork(fileURLToPath(import.meta.url), [name, "--client", client]);
  const [code] = await once(child, "exit");
  return code ?? NOT_STAGED;
}

const { values, positionals: names } = parseArgs({
  options: { client: { type: "string" } },
  allowPositionals: true,
});
const trials = TRIALS.filter(({ name }) => names.length === 0 || names.includes(name));
const clients = CLIENTS.filter((it) => !values.client || it === values.client);
if (trials.length < names.length || clients.length === 0) {
  console.error(`The trials are ${TRIALS.map(({ name }) => name)}, and the clients ${CLIENTS}.`);
  process.exit(NOT_STAGED);
}
if (trials.length === 1 && clients.length === 1) process.exit(await play(trials[0], clients[0]));

const codes = [];
for (const trial of trials) {
  codes.push(...(await Promise.all(clients.map((client) => playApart(trial, client)))));
}
process.exit(codes.includes(Outcome.Broken) ? Outcome.Broken : Math.max(...codes));
