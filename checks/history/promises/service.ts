// Promises 26 and 27: a node that has caught up answers, and no other does.

import { label } from "../chain.js";
import { groupBy } from "../collections.js";
import type { Check } from "../findings.js";
import type { History } from "../history.js";
import { PLACE_OF_BLOCK } from "../queries.js";
import { type Answer, Code, DENIALS, type LineTypes } from "../record.js";
import type { Incarnation } from "../timeline.js";
import { mayHoldNonceBack } from "./held-nonces.js";
import { mayBeRecalling } from "./recall.js";

/** A busy machine may lose some answers, so silence is judged by the share of at least this many. */
const LEAST_QUESTIONS = 10;
const WATCH = "author_submitAndWatchExtrinsic";
const NEXT_NONCE = "system_accountNextIndex";

/** Spec R3. Any other method may be denied. */
const ALLOWED: Record<string, number[]> = {
  [WATCH]: [
    Code.Refused,
    Code.AcceptedAlready,
    Code.TipTooLow,
    Code.PoolFull,
    Code.CatchingUp,
    Code.Diverged,
    Code.Behind,
    Code.Unconfirmed,
  ],
  chain_getBlock: [Code.CatchingUp, Code.Pruned],
  chain_getBlockHash: [Code.CatchingUp, Code.Pruned],
  // These two are asked about the head.
  state_queryStorageAt: [Code.CatchingUp],
  [NEXT_NONCE]: [Code.CatchingUp],
  tessera_signingHistory: [],
};

function allowedErrors(method: string, params?: unknown[]): number[] {
  const isAboutHead = method in PLACE_OF_BLOCK && params && !params[PLACE_OF_BLOCK[method]];
  return isAboutHead ? [Code.CatchingUp] : (ALLOWED[method] ?? DENIALS);
}

/** Every question to an honest node that got an error, or no answer. */
function failures(history: History): LineTypes["error"][] {
  const { read, watch, error } = history.lines;
  const failed = (method: string, lines: (Answer & { error?: number })[]) =>
    lines.flatMap((line) => (line.error == null ? [] : { ...line, method, code: line.error }));
  return history.honest([...failed("state_getStorage", read), ...failed(WATCH, watch), ...error]);
}

/** A node whose F is 4U old answers 4005, in place of null, above its head (spec R3.3). */
function mayLackBlock(history: History, line: LineTypes["error"]): boolean {
  const { node, sent, t, method, code, params } = line;
  if (method !== "chain_getBlockHash" || code !== Code.Behind) return false;
  const { chain, timeline, manifest } = history;
  const { highest } = history.finalizedBefore(node, sent);
  const oldFrom = chain.slotStart((history.finalChain[highest]?.slot ?? 0) + chain.blocksIn(4));
  const mayBeOld =
    t + (manifest.clock_error_millis ?? 0) >= oldFrom ||
    timeline.hadWrongClock(node, sent - chain.genesis.unitMillis, t);
  return Number(params?.[0]) > Math.max(highest, lowestHead(history, line)) && mayBeOld;
}

/** Of the heads that it named just before the question, during it and just after it. */
function lowestHead({ heads, timeline }: History, { node, sent, t }: Answer): number {
  const run = timeline.at(node, t);
  const own = heads.filter((head) => head.node === node && timeline.at(node, head.t) === run);
  const before = own.findLastIndex((head) => head.t < sent);
  const after = own.findIndex((head) => head.t > t);
  if (before < 0 || after < 0) return -1;
  return Math.min(...own.slice(before, after + 1).map(({ number }) => number));
}

