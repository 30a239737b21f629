// What befalls the network. After each mishap, finality must return within a deadline.

import { appendFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import type { Random } from "../clients/random.js";
import type { Person } from "../clients/wallet.js";
import { type Cast, STAKE } from "./cast.js";
import type { Crowd } from "./crowd.js";
import type { Network, Node } from "./network.js";
import { Operator } from "./operator.js";
import type { Deed, History } from "./record.js";
import { describe, eventually, launch, run } from "./shell.js";

const RECOVERY_MILLIS = 90_000;
/** Past the 256 finalized states that a node must keep (spec N11). */
export const PRUNING_BLOCK = 330;
const PART_OF_STATE_BYTES = 3_000_000;
/** Slow enough that the join must have saved some of its work. */
const SLOW_BYTES_PER_SECOND = 60_000;
/** An interrupted join loses only "a few seconds' work". */
const CHECKPOINT_MILLIS = 8_000;

export class Story {
  private readonly validators: Node[];
  private readonly founders: Node[];
  private readonly joiner: Node;
  private readonly latecomer: Node;
  /** No block that the latecomer's first join could have begun with is above this. */
  private firstPivot = 0;
  private understudyIsSeated = false;

  constructor(
    private readonly cast: Cast,
    private readonly network: Network,
    private readonly crowd: Crowd,
    private readonly history: History,
    private readonly random: Random,
  ) {
    this.validators = network.nodes.slice(0, 4);
    this.founders = network.nodes.slice(0, -2);
    [this.joiner, this.latecomer] = network.nodes.slice(-2);
  }

  async play(): Promise<void> {
    const [kestrel, ordo] = [this.validators.slice(0, 2), this.validators.slice(2)];
    const oneOfEach = () => [this.random.pick(kestrel), this.random.pick(ordo)];
    const [kestrelFull, ordoFull] = this.founders.slice(4);
    const restored = oneOfEach();
    const { network } = this;
    const mishaps: [string, () => unknown][] = [
      ["the start", () => this.founders.forEach((node) => node.start())],
      ["a backup", () => this.restart(restored, (node) => node.backUp())],
      ["an election", () => this.swapSeat()],
      ["half a join", () => this.beginJoining(Infinity)],
      ["half a join, slowly", () => this.beginJoining(SLOW_BYTES_PER_SECOND)],
      ["a split", () => this.split([...oneOfEach(), kestrelFull], 35_000)],
      ["a pause", () => Promise.all(oneOfEach().map((node) => node.pause(6_000)))],
      ["an upgrade", () => this.upgrade([kestrel[1], kestrelFull, ordoFull])],
      ["a rolled-back Kestrel", () => this.restart([restored[0]], (node) => node.restore())],
      ["a rolled-back Ordo", () => this.restart([restored[1]], (node) => node.restore())],
      ["a join", () => this.join()],
      ["a kill of the joined node", () => this.restart([this.joiner])],
      ["a lone validator", () => this.split([this.random.pick(kestrel), this.joiner], 12_000)],
      ["restarts in a stall", () => this.restartInStall(oneOfEach(), [kestrelFull, ordoFull])],
      ["a second election", () => this.swapSeat()],
      ["a wiped Kestrel", () => this.restart([kestrel[0]], (node) => node.wipe("data"))],
      ["lost chains", () => this.restart(oneOfEach(), (node) => node.wipe("data/chain"))],
      ["a wiped Ordo", () => this.restart([ordo[0]], (node) => node.wipe("data"))],
      ["a kill of every node", () => this.restart([...this.founders, this.joiner])],
      ["pruning", () => eventually(300_000, () => this.crowd.finalized > PRUNING_BLOCK)],
      ["the rest of that join", () => this.finishJoining()],
      ["a second join, over old history", () => this.rejoin(kestrelFull)],
      ["an orderly stop", () => this.restart(network.nodes, () => {}, "SIGTERM")],
      ["the last transactions", () => this.crowd.stopSpending()],
    ];
    for (const [name, mishap] of mishaps) {
      console.log(`#${this.crowd.finalized}: ${name}`);
      await mishap();
      if (!(await this.recovers(name))) return;
    }
  }

  /** Every running node finalizes new blocks, and every key votes. */
  private async recovers(mishap: string): Promise<boolean> {
    const goal = this.crowd.finalized + 8;
    let late: string[] = [];
    const recovered = await eventually(RECOVERY_MILLIS, async () => {
      late = [];
      for (const node of this.network.nodes.filter(({ running }) => running)) {
        const status = await node.ask("tessera_status");
        const isWell =
          status?.caughtUp &&
          status.finalized.number >= goal &&
          status.keys.every((key: { voting: boolean }) => key.voting);
        if (!isWell) late.push(`${node.name} ${JSON.stringify(status)}`);
      }
      return late.length === 0;
    });
    this.history.probe("recovery", recovered, `after ${mishap}: ${late.join(", ")}`);
    return recovered;
  }

  private async restart(nodes: Node[], tamper = (_: Node) => {}, signal?: NodeJS.Signals) {
    await sleep(this.random.below(1_000));
    await Promise.all(nodes.map((node) => node.stop(signal)));
    nodes.forEach(tamper);
    nodes.forEach((node) => node.start());
  }

  private async split(side: Node[], millis: number): Promise<void> {
    this.network.isolate(...side);
    await sleep(millis);
    this.network.isolate();
  }

  private async restartInStall(side: Node[], others: Node[]): Promise<void> {
    const stall = this.split(side, 20_000);
    await sleep(4_000);
    await this.restart([...side, ...others]);
    await stall;
  }

  private async send(sender: Person, deed: Deed): Promise<void> {
    const node = this.validators[0];
    const nonce = await node.ask("system_accountNextIndex", sender.id);
    await node.ask("author_submitExtrinsic", this.crowd.sign(sender, { nonce, tip: 0, deed }));
  }

  private async swapSeat(): Promise<void> {
    const set = async () => (await this.validators[0].ask("tessera_status"))?.set;
    const before = await set();
    const op = this.understudyIsSeated ? "unbond" : "bond";
    this.understudyIsSeated = !this.understudyIsSeated;
    await this.send(this.cast.understudy, { op, amount: 2 * STAKE });
    const changed = await eventually(RECOVERY_MILLIS, async () => (await set()) > before);
    this.history.probe("recovery", changed, "the set did not change");
  }

  private async upgrade(down: Node[]): Promise<void> {
    const at = this.crowd.finalized + 15;
    await this.send(this.cast.authority, { op: "upgrade", at });
    await Promise.all(down.map((node) => node.stop()));
    await eventually(RECOVERY_MILLIS, () => this.crowd.finalized > at);
    down.forEach((node) => node.start());
  }

  /** The first try is killed part way. */
  private async join(node = this.joiner): Promise<void> {
    const first = launch(node.folder, ["kestrel", "join", "--config", node.config]);
    await sleep(1_000 + this.random.below(3_000));
    first.child.kill("SIGKILL");
    await first.exit;
    await this.joinAndStart(node);
  }

  /** The line goes dead part way through the state, and the join is killed some seconds later. */
  private async beginJoining(bytesPerSecond: number): Promise<void> {
    const node = this.latecomer;
    node.wipe("data");
    Object.assign(node, { ration: PART_OF_STATE_BYTES, bytesPerSecond });
    const { child, exit } = launch(node.folder, ["kestrel", "join", "--config", node.config]);
    await eventually(RECOVERY_MILLIS, () => node.ration < 0);
    this.firstPivot = this.crowd.finalized;
    await sleep(CHECKPOINT_MILLIS);
    child.kill("SIGKILL");
    const left = await exit;
    const operator = new Operator(node.folder, this.history);
    operator.expect(node.ration < 0 && left.code === null, describe(["half a join"], left));
    Object.assign(node, { ration: Infinity, bytesPerSecond: Infinity });
    await operator.isRefused("kestrel run --config node.toml", /join/);
  }

  private async finishJoining(): Promise<void> {
    const expiry = this.firstPivot + PRUNING_BLOCK;
    await eventually(RECOVERY_MILLIS, () => this.crowd.finalized > expiry);
    await this.joinAndStart(this.latecomer);
    const { joinedAt } = this.latecomer;
    this.history.probe("commands", joinedAt > this.firstPivot, `joined at #${joinedAt}`);
  }

  private async joinAndStart(node: Node): Promise<void> {
    const command = ["kestrel", "join", "--config", node.config];
    const exit = await run(node.folder, command, "", RECOVERY_MILLIS);
    this.history.probe("commands", exit.code === 0, describe(command, exit));
    appendFileSync(`${node.folder}/node.log`, exit.output);
    node.joinedAt = Number(/Ready to run from #(\d+)/.exec(exit.output)?.[1] ?? 0);
    node.start();
  }

  private async rejoin(node: Node): Promise<void> {
    await node.stop();
    await sleep(5_000);
    await this.join(node);
  }
}
