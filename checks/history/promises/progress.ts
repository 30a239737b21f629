// Promise 13. A pause is a violation if, for a whole deadline, the same nodes could have ended it.

import type { Block } from "../chain.js";
import { advances, byTime, groupBy, lastBefore } from "../collections.js";
import type { Check, Findings } from "../findings.js";
import type { History } from "../history.js";
import type { LineTypes, NodeEntry } from "../record.js";
import type { Incarnation } from "../timeline.js";

/** A silent key votes a round after it finalizes a fresh block (spec S5); this leaves slack. */
const BLOCKS_TO_REJOIN = 3;

type Notice = LineTypes["finalized"];

export const pausesAreLimited: Check = {
  name: "pauses-are-limited",
  unit: "waits for the next finalized block",
  run(history, findings) {
    const { deadlines, nodes } = history.manifest;
    const pauses = new Pauses(history, findings);
    pauses.examine(deadlines.finality_millis);
    for (const node of nodes.filter(({ watched, byzantine }) => watched !== false && !byzantine)) {
      pauses.examine(deadlines.catch_up_millis, node);
    }
  },
};

function isPlanted({ holders, timeline }: History, { author, seen }: Block): boolean {
  const nodes = (author && holders.get(author)) ?? [];
  return nodes.some(
    ({ name, byzantine }) => !byzantine && timeline.at(name, seen ?? -Infinity)?.plant,
  );
}

class Pauses {
  /** Nodes with a planted bug count here: their finality is finality. */
  private readonly everyones: Notice[];
  private readonly noticesOf: Map<string, Notice[]>;
  private readonly diverged: Set<Incarnation | undefined>;
  private readonly recoveries: number[];
  /** Until then any planted bug is dormant, and its node agrees with the rest. */
  private readonly plantsShow: number;

  constructor(
    private readonly history: History,
    private readonly findings: Findings,
  ) {
    const { lines, timeline } = history;
    const notices = byTime(lines.finalized).filter(
      ({ node, t }) => !timeline.at(node, t)?.node.byzantine,
    );
    this.everyones = advances(notices);
    this.noticesOf = groupBy(notices, ({ node }) => node);
    const reports = lines.status.filter(({ status }) => status.divergence);
    this.diverged = new Set(reports.map(({ node, t }) => timeline.at(node, t)));
    this.recoveries = timeline.recoveries();
    const invalid = [...history.verdicts].filter(
      ([block, { kind }]) => kind === "invalid" && isPlanted(history, block),
    );
    const protests = lines.status.filter(
      ({ node, t, status }) => (status.alarm || status.divergence) && timeline.at(node, t)?.plant,
    );
    this.plantsShow = Math.min(
      ...invalid.map(([{ seen }]) => seen!),
      ...protests.map(({ t }) => t),
    );
  }

  /** Goes through the waits of one node, or of the network as a whole. */
  examine(deadline: number, node?: NodeEntry): void {
    const { chain, timeline } = this.history;
    const notices = node ? advances(this.noticesOf.get(node.name) ?? []) : this.everyones;
    const [begin, end] = [chain.slotStart(0), timeline.end];
    if (end === Infinity) return;
    const moves = notices.filter(({ t, number }) => number > 0 && t > begin && t < end);
    const times = [begin, ...moves.map(({ t }) => t), end];

    for (const [index, to] of times.slice(1).entries()) {
      const from = times[index];
      const fits = (start: number) => start >= from && start + deadline < to;
      const starts = fits(from) ? [from, ...this.recoveries.filter(fits)] : [];
      const start = starts.find((start) => this.couldFinalize(start, start + deadline, node));
      // Only a wait that ended shows that finality moves.
      if (index < moves.length) this.findings.evidence++;
      if (start !== undefined) {
        this.findings.violation(
          `${node?.name ?? "the network"} finalized nothing from ${from} to ${to}, with a quorum from ${start}`,
        );
      }
      if (node) continue;
      this.findings.greatest("longest pause, ms", to - from);
      if (fits(from) && start === undefined) this.findings.count("long pauses with no quorum");
    }
  }

  private couldFinalize(from: number, to: number, node?: NodeEntry): boolean {
    const { chain, manifest } = this.history;
    const last = lastBefore(this.everyones, from + 1);
    const set = ((last && chain.get(last.hash)) ?? chain.root).nextSet;
    const members = new Set(set.members);
    const camps = groupBy(manifest.nodes, (one) => this.camp(one, from, to));
    const own = node && this.camp(node, from, to);
    return [...camps].some(([camp, nodes]) => {
      if (camp === undefined || (node && camp !== own)) return false;
      const keys = nodes.filter((one) => this.mayVote(one, from)).flatMap((one) => one.keys ?? []);
      return new Set(keys.filter((key) => members.has(key))).size >= set.threshold;
    });
  }

  /** Nodes of one camp were running, connected and in agreement for all of that time. */
  private camp({ name, byzantine }: NodeEntry, from: number, to: number): string | undefined {
    const { timeline } = this.history;
    const incarnation = timeline.at(name, from);
    const isAble =
      !byzantine && timeline.isUndisturbed(name, from, to) && !this.diverged.has(incarnation);
    const plant = to >= this.plantsShow ? incarnation?.plant : "";
    return isAble ? `${plant} on ${timeline.sides(name, from, to)}` : undefined;
  }

  /** A key whose log is not trusted is owed no vote until its node has seen finality move (spec S10). */
  private mayVote(node: NodeEntry, t: number): boolean {
    let doubtful = this.history.timeline.at(node.name, t);
    while (doubtful && !this.startsUntrusted(doubtful)) doubtful = doubtful.previous;
    if (!doubtful) return true;
    const since = this.noticesOf
      .get(node.name)
      ?.filter((one) => one.t > doubtful.start && one.t <= t);
    return advances(since ?? []).length > BLOCKS_TO_REJOIN;
  }

  private startsUntrusted({ node, start, lost, previous }: Incarnation): boolean {
    // A first start before slot 0 is taken for a launch (spec S2).
    if (!previous && start < this.history.chain.slotStart(0)) return false;
    return (
      !previous || node.auto_resume === false || lost.includes("log") || lost.includes("mirror")
    );
  }
}
