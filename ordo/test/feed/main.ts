/**
 * Usage: npm run feed -- validator|mesh|quiet full|fast RATE SECONDS [RUNS [MAIN...]]
 *
 * What one node costs among 600 separate voters. Scripted peers play it a chain, and it must finalize
 * all of it. Each MAIN is the main.js of a build, perhaps after Node's options, and they take turns. Figures are of the second half
 * of a run, but for the first import. Needs Linux, and runtime/build/. `mesh` is a validator with trees off.
 */

import { spawn, spawnSync } from "node:child_process";
import { once } from "node:events";
import * as fs from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { deserialize, serialize } from "node:v8";
import { stringify } from "smol-toml";
import { toHex } from "../../src/core/codec/scale.js";
import { MAIN } from "../process.js";
import { TestNode } from "../testnet.js";
import { Crowd } from "./crowd.js";
import { GENESIS_MILLIS, makeTraffic, OWN, PRESETS, seed, type Traffic } from "./traffic.js";

const [role, presetName, rate, seconds, runs = 1, ...mains] = process.argv.slice(2);
const preset = PRESETS[presetName as keyof typeof PRESETS];
const length = Math.round((1000 * Number(seconds)) / preset.slotMillis);
/** It is kept, since making the traffic takes as long as a run. */
const cache = join(tmpdir(), `ordo-feed-${presetName}-${rate}-${seconds}`);
const START_MILLIS = 3000;

async function loadTraffic(): Promise<Traffic> {
  const file = join(cache, "traffic");
  if (!fs.existsSync(file)) {
    fs.mkdirSync(cache, { recursive: true });
    const perBlock = (Number(rate) * preset.slotMillis) / 1000;
    fs.writeFileSync(file, serialize(await makeTraffic(cache, preset, perBlock, length)));
    fs.rmSync(join(cache, "chain"), { recursive: true });
  }
  return deserialize(fs.readFileSync(file));
}

function configure(): TestNode {
  const folder = fs.mkdtempSync(join(cache, "node-"));
  const node = new TestNode(folder, "127.0.0.1:10401", "127.0.0.1:10402");
  const config = {
    genesis: "genesis.bin",
    data: "data",
    network: { listen: node.address, trees: role !== "mesh" },
    rpc: { listen: node.rpcAddress },
    validator: { seed_file: "seeds.txt", mirror: "mirror" },
    test: { clock_offset_file: "clock" },
  };
  fs.writeFileSync(node.config, stringify(config));
  const seeds = role !== "quiet" ? toHex(seed(`member ${OWN}`)) : "";
  fs.writeFileSync(join(folder, "seeds.txt"), seeds, { mode: 0o600 });
  fs.linkSync(join(cache, "genesis.bin"), join(folder, "genesis.bin"));
  fs.mkdirSync(join(folder, "genesis.bin.launch"));
  return node;
}

/** Seconds on a core: of the node's own thread, and of all. */
function cpuOf(pid: number): number[] {
  const of = (thread: string) =>
    parseInt(fs.readFileSync(`/proc/${pid}/task/${thread}/schedstat`, "utf8")) / 1e9;
  return [of(`${pid}`), fs.readdirSync(`/proc/${pid}/task`).reduce((sum, it) => sum + of(it), 0)];
}

function summary(log: string, pattern: RegExp): string {
  const all = [...log.matchAll(pattern)].map(([, millis]) => Number(millis));
  const late = all.slice(all.length >> 1).sort((a, b) => a - b);
  return `first ${all[0]}, median ${late[late.length >> 1]}, worst ${late.at(-1)}`;
}

async function measure(main: string, traffic: Traffic): Promise<void> {
  const [node, crowd] = [configure(), new Crowd(traffic)];
  spawnSync(process.execPath, [...main.split(" "), "init", "--config", node.config]);
  const startMillis = Date.now() + START_MILLIS;
  node.setClock(GENESIS_MILLIS - startMillis);
  const child = spawn(process.execPath, [...main.split(" "), "run", "--config", node.config]);
  let log = "";
  for (const stream of [child.stdout, child.stderr]) stream.on("data", (it) => (log += it));
  try {
    await crowd.connect(node);
    const playing = crowd.play(startMillis);
    const cpuLateIn = async (slot: number) => {
      await sleep(startMillis + (slot + 0.5) * preset.slotMillis - Date.now());
      return cpuOf(child.pid!);
    };
    const [before, after] = [await cpuLateIn(length >> 1), await cpuLateIn(length)];
    await playing.then(() => sleep(500));
    const measuredSeconds = ((length - (length >> 1)) * preset.slotMillis) / 1000;
    const [own, all] = after.map((it, at) => ((it - before[at]) / measuredSeconds).toFixed(3));
    const [, anonymous] = fs.readFileSync(`/proc/${child.pid}/status`, "utf8").split("RssAnon:");
    const verdict = log.includes(`finalized #${length} `) ? "" : " FELL BEHIND";
    console.log(
      `${main}: ${all} cores, its thread ${own}, first half ${before[1].toFixed(1)} s, ${parseInt(anonymous) >> 10} MiB; ` +
        `ms to import: ${summary(log, /transactions in (\d+)/g)}; ` +
        `to finality: ${summary(log, /(\d+) ms after/g)}${verdict}`,
    );
  } finally {
    if (child.kill()) await once(child, "close");
    fs.writeFileSync(join(cache, "last.log"), log);
    fs.rmSync(node.folder, { recursive: true });
  }
}

const traffic = await loadTraffic();
for (let run = 0; run < Number(runs); run++) {
  for (const main of mains.length > 0 ? mains : [MAIN]) await measure(main, traffic);
}
