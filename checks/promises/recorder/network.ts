// Seven validators that share the keys, of which one is a pair; a candidate; and two full nodes. A name's first letter
// gives the client, except in the pair.

import type { Client } from "../../clients/repository.js";
import { Port, relayedNode } from "../common/layout.js";
import { validatorKeys } from "./genesis.js";
import { Machine, type Role } from "./machine.js";
import { options } from "./run.js";

export const SUBNET = "127.41";

/** The nodes, and then the signer. */
export const machines: Machine[] = [];

function add(name: string, client: Client, role: Role, keyIndex?: number): Machine {
  const host = `${SUBNET}.${machines.length + 1}.${1 + (Number(options.seed) % 250)}`;
  const keys = keyIndex === undefined ? [] : validatorKeys[keyIndex];
  machines.push(new Machine(name, client, role, host, keys));
  return machines.at(-1)!;
}

export const k0 = add("k0", "kestrel", "single", 0);
export const k1 = add("k1", "kestrel", "single", 1);
export const k2 = add("k2", "kestrel", "single", 2);
export const o0 = add("o0", "ordo", "single", 3);
export const o1 = add("o1", "ordo", "single", 4);
export const o2 = add("o2", "ordo", "single", 5);
export const kCandidate = add("kc", "kestrel", "single", 7);
export const kFull = add("kf", "kestrel", "single");
export const oFull = add("of", "ordo", "single");
export const pair = [add("pk", "kestrel", "paired", 6), add("po", "ordo", "paired", 6)];
export const signer = add("signer", "kestrel", "signer", 6);

export const nodes = machines.filter((it) => it !== signer);
export const singles = nodes.filter(({ role }) => role === "single");
export const hosts = nodes.map(({ host }) => host);

export function connected(): Machine[] {
  return nodes.filter(({ connection }) => connection);
}

export function others(list: Machine[]): Machine[] {
  return nodes.filter((node) => !list.includes(node));
}

export async function furnishNetwork(): Promise<void> {
  // These two run exactly as they are shipped.
  k0.hasClock = signer.hasClock = false;
  for (const machine of machines)
    machine.furnish(machine.keys.map(({ seed }) => `${seed}\n`).join(""));
  for (const node of nodes) node.configure(relayedNode(node.host, hosts));
  const address = `${signer.host}:${Port.Peers}`;
  signer.configure({
    "signer.listen": address,
    "signer.identity_file": "identity",
    "signer.nodes": await Promise.all(pair.map((node) => node.identity())),
  });
  const pinned = await signer.identity();
  for (const node of pair) {
    node.configure({ "validator.signer": address, "validator.signer_identity": pinned });
  }
}
