// What the acts are made of.

import { setTimeout as sleep } from "node:timers/promises";
import { Worker } from "node:worker_threads";
import type { Client } from "../../clients/repository.js";
import { now, until } from "../common/time.js";
import { view } from "./chain-view.js";
import type { Machine, Part } from "./machine.js";
import { hosts, nodes, others, singles } from "./network.js";
import { options, plan, record, slots } from "./run.js";

const EVENT_MILLIS = 20_000;
export const START_MILLIS = 60_000;

const wires = new Worker(new URL("wires.js", import.meta.url), { workerData: hosts });

/** Those that hold about a seventh of the seats. */
export function seated(client?: Client): Machine[] {
  const hasShare = ({ keys }: Machine) =>
    8 * keys.filter((key) => view.isSeated(key)).length >= Number(options.keys);
  return singles.filter((node) => hasShare(node) && (!client || node.client === client));
}

export function oneOfEach(): Machine[] {
  return [plan.pick(seated("kestrel")), plan.pick(seated("ordo"))];
}

/** A validator of each client, and a node with few votes or none. */
export function victims(): Machine[] {
  return [...oneOfEach(), plan.pick(singles.filter((node) => !seated().includes(node)))];
}

export function overAThird(...spared: Machine[]): Machine[] {
  return plan.shuffle(seated().filter((node) => !spared.includes(node))).slice(0, 3);
}

export function start(list: Machine[]): void {
  list.forEach((machine) => machine.start());
}

export async function stop(list: Machine[], signal: NodeJS.Signals = "SIGKILL"): Promise<void> {
  await Promise.all(list.map((machine) => machine.stop(signal)));
}

/** Stops them, makes a change, and starts them again. */
export async function bounce(list: Machine[], change = () => {}, signal?: NodeJS.Signals) {
  await stop(list, signal);
  change();
  await slots(0, 2);
  start(list);
}

export async function pause(list: Machine[], millis: number, meanwhile = async () => {}) {
  const from = now();
  const processes = list.map(({ process }) => process);
  processes.forEach((process) => process?.kill("SIGSTOP"));
  await Promise.all([sleep(millis), meanwhile()]);
  processes.forEach((process) => process?.kill("SIGCONT"));
  for (const { name } of list) record("paused", { node: name, from });
}

export function oneWay(from: Machine[], to: Machine[]): string[] {
  return from.flatMap((source) => to.map((sink) => `${source.host}>${sink.host}`));
}

export function apart(list: Machine[]): string[] {
  return [...oneWay(list, others(list)), ...oneWay(others(list), list)];
}

/** Cuts these ways, and opens all others. */
export function cut(ways: string[]): void {
  const ends = new Set(ways.flatMap((way) => way.split(">")));
  record("cut", { nodes: nodes.filter(({ host }) => ends.has(host)).map(({ name }) => name) });
  wires.postMessage(ways);
}

export function heal(): void {
  cut([]);
}

export function empty(list: Machine[], ...parts: Part[]): void {
  for (const machine of list) parts.forEach((part) => machine.empty(part));
}

/** Copies the folders of frozen processes, as a snapshot of the volume would. */
export function backUp(list: Machine[]): Promise<void> {
  return pause(list, 200, async () => {
    for (const { name } of list) record("backup", { node: name });
    await sleep(100);
    for (const machine of list) await machine.copyFolders();
  });
}

export function restore(list: Machine[], ...parts: Part[]): void {
  for (const machine of list) parts.forEach((part) => machine.restore(part));
}

export function setClocks(list: Machine[], offsetMillis: number): void {
  list.forEach((machine) => machine.setClock(offsetMillis));
}

export async function answering(list: Machine[]): Promise<void> {
  await until(() => list.every(({ connection }) => connection), START_MILLIS);
}

/** They come back cut off, so that clients can ask them for a while before they can catch up. */
export async function comeBackAlone(list: Machine[], change: () => void): Promise<void> {
  await stop(list);
  change();
  cut(apart(list));
  start(list);
  await answering(list);
  await slots(3);
  heal();
}

/** Lets what they have accepted reach a block, so that losing their journals loses nothing. */
export async function quiet(list: Machine[]): Promise<void> {
  for (const node of list) node.isAway = true;
  await slots(4);
}

/** Returns at once when a client next sees this of the node. */
export function next(node: Machine, event: "onFinalized" | "onAccepted"): Promise<void> {
  return Promise.race([sleep(EVENT_MILLIS), new Promise<void>((done) => (node[event] = done))]);
}

export type Act = () => Promise<void>;

/** Finality must go on throughout, by P40 and by these promises. */
export function withQuorum(act: Act, ...promises: number[]): Act {
  return async () => {
    const from = now();
    await act();
    record("had-quorum", { from, promises });
  };
}
