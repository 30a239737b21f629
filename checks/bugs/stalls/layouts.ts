// Two operators have two keys each, of four, so finality needs both.

import type { Client } from "../../clients/repository.js";
import { type Node, Port } from "../harness/node.js";
import type { Site } from "../harness/site.js";

export interface Operator {
  /** The nodes that vote. */
  voters: Node[];
  /** What has the signing logs: the one voter, or a signer. */
  holder: Node;
  sentries: Node[];
}

/** Our first voter is a Kestrel, whose `/health` is read. Theirs is an Ordo. */
export interface Network {
  ours: Operator;
  theirs: Operator;
}

const SIGNER_PORT = 21444;

const identityOf = (node: Node) => node.command("identity");
const alone = (node: Node): Operator => ({ voters: [node], holder: node, sentries: [] });

async function directly(site: Site): Promise<Network> {
  const ordo = site.add("ordo", { keys: site.keys.slice(2) });
  const kestrel = site.add("kestrel", { keys: site.keys.slice(0, 2), peers: [ordo] });
  return { ours: alone(kestrel), theirs: alone(ordo) };
}

async function inAPair(site: Site): Promise<Network> {
  const ordo = site.add("ordo", { keys: site.keys.slice(2) });
  const kestrel = site.add("kestrel", { peers: [ordo] });
  const voters = [kestrel, site.add("ordo", { peers: [ordo] })];
  const settings = { "signer.nodes": await Promise.all(voters.map(identityOf)) };
  const holder = site.add("kestrel", { verb: "signer", keys: site.keys.slice(0, 2), settings });
  const address = `${holder.host}:${SIGNER_PORT}`;
  holder.configure({ "signer.listen": address, "signer.identity_file": "identity" });
  const identity = await identityOf(holder);
  for (const node of voters) {
    node.configure({ "validator.signer": address, "validator.signer_identity": identity });
  }
  return { ours: { voters, holder, sentries: [] }, theirs: alone(ordo) };
}

async function behindSentries(site: Site): Promise<Network> {
  const hide = async (client: Client, firstKey: number, sentry: Node): Promise<Operator> => {
    const node = site.add(client, { keys: site.keys.slice(firstKey, firstKey + 2) });
    const [own, sentrys] = await Promise.all([node, sentry].map(identityOf));
    const pinned = [`${sentrys}@${sentry.host}:${Port.Peers}`];
    node.configure({ "network.pinned": pinned, "network.pinned_only": true });
    sentry.configure({ "network.pinned": [own] });
    return { ...alone(node), sentries: [sentry] };
  };
  const ordo = site.add("ordo");
  const kestrel = site.add("kestrel", { peers: [ordo] });
  const [ours, theirs] = await Promise.all([hide("kestrel", 0, ordo), hide("ordo", 2, kestrel)]);
  return { ours, theirs };
}

export const LAYOUTS = {
  "on single nodes": directly,
  "in a pair": inAPair,
  "behind sentries": behindSentries,
};
