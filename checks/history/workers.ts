// Shares the model's work, and the justifications' signatures, among workers. Each skims the chain down
// to its own stretch (ledger/skim.ts), and judges that in full, with the forks that leave it.
//
// They are processes, and not threads. Each holds a state, V8 takes a memory map for each 256 KiB of
// heap, and Linux allows a process 65,530 maps: 16 GiB for all of its threads together.

import { fork } from "node:child_process";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { availableParallelism, freemem, tmpdir } from "node:os";
import { serialize } from "node:v8";
import { type Block, lineage } from "./chain.js";
import { groupBy } from "./collections.js";
import type { History } from "./history.js";
import { pack, type PackedBlock } from "./packed.js";
import type { Lookup } from "./queries.js";
import { isModelled, type Outcome } from "./replay.js";
import type { Hex } from "./scale.js";

/** Fewer are done before a worker has started, and has built the first state. */
const SIGNATURES_FOR_A_WORKER = 20_000;
/** Each holds a state, and more would only wait for the last one's skimming. */
const MOST_WORKERS = 24;
/** What a worker's memory comes to for each pair of the first state, and for each transaction. */
const BYTES_FOR_A_PAIR = 1500;
const BYTES_FOR_A_TRANSACTION = 1000;
/** What skimming a transaction costs, as a share of judging it. */
const SKIMMING = 0.08;
/** What a block costs besides its transactions, counted in those. */
const BLOCK_WEIGHT = 3;
const PRECOMMIT_DIGITS = 2 * (32 + 4 + 64 + 32);
/** In a justification's hex, the target's hash follows the round (spec E8). */
const TARGET_AT = 2 + 2 * 8;

/** All workers read this from one file, which holds each block once. */
export interface Work {
  genesis: Buffer;
  jobs: Job[];
}

export interface Job {
  justifications: { bytes: Hex; set: number }[];
  /** From block 1 to the parent of the first that it judges. */
  skimmed: PackedBlock[];
  /** Parents come before their children. The first worker also judges genesis. */
  judged: PackedBlock[];
  isFirst: boolean;
  lookups: Map<Hex, Lookup[]>;
}

/** They may take half of the memory that is free. */
export function workersFor({ lines, finalIn, chain }: History): number {
  const digits = lines.justification.reduce((sum, line) => sum + line.justification.length, 0);
  const signatures = finalIn.size + digits / PRECOMMIT_DIGITS;
  const bytes =
    chain.genesis.pairs.length * BYTES_FOR_A_PAIR + finalIn.size * BYTES_FOR_A_TRANSACTION;
  return Math.min(
    Math.floor(signatures / SIGNATURES_FOR_A_WORKER),
    Math.floor(freemem() / 2 / bytes),
    MOST_WORKERS,
    availableParallelism(),
  );
}

/** `genuine` has the justifications whose signatures are all good. It is ready first. */
export function startWorkers(history: History, genesis: Buffer, count: number) {
  const work: Work = { genesis, jobs: jobsFor(history, count) };
  const folder = mkdtempSync(`${tmpdir()}/tessera-work-`);
  writeFileSync(`${folder}/work`, serialize(work));
  const answers = work.jobs.map((job, index) => {
    const worker = fork(new URL("worker.js", import.meta.url), [`${folder}/work`, `${index}`], {
      serialization: "advanced",
    });
    const next = <T>(wanted: string) =>
      new Promise<T>((resolve, reject) => {
        worker.on(
          "message",
          (message: Record<string, T>) => wanted in message && resolve(message[wanted]),
        );
        worker.on("close", (code, signal) =>
          reject(new Error(`a worker ended with ${code ?? signal}`)),
        );
      });
    const genuine = next<boolean[]>("genuine").then((found) =>
      job.justifications.filter((_, at) => found[at]).map(({ bytes }) => bytes),
    );
    return { genuine, outcomes: next<Map<Hex, Outcome>>("outcomes") };
  });
  const genuine = Promise.all(answers.map((one) => one.genuine));
  const outcomes = Promise.all(answers.map((one) => one.outcomes));
  // A worker's failure is thrown where the first of these is awaited.
  outcomes.catch(() => {}).then(() => rmSync(folder, { recursive: true }));
  return {
    genuine: async () => new Set((await genuine).flat()),
    outcomes: async () => new Map((await outcomes).flatMap((some) => [...some])),
  };
}

function jobsFor(history: History, count: number): Job[] {
  const { chain } = history;
  const blocks = new Set([chain.root]);
  for (const block of chain.blocks.values()) {
    if (blocks.has(block.parent!) && isModelled(history, block)) blocks.add(block);
  }
  const highest = [...blocks].reduce((a, b) => (b.number > a.number ? b : a));
  const trunk = [...lineage(highest)].reverse();
  const firsts = firstsOfStretches(trunk, count);
  const stretchOf = new Map(firsts.map((first) => [first, first]));
  for (const block of blocks) {
    if (!stretchOf.has(block)) stretchOf.set(block, stretchOf.get(block.parent!)!);
  }
  const stretches = groupBy(blocks, (block) => stretchOf.get(block)!);
  const packed = new Map([...blocks].map((block) => [block, pack(block)]));
  const packedOf = (some: Block[]) => some.flatMap((one) => (one.parent ? packed.get(one)! : []));
  const justifications = justificationsIn(history);
  return firsts.map((first, index) => {
    const judged = stretches.get(first)!;
    return {
      justifications: justifications.filter((_, at) => at % firsts.length === index),
      skimmed: packedOf(trunk.slice(0, first.number)),
      judged: packedOf(judged),
      isFirst: index === 0,
      lookups: new Map(judged.map(({ hash }) => [hash, history.lookupsAt(hash)])),
    };
  });
}

/** Later stretches are shorter by what their workers spend on skimming, so that all end together. */
function firstsOfStretches(trunk: Block[], count: number): Block[] {
  const weightOf = (block: Block) => BLOCK_WEIGHT + (block.body?.length ?? 0);
  const total = trunk.reduce((sum, block) => sum + weightOf(block), 0);
  const shareBefore = (index: number) =>
    (1 - (1 - SKIMMING) ** index) / (1 - (1 - SKIMMING) ** count);
  const firsts: Block[] = [];
  let before = 0;
  for (const block of trunk) {
    if (before >= total * shareBefore(firsts.length)) firsts.push(block);
    before += weightOf(block);
  }
  return firsts;
}

function justificationsIn({ lines, chain }: History): Job["justifications"] {
  return [...new Set(lines.justification.map((line) => line.justification))].flatMap((bytes) => {
    const set = chain.get(`0x${bytes.slice(TARGET_AT, TARGET_AT + 64)}`)?.parent?.nextSet.id;
    return set === undefined ? [] : { bytes, set };
  });
}
