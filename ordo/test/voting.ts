/**
 * `npm run voting -- [KEYS...]`: what voting costs on the fast preset, with no transactions. It starts
 * one node for each count of keys, and prints each one's CPU and its time from a slot to finality.
 */

import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { FAST_PRESET, Testnet } from "./testnet.js";

const SECONDS = 15;
const counts = process.argv.length > 2 ? process.argv.slice(2).map(Number) : [30, 190, 190, 190];
const net = new Testnet(
  counts.reduce((sum, count) => sum + count),
  FAST_PRESET,
);

function cpuSeconds(pid: number): number {
  const fields = readFileSync(`/proc/${pid}/stat`, "utf8").split(" ");
  return (Number(fields[13]) + Number(fields[14])) / 100;
}

try {
  let next = 0;
  const nodes = counts.map((length) => net.addTrusted(Array.from({ length }, () => next++)));
  for (const node of nodes) node.start();
  await nodes[0].finalizesMore(20);
  await sleep(8000);
  const before = nodes.map(({ pid, output }) => ({ cpu: cpuSeconds(pid), from: output.length }));
  await sleep(1000 * SECONDS);
  for (const [index, { pid, output }] of nodes.entries()) {
    const { cpu, from } = before[index];
    const lines = [...output.slice(from).matchAll(/(\d+) ms after its slot began/g)];
    const millis = lines.map(([, it]) => Number(it)).sort((a, b) => a - b);
    console.log(
      `${counts[index]} keys: ${((cpuSeconds(pid) - cpu) / SECONDS).toFixed(2)} cores, ` +
        `${(millis.length / SECONDS).toFixed(1)} moves of F a second, ` +
        `median ${millis[millis.length >> 1]} ms, worst ${millis.at(-1)} ms`,
    );
  }
  await Promise.all(nodes.map((node) => node.stop("SIGTERM")));
} finally {
  await net.close();
}
