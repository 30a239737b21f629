// What became of each transaction, and what its sender was told: P15, P18, P28 and P34 to P39.

import type { Hex } from "../../history/scale.js";
import { Code, isUndecided } from "../common/answers.js";
import { append } from "../common/maps.js";
import type { Line } from "../common/record.js";
import type { Block } from "./blocks.js";
import type { Evidence } from "./evidence.js";
import type { Runs } from "./runs.js";

/** These say something of the transaction, and the others only of the node. */
const JUDGEMENTS: number[] = [Code.Invalid, Code.Outbid, Code.Behind];
const REFUSALS = [...JUDGEMENTS, Code.NoRoom, Code.CatchingUp];
/** How long a transaction is kept at least (spec R5). */
const KEPT_BLOCKS = { mortal: 64, behindAGap: 256 };
/** A node may be this far ahead of what it has told the recorder. */
const UNTOLD_MILLIS = 5000;
/** How soon the recorder hears of a block that a node holds. */
const ANNOUNCED_MILLIS = 500;
/** How soon a watch must end once its fate is final. */
const WATCH_MILLIS = 20_000;
/** The call that an honest key's node may send unsigned, and that accuses nobody. */
const HARMLESS_REPORT = 0;

export function isLetGo(update: any): boolean {
  return !!update.usurped || update === "dropped" || update === "invalid";
}

function endsWatch(update: any): boolean {
  return !!update.finalized || isLetGo(update);
}

export function hasLostJournal(runs: Runs, submission: Line, until: number): boolean {
  return runs.hasLost(submission.node, /journal|data/, submission.sent, until);
}

function placeOf({ sender, nonce }: { [field: string]: any }): string {
  return `${sender} ${nonce}`;
}

export class Transactions {
  private readonly submissions = new Map<Hex, Line>();
  private readonly finalizedIn = new Map<Hex, Block>();
  /** The transaction that was finalized with each sender and nonce. */
  private readonly winners = new Map<string, { block: Block; hash: Hex }>();
  private readonly rivals = new Map<string, Line[]>();
  private readonly updates = new Map<Hex, Line[]>();
  private readonly givenUpAt = new Map<Hex, number>();
  private readonly closedAt = new Map<string, number>();

  constructor(private readonly evidence: Evidence) {
    const { runs } = evidence;
    for (const line of runs.linesOf("submit")) {
      this.submissions.set(line.hash, line);
      append(this.rivals, placeOf(line), line);
    }
    for (const line of runs.linesOf("update")) append(this.updates, line.hash, line);
    for (const { hash, time } of runs.linesOf("gave-up")) this.givenUpAt.set(hash, time);
    for (const { node, connection, time } of runs.linesOf("closed")) {
      this.closedAt.set(`${node}/${connection}`, time);
    }
  }

  check(): void {
    const { runs, finality, verdicts } = this.evidence;
    finality.chain.forEach((block) => this.checkBody(block));
    verdicts.note("finalized transactions", this.finalizedIn.size);
    for (const submission of runs.linesOf("submit")) {
      if (submission.error?.code === Code.NoAnswer) {
        verdicts.note("submissions with no answer");
        continue;
      }
      this.evidence.noteIfEarly(submission, "a submission");
      if (submission.error?.code === Code.Unconfirmed) this.checkUnconfirmed(submission);
      else if (submission.error) this.checkRefusal(submission);
      else this.checkAccepted(submission);
    }
    runs.linesOf("resend").forEach((line) => this.checkResend(line));
  }

  private hold(promises: number | number[], isKept: boolean, kind: string, line: Line): void {
    const show = () => {
      const { nonce, sender, hash } = this.submissions.get(line.hash)!;
      const told = line.error ?? this.updatesOf(line).map(({ result }) => result);
      return `nonce ${nonce} of ${sender.slice(0, 10)}, ${hash}: ${JSON.stringify(told)}`;
    };
    this.evidence.verdicts.hold(promises, isKept, kind, line, show);
  }

  private updatesOf({ hash }: Line): Line[] {
    return this.updates.get(hash) ?? [];
  }

  /** The block whose finality settles its fate: the one that uses its nonce, or its last. */
  private settledBy(submission: Line): number {
    const winner = this.winners.get(placeOf(submission));
    return Math.min(winner?.block.number ?? Infinity, submission.lastBlock ?? Infinity);
  }

