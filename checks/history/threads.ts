// Shares the model's work, and the justifications' signatures, among threads. Each thread skims the
// chain down to its own stretch (ledger/skim.ts), and judges that in full, with the forks that leave it.

import { availableParallelism } from "node:os";
import { Worker } from "node:worker_threads";
import { type Block, lineage } from "./chain.js";
import { groupBy } from "./collections.js";
import type { History } from "./history.js";
import { pack, type PackedBlock, share } from "./packed.js";
import type { Lookup } from "./queries.js";
import { isModelled, type Outcome } from "./replay.js";
import type { Hex } from "./scale.js";

/** Fewer are done before a thread has started, and has built the first state. */
const SIGNATURES_FOR_A_THREAD = 20_000;
/** Each holds a state, and more would only wait for the last one's skimming. */
const MOST_THREADS = 24;
/** What skimming a transaction costs, as a share of judging it. */
const SKIMMING = 0.08;
/** What a block costs besides its transactions, counted in those. */
const BLOCK_WEIGHT = 3;
const PRECOMMIT_DIGITS = 2 * (32 + 4 + 64 + 32);
/** In a justification's hex, the target's hash follows the round (spec E8). */
const TARGET_AT = 2 + 2 * 8;

export interface Job {
  genesis: Uint8Array;
  justifications: { bytes: Hex; set: number }[];
  /** From block 1 to the parent of the first that it judges. */
  skimmed: PackedBlock[];
  /** Parents come before their children. The first thread also judges genesis. */
  judged: PackedBlock[];
  isFirst: boolean;
  lookups: Map<Hex, Lookup[]>;
}

export function threadsFor({ lines, finalIn }: History): number {
  const digits = lines.justification.reduce((sum, line) => sum + line.justification.length, 0);
  const signatures = finalIn.size + digits / PRECOMMIT_DIGITS;
  return Math.min(
    Math.floor(signatures / SIGNATURES_FOR_A_THREAD),
    MOST_THREADS,
    availableParallelism(),
  );
}

/** `genuine` has the justifications whose signatures are all good. It is ready first. */
export function startThreads(history: History, genesis: Buffer, count: number) {
  const answers = jobsFor(history, genesis, count).map((job) => {
    const thread = new Worker(new URL("thread.js", import.meta.url), { workerData: job });
    const next = <T>(wanted: string) =>
      new Promise<T>((resolve, reject) => {
        thread.on("message", (message) => wanted in message && resolve(message[wanted]));
        thread.on("error", reject);
      });
    const genuine = next<boolean[]>("genuine").then((found) =>
      job.justifications.filter((_, at) => found[at]).map(({ bytes }) => bytes),
    );
    return { genuine, outcomes: next<Map<Hex, Outcome>>("outcomes") };
  });
  const genuine = Promise.all(answers.map((one) => one.genuine));
  const outcomes = Promise.all(answers.map((one) => one.outcomes));
  // A thread's failure is thrown where the first of these is awaited.
  outcomes.catch(() => {});
  return {
    genuine: async () => new Set((await genuine).flat()),
    outcomes: async () => new Map((await outcomes).flatMap((some) => [...some])),
  };
}

function jobsFor(history: History, genesis: Buffer, count: number): Job[] {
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
  const sharedGenesis = share([genesis]);
  const justifications = justificationsIn(history);
  return firsts.map((first, index) => {
    const judged = stretches.get(first)!;
    return {
      genesis: sharedGenesis,
      justifications: justifications.filter((_, at) => at % firsts.length === index),
      skimmed: packedOf(trunk.slice(0, first.number)),
      judged: packedOf(judged),
      isFirst: index === 0,
      lookups: new Map(judged.map(({ hash }) => [hash, history.lookupsAt(hash)])),
    };
  });
}

/** Later stretches are shorter by what their threads spend on skimming, so that all end together. */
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
