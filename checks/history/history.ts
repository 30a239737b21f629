// A record, worked through: what the checks share.

import { type Block, Chain, descends, lineage } from "./chain.js";
import { advances, byTime, distinctBy, groupBy, lastBefore, remembering } from "./collections.js";
import { readGenesis, type Transaction } from "./formats.js";
import { examineJustifications, type Proof } from "./justifications.js";
import { Skimmer } from "./ledger/skim.js";
import type { Trie } from "./ledger/trie.js";
import { type Lookup, queriesIn, type Query } from "./queries.js";
import type { Answer, Lines, LineTypes, Manifest, Named, NodeEntry, RunRecord } from "./record.js";
import { firstState, judgeAll, type Outcome, type Verdict, verdictsFrom } from "./replay.js";
import { Cursor, type Hex } from "./scale.js";
import { Timeline } from "./timeline.js";
import { findTwins, type Twins } from "./twins.js";

/** A node's word, by any route, that a block is final. */
export interface Finality extends Answer, Named {
  /** False for the progress of a node that is catching up (spec S9). */
  isCurrent: boolean;
}

export class History {
  readonly manifest: Manifest;
  /** Every line, whoever it is from. */
  readonly lines: Lines;
  readonly timeline: Timeline;
  readonly chain: Chain;
  /** The nodes that hold each validator key. */
  readonly holders: Map<Hex, NodeEntry[]>;

  /** The rest are honest nodes' words only, in time order. */
  readonly finalities: Finality[];
  readonly heads: LineTypes["head"][];
  readonly statuses: LineTypes["status"][];
  readonly queries: Query[];

  /** From genesis to the highest block that an honest node finalized, by number. */
  readonly finalChain: Block[];
  /** Why the conformance targets reject a block. */
  readonly rejected: Map<Hex, string>;
  readonly twins: Map<Hex, Twins>;
  /** The block of the finalized chain that first holds each transaction. */
  readonly finalIn = new Map<Hex, Block>();
  private readonly progress: Map<string, Finality[]>;
  private readonly reportsByDisk: Map<string, Finality[]>;
  private readonly queriesByBlock: Map<Hex, Query[]>;
  private examined?: Proof[];
  private judged?: Map<Block, Verdict>;

  /** What workers have worked out, for `proofs` and `verdicts`. The rest is done here. */
  genuine = new Set<Hex>();
  outcomes?: Map<Hex, Outcome>;

  constructor({ manifest, genesis, lines }: RunRecord) {
    const decoded = Cursor.decode(genesis, readGenesis);
    if (!decoded) throw new Error("genesis.bin does not decode");
    this.manifest = manifest;
    this.lines = lines;
    this.timeline = new Timeline(manifest, lines);
    this.chain = new Chain(decoded, lines);
    const held = manifest.nodes.flatMap((node) =>
      (node.keys ?? []).map((key) => ({ ...node, key })),
    );
    this.holders = groupBy(held, ({ key }) => key);

    this.statuses = this.honest(lines.status);
    this.heads = this.honest(lines.head);
    this.queries = this.honest(queriesIn(lines, this.chain));
    this.finalities = this.honest(finalitiesIn(lines, this.chain));

    this.twins = findTwins(this);

    const known = this.finalities.flatMap(({ hash }) => this.chain.get(hash) ?? []);
    this.finalChain = [...lineage(advances(known).at(-1) ?? this.chain.root)].reverse();
    for (const block of this.finalChain.toReversed()) {
      block.body?.forEach(({ hash }) => this.finalIn.set(hash, block));
    }
    this.reportsByDisk = groupBy(this.finalities, ({ node, t }) => this.diskOf(node, t));
    this.progress = new Map([...this.reportsByDisk].map(([disk, all]) => [disk, advances(all)]));
    this.rejected = rejectedBlocks(lines);
    this.queriesByBlock = groupBy(this.queries, ({ at }) => at);
  }

  get proofs(): Proof[] {
    return (this.examined ??= examineJustifications(
      this.chain,
      this.lines.justification,
      this.genuine,
    ));
  }

  /** Asking for these also fills in what the queries expect. */
  get verdicts(): Map<Block, Verdict> {
    return (this.judged ??= verdictsFrom(this, this.outcomes ?? judgeAll(this)));
  }

  honest<Line extends { node: string; t: number }>(lines: Line[]): Line[] {
    return byTime(lines.filter(({ node, t }) => this.timeline.isHonest(node, t)));
  }