  private checkBody(block: Block): void {
    const { verdicts } = this.evidence;
    for (const transaction of block.body ?? []) {
      const { hash, report } = transaction;
      const show = () => `${hash} in #${block.number}`;
      if (report !== undefined) {
        verdicts.hold(15, report === HARMLESS_REPORT, "honest-key-reported", undefined, show);
        continue;
      }
      const submission = this.submissions.get(hash);
      const isRight = !this.finalizedIn.has(hash) && !!submission && !submission.isForged;
      verdicts.hold([36, 48], isRight, "finalized-twice-or-never-sent", undefined, show);
      this.finalizedIn.set(hash, block);
      this.winners.set(placeOf(transaction), { block, hash });
    }
  }

  /** It promises nothing, so it must not stand in for an answer that the node could give (spec R5.3). */
  private checkUnconfirmed(submission: Line): void {
    const { runs, verdicts } = this.evidence;
    verdicts.note("submissions that were not confirmed");
    const act = runs.linesOf("act").findLast(({ time }) => time <= submission.time);
    this.hold(39, !submission.isForged, "unconfirmed-for-a-forgery", submission);
    this.hold(39, act?.name !== "calm", "unconfirmed-with-no-fault", submission);
  }

  private checkRefusal(submission: Line): void {
    const { runs, verdicts } = this.evidence;
    const { hash, error, isForged, lastBlock, time } = submission;
    this.hold(39, !this.finalizedIn.has(hash), "refused-and-finalized", submission);
    const isHalted = error.code === Code.Halted && !!runs.of(submission).plant;
    this.hold(28, REFUSALS.includes(error.code) || isHalted, "wrong-error", submission);
    if (!JUDGEMENTS.includes(error.code)) return;

    if (lastBlock) {
      verdicts.note(`payments with an era that were refused with ${error.code}, ${error.data}`);
    }
    const hasRival = this.rivals
      .get(placeOf(submission))!
      .some((it) => it !== submission && it.sent < time && (!it.error || isUndecided(it.error)));
    const isTrue = isForged || hasRival || this.mayBeOutOfEra(submission);
    this.hold(39, isTrue, "refused-a-valid-one", submission);
  }

  /** A head may lag as far as the node's finalized block, and so lack the block of its birth. */
  private mayBeOutOfEra({ node, sent, time, birth, lastBlock }: Line): boolean {
    const { blocks, finality } = this.evidence;
    if (!lastBlock) return false;
    const hasEnded = blocks.byNumber[lastBlock]?.some(({ seen }) => seen < time + UNTOLD_MILLIS);
    return !!hasEnded || !(finality.heightOf(node, sent) >= birth);
  }

  private checkAccepted(submission: Line): void {
    const { runs, finality } = this.evidence;
    const run = runs.of(submission);
    const winner = this.winners.get(placeOf(submission));
    this.hold(39, !submission.isForged, "accepted-a-forgery", submission);
    this.hold(18, !this.evidence.isEarly(submission), "accepted-before-caught-up", submission);
    if (run.lost.length > 0) {
      const wasFree =
        !winner ||
        winner.hash === submission.hash ||
        winner.block.number > finality.heightOf(run.node, run.time);
      this.hold(18, wasFree, "accepted-a-nonce-it-had-finalized", submission);
    }
    this.checkKept(submission);
    const updates = this.updatesOf(submission);
    updates.forEach((update, at) => this.checkUpdate(submission, update, updates[at - 1]?.result));
    if (submission.isWatched) this.checkWatchEnds(submission);
  }

  /** Only a rival that the client sent of its own accord, or its expiry, may take its place. */
  private checkKept(submission: Line): void {
    const { runs, finality, verdicts } = this.evidence;
    const { hash, lastBlock } = submission;
    const block = this.finalizedIn.get(hash);
    const isBeaten = this.winners.has(placeOf(submission)) && !this.givenUpAt.has(hash);
    const isExpired = lastBlock < finality.chain.length;
    const next = runs.after(submission);
    const finalAt = block ? finality.firstFinal[block.number] : Infinity;
    const hasMoved = next?.lostNow.includes("switched") && finalAt >= next.time;
    const isKept = !!block || isBeaten || isExpired;
    this.hold(hasMoved ? [34, 35] : 34, isKept, this.kindOfLoss(submission), submission);
    if (block) return;
    const fate = isBeaten ? "beaten by its sender's rival" : isExpired ? "expired" : "lost";
    verdicts.note(`accepted and ${fate}`);
  }

