import { cpSync } from "node:fs";
import type { Signer } from "../../attacks/protocol/transactions.js";
import type { Node } from "../../bugs/harness/node.js";
import type { Site } from "../../bugs/harness/site.js";
import { staged } from "../../bugs/harness/staging.js";
import type { Client } from "../../clients/repository.js";

/** Says whether one piece of evidence kept the promise, and what should have been so. */
export type Hold = (isKept: unknown, what: string) => void;

/** Stages, on a small network of its own, what no record of honest nodes can show. */
export interface Trial {
  name: string;
  promise: number;
  /** Throws if it could not be staged. */
  play(client: Client, hold: Hold): Promise<void>;
}

export function otherThan(client: Client): Client {
  return client === "kestrel" ? "ordo" : "kestrel";
}

/** Sends a call, and gives the hash of a finalized block that is past it. */
export async function settle(site: Site, node: Node, sender: Signer, call: Buffer) {
  const nonce = await node.finalizedNonce(sender);
  const refusal = await node.submit(sender.transaction(site.genesis, nonce, call));
  if (refusal) throw new Error(`a call was refused: ${JSON.stringify(refusal)}`);
  await staged("a call is finalized", async () => (await node.finalizedNonce(sender)) > nonce);
  return node.ask("chain_getFinalizedHead");
}

/** Whoever has the site's keys goes on alone from the chain of a stopped node. It is not started yet. */
export async function forgerFrom(site: Site, source: Node): Promise<Node> {
  const forger = site.add(source.client, { keys: site.keys });
  cpSync(`${source.home}/data/chain`, `${forger.home}/data/chain`, { recursive: true });
  await forger.command("history", "trust");
  return forger;
}