  isFinal(hash: Hex): boolean {
    const block = this.chain.get(hash);
    return block !== undefined && descends(this.finalChain.at(-1)!, block);
  }

  /** Undefined if the record lacks the block's body. */
  holds(blockHash: Hex, transaction: Hex): boolean | undefined {
    const block = this.chain.get(blockHash);
    if (!block?.body) return undefined;
    return this.finalIn.get(transaction) === block || hashesIn(block.body).has(transaction);
  }

  verdictAt(hash: Hex): Verdict | undefined {
    const block = this.chain.get(hash);
    return block && this.verdicts.get(block);
  }

  /** Of the valid ones among these finalized blocks. States are not kept, so it goes down the chain. */
  statesAt(blocks: Set<Block>): Map<Block, Trie> {
    const states = new Map<Block, Trie>();
    if (blocks.size === 0) return states;
    const skimmer = new Skimmer(firstState(this.chain.genesis), this.chain.root.hash);
    for (const block of this.finalChain) {
      if (states.size === blocks.size || this.verdicts.get(block)!.kind !== "valid") break;
      if (block.parent) skimmer.pass(block);
      if (blocks.has(block)) states.set(block, skimmer.state());
    }
    return states;
  }

  queriesAt(block: Hex): Query[] {
    return this.queriesByBlock.get(block) ?? [];
  }

  lookupsAt(block: Hex): Lookup[] {
    return this.queriesAt(block).map(({ lookup }) => lookup);
  }

  /** The heights that a node had reported finalized before `t`, from the database that it had then. */
  finalizedBefore(node: string, t: number): { lowest: number; highest: number } {
    const reports = this.progress.get(this.diskOf(node, t)) ?? [];
    return { lowest: reports[0]?.number ?? 0, highest: lastBefore(reports, t)?.number ?? -1 };
  }

  /**
   * The highest that a node can have finalized by `t`, or Infinity if the record cannot tell. A fault
   * makes its notices late, but no answer to a later question is lower (promise 7).
   */
  finalizedAtMost(node: string, t: number): number {
    const heardBy = t + this.manifest.deadlines.finality_millis;
    const isPrompt = heardBy <= this.timeline.end && this.timeline.isUndisturbed(node, t, heardBy);
    if (isPrompt) return this.finalizedBefore(node, heardBy).highest;
    const reports = this.reportsByDisk.get(this.diskOf(node, t));
    return reports?.find(({ sent }) => sent > t)?.number ?? Infinity;
  }

  /** The valid justifications, each with its target and the time when it was first seen. */
  justified(): { target: Block; t: number }[] {
    return this.proofs.flatMap(({ target, flaw, lines }) =>
      target && !flaw ? [{ target, t: lines[0].t }] : [],
    );
  }

  private diskOf(node: string, t: number): string {
    return `${node} since ${this.timeline.lastLoss(node, "chain", t)}`;
  }
}

const hashesIn = remembering((body: Transaction[]) => new Set(body.map(({ hash }) => hash)));

/**
 * The model cannot see a wrong fuel figure, but a conformance target can. No client is believed
 * alone, or its false halt would certify itself.
 */
function rejectedBlocks(lines: Lines): Map<Hex, string> {
  const rejected = new Map<Hex, string>();
  for (const [hash, runs] of groupBy(lines.execution, (line) => line.hash)) {
    const clients = new Set(runs.map(({ client }) => client));
    if (clients.size > 1 && runs.every(({ result }) => result.verdict === "rejected")) {
      rejected.set(hash, `both conformance targets reject it by ${runs[0].result.rule}`);
    }
  }
  return rejected;
}

function finalitiesIn(lines: Lines, chain: Chain): Finality[] {
  const notices = lines.finalized.map((line) => ({ ...line, isCurrent: true }));
  const statuses = lines.status.map(({ node, sent, t, status }) => {
    const { hash, number } = status.finalized;
    return { node, sent, t, hash, number, isCurrent: status.caughtUp };
  });
  const receipts = byTime(lines.transaction.filter(({ outcome }) => outcome === "finalized"));
  // A receipt names its own block, not the newest, so it answers no question about the height.
  const blocks = distinctBy(receipts, ({ node, block }) => node + block).flatMap(
    ({ node, t, block }) => {
      const { hash, number } = chain.get(block!) ?? {};
      return hash ? [{ node, sent: -Infinity, t, hash, number: number!, isCurrent: true }] : [];
    },
  );
  return [...notices, ...statuses, ...blocks];
}
