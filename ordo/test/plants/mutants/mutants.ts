/**
 * Generated bugs of one line, for finding out what a pair survives. They are made in the compiled
 * code as it loads. Nothing that is printed shows Ordo's text, so that those who write the other
 * client can use them.
 */

import { readdirSync, readFileSync, writeFileSync } from "node:fs";
import { register, SourceMap, type SourceMapping } from "node:module";
import { join } from "node:path";
import { setEnvironmentData } from "node:worker_threads";
import { getLineInfo } from "acorn";
import { blake2b } from "../../../src/core/crypto.js";
import { changesIn, type Change } from "./changes.js";

const COMPILED = new URL("../../../src/", import.meta.url);
/** A digest of each line that a pair runs again and again. A line that is edited drops out. */
const BUSY_LINES = new URL("../../../../test/plants/mutants/busy-lines.txt", import.meta.url);
const BUSY_COUNT = 5;

/** The first that matches a file, with no `core/` before it, is its part. */
const PARTS = {
  schedule: /^execution\/(schedule|stake)|^consensus\/(clock|slots|turns)|^node\/time/,
  "fork-choice": /^consensus\/tree|^node\/blocks/,
  signing: /^signing\/|^consensus\/(heartbeats|returning)/,
  finality: /^consensus\/|^node\/node/,
  store: /^chain\/(store|database)|^node\/records|^disk|^recent/,
  execution: /^chain\/|^threads\/|^execution\/(?!priority)/,
  sandbox: /^sandbox\//,
  trie: /^trie\//,
  codec: /^codec\/|^crypto|^checks/,
  pool: /^pool\/|^execution\/priority/,
  builder: /^node\/(executor|builder)|^pairing\/drafts/,
  sync: /^network\/(sync|inquiry|wants|answers|announces)/,
  network: /^network\/|^steps|^budget/,
  pairing: /^pairing\//,
  rpc: /^rpc\//,
};

export interface Mutant extends Change {
  /** It stays the same for as long as its line does. */
  id: number;
  part: string;
  file: string;
  lineDigest: string;
}

const digest = (...words: unknown[]) => blake2b(Buffer.from(words.join("\n")));
const read = (file: string) => readFileSync(new URL(file, COMPILED), "utf8");

export function allMutants(): Mutant[] {
  const files = readdirSync(COMPILED, { recursive: true, encoding: "utf8" }).sort();
  const mutants = files.filter((file) => file.endsWith(".js")).flatMap(mutantsIn);
  return [...new Map(mutants.map((mutant) => [mutant.id, mutant])).values()];
}

function mutantsIn(file: string): Mutant[] {
  const name = file.replace(/^core\//, "");
  const [part] = Object.entries(PARTS).find(([, files]) => files.test(name)) ?? [];
  if (!part) return [];
  const source = read(file);
  return changesIn(source).flatMap((change) => {
    const lineStart = source.lastIndexOf("\n", change.start) + 1;
    const line = source.slice(lineStart, source.indexOf("\n", change.start));
    if (change.end > lineStart + line.length) return [];
    const id = digest(name, line, change.start - lineStart, change.text).readUInt32LE() >>> 1;
    return { ...change, id, part, file, lineDigest: digest(name, line).toString("hex", 0, 4) };
  });
}

/** The parts take turns, so that the first few are spread over all of them. */
export function drawMutants(seed: string): Mutant[] {
  const busy = new Set(readFileSync(BUSY_LINES, "utf8").split(/\s/));
  const turns = new Map<string, number>();
  return allMutants()
    .filter(({ lineDigest }) => busy.has(lineDigest))
    .map((mutant) => ({ mutant, lot: digest(seed, mutant.id) }))
    .sort((a, b) => a.lot.compare(b.lot))
    .map(({ mutant }) => {
      const turn = turns.get(mutant.part) ?? 0;
      turns.set(mutant.part, turn + 1);
      return { mutant, turn };
    })
    .sort((a, b) => a.turn - b.turn)
    .map(({ mutant }) => mutant);
}

export function listMutants(seed: string, count: number): void {
  for (const { id, part, file, start, about } of drawMutants(seed).slice(0, count)) {
    const { line, column } = getLineInfo(read(file), start);
    const map = new SourceMap(JSON.parse(read(`${file}.map`)));
    const { originalLine } = map.findEntry(line - 1, column) as SourceMapping;
    console.log(id, part, `${file.replace(/js$/, "ts")}:${originalLine + 1}`, about);
  }
}

/** The mutant's file, which says so when the change first runs. */
export function mutatedSource({ file, start, end, text }: Mutant): string {
  const source = read(file);
  return `${source.slice(0, start)}(noteMutant(), ${text})${source.slice(end)}
    function noteMutant() {
      if (!noteMutant.hasRun) console.error("the mutant ran");
      noteMutant.hasRun = true;
    }`;
}

export async function runMutant(name: string, configFile: string): Promise<void> {
  const mutant = allMutants().find(({ id }) => name === `mutant-${id}`);
  if (!mutant) throw new Error(`there is no plant named ${name}. See ordo mutants list.`);
  const data = { url: new URL(mutant.file, COMPILED).href, source: mutatedSource(mutant) };
  register("./loader.js", import.meta.url, { data });
  setEnvironmentData("plant", data);
  const { run } = await import(`${COMPILED}node/commands.js?mutant`);
  const { readConfig } = await import(`${COMPILED}node/config.js?mutant`);
  await run({ ...readConfig(configFile), plant: name });
}

interface Coverage {
  url: string;
  functions: { ranges: { startOffset: number; endOffset: number; count: number }[] }[];
}

/** From the folder that NODE_V8_COVERAGE named, in a run of this very build. */
export function noteBusyLines(folder: string): void {
  const scripts: Coverage[] = readdirSync(folder).flatMap((name) => {
    return JSON.parse(readFileSync(join(folder, name), "utf8")).result;
  });
  const isBusy = ({ file, start }: Mutant) =>
    scripts.some((it) => it.url.endsWith(`/src/${file}`) && timesRun(it, start) >= BUSY_COUNT);
  const busy = allMutants().filter(isBusy);
  const digests = [...new Set(busy.map(({ lineDigest }) => lineDigest))].sort();
  writeFileSync(BUSY_LINES, `${digests.join(" ").replace(/(.{98}) /g, "$1\n")}\n`);
}

/** V8 lists a range after those that hold it. */
function timesRun({ functions }: Coverage, offset: number): number {
  const ranges = functions.flatMap(({ ranges }) => ranges);
  return ranges.findLast((it) => it.startOffset <= offset && offset < it.endOffset)?.count ?? 0;
}
