import type { Hex } from "../../history/scale.js";
import { append } from "../common/maps.js";
import type { Line, LineType } from "../common/record.js";

/** One life of a process, from its `start` line. */
export interface Run extends Line {
  node: string;
  run: number;
  client: string;
  /** What it came back without, such as "old-chain" or "empty-journal", just before this start. */
  lostNow: string[];
  /** The same, and also what an earlier run lost and never made up for. */
  lost: string[];
  plant?: string;
}

export interface NodeInfo {
  name: string;
  client: string;
  keys: Hex[];
  isPaired: boolean;
}

/** Finds a record's lines by their type, and the run of a process that each belongs to. */
export class Runs {
  readonly setup: Line;
  readonly nodes: NodeInfo[];
  readonly all: Run[];
  private readonly byType = new Map<LineType, Line[]>();
  private readonly byName = new Map<string, Run>();
  private readonly holders: Map<Hex, NodeInfo>;

  constructor(readonly lines: Line[]) {
    for (const line of lines) append(this.byType, line.type, line);
    [this.setup] = this.linesOf("setup");
    this.nodes = this.setup.nodes;
    this.holders = new Map(
      this.nodes.toReversed().flatMap((node) => node.keys.map((key) => [key, node])),
    );
    this.all = this.linesOf("start").map((line) => ({ ...line, lostNow: line.lost }) as Run);
    for (const run of this.all) this.byName.set(`${run.node}/${run.run}`, run);
  }

  linesOf(type: LineType): Line[] {
    return this.byType.get(type) ?? [];
  }

  of(line: Line): Run {
    return this.byName.get(`${line.node}/${line.run}`)!;
  }

  before({ node, run }: Line): Run | undefined {
    return this.byName.get(`${node}/${run - 1}`);
  }

  after({ node, run }: Line): Run | undefined {
    return this.byName.get(`${node}/${run + 1}`);
  }

  node(name: string): NodeInfo | undefined {
    return this.nodes.find((node) => node.name === name);
  }

  /** Where a key began. For a pair's, its first node. */
  holderOf(key: Hex): NodeInfo | undefined {
    return this.holders.get(key);
  }

  /** A node may change its client between runs. */
  clientAt(name: string | undefined, time: number): string {
    const run = this.all.findLast((it) => it.node === name && it.time <= time);
    return run?.client ?? this.node(name!)?.client ?? "network";
  }

  /** Whether the node was started without this part at some time between those two. */
  hasLost(name: string | undefined, part: RegExp, from: number, to: number): boolean {
    return this.all.some(
      ({ node, time, lostNow }) =>
        node === name && time > from && time < to && lostNow.some((it) => part.test(it)),
    );
  }
}
