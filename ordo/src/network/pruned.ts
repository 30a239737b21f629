/** Tells the operator when the peers have pruned the blocks that this node lacks (N11). */

import { join } from "node:path";
import type { Node } from "../node/node.js";
import { describe, report } from "../report.js";
import type { Peer } from "./peer.js";

const PATIENCE_SLOTS = 10;
const REPEAT_SLOTS = 100;

export class PrunedWarning {
  /** For how many slots F has stood still behind the peers'. */
  private slots = 0;

  constructor(private readonly node: Node) {
    node.on("finalized", () => (this.slots = 0));
  }

  /** Only the vetted peers' word counts, since anyone can be any number of strangers (N14). */
  async onSlot(peers: Peer[]): Promise<void> {
    const { config, consensus, executor, tree } = this.node;
    const { header } = tree.finalized;
    const vetted = peers.filter(({ isVetted }) => isVetted);
    const ahead = vetted.filter(({ status }) => status.finalizedNumber > header.number);
    const isLeftBehind = 2 * ahead.length > vetted.length && !consensus.diverged;
    if (!isLeftBehind || executor.ready.length > 0) return;
    if (++this.slots % REPEAT_SLOTS !== PATIENCE_SLOTS) return;

    const next = { type: "getBlocks" as const, from: header.number + 1, count: 1, bodies: true };
    const answers = await Promise.all(ahead.map((peer) => peer.request(next)));
    const isServed = answers.some((answer) => answer?.blocks.at(0)?.body);
    if (isServed || !answers.some(Boolean) || tree.finalized.header !== header) return;
    report(
      `WARNING: this node is stuck at ${describe(header)}. Its peers have finalized later ` +
        `blocks and pruned the next one, and Ordo cannot join without it. Stop this node. ` +
        `Then either add a node that keeps every block, as any Ordo does, to network.boot_nodes, ` +
        `or replace ${join(config.data, "chain")} with a copy of that folder from a stopped Ordo ` +
        `that you trust. Copy no other folder, and delete no other`,
    );
  }
}
