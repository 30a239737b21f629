// One of the threads that threads.ts starts.

import { parentPort, workerData } from "node:worker_threads";
import { isGenuine, readGenesis, readJustification } from "./formats.js";
import { precommitsOf } from "./justifications.js";
import { Skimmer } from "./ledger/skim.js";
import { bufferOf, unpack } from "./packed.js";
import { firstState, judgeFirst, judgeFrom, type Outcome } from "./replay.js";
import { Cursor, type Hex, unhex } from "./scale.js";
import type { Job } from "./threads.js";

const job: Job = workerData;

parentPort!.postMessage({ genuine: job.justifications.map(isWhollyGenuine) });
parentPort!.postMessage({ outcomes: judgeStretch() });

function isWhollyGenuine({ bytes, set }: Job["justifications"][0]): boolean {
  const justification = Cursor.decode(unhex(bytes), readJustification);
  return justification !== undefined && precommitsOf(justification, set).every(isGenuine);
}

/** Gives nothing below a block that has no state, where the verdicts follow from that block's. */
function judgeStretch(): Map<Hex, Outcome> {
  const genesis = Cursor.decode(bufferOf(job.genesis), readGenesis)!;
  const { hash } = genesis.header;
  const lookupsAt = (block: Hex) => job.lookups.get(block)!;
  const first = firstState(genesis);
  const skimmer = new Skimmer(first, hash);
  if (!job.skimmed.every((block) => skimmer.pass(unpack(block)))) return new Map();
  const own: [Hex, Outcome][] = job.isFirst
    ? [[hash, judgeFirst(genesis, first, lookupsAt(hash))]]
    : [];
  const start = { hash: job.skimmed.at(-1)?.hash ?? hash, state: skimmer.state() };
  return new Map([...own, ...judgeFrom(start, job.judged, unpack, hash, lookupsAt)]);
}
