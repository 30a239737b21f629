// What became of each transaction, and what its sender was told: P15, P18, P28, P34 to P39, P59, P62,
// P320, P321, P402 and P403.

import type { Hex } from "../../history/scale.js";
import { Code, isUndecided } from "../common/answers.js";
import { append } from "../common/maps.js";
import { chainUnitMillis } from "../common/layout.js";
import type { Line } from "../common/record.js";
import type { Block } from "./blocks.js";
import type { Evidence } from "./evidence.js";
import { hadEnoughChances } from "./expiry.js";
import { hasLostJournal, mayBeRecalling } from "./recall.js";
import { NAMED_BLOCKS, type Rivals, UNTOLD_MILLIS } from "./rivals.js";

/** These say something of the transaction, and the others only of the node. */
const JUDGEMENTS: number[] = [Code.Invalid, Code.Outbid, Code.Behind];
const REFUSALS = [...JUDGEMENTS, Code.NoRoom, Code.CatchingUp];
/** How soon the recorder hears of a block that a node holds. */
const ANNOUNCED_MILLIS = 500;
/** How soon a watch must end once its fate is final. */
const WATCH_MILLIS = 20_000;
/** The call that an honest key's node may send unsigned, and that accuses nobody. */
const HARMLESS_REPORT = 0;
/** Spec R5.1. */
const SHORT_RUN = 16;

function isBusy({ error }: Line): boolean {
  return error?.code === Code.NoRoom && typeof error.data === "object";
}

function isLetGo(update: any): boolean {
  return !!update.usurped || update === "dropped" || update === "invalid";
}

function endsWatch(update: any): boolean {
  return !!update.finalized || isLetGo(update);
}

export class Transactions {
  private readonly submissions = new Map<Hex, Line>();
  private readonly finalizedIn = new Map<Hex, Block>();
  private readonly updates = new Map<Hex, Line[]>();
  private readonly givenUpAt = new Map<Hex, number>();
  private readonly closedAt = new Map<string, number>();
  /** When a block, on any fork, first used each sender's nonce. */
  private readonly firstSeen = new Map<string, number>();

