/**
 * Tells the operator when the node cannot catch up by itself: F has expired (F12), the peers have
 * pruned (N11), or a finalized block cannot be had (D3.3).
 */

import { join } from "node:path";
import type { Hash } from "../core/codec/block.js";
import { isValidJustification } from "../core/consensus/justification.js";
import { STALE_UNITS } from "../core/consensus/slots.js";
import type { Node } from "../node/node.js";
import { describe, report } from "../report.js";
import type { Peer } from "./peer.js";

const PATIENCE_UNITS = 10;
const REPEAT_UNITS = 100;
const FETCH_MILLIS = 30_000;

export class StuckWarning {
  /** For how many U F has stood still behind the peers'. */
  private units = 0;
  /** What was last said of an expired F, and in which U of the timer. */
  private told?: { advice: string; unit: number };
  /** The first block above F that is known to be final, and the nearest that the node has got to it. */
  private sought?: { hash: Hash; number: number; steps: number; dueTimer: number };

  constructor(private readonly node: Node) {
    node.on("finalized", () => {
      this.units = 0;
      this.sought = undefined;
    });
  }

  async onUnit(peers: Peer[]): Promise<void> {
    const { expiry, set } = this.node.consensus;
    this.tellExpiry();
    if (expiry.hasExpired && !expiry.knowsWay) return;
    const provers = peers.filter(({ justifications: [lowest] }) => {
      return !!lowest && isValidJustification(lowest, set);
    });
    this.tellUnfetched(provers);
    await this.askForNextBlock(peers, provers);
  }

  /** A peer that sends what cannot be read is dropped with its proof, so the target is remembered. */
  private tellUnfetched(provers: Peer[]): void {
    const { clock, diverged, slots, tree } = this.node.consensus;
    const [proof = provers.at(0)?.justifications[0]] = tree.marks.values();
    if (proof) {
      this.sought ??= {
        hash: proof.targetHash,
        number: proof.targetNumber,
        steps: -1,
        dueTimer: 0,
      };
    }
    const { sought } = this;
    if (!sought || diverged) return;
    const headers = [...tree.ancestry(sought.hash, sought.number)];
    const whole = headers.filter((header) => !this.node.blocks.lacks(header));
    if (headers.length + whole.length > sought.steps) {
      sought.steps = headers.length + whole.length;
      sought.dueTimer = clock.timer + Math.max(FETCH_MILLIS, STALE_UNITS * slots.U);
    }
    if (clock.timer < sought.dueTimer) return;
    sought.dueTimer = clock.timer + Math.max(FETCH_MILLIS, REPEAT_UNITS * slots.U);
    report(
      `WARNING: the network has finalized #${sought.number} ${sought.hash}, but a finalized block ` +
        `cannot be fetched or read. Peers withhold it, or this node cannot decode it`,
    );
  }

  private tellExpiry(): void {
    const { expiry, clock, tree } = this.node.consensus;
    if (!expiry.hasExpired) {
      if (this.told) report("the last finalized block can be trusted again");
      this.told = undefined;
      return;
    }
    const advice = this.advice;
    if (advice === this.told?.advice && clock.timerUnit < this.told.unit + REPEAT_UNITS) return;
    this.told = { advice, unit: clock.timerUnit };
    report(
      `WARNING: ${describe(tree.finalized.header)} has expired. It is older than the lock, so its ` +
        `members could forge any later chain, and this node signs and serves nothing. ${advice}`,
    );
  }

  private get advice(): string {
    const { expiry, tree } = this.node.consensus;
    if (expiry.knowsWay) return "It is catching up to the checkpoint";
    if (!expiry.way) {
      return (
        "Check this machine's time. Then copy `checkpoint` from tessera_status of a node that " +
        "you trust to the top of the configuration, and restart"
      );
    }
    return expiry.way.next.number > tree.finalized.header.number
      ? "It is fetching the headers below the checkpoint, which takes a peer that keeps every block"
      : "The checkpoint's block is on another chain. Check where the checkpoint came from";
  }

  /** Anyone can be any number of strangers (N14), so it takes most vetted peers' word, or a proof. */
  private async askForNextBlock(peers: Peer[], provers: Peer[]): Promise<void> {
    const { config, consensus, executor, tree } = this.node;
    const { header } = tree.finalized;
    const vetted = peers.filter(({ isVetted }) => isVetted);
    const claimants = vetted.filter(({ status }) => status.finalizedNumber > header.number);
    const isLeftBehind = 2 * claimants.length > vetted.length || provers.length > 0;
    if (!isLeftBehind || consensus.diverged || executor.ready.length > 0) return;
    const ahead = [...new Set([...claimants, ...provers])];
    if (++this.units % REPEAT_UNITS !== PATIENCE_UNITS) return;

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
