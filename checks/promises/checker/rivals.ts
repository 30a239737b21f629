// Transactions that share a sender and a nonce, and what used that nonce: P61 and P63.

import type { Hex } from "../../history/scale.js";
import { Code, isUndecided } from "../common/answers.js";
import { append } from "../common/maps.js";
import type { Line } from "../common/record.js";
import type { Block } from "./blocks.js";
import type { Evidence } from "./evidence.js";
import { lostWithJournal } from "./recall.js";

/** Spec X11. */
const MIN_RAISE = 10_000_000;
/** A node knows what used the nonces of so many finalized blocks (spec R1.2). */
export const NAMED_BLOCKS = 256;
/** A node may be this far ahead of what it has told the recorder. */
export const UNTOLD_MILLIS = 5000;

type Place = { [field: string]: any };

interface Winner {
  block: Block;
  hash: Hex;
  index: number;
}

function placeOf({ sender, nonce }: Place): string {
  return `${sender} ${nonce}`;
}

function canReplace(rival: Line, first: Line): boolean {
  return rival.tip - first.tip >= Math.max(MIN_RAISE, Math.floor(first.tip / 16));
}

export class Rivals {
  private readonly winners = new Map<string, Winner>();
  private readonly submissions = new Map<string, Line[]>();

  constructor(private readonly evidence: Evidence) {
    for (const line of evidence.runs.linesOf("submit"))
      append(this.submissions, placeOf(line), line);
    for (const block of evidence.finality.chain) {
      block.body?.forEach((transaction, index) => {
        if (transaction.report !== undefined) return;
        this.winners.set(placeOf(transaction), { block, hash: transaction.hash, index });
      });
    }
  }

  /** The transaction that was finalized with its sender and nonce. */
  winnerOf(place: Place): Winner | undefined {
    return this.winners.get(placeOf(place));
  }

  /** The others that were ever sent with its sender and nonce. */
  of(submission: Line): Line[] {
    return (this.submissions.get(placeOf(submission)) ?? []).filter((it) => it !== submission);
  }

  /** Those of them that some node may keep by then. */
  keptBy(submission: Line, time: number): Line[] {
    return this.of(submission).filter(
      (it) => it.sent < time && (!it.error || isUndecided(it.error)),
    );
  }

  /** Whether a 1014 can be true. */
  mayOutbid(submission: Line): boolean {
    return this.keptBy(submission, submission.time).some((it) => !canReplace(submission, it));
  }

  /** Those that its own node had accepted by then, and must still keep unless F has closed them. */
  acceptedBeside(submission: Line, time: number): Line[] {
    return this.of(submission)
      .filter((it) => it.node === submission.node && !it.error && it.time < time)
      .filter((it) => !lostWithJournal(this.evidence.runs, it, time));
  }

  /** A node succeeds for one that a block holds, whatever its tip. */
  checkReplacement(submission: Line): void {
    const { blocks, finality, verdicts } = this.evidence;
    const { node, hash, sent, time } = submission;
    const height = finality.heightOf(node, time + UNTOLD_MILLIS);
    const isInABlock = () =>
      blocks.all.some(
        ({ seen, body }) => seen < time + UNTOLD_MILLIS && body?.some((it) => it.hash === hash),
      );
    for (const first of this.acceptedBeside(submission, sent)) {
      if ((first.lastBlock ?? Infinity) <= height) continue;
      const show = () =>
        `${hash}, with a tip of ${submission.tip}, after ${first.hash}, with ${first.tip}`;
      const isFair = canReplace(submission, first) || isInABlock();
      verdicts.hold(61, isFair, "replaced-with-no-higher-tip", submission, show);
    }
  }

  /** An answer of `tessera_nonceFate`, or its error 4002. */
  checkFate(line: Line, show: () => string): void {
    const { runs, finality, verdicts } = this.evidence;
    const { node, sent, time, params, result, error } = line;
    const winner = this.winnerOf({ sender: params[0], nonce: params[1] });
    if (error) {
      const depth =
        finality.heightOf(node, time + UNTOLD_MILLIS) - (winner?.block.number ?? Infinity);
      const hasJoined = runs.linesOf("joined").some((it) => it.node === node && it.time < time);
      const isTrue =
        error.code !== Code.Pruned || depth >= NAMED_BLOCKS || (hasJoined && depth >= 0);
      verdicts.hold(63, isTrue, "forgot-what-used-a-nonce", line, show);
      return;
    }
    const { status, finalized, transaction, block, index } = result;
    // The record can end before the recorder hears of the last blocks.
    if (finalized.number >= finality.chain.length) return;
    const isOfF =
      finality.chain[finalized.number].hash === finalized.hash &&
      finalized.number >= finality.heightOf(node, sent);
    const isRight =
      winner && winner.block.number <= finalized.number
        ? status === "used" &&
          transaction === winner.hash &&
          block.hash === winner.block.hash &&
          block.number === winner.block.number &&
          index === winner.index
        : status === "unused";
    verdicts.hold(63, isOfF && isRight, "wrong-fate-of-a-nonce", line, show);
  }
}
