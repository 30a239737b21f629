// The record of a run, as docs/history-format.md defines it.

import { createReadStream, readdirSync, readFileSync } from "node:fs";
import { constants, createGunzip } from "node:zlib";
import { byTime, distinctBy } from "./collections.js";
import type { Hex } from "./scale.js";

const FORMAT = "tessera-record-1";
const CHUNK_BYTES = 2 ** 20;
const NEWLINE = 10;

/** Spec R3, and the code that stands for no answer at all. */
export const Code = {
  NoAnswer: 0,
  Refused: 1010,
  AcceptedAlready: 1013,
  TipTooLow: 1014,
  PoolFull: 1016,
  CatchingUp: 4001,
  Pruned: 4002,
  UnknownBlock: 4003,
  Diverged: 4004,
  Behind: 4005,
  Unconfirmed: 4006,
};
export const DENIALS = [Code.CatchingUp, Code.Pruned, Code.UnknownBlock];

export interface NodeEntry {
  name: string;
  client: string;
  keys?: Hex[];
  byzantine?: boolean;
  watched?: boolean;
  auto_resume?: boolean;
  /** The name of the signer that holds its keys, and their only log. */
  signer?: string;
}

export interface Manifest {
  format: string;
  nodes: NodeEntry[];
  deadlines: { finality_millis: number; catch_up_millis: number; divergence_millis: number };
  clock_error_millis?: number;
  require?: Record<string, number>;
}

export interface Named {
  hash: Hex;
  number: number;
}

export interface Answer {
  node: string;
  sent: number;
  t: number;
}

export interface Status {
  caughtUp: boolean;
  alarm?: boolean;
  head: Named & { stateRoot: Hex };
  finalized: Named & { stateRoot: Hex };
  divergence?: (Named & { rule: string; headerRoot: Hex; computedRoot?: Hex | null }) | null;
}

/** Spec S11. */
export interface SigningLog {
  key: Hex;
  /** The slot floor. */
  last_slot: number;
  slots?: number[];
  floor: { set: number; round: number };
  votes: (Named & { set: number; round: number; kind: number })[];
}

/** Spec C3. */
export interface Result {
  verdict: "valid" | "rejected";
  rule?: string;
  root?: Hex;
  begin_fuel?: number;
  end_fuel?: number;
  receipts?: { outcome: number; admit_fuel: number; dispatch_fuel: number; output: Hex }[];
}

/** Spec R2. */
export type Update =
  string | Partial<Record<"inBlock" | "retracted" | "finalized" | "usurped", Hex>>;

export type Notice =
  | { feed: "justification"; number: number }
  | { feed: "version"; spec_version: number }
  | { feed: "storage"; at: Hex; keys: Hex[]; changes: [Hex, Hex | null][] };

export interface LineTypes {
  start: { node: string; t: number; client?: string; lost?: string[]; plant?: string };
  exit: { node: string; t: number; cause: string };
  partition: { t: number; sides: string[][] };
  fault: {
    name: string;
    action?: string;
    nodes: string[];
    t: number;
    until?: number;
    disk?: boolean;
    /** What the signer of these nodes came back without. */
    lost?: string[];
  };
  end: { t: number };
  block: { block: Hex; events?: Hex; more_events?: Hex[]; last_block?: Hex };
  header: { t: number; header: Hex };
  vote: { t: number; vote: Hex };
  justification: { t: number; justification: Hex; node?: string };
  execution: { client: string; hash: Hex; result: Result };
  finalized: Answer & Named;
  head: Omit<Answer, "sent"> & Named & { sent?: number };
  status: Answer & { status: Status };
  block_hash: Answer & { number: number; hash?: Hex | null };
  read: Answer & { at: Hex; key: Hex; value?: Hex | null; error?: number; head?: boolean };
  proof: Answer & { at: Hex; key: Hex; proof: Hex[] };
  body: Answer & { at: Hex; hash?: Hex; body_root?: Hex };
  nonce: Answer & { account: Hex; next: number };
  kept: Answer & { up_to: number; numbers: number[] };
  notice: Answer & { index: number } & Notice;
  error: Answer & { method: string; code: number; params?: unknown[] };
  keys: Answer & { at: Hex; prefix: Hex; count: number; after?: Hex | null; keys: Hex[] };
  version: Answer & { at: Hex; spec_version: number };
  signing_history: Answer & { history: { logs: SigningLog[] }; of_signer?: boolean };
  transaction: Answer & { hash: Hex; outcome: string; block?: Hex; expect?: "finalized" | "never" };
  watch: Answer & {
    hash: Hex;
    updates: Update[];
    error?: number;
    reason?: string;
    transaction?: Hex;
  };
}