  private kindOfLoss(submission: Line): string {
    const { runs, finality } = this.evidence;
    const { hash, node, sender, nonce, time, isWatched } = submission;
    if (hasLostJournal(runs, submission, this.givenUpAt.get(hash) ?? Infinity)) {
      return "lost-with-its-journal";
    }
    const lastUpdate = this.updatesOf(submission).at(-1)?.result;
    const wasDropped = lastUpdate === "dropped" && !runs.of(submission).plant;
    const previous = this.winners.get(placeOf({ sender, nonce: nonce - 1 }));
    const keptUntil = finality.firstFinal[finality.heightOf(node, time) + KEPT_BLOCKS.behindAGap];
    const hadLongGap =
      !!previous && keptUntil < finality.firstFinal[previous.block.number] + UNTOLD_MILLIS;
    return wasDropped || (!isWatched && hadLongGap) ? "dropped-behind-a-gap" : "accepted-and-lost";
  }

  private checkUpdate(submission: Line, line: Line, last: any): void {
    const { runs, blocks, finality } = this.evidence;
    const { hash, node, sent, lastBlock } = submission;
    const update = line.result;
    const block = this.finalizedIn.get(hash);
    const height = finality.heightOf(node, line.time + UNTOLD_MILLIS);
    this.hold(38, !last || mayFollow(last, update), "watch-out-of-order", line);
    const body = blocks.get(update.inBlock)?.body;
    if (body) {
      const isInBody = body.some((transaction) => transaction.hash === hash);
      this.hold(38, isInBody, "not-in-that-block", line);
    }
    if (update.finalized) this.hold(36, block?.hash === update.finalized, "false-receipt", line);
    if (update === "invalid") {
      this.hold(37, !block && this.settledBy(submission) <= height, "false-invalid", line);
    }
    if (update === "dropped" && !runs.of(submission).plant) {
      const least = lastBlock ? KEPT_BLOCKS.mortal : KEPT_BLOCKS.behindAGap;
      this.hold(38, height - finality.heightOf(node, sent) >= least, "dropped-too-soon", line);
    }
    if (update.usurped) {
      const usurper = this.submissions.get(update.usurped);
      const isRival = !!usurper && placeOf(usurper) === placeOf(submission);
      this.hold(38, isRival, "usurped-by-no-rival", line);
    }
  }

  private checkWatchEnds(submission: Line): void {
    const { runs, finality } = this.evidence;
    const { node, connection, time } = submission;
    const run = runs.of(submission);
    const settledAt = finality.reachedAt(node, this.settledBy(submission), run.time);
    const dueAt = Math.max(settledAt, finality.caughtUpAt(run), time) + WATCH_MILLIS;
    const openUntil = this.closedAt.get(`${node}/${connection}`) ?? runs.linesOf("end")[0]?.time;
    if (!(dueAt < openUntil)) return;
    const last = this.updatesOf(submission).at(-1)?.result ?? "";
    this.hold(38, endsWatch(last), "watch-never-ended", submission);
  }

  /** Sending again what a node keeps is no error, until a block has used its nonce (spec R2). */
  private checkResend(line: Line): void {
    const { runs, blocks } = this.evidence;
    const code = line.error?.code;
    const submission = this.submissions.get(line.hash)!;
    const mayBeLetGo = submission.lastBlock || this.rivals.get(placeOf(submission))!.length > 1;
    if (isUndecided(line.error) || mayBeLetGo || runs.of(line).plant) return;
    const holdsIt = ({ seen, body }: Block) =>
      seen < line.time + ANNOUNCED_MILLIS && body?.some(({ hash }) => hash === line.hash);
    const isStale = () =>
      (code === Code.Invalid || code === Code.Behind) && blocks.all.some(holdsIt);
    this.hold(59, !line.error || isStale(), "resend-is-an-error", line);
  }
}

function mayFollow(last: any, update: any): boolean {
  if (last.inBlock) return (update.finalized ?? update.retracted) === last.inBlock;
  return !update.retracted && !endsWatch(last);
}
