// One of the processes that workers.ts starts. Its argument is the number of its job.

import { readFileSync } from "node:fs";
import { deserialize } from "node:v8";
import { isGenuine, readGenesis, readJustification } from "./formats.js";
import { precommitsOf } from "./justifications.js";
import { Skimmer } from "./ledger/skim.js";
import { unpack } from "./packed.js";
import { firstState, judgeFirst, judgeFrom, type Outcome } from "./replay.js";
import { Cursor, type Hex, unhex } from "./scale.js";
import type { Job, Work } from "./workers.js";

const [file, index] = process.argv.slice(2);
const work: Work = deserialize(readFileSync(file));
const job = work.jobs[Number(index)];

await tell({ genuine: job.justifications.map(isWhollyGenuine) });
await tell({ outcomes: judgeStretch() });

function tell(message: object): Promise<unknown> {
  return new Promise((sent) => process.send!(message, sent));
}

function isWhollyGenuine({ bytes, set }: Job["justifications"][0]): boolean {
  const justification = Cursor.decode(unhex(bytes), readJustification);
  return justification !== undefined && precommitsOf(justification, set).every(isGenuine);
}

/** Gives nothing below a block that has no state, where the verdicts follow from that block's. */
function judgeStretch(): Map<Hex, Outcome> {
  const genesis = Cursor.decode(work.genesis, readGenesis)!;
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