export const catchingUp: Check = {
  name: "catching-up",
  unit: "answers of a node that had caught up after a restart",
  run(history, findings) {
    const { timeline, chain, lines, manifest } = history;
    // A first start is judged too, but is no evidence: at a launch there is nothing to catch up with.
    const expect = (incarnation: Incarnation, holds: boolean, describe: () => string) => {
      if (incarnation.previous || !holds) findings.expect(holds, describe);
    };
    const caughtUpAt = new Map<Incarnation, number>();
    const firstFinality = history.finalities.find(({ number }) => number > 0)?.t;
    const current = history.statuses
      .filter(({ status }) => status.caughtUp)
      .map(({ node, t, status }) => ({ ...status.finalized, node, t }));
    for (const { node, t, hash } of history.honest([...current, ...lines.finalized])) {
      const incarnation = timeline.at(node, t)!;
      if (caughtUpAt.has(incarnation)) continue;
      caughtUpAt.set(incarnation, t);
      const block = chain.get(hash);
      if (!block) continue;
      // Genesis will do only at a launch, when nothing has been finalized.
      const seen = block.parent ? block.seen : firstFinality;
      if (seen === undefined) continue;
      // Only a block that was made after a start shows that the node has caught up (spec S9).
      expect(
        incarnation,
        seen + (manifest.clock_error_millis ?? 0) >= incarnation.start,
        () => `${node} was caught up at ${t} with ${label(block)}, which is older than its start`,
      );
    }

    const answers = [
      ...history.statuses
        .filter(({ status }) => !status.divergence)
        .map((line) => ({ ...line, isBehind: !line.status.caughtUp })),
      ...failures(history).map((line) => ({ ...line, isBehind: line.code === Code.CatchingUp })),
    ];
    for (const { node, sent, t, isBehind } of answers) {
      const incarnation = timeline.at(node, t)!;
      const since = caughtUpAt.get(incarnation) ?? Infinity;
      if (sent <= since || !timeline.isSound(node, since, t)) continue;
      expect(incarnation, !isBehind, () => `${node} had caught up by ${since}, but not at ${t}`);
    }
  },
};

export const nodesAnswer: Check = {
  name: "nodes-answer",
  unit: "answers of a node with no fault on it",
  run(history, findings) {
    const { timeline, lines } = history;
    const upSince = groupBy(history.statuses, ({ node, t }) => timeline.at(node, t));
    const wasUp = ({ node, sent, t }: Answer) =>
      sent >= (upSince.get(timeline.at(node, t))?.[0].t ?? Infinity);
    const isOwed = (line: Answer) =>
      wasUp(line) && timeline.isUndisturbed(line.node, line.sent, line.t);

    const failed = failures(history).filter(wasUp);
    const behind = failed.filter(
      ({ method, code }) => method === NEXT_NONCE && code === Code.Behind,
    );
    const held = behind.filter((line) => !mayBeRecalling(history, line));
    const unexplained = new Set(held.filter((line) => !mayHoldNonceBack(history, line)));
    const explained = new Set(behind.filter((line) => !unexplained.has(line)));
    for (const line of failed) {
      const { node, sent, t, method, code, params } = line;
      if (code === Code.NoAnswer || !timeline.isSound(node, sent, t)) continue;
      findings.expect(
        allowedErrors(method, params).includes(code) ||
          explained.has(line) ||
          mayLackBlock(history, line),
        () => `${node} at ${t} answered ${method} with error ${code}`,
      );
    }

    const { read, proof, body, keys, version, block_hash, nonce } = lines;
    const values = read.filter(({ error }) => error == null);
    const answers = [values, proof, body, keys, version, block_hash, nonce].flat();
    const answeredBy = groupBy(history.honest(answers).filter(isOwed), ({ node }) => node);
    answeredBy.forEach(({ length }) => (findings.evidence += length));
    const silences = failed.filter((line) => line.code === Code.NoAnswer && isOwed(line));
    for (const [node, { length }] of groupBy(silences, ({ node }) => node)) {
      const answered = answeredBy.get(node)?.length ?? 0;
      if (length >= LEAST_QUESTIONS && length > answered) {
        findings.violation(`${node} answered ${answered} questions, and left ${length} unanswered`);
      }
    }
    findings.count("unanswered", silences.length);

    // Short of a recall, a nonce is held back only for one account, until finality decides (R1.1).
    for (const [node, { length }] of groupBy(held.filter(isOwed), ({ node }) => node)) {
      const given = nonce.filter((line) => line.node === node).length;
      if (length >= LEAST_QUESTIONS && length > given) {
        findings.violation(`${node} gave ${given} nonces, and held back ${length}`);
      }
    }
  },
};