  constructor(
    private readonly evidence: Evidence,
    private readonly rivals: Rivals,
  ) {
    const { runs, blocks } = evidence;
    for (const { seen, body } of blocks.all.toSorted((a, b) => b.seen - a.seen)) {
      for (const { sender, nonce } of body ?? []) this.firstSeen.set(`${sender} ${nonce}`, seen);
    }
    for (const line of runs.linesOf("submit")) this.submissions.set(line.hash, line);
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
      if (submission.isSponsored && submission.isForged) {
        this.hold(402, !!submission.error, "accepted-a-call-for-another", submission);
      }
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

  /**
   * The block whose finality surely closes its record (spec R5): the one that uses its nonce, or the
   * last of every rival that its node may have taken meanwhile.
   */
  private closedBy(submission: Line): number {
    const { runs, finality } = this.evidence;
    let last = submission.lastBlock ?? Infinity;
    for (const rival of this.rivals.keptBy(submission, Infinity).sort((a, b) => a.sent - b.sent)) {
      const closedAt = finality.reachedAt(submission.node, last, runs.of(submission).time);
      if (rival.sent < closedAt + UNTOLD_MILLIS) last = Math.max(last, rival.lastBlock ?? Infinity);
    }
    return Math.min(this.rivals.winnerOf(submission)?.block.number ?? Infinity, last);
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
    if (isBusy(submission)) this.checkBusy(submission);
    if (!JUDGEMENTS.includes(error.code)) return;

    if (lastBlock) {
      verdicts.note(`payments with an era that were refused with ${error.code}, ${error.data}`);
    }
    const isTrue =
      error.code === Code.Outbid
        ? this.rivals.mayOutbid(submission)
        : isForged ||
          this.rivals.keptBy(submission, time).length > 0 ||
          this.mayBeOutOfEra(submission) ||
          (error.code === Code.Behind && mayBeRecalling(runs, submission));
    this.hold(submission.isSponsored ? [39, 403] : 39, isTrue, "refused-a-valid-one", submission);
  }

  /** It is judged by what this run of the node had accepted, and no block had used (spec R5.1). */
  private checkBusy(submission: Line): void {
    const { runs } = this.evidence;
    const { hash, error, nonce, node, run, sent } = submission;
    const millis = error.data.retry_after_millis;
    const saysWhen =
      Number.isInteger(millis) && millis >= 1 && millis <= 4 * chainUnitMillis(runs.setup.options);
    this.hold(320, saysWhen && !this.finalizedIn.has(hash), "wrong-busy-refusal", submission);

    const isPooled = (it: Line) =>
      !it.error &&
      !it.lastBlock &&
      it.node === node &&
      it.run === run &&
      it.time < sent &&
      !this.wasRun(it, submission);
    const isAwaited = Array.from({ length: SHORT_RUN + 1 }, (_, ahead) => nonce + ahead).some(
      (next) => this.rivals.of({ ...submission, nonce: next }).some(isPooled),
    );
    this.hold(321, !isAwaited, "busy-for-a-nonce-that-others-wait-for", submission);
  }

  /** Whether some block had used its nonce by the time of that answer. */
  private wasRun({ sender, nonce }: Line, answer: Line): boolean {
    return (this.firstSeen.get(`${sender} ${nonce}`) ?? Infinity) < answer.time + ANNOUNCED_MILLIS;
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
    const winner = this.rivals.winnerOf(submission);
    this.hold(39, !submission.isForged, "accepted-a-forgery", submission);
    this.hold(18, !this.evidence.isEarly(submission), "accepted-before-caught-up", submission);
    if (run.lost.length > 0) {
      const wasFree =
        !winner ||
        winner.hash === submission.hash ||
        winner.block.number > finality.heightOf(run.node, run.time);
      this.hold(18, wasFree, "accepted-a-nonce-it-had-finalized", submission);
    }
    if (submission.isSponsored) this.hold(403, true, "refused-a-valid-one", submission);
    this.checkKept(submission);
    this.rivals.checkReplacement(submission);
    const updates = this.updatesOf(submission);
    updates.forEach((update, at) => this.checkUpdate(submission, update, updates[at - 1]?.result));
    if (submission.isWatched) this.checkWatchEnds(submission);
  }

  /** Only a rival that the client sent of its own accord, or its expiry in an outage, may take its place. */
  private checkKept(submission: Line): void {
    const { runs, finality, verdicts } = this.evidence;
    const { hash, lastBlock } = submission;
    const block = this.finalizedIn.get(hash);
    const isBeaten = !!this.rivals.winnerOf(submission) && !this.givenUpAt.has(hash);
    const isExpired = lastBlock < finality.chain.length;
    const next = runs.after(submission);
    const finalAt = block ? finality.firstFinal[block.number] : Infinity;
    const hasMoved = next?.lostNow.includes("switched") && finalAt >= next.time;
    const isKept =
      !!block || isBeaten || (isExpired && !hadEnoughChances(this.evidence, submission));
    const kind = isExpired ? "accepted-and-left-to-expire" : this.kindOfLoss(submission);
    this.hold(hasMoved ? [34, 35] : 34, isKept, kind, submission);
    if (block || !isKept) return;
    verdicts.note(
      `accepted and ${isBeaten ? "beaten by its sender's rival" : "expired, with too few chances"}`,
    );
  }

  private kindOfLoss(submission: Line): string {
    const until = this.givenUpAt.get(submission.hash) ?? Infinity;
    const hasLost = hasLostJournal(this.evidence.runs, submission, until);
    return hasLost ? "lost-with-its-journal" : "accepted-and-lost";
  }

  private checkUpdate(submission: Line, line: Line, last: any): void {
    const { runs, blocks, finality } = this.evidence;
    const { hash, node } = submission;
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
    const winner = this.rivals.winnerOf(submission);
    const usedAt = winner?.block.number ?? Infinity;
    if (update === "invalid") {
      const kept = [submission, ...this.rivals.acceptedBeside(submission, line.time)];
      const deadAt = Math.max(...kept.map(({ lastBlock }) => lastBlock ?? Infinity));
      const isTrue = !block && deadAt <= height && submission.lastBlock < usedAt;
      this.hold(37, isTrue, "false-invalid", line);
    }
    if (update === "dropped" && !runs.of(submission).plant) {
      this.hold(38, height - usedAt >= NAMED_BLOCKS, "dropped-with-no-reason", line);
    }
    if (update.usurped) {
      const isTrue = !block && winner?.hash === update.usurped && usedAt <= height;
      this.hold(38, isTrue, "usurped-by-no-final-rival", line);
      if (isTrue) this.checkWinnerCameFirst(submission, line);
    }
  }

  /** An application that watches both must not hear of a failure first (spec R2.1). */
  private checkWinnerCameFirst({ node, connection }: Line, usurped: Line): void {
    const winner = this.submissions.get(usurped.result.usurped);
    if (!winner?.isWatched || winner.error || winner.time > usurped.time) return;
    if (winner.node !== node || winner.connection !== connection) return;
    const receipt = this.updatesOf(winner).find(({ result }) => result.finalized);
    this.hold(38, !!receipt && receipt.time <= usurped.time, "usurped-before-the-receipt", usurped);
  }

  private checkWatchEnds(submission: Line): void {
    const { runs, finality } = this.evidence;
    const { node, connection, time } = submission;
    const run = runs.of(submission);
    const settledAt = finality.reachedAt(node, this.closedBy(submission), run.time);
    const dueAt = Math.max(settledAt, finality.caughtUpAt(run), time) + WATCH_MILLIS;
    const openUntil = this.closedAt.get(`${node}/${connection}`) ?? runs.linesOf("end")[0]?.time;
    if (!(dueAt < openUntil)) return;
    const last = this.updatesOf(submission).at(-1)?.result ?? "";
    this.hold(38, endsWatch(last), "watch-never-ended", submission);
  }

  /**
   * Until a block has used its nonce, sending again what a node keeps is no error on another
   * connection, and is 1013 on the one that was told (spec R2.2).
   */
  private checkResend(line: Line): void {
    const { runs, blocks } = this.evidence;
    const code = line.error?.code;
    const submission = this.submissions.get(line.hash)!;
    if (isBusy(line)) {
      const mayHaveExpired = this.mayBeOutOfEra({ ...submission, time: line.time });
      this.hold(321, mayHaveExpired, "busy-for-what-it-keeps-or-has-run", line);
    }
    if (line.isRepeat) this.hold(62, !!line.error, "told-twice-that-it-is-accepted", line);
    if (isUndecided(line.error) || submission.lastBlock || runs.of(line).plant) return;
    const usesItsNonce = ({ seen, body }: Block) =>
      seen < line.time + ANNOUNCED_MILLIS &&
      body?.some(({ sender, nonce }) => sender === submission.sender && nonce === submission.nonce);
    const isStale = () =>
      (code === Code.Invalid || code === Code.Behind) && blocks.all.some(usesItsNonce);
    const isRight = line.isRepeat ? code === Code.AcceptedAlready : !line.error;
    this.hold(line.isRepeat ? 62 : 59, isRight || isStale(), "resend-is-an-error", line);
  }
}

function mayFollow(last: any, update: any): boolean {
  if (last.inBlock) return (update.finalized ?? update.retracted) === last.inBlock;
  return !update.retracted && !endsWatch(last);
}
