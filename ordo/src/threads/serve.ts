/** A thread that runs the program. It reads the node's database, and does its jobs in order. */

import "../globals.js";
import { getPriority, setPriority } from "node:os";
import { parentPort, workerData } from "node:worker_threads";
import { openForReading } from "../chain/database.js";
import { PageCache, PAGES } from "../chain/page-cache.js";
import type { Update } from "../core/trie/edit.js";
import { fromBinary, type Binary } from "../core/trie/node.js";
import { Jobs } from "./jobs.js";
import { pack, unpack, type Packed, type Reply, type Request, type Setup } from "./messages.js";

/** It then gets a third of what another thread does, where cores are short. */
const HUMBLE_PRIORITY = 5;

class Unanswered extends Error {
  constructor(readonly reply: Reply) {
    super();
  }
}

// A block makes tens of thousands of small buffers, and each new slab for them is slow to get.
Buffer.poolSize = 2 ** 17;

const setup: Setup = workerData;
// Only Linux gives each thread a priority.
if (setup.isHumble && process.platform === "linux") {
  setPriority(Math.min(getPriority() + HUMBLE_PRIORITY, 19));
}
const level = await openForReading(setup.folder);
/** They are nearly always found in the cache, so they are unpacked only at need. */
let unwritten = new Map<number, Packed | Update["pages"]>();

function get(key: Binary): Buffer | undefined {
  const number = key.startsWith(PAGES) ? parseInt(key.slice(PAGES.length), 16) : 0;
  for (let [first, pages] of unwritten) {
    if (number < first) continue;
    if (!(pages instanceof Map)) unwritten.set(first, (pages = unpack(pages)));
    if (pages.has(number)) return pages.get(number);
  }
  try {
    return level.getSync(fromBinary(key));
  } catch (error) {
    throw new Unanswered({ unread: error as Error });
  }
}

function lacking(what: string): never {
  throw new Unanswered({ lacking: what });
}

const cache = new PageCache(setup.cachedPages, setup.lastPage, get);
/** By the job in hand. */
let made: Packed | undefined;

function handOver(pages: Update["pages"]): Packed {
  cache.add(pages);
  made = pack(pages);
  unwritten.set(made.numbers[0], pages);
  return made;
}

const isAwaited = () => Atomics.load(setup.queued, 0) > 0;
const jobs = new Jobs(setup, cache.entries(lacking), handOver, isAwaited);

function answer(request: Request): Reply {
  Atomics.sub(setup.queued, 0, 1);
  const earlier = unwritten;
  unwritten = new Map();
  for (const [first, packed] of request.unwritten) {
    unwritten.set(first, packed ?? earlier.get(first)!);
  }
  try {
    const output = Reflect.apply(jobs[request.job as keyof Jobs], jobs, request.input);
    return { output, made: made?.numbers[0] };
  } catch (error) {
    return error instanceof Unanswered ? error.reply : { failure: error as Error };
  }
}

parentPort!.on("message", (request: Request | "close") => {
  if (request === "close") return void level.close().then(() => process.exit());
  const reply = answer(request);
  parentPort!.postMessage(reply, made && [made.bytes.buffer]);
  made = undefined;
});
