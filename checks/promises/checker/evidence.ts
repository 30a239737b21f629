import type { Line } from "../common/record.js";
import { Blocks } from "./blocks.js";
import { Finality } from "./finality.js";
import { type Run, Runs } from "./runs.js";
import { Verdicts } from "./verdicts.js";

/** All that the checks share. */
export class Evidence {
  readonly runs: Runs;
  readonly verdicts: Verdicts;
  readonly blocks: Blocks;
  readonly finality: Finality;
  /** The answers of `tessera_status`. */
  readonly statuses: Line[];
  /** When each run was last asked, and said that it was catching up. */
  private readonly lastBehind = new Map<Run, number>();

  constructor(lines: Line[]) {
    this.runs = new Runs(lines);
    this.verdicts = new Verdicts(this.runs);
    this.blocks = new Blocks(this.runs, this.verdicts);
    this.finality = new Finality(this.runs, this.blocks, this.verdicts);
    this.statuses = lines.filter(({ method, result }) => method === "tessera_status" && result);
    for (const status of this.statuses) {
      if (!status.result.caughtUp) this.lastBehind.set(this.runs.of(status), status.sent);
    }
  }

  statusesOf(run: Run): Line[] {
    return this.statuses.filter((status) => status.node === run.node && status.run === run.run);
  }

  /** Of the heads that the node announced just before this question, during it and just after it. */
  lowestHead({ node, run, sent, time }: Line): number {
    const heads = this.runs
      .linesOf("notice")
      .filter((it) => it.method === "chain_newHead" && it.node === node && it.run === run);
    const before = heads.findLastIndex((it) => it.time < sent);
    const after = heads.findIndex((it) => it.time > time);
    if (before < 0 || after < 0) return -1;
    return Math.min(...heads.slice(before, after + 1).map(({ result }) => Number(result.number)));
  }

  /** Whether the node was certainly still catching up when it gave this answer. */
  isEarly(line: Line): boolean {
    return line.time < (this.lastBehind.get(this.runs.of(line)) ?? 0);
  }

  /** Counts what nodes on an old or empty disk said before they had caught up. */
  noteIfEarly(line: Line, what: string): void {
    if (this.runs.of(line).lost.length === 0 || !this.isEarly(line)) return;
    const client = this.runs.clientAt(line.node, line.time);
    const said = line.error ? `gave error ${line.error.code}` : `answered ${what}`;
    this.verdicts.note(`catching up on an old or empty disk, ${client} ${said}`);
  }
}
