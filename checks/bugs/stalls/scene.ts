import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { type Node, Port } from "../harness/node.js";
import { staged, within } from "../harness/staging.js";
import type { Network, Operator } from "./layouts.js";

const SECONDS_TO_SHOW = 60;
const SECONDS_TO_RECOVER = 60;
const STILL_MILLIS = 6000;

/** A running network, and what its operators can see and do. */
export class Scene {
  readonly ours: Operator;
  readonly theirs: Operator;
  readonly kestrel: Node;
  readonly voters: Node[];
  readonly holders: Node[];
  /** All that have a chain, which a signer has not. */
  readonly nodes: Node[];
  readonly all: Node[];

  constructor({ ours, theirs }: Network) {
    this.ours = ours;
    this.theirs = theirs;
    this.kestrel = ours.voters[0];
    this.voters = [...ours.voters, ...theirs.voters];
    this.holders = [ours.holder, theirs.holder];
    this.nodes = [...this.voters, ...ours.sentries, ...theirs.sentries];
    this.all = [...new Set([...this.holders, ...this.nodes])];
  }

  async restart(nodes: Node[], whileStopped: (node: Node) => unknown): Promise<void> {
    await Promise.all(nodes.map((node) => node.stop()));
    await Promise.all(nodes.map(whileStopped));
    nodes.forEach((node) => node.start());
  }

  async healthSays(condition: RegExp, wayOut: RegExp): Promise<void> {
    let health: any;
    const saysSo = await within(SECONDS_TO_SHOW, async () => {
      const url = `http://${this.kestrel.host}:${Port.Status}/health`;
      health = await fetch(url)
        .then((answer) => answer.json())
        .catch(() => undefined);
      return health && condition.test(health.condition) && wayOut.test(health.advice);
    });
    assert.ok(saysSo, `/health does not name ${wayOut}: ${JSON.stringify(health)}`);
  }

  /** Gives the number at which every node then stands. */
  async standstill(): Promise<number> {
    await staged("finality stands still", async () => {
      const before = await this.heights();
      if (before[0] < 0 || new Set(before).size > 1) return false;
      await sleep(STILL_MILLIS);
      return (await this.heights()).every((height) => height === before[0]);
    });
    return this.kestrel.finalized();
  }

  async finalityReturns(subject = "finality"): Promise<void> {
    await staged("all answer", async () => Math.min(...(await this.heights())) >= 0);
    const goal = Math.max(...(await this.heights())) + 3;
    const isBack = async (node: Node) =>
      (await node.hasCaughtUpTo(goal)) &&
      (await node.status())?.keys.every((key: any) => key.voting);
    const areBack = async () => (await Promise.all(this.nodes.map(isBack))).every(Boolean);
    const hasReturned = await within(SECONDS_TO_RECOVER, areBack);
    assert.ok(hasReturned, `${subject} stays at ${await this.heights()}`);
  }

  private heights(): Promise<number[]> {
    return Promise.all(this.nodes.map((node) => node.finalized()));
  }
}
