/**
 * `npm run voting -- [KEYS...]`: what voting costs on the fast preset. It starts one node for each
 * count of keys, and prints each one's CPU and its time from a slot to finality. With RATE set, the
 * first node also gets so many watched transfers a second.
 */

import { once } from "node:events";
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import WebSocket from "ws";
import { FAST_PRESET, Testnet } from "./testnet.js";

const SECONDS = 15;
const RATE = Number(process.env.RATE ?? 0);
const WARM_SECONDS = 8;
const counts = process.argv.length > 2 ? process.argv.slice(2).map(Number) : [30, 190, 190, 190];
const net = new Testnet(
  counts.reduce((sum, count) => sum + count),
  { ...FAST_PRESET, users: 2000 },
);

function cpuSeconds(pid: number): number {
  const fields = readFileSync(`/proc/${pid}/stat`, "utf8").split(" ");
  return (Number(fields[13]) + Number(fields[14])) / 100;
}

/** A tenth come from one account. They are signed beforehand. */
const nonces = net.users.map(() => 0);
const transfers = Array.from({ length: RATE * (WARM_SECONDS + SECONDS) }, (_, index) => {
  const [from, to] = [index % 10 ? index % 2000 : 0, 1 + ((7 * index) % 1999)];
  return net.transfer(net.users[from], net.users[to], nonces[from]++);
});

/** Gives each one's time from when it was due until it is final, as that becomes known. */
async function pay(address: string): Promise<number[]> {
  const socket = new WebSocket(`ws://${address}`);
  await once(socket, "open");
  const [startMillis, ids, millis] = [
    performance.now(),
    new Map<string, number>(),
    transfers.map(() => Infinity),
  ];
  const lateness = (id: number) => performance.now() - startMillis - (1000 * id) / RATE;
  socket.on("message", (data) => {
    const { id, result, params } = JSON.parse(String(data));
    if (result) ids.set(result, id);
    const final = params?.result.finalized && ids.get(params.subscription);
    if (final !== undefined) millis[final] = Math.round(lateness(final));
  });
  void (async () => {
    const method = "author_submitAndWatchExtrinsic";
    for (const [id, transfer] of transfers.entries()) {
      if (lateness(id) < 0) await sleep(-lateness(id));
      socket.send(JSON.stringify({ jsonrpc: "2.0", id, method, params: [transfer] }));
    }
  })();
  return millis;
}

try {
  let next = 0;
  const nodes = counts.map((length) => net.addTrusted(Array.from({ length }, () => next++)));
  for (const node of nodes) node.start();
  await nodes[0].finalizesMore(20);
  const paid = await pay(nodes[0].rpcAddress);
  await sleep(1000 * WARM_SECONDS);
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
  if (RATE > 0) {
    await sleep(3000);
    const millis = paid.slice(RATE * WARM_SECONDS).sort((a, b) => a - b);
    const [median, p99] = [0.5, 0.99].map((part) => millis[Math.floor(part * millis.length)]);
    console.log(
      `${millis.filter(isFinite).length} of ${millis.length} final: median ${median} ms, p99 ${p99} ms`,
    );
  }
} finally {
  await net.close();
}
