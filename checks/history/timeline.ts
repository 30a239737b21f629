// What was done to each node, and when.

import { byTime, distinctBy, groupBy } from "./collections.js";
import type { Lines, LineTypes, Manifest, NodeEntry } from "./record.js";

/** One run of one node's process. */
export interface Incarnation {
  node: NodeEntry;
  client: string;
  start: number;
  exit: number;
  exitCause?: string;
  plant: string;
  lost: string[];
  previous?: Incarnation;
}

export class Timeline {
  /** When deadlines stop counting. */
  readonly end: number;
  private readonly incarnations = new Map<string, Incarnation[]>();
  private readonly partitions: { t: number; sideOf: Map<string, number> }[];
  private readonly faults: Map<string, LineTypes["fault"][]>;

  constructor(
    manifest: Manifest,
    private readonly lines: Lines,
  ) {
    this.end = Math.min(...lines.end.map(({ t }) => t));
    const starts = groupBy(byTime(lines.start), (line) => line.node);
    const exits = groupBy(byTime(lines.exit), (line) => line.node);
    for (const node of manifest.nodes) {
      const { name } = node;
      this.incarnations.set(name, runsOf(node, starts.get(name) ?? [], exits.get(name) ?? []));
    }
    this.partitions = byTime(lines.partition).map(({ t, sides }) => ({
      t,
      sideOf: new Map(sides.flatMap((side, index) => side.map((name) => [name, index]))),
    }));
    const faults = lines.fault.flatMap((fault) => fault.nodes.map((node) => ({ ...fault, node })));
    this.faults = groupBy(faults, (fault) => fault.node);
  }

  incarnationsOf(node: string): Incarnation[] {
    return this.incarnations.get(node) ?? [];
  }

  /** The node's latest incarnation at that time, which may have exited. */
  at(node: string, t: number): Incarnation | undefined {
    return this.incarnations.get(node)?.findLast(({ start }) => start <= t);
  }

  /** Whether what the node said at that time is to be judged. */
  isHonest(node: string, t: number): boolean {
    const incarnation = this.at(node, t);
    return incarnation !== undefined && !incarnation.node.byzantine && !incarnation.plant;
  }

  /** When the node last started without this part of its disk, or -Infinity. */
  lastLoss(node: string, part: string, t: number): number {
    const loses = ({ start, lost }: Incarnation) => start <= t && lost.includes(part);
    return this.incarnations.get(node)?.findLast(loses)?.start ?? -Infinity;
  }

  /** The same, for the signer of a node. */
  lastSignersLoss(node: string, part: string, t: number): number {
    const losses = this.faultsOn(node, -Infinity, t).filter(({ lost }) => lost?.includes(part));
    return Math.max(...losses.map(({ until = Infinity }) => until).filter((until) => until <= t));
  }

  /** Whether one process ran for all of that time, with no fault on it, and on no side of a cut. */
  isWell(node: string, from: number, to: number): boolean {
    return this.isUndisturbed(node, from, to) && !this.sides(node, from, to);
  }

  /** Whether one process ran for all of that time, with no fault on it. */
  isUndisturbed(node: string, from: number, to: number): boolean {
    return this.ranThrough(node, from, to) && this.faultsOn(node, from, to).length === 0;
  }

  /** Whether one process ran for all of that time, on a sound disk. It may have been slow. */
  isSound(node: string, from: number, to: number): boolean {
    return (
      this.ranThrough(node, from, to) && !this.faultsOn(node, from, to).some(({ disk }) => disk)
    );
  }

  /** Whether its wall clock was wrong for any of that time. */
  hadWrongClock(node: string, from: number, to: number): boolean {
    return this.faultsOn(node, from, to).some(({ action }) => action === "clock");
  }

  /** Nodes with the same answer could reach each other for all of that time; "" if it was on no side. */
  sides(node: string, from: number, to: number): string {
    const first = Math.max(
      0,
      this.partitions.findLastIndex(({ t }) => t <= from),
    );
    const inForce = this.partitions.slice(first).filter(({ t }) => t < to);
    const sides = inForce.map(({ sideOf }) => sideOf.get(node));
    return sides.some((side) => side !== undefined) ? sides.join() : "";
  }

  /** Whether the other node ran for any of that time, and was not cut off from the first throughout. */
  mayHaveMet(node: string, other: string, from: number, to: number): boolean {
    const [own, its] = [node, other].map((name) => this.sides(name, from, to).split(","));
    return (
      this.incarnationsOf(other).some(({ start, exit }) => start < to && exit > from) &&
      own.some((side, at) => !side || !its[at] || side === its[at])
    );
  }

  /** Every moment after which more nodes may be able to work together than before. */
  recoveries(): number[] {
    const { start, partition, fault } = this.lines;
    const afterFaults = fault.map(({ until }) => (until ?? Infinity) + 1);
    return [...[...start, ...partition].map(({ t }) => t), ...afterFaults];
  }

  private ranThrough(node: string, from: number, to: number): boolean {
    return (this.at(node, from)?.exit ?? -Infinity) >= to;
  }

  private faultsOn(node: string, from: number, to: number): LineTypes["fault"][] {
    return (this.faults.get(node) ?? []).filter(
      ({ t, until }) => t <= to && (until ?? Infinity) >= from,
    );
  }
}

function runsOf(node: NodeEntry, starts: LineTypes["start"][], exits: LineTypes["exit"][]) {
  const incarnations: Incarnation[] = [];
  for (const { t: start, client, plant, lost } of distinctBy(starts, ({ t }) => t)) {
    const exit = exits.find(({ t }) => t > start);
    incarnations.push({
      node,
      client: client ?? node.client,
      start,
      exit: exit?.t ?? Infinity,
      exitCause: exit?.cause,
      plant: plant ?? "",
      lost: lost ?? [],
      previous: incarnations.at(-1),
    });
  }
  return incarnations;
}
