// Two Kestrels, two Ordos, and a pair with its signer.

import { type Client, type Hex, ROOT } from "../../clients/repository.js";
import { command, Port, relayedNode } from "../common/layout.js";
import { Relay } from "../common/relay.js";
import { Machine, type Role, SYNCS_LIBRARY } from "./machine.js";
import { genesis, options } from "./run.js";

export const SUBNET = "127.49";

/** The nodes, and then the signer. */
export const machines: Machine[] = [];

function add(name: string, client: Client, role: Role, keyIndex: number): Machine {
  const host = `${SUBNET}.${machines.length + 1}.${1 + (Number(options.seed) % 250)}`;
  machines.push(new Machine(name, client, role, host, genesis.validators[keyIndex]));
  return machines.at(-1)!;
}

export const kestrels = [add("k0", "kestrel", "single", 0), add("k1", "kestrel", "single", 1)];
export const ordos = [add("o0", "ordo", "single", 2), add("o1", "ordo", "single", 3)];
export const pair = [add("pk", "kestrel", "paired", 4), add("po", "ordo", "paired", 4)];
export const signer = add("signer", "kestrel", "signer", 4);
export const nodes = machines.filter((it) => it !== signer);

const hosts = nodes.map(({ host }) => host);
export const relay = new Relay(hosts, (...ends) => {
  const both = nodes.filter(({ host }) => ends.includes(host));
  const [one, other] = both;
  return !both.some(({ isHeld }) => isHeld) && one?.island === other?.island;
});

/** The machine whose log guards this key. */
export function holderOf(key: Hex): Machine {
  return machines.findLast(({ validator }) => validator.key === key)!;
}

/**
 * Cuts these off, and lets all others meet. A lone node accepts nothing (spec R5.3), so they are in
 * twos, and the last three together. No such island can finalize.
 */
export function cutOff(list: Machine[]): void {
  for (const node of nodes) node.island = undefined;
  for (const rest = list.filter((it) => it !== signer); rest.length > 0;) {
    const island = rest.splice(0, rest.length === 3 ? 3 : 2);
    for (const node of island) node.island = island;
  }
  relay.flush();
}

export async function flushAll(): Promise<void> {
  await Promise.all(machines.map((machine) => machine.flush()));
}

export async function furnishNetwork(): Promise<void> {
  const source = `${ROOT}checks/promises/power-cuts/syncs.c`;
  await command("cc", "-shared", "-fPIC", "-o", SYNCS_LIBRARY, source);
  await Promise.all(machines.map((machine) => machine.furnish()));
  for (const node of nodes) node.configure(relayedNode(node.host, hosts));
  const address = `${signer.host}:${Port.Peers}`;
  signer.configure({
    "signer.listen": address,
    "signer.identity_file": "disk/identity",
    "signer.nodes": await Promise.all(pair.map((node) => node.identity())),
  });
  const pinned = await signer.identity();
  for (const node of pair) {
    node.configure({ "validator.signer": address, "validator.signer_identity": pinned });
  }
  await flushAll();
}
