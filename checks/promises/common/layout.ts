// Where the processes of a mixed network listen, and how they find each other.

import { execFile } from "node:child_process";
import { promisify } from "node:util";

/** Each process has an address of its own, so all use the same ports. */
export const Port = { Peers: 30333, Relay: 30334, Rpc: 9944, Operator: 9945, Status: 9615 };

/** Longer than any outage or wrong clock of a run, as a real lock is, so no node expires (spec F12). */
export const LOCK_SLOTS = 100_000;

/** Where each client keeps the transactions that it has accepted (spec R5). */
export const JOURNAL = { kestrel: "data/transactions", ordo: "data/accepted" };

export const ENVIRONMENT = {
  KESTREL_OPTS: "-Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1 -XX:-UsePerfData",
  LAB_OPTS: "-XX:-UsePerfData",
  ...process.env,
};

/** Runs a program to its end, and gives what it printed. */
export async function command(program: string, ...words: string[]): Promise<string> {
  return (await promisify(execFile)(program, words, { env: ENVIRONMENT })).stdout.trim();
}

/** Settings that are undefined are left out. */
export function toToml(settings: Record<string, unknown>): string {
  return Object.entries(settings)
    .filter(([, value]) => value !== undefined)
    .map(([name, value]) => `${name} = ${JSON.stringify(value)}\n`)
    .join("");
}

/** The settings of a node that meets all others through the relay. */
export function relayedNode(host: string, hosts: string[]): Record<string, unknown> {
  const others = hosts.filter((other) => other !== host);
  return {
    "rpc.listen": `${host}:${Port.Rpc}`,
    "rpc.operator_listen": `${host}:${Port.Operator}`,
    "network.listen": `${host}:${Port.Peers}`,
    "network.advertise": `${host}:${Port.Relay}`,
    "network.boot_nodes": others.map((other) => `${other}:${Port.Relay}`),
  };
}

/** The options of `lab genesis`. On the fast preset, `slot` is only the unit of the run's own waits. */
export function clockOptions({ preset, slot }: { preset: string; slot: string }): string[] {
  return [`--preset=${preset}`, `--slot-millis=${chainSlotMillis({ preset, slot })}`];
}

export function chainSlotMillis({
  preset,
  slot,
}: {
  preset?: string;
  slot: string | number;
}): number {
  return preset === "fast" ? 400 : Number(slot);
}

/** U, of spec B1.0. */
export function chainUnitMillis(options: { preset?: string; slot: string | number }): number {
  return Math.max(1000, chainSlotMillis(options));
}