export type Lines = { [Type in keyof LineTypes]: LineTypes[Type][] };

export interface RunRecord {
  manifest: Manifest;
  genesis: Buffer;
  lines: Lines;
}

/** A missing time would compare as false everywhere, and so pass checks that it should fail. */
const REQUIRED: { [Type in keyof LineTypes]: (keyof LineTypes[Type])[] } = {
  start: ["node", "t"],
  exit: ["node", "t", "cause"],
  partition: ["t", "sides"],
  fault: ["nodes", "t"],
  end: ["t"],
  block: ["block"],
  header: ["t", "header"],
  vote: ["t", "vote"],
  justification: ["t", "justification"],
  execution: ["client", "hash", "result"],
  finalized: ["node", "sent", "t", "hash", "number"],
  head: ["node", "t", "hash", "number"],
  status: ["node", "sent", "t", "status"],
  block_hash: ["node", "sent", "t", "number"],
  read: ["node", "sent", "t", "at", "key"],
  proof: ["node", "sent", "t", "at", "key", "proof"],
  body: ["node", "sent", "t", "at"],
  nonce: ["node", "sent", "t", "account", "next"],
  kept: ["node", "sent", "t", "up_to", "numbers"],
  notice: ["node", "sent", "t", "index", "feed"],
  error: ["node", "sent", "t", "method", "code"],
  watch: ["node", "sent", "t", "hash", "updates"],
  keys: ["node", "sent", "t", "at", "prefix", "count", "keys"],
  version: ["node", "sent", "t", "at", "spec_version"],
  signing_history: ["node", "sent", "t", "history"],
  transaction: ["node", "sent", "t", "hash", "outcome"],
};

export function noLines(): Lines {
  return Object.fromEntries(Object.keys(REQUIRED).map((type) => [type, []])) as unknown as Lines;
}

export async function readRecord(folder: string): Promise<RunRecord> {
  const manifest: Manifest = JSON.parse(readFileSync(`${folder}/manifest.json`, "utf8"));
  if (manifest.format !== FORMAT) throw new Error(`manifest.json is not of format ${FORMAT}`);
  const { finality_millis, catch_up_millis, divergence_millis } = manifest.deadlines ?? {};
  if (![finality_millis, catch_up_millis, divergence_millis].every((millis) => millis > 0)) {
    throw new Error("manifest.json must give all three deadlines");
  }

  const lines = noLines();
  const names = readdirSync(folder, { recursive: true, encoding: "utf8" });
  for (const name of names.filter((name) => /\.jsonl(\.gz)?$/.test(name)).sort()) {
    await readLines(`${folder}/${name}`, lines);
  }
  // Of a watch that was written more than once, the last line counts.
  lines.watch = distinctBy(
    byTime(lines.watch).reverse(),
    ({ node, sent, hash }) => `${node} ${sent} ${hash}`,
  );
  return { manifest, genesis: readFileSync(`${folder}/genesis.bin`), lines };
}

async function readLines(path: string, lines: Lines): Promise<void> {
  const file = createReadStream(path, { highWaterMark: CHUNK_BYTES });
  // Ending on a flush, not a finish, accepts a file that a crash cut short.
  const input = path.endsWith(".gz")
    ? file.pipe(createGunzip({ finishFlush: constants.Z_SYNC_FLUSH, chunkSize: CHUNK_BYTES }))
    : file;

  let number = 0;
  let torn = false;
  await eachLine(input, (text) => {
    if (torn) throw new Error(`${path}:${number} is not JSON`);
    number++;
    const line = parse(text);
    torn = !line;
    if (!line || !Object.hasOwn(REQUIRED, line.type)) return;
    const type: keyof Lines = line.type;
    const missing = REQUIRED[type].find((field) => line[field] == null);
    if (missing) throw new Error(`${path}:${number}: a ${type} line needs "${missing}"`);
    lines[type].push(line);
  });
}

/** `readline` takes a turn of the event loop for each line, and searches a long one again and again. */
async function eachLine(input: AsyncIterable<Buffer>, take: (text: string) => void): Promise<void> {
  let begun: Buffer[] = [];
  for await (const chunk of input) {
    const end = chunk.lastIndexOf(NEWLINE);
    if (end >= 0) {
      Buffer.concat([...begun, chunk.subarray(0, end)])
        .toString()
        .split("\n")
        .forEach(take);
      begun = [];
    }
    begun.push(chunk.subarray(end + 1));
  }
  const last = Buffer.concat(begun).toString();
  if (last) take(last);
}

function parse(text: string): any {
  try {
    return JSON.parse(text.trim() || "{}");
  } catch {
    return undefined;
  }
}
