// P33: the next nonce is neither final, nor that of a transaction which the node keeps. And P28: it
// is held back only where spec R1.1 says so.

import { chainSlotMillis } from "../common/layout.js";
import { isUndecided } from "../common/answers.js";
import { append } from "../common/maps.js";
import type { Line } from "../common/record.js";
import type { Block } from "./blocks.js";
import type { Evidence } from "./evidence.js";
import { lostWithJournal, mayBeRecalling } from "./recall.js";

/** A block may be a node's head this long before the recorder sees it. */
export const UNSEEN_MILLIS = 5000;

export class NextNonces {
  /** By node and sender. */
  private readonly accepted = new Map<string, Line[]>();
  /** By sender: all that some node may keep, as its acceptor or as a keeper (R5.3). */
  private readonly unrefused = new Map<string, Line[]>();
  /** Of those, by sender and nonce. */
  private readonly firstSent = new Map<string, number>();
  private readonly statuses = new Map<string, Line[]>();

  constructor(private readonly evidence: Evidence) {
    for (const line of evidence.runs.linesOf("submit")) {
      if (!line.error) append(this.accepted, `${line.node} ${line.sender}`, line);
      if (line.error && !isUndecided(line.error)) continue;
      append(this.unrefused, line.sender, line);
      const place = `${line.sender} ${line.nonce}`;
      this.firstSent.set(place, Math.min(line.sent, this.firstSent.get(place) ?? Infinity));
    }
    for (const line of evidence.statuses) append(this.statuses, `${line.node} ${line.run}`, line);
  }

  /**
   * Whether R1.1 may have called for error 4005: a recall, a payment that has expired at the head
   * but not at F, or one that the program refuses for its era. Each era in a record begins at a
   * finalized block, so the last takes a node which has yet to finalize that block.
   */
  mayBeContested(line: Line): boolean {
    if (line.method !== "system_accountNextIndex") return false;
    if (mayBeRecalling(this.evidence.runs, line)) return true;
    const [sender] = line.params;
    const finalized = this.finalizedAt(line);
    const used = finalized.state?.nonceOf(sender) ?? 0;
    const gap = this.firstUnsent(line, used);
    const open = (this.unrefused.get(sender) ?? []).filter(
      ({ sent, nonce, lastBlock }) =>
        sent < line.time && nonce >= used && nonce < gap && lastBlock > finalized.number,
    );
    return (
      open.some(({ lastBlock }) => this.wasSeen(lastBlock, line.time + UNSEEN_MILLIS)) ||
      (open.some(({ birth }) => birth > finalized.number) &&
        finalized.slot < Math.max(this.slotOfStart(line), this.lastSlotLeft(line)))
    );
  }

  check(line: Line, alsoAtStake: number[], show: () => string): void {
    const { runs, finality, verdicts } = this.evidence;
    const [sender] = line.params;
    const used = this.finalizedAt(line)?.state?.nonceOf(sender) ?? 0;
    verdicts.hold([33, ...alsoAtStake], line.result >= used, "next-nonce-is-finalized", line, show);
    const isReached = line.result <= this.firstUnsent(line, used);
    verdicts.hold(33, isReached, "next-nonce-is-past-one-that-nobody-sent", line, show);

    const kept = (this.accepted.get(`${line.node} ${sender}`) ?? [])
      .filter(({ nonce, time }) => nonce >= used && time < line.sent)
      .filter((submission) => !submission.lastBlock || this.holdsItsNonce(submission, line));
    if (kept.length === 0) return;
    if (kept.some(({ lastBlock }) => lastBlock)) verdicts.note("next nonces judged beside an era");
    const nonces = kept.map(({ nonce }) => nonce);
    const detail = () =>
      `${show()}; ${Math.round(line.time - finality.caughtUpAt(runs.of(line)))} ms after it caught ` +
      `up; it had accepted ${kept.length}, from ${Math.min(...nonces)} to ${Math.max(...nonces)}`;
    const clashes = kept.filter(({ nonce }) => nonce === line.result);
    const losses = clashes.map((it) => lostWithJournal(runs, it, line.time));
    const kind = losses.includes(undefined)
      ? "next-nonce-is-one-it-accepted"
      : `forgot-a-nonce-with-${losses[0]}`;
    verdicts.hold(33, clashes.length === 0, kind, line, detail);
  }

  /** From this nonce on, the first of the sender's that no node can have had by the answer. */
  private firstUnsent({ params: [sender], time }: Line, from: number): number {
    let nonce = from;
    while (this.firstSent.get(`${sender} ${nonce}`)! < time) nonce++;
    return nonce;
  }

  private finalizedAt({ node, sent }: Line): Block {
    const { finality } = this.evidence;
    return finality.chain[finality.heightOf(node, sent)];
  }

  private wasSeen(number: number, time: number): boolean {
    return !!this.evidence.blocks.byNumber[number]?.some(({ seen }) => seen < time);
  }

  /**
   * For one with an era: it holds its nonce until F reaches its last block, whatever its rivals do.
   * The node's next status bounds F, however late the recorder hears of blocks.
   */
  private holdsItsNonce(submission: Line, { node, run, time }: Line): boolean {
    const later = this.statuses.get(`${node} ${run}`)?.find(({ sent }) => sent > time);
    return !!later?.result.caughtUp && later.result.finalized.number < submission.lastBlock;
  }

  /** The highest slot that the node's wall clock can have shown when it started. */
  private slotOfStart(line: Line): number {
    const { runs, finality } = this.evidence;
    return this.highestSlot(line, Math.min(finality.caughtUpAt(runs.of(line)), line.time));
  }

  /** Whether the node's F may have been 4U old. U is at least a slot (spec R3.3). */
  mayBeBehind(line: Line): boolean {
    const { runs } = this.evidence;
    const finalized = this.finalizedAt(line);
    // The present slot counts `finality_age`, which runs from a start before genesis too (spec R3).
    const ageSlots = (line.time - runs.of(line).time) / chainSlotMillis(runs.setup.options);
    if (finalized?.number === 0 && ageSlots >= 4) return true;
    return this.highestSlot(line, line.time) >= (finalized?.slot ?? 0) + 4;
  }

  /** The highest slot that the node's wall clock can have shown in this run, by that time. */
  private highestSlot(line: Line, by: number): number {
    const { runs } = this.evidence;
    const run = runs.of(line);
    const steps = runs.linesOf("clock").filter(({ node, time }) => node === line.node && time < by);
    const inForce = steps.filter((_, at) => (steps[at + 1]?.time ?? Infinity) > run.time);
    const ahead = Math.max(0, ...inForce.map(({ offsetMillis }) => offsetMillis));
    const { genesisAt, options } = runs.setup;
    return Math.floor((by + ahead - genesisAt) / chainSlotMillis(options));
  }

  /** The highest slot of a block that its head may have left. A feed may skip heads, so any orphan counts. */
  private lastSlotLeft(line: Line): number {
    const { runs, blocks, finality } = this.evidence;
    const heardBy = line.time + UNSEEN_MILLIS;
    const orphans = blocks.all.filter((it) => !finality.isFinal(it) && it.seen < heardBy);
    const heads = runs
      .linesOf("notice")
      .filter((it) => it.method === "chain_newHead" && it.node === line.node && it.run === line.run)
      .filter(({ time }) => time < heardBy)
      .map((it) => blocks.shownIn(it)!);
    const left = heads
      .slice(0, -1)
      .filter((head, at) => blocks.ancestor(heads[at + 1], head.number) !== head);
    return Math.max(0, ...[...orphans, ...left].map(({ slot }) => slot));
  }
}
