import { hex, type Hex, unhex } from "../../history/scale.js";
import { progressOf } from "../common/answers.js";
import type { Line } from "../common/record.js";
import type { Block, Blocks } from "./blocks.js";
import type { Run, Runs } from "./runs.js";
import { type Verdicts, WHOLE_RECORD } from "./verdicts.js";

/** A node called this block final. */
interface Claim {
  line: Line;
  block: Block;
}

/** What each node called final, and when. It judges P1, P2, P16, P18 and P19 as it is built. */
export class Finality {
  /** The finalized blocks, by number. */
  readonly chain: Block[] = [];
  /** When some node first called each number final. */
  readonly firstFinal: number[] = [];
  private readonly steps = new Map<string, { time: number; number: number }[]>();
  private readonly caughtUp = new Map<Run | undefined, number>();

  constructor(
    private readonly runs: Runs,
    private readonly blocks: Blocks,
    private readonly verdicts: Verdicts,
  ) {
    const claims = runs.lines.flatMap((line) => this.claimIn(line));
    this.findChain(claims);
    for (const { name } of runs.nodes) this.steps.set(name, [{ time: 0, number: 0 }]);
    claims.forEach((claim) => this.enter(claim));
    this.carryLossesForward(claims);
    claims.forEach((claim) => this.checkHeight(claim));
  }

  isFinal(block: Block | undefined): boolean {
    return !!block && this.chain[block.number] === block;
  }

  /** The highest number that this node had called final before that time. */
  heightOf(node: string, time: number): number {
    const steps = this.steps.get(node)!;
    let [low, high] = [0, steps.length];
    while (high - low > 1) {
      const middle = (low + high) >> 1;
      if (steps[middle].time < time) low = middle;
      else high = middle;
    }
    return steps[low].number;
  }

  /** When the node next called a block final that is at least this high. */
  reachedAt(node: string, number: number, after: number): number {
    const step = this.steps.get(node)!.find((it) => it.number >= number && it.time > after);
    return step?.time ?? Infinity;
  }

  /** When this run first answered as a node that has caught up. */
  caughtUpAt(run: Run | undefined): number {
    return this.caughtUp.get(run) ?? Infinity;
  }

  private claimIn(line: Line): Claim[] {
    const hash = this.hashCalledFinal(line);
    if (!hash) return [];
    const block = this.blocks.get(hash);
    this.verdicts.hold(1, !!block, "final-block-that-nobody-has", line, () => hash);
    return block ? [{ line, block }] : [];
  }

  private hashCalledFinal(line: Line): Hex | undefined {
    if (!line.result) return undefined;
    if (line.type === "update") return line.result.finalized;
    switch (line.method) {
      case "chain_getFinalizedHead":
        return line.result;
      case "chain_finalizedHead":
        return this.blocks.shownIn(line)!.hash;
      case "tessera_status":
        return (line.result.finalized ?? progressOf(line.result).finalized).hash;
      case "grandpa_justifications":
        return hex(unhex(line.result).subarray(8, 40));
    }
  }

  private findChain(claims: Claim[]): void {
    const { genesis } = this.blocks;
    const top = claims.reduce((it, { block }) => (block.number > it.number ? block : it), genesis);
    for (let block: Block | undefined = top; block; block = this.blocks.get(block.parent)) {
      this.chain[block.number] = block;
    }
    const isWhole = this.chain[0] === genesis && this.chain.every(({ state }) => state);
    this.verdicts.hold(WHOLE_RECORD, isWhole, "a-finalized-block-is-not-in-the-record");
  }

  private enter({ line, block }: Claim): void {
    const { number, hash } = block;
    const detail = () => `#${number} ${hash}`;
    this.verdicts.hold([1, 2], this.isFinal(block), "two-finalized-chains", line, detail);
    const steps = this.steps.get(line.node)!;
    if (number > steps.at(-1)!.number) steps.push({ time: line.time, number });
    while (this.firstFinal.length <= number) this.firstFinal.push(line.time);
  }

  /** A disk stays old until some run has caught up. */
  private carryLossesForward(claims: Claim[]): void {
    const lines = claims.map(({ line }) => line).filter(showsCaughtUp);
    const caughtUp = new Set(lines.map((line) => this.runs.of(line)));
    for (const run of this.runs.all) {
      const last = this.runs.before(run);
      if (!last || caughtUp.has(last) || run.node === "signer") continue;
      run.lost = [...new Set([...last.lost, ...run.lost])];
    }
  }

  private checkHeight({ line, block }: Claim): void {
    if (line.type === "update") return;
    const run = this.runs.of(line);
    const least = this.heightOf(line.node, line.sent);
    const detail = () =>
      `${line.method} gave #${block.number} after #${least}, ` +
      `${Math.round(line.time - run.time)} ms after a start that lost [${run.lost}]`;
    const hasLost = run.lost.length > 0;
    const isEarly = line.method === "tessera_status" && !line.result.caughtUp;
    const kind = isEarly && hasLost ? "status-shows-lower-block" : "finalized-height-fell";
    // Such a status names no finalized block, and its progress is that of the old disk (spec R1).
    const hasLostChain = run.lost.some((part) => /chain|data|switched/.test(part));
    const isOnlyProgress = isEarly && hasLostChain && !line.result.finalized && !line.result.head;
    const isKept = isOnlyProgress || block.number >= least;
    this.verdicts.hold(hasLost ? [16, 18] : 16, isKept, kind, line, detail);

    if (this.caughtUp.has(run) || !showsCaughtUp(line)) return;
    this.caughtUp.set(run, line.time);
    if (run.run === 1) return;
    this.verdicts.hold(19, block.seen > run.time, "caught-up-on-an-old-block", line, detail);
  }
}

function showsCaughtUp({ type, method, result }: Line): boolean {
  if (type === "update" || method === "grandpa_justifications") return false;
  return method !== "tessera_status" || result.caughtUp;
}
