// Promise 13. A pause is a violation if, for a whole deadline, the same nodes could have ended it.

import type { Block } from "../chain.js";
import { advances, byTime, distinctBy, groupBy, lastBefore } from "../collections.js";
import type { Check, Findings } from "../findings.js";
import type { History } from "../history.js";
import type { LineTypes, NodeEntry } from "../record.js";
import type { Incarnation } from "../timeline.js";

/** A silent key votes a round after it finalizes a fresh block (spec S14); this leaves slack. */
const UNITS_TO_REJOIN = 3;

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
  /** For each process that diverged, the last time that it said that it had not. */
  private readonly agreedUntil = new Map<Incarnation | undefined, number>();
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
    for (const [run, all] of groupBy(byTime(lines.status), ({ node, t }) => timeline.at(node, t))) {
      const first = all.findIndex(({ status }) => status.divergence);
      if (first >= 0) this.agreedUntil.set(run, all[first - 1]?.sent ?? -Infinity);
    }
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
    const able = manifest.nodes.flatMap((one) => this.stance(one, from, to) ?? []);
    return distinctBy(able, ({ plant, sides }) => `${plant} on ${sides}`).some((leader) => {
      // A node on no side of a partition reaches every side.
      const camp = able.filter(
        ({ plant, sides }) => plant === leader.plant && (sides === leader.sides || sides === ""),
      );
      if (node && !camp.some((one) => one.node === node)) return false;
      const keys = camp.flatMap((one) => (one.mayVote ? (one.node.keys ?? []) : []));
      return new Set(keys.filter((key) => members.has(key))).size >= set.threshold;
    });
  }

  /** With whom a node could work for all of that time, if it could work at all. */
  private stance(node: NodeEntry, from: number, to: number) {
    const { timeline } = this.history;
    const incarnation = timeline.at(node.name, from);
    const hasDiverged = (this.agreedUntil.get(incarnation) ?? Infinity) < to;
    if (node.byzantine || hasDiverged || !timeline.isUndisturbed(node.name, from, to))
      return undefined;
    return {
      node,
      plant: to >= this.plantsShow ? incarnation!.plant : "",
      sides: timeline.sides(node.name, from, to),
      mayVote: this.mayVote(node, from),
    };
  }

  /** A key whose log is not trusted is owed no vote until its node has seen finality move (spec S10). */
  private mayVote(node: NodeEntry, t: number): boolean {
    let doubtful = this.history.timeline.at(node.name, t);
    while (doubtful && !this.startsUntrusted(doubtful)) doubtful = doubtful.previous;
    if (!doubtful) return true;
    const since = this.noticesOf
      .get(node.name)
      ?.filter((one) => one.t > doubtful.start && one.t <= t);
    return advances(since ?? []).length > this.history.chain.blocksIn(UNITS_TO_REJOIN);
  }

  private startsUntrusted({ node, start, lost, previous }: Incarnation): boolean {
    // A first start before slot 0 is taken for a launch (spec S2).
    if (!previous && start < this.history.chain.slotStart(0)) return false;
    return (
      !previous || node.auto_resume === false || lost.includes("log") || lost.includes("mirror")
    );
  }
}
