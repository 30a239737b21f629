// Promises 21, 22 and 23: what wallets are told about their transactions and nonces (spec R1.1, R2.1).

import { label } from "../chain.js";
import { distinctBy } from "../collections.js";
import type { Check } from "../findings.js";
import type { History } from "../history.js";
import type { Signed } from "../ledger/transactions.js";
import { type Answer, Code, type LineTypes, type Update } from "../record.js";
import type { Hex } from "../scale.js";
import { bugOfLostCopies } from "./recall.js";
import { canReplace, spendingIn } from "./spending.js";

type Watch = LineTypes["watch"];

/** A block is retracted or finalized only after it was named, and nothing follows the last update. */
const IN_ORDER =
  /^(future |ready |inBlock:(\w+) retracted:\2 )*(inBlock:(\w+) (finalized:\4 )?|usurped:\w+ |dropped |invalid )?$/;
const ENDED = /(finalized:\w+|usurped:\w+|dropped|invalid) $/;
/** The refusals of an immortal transaction that do not depend on the state (runtime/README.md). */
const NEVER_VALID = /malformed|signature/;
/** A node's F may be this far above the last that was recorded. */
const UNSEEN_BLOCKS = 8;

function storyOf(updates: Update[]): string {
  const word = (one: Update) => (typeof one === "string" ? one : Object.entries(one)[0].join(":"));
  return updates.map((one) => `${word(one)} `).join("");
}

/** A node's word that a transaction will never run. */
type Verdict = Answer & { hash: Hex; word: string };

export const invalidIsFinal: Check = {
  name: "invalid-is-final",
  unit: "times that a node called a transaction invalid or usurped",
  run(history, findings) {
    const { watch, transaction } = history.lines;
    const wordOf = (one: Update) => (typeof one === "string" ? one : Object.keys(one)[0]);
    const verdicts: Verdict[] = [
      ...watch.flatMap((line) =>
        line.updates
          .map(wordOf)
          .filter(isNever)
          .map((word) => ({ ...line, word })),
      ),
      ...transaction
        .filter(({ outcome }) => isNever(outcome))
        .map((line) => ({ ...line, word: line.outcome })),
    ];
    const key = ({ node, hash, word }: Verdict) => node + hash + word;
    for (const verdict of distinctBy(history.honest(verdicts), key)) {
      const { node, t, hash, word } = verdict;
      const flaw = flawInVerdict(history, verdict);
      findings.expect(!flaw, () => `${node} at ${t} called ${hash} ${word}, but ${flaw}`);
    }
  },
};

function isNever(word: string): boolean {
  return word === "invalid" || word === "usurped";
}

function flawInVerdict(history: History, { node, t, hash, word }: Verdict): string | undefined {
  const spending = spendingIn(history);
  const [block, spend] = [history.finalIn.get(hash), spending.of(hash)];
  if (block) return `it is final in ${label(block)}`;
  if (!spend) return undefined;
  const use = spending.useOf(spend);
  if (word === "invalid" && use && use.block.number <= spending.deadFrom(spend)) {
    return `a rival had used its nonce, in ${label(use.block)}`;
  }

  // Otherwise a claim that was too early would be caught only if its transaction went on to win.
  const highest = history.finalizedAtMost(node, t);
  if (word === "usurped") {
    return (use?.block.number ?? Infinity) > highest ? "had finalized no rival" : undefined;
  }
  const kept = spending
    .watchesOfNonce(spend)
    .filter((rival) => rival.node === node && wasKeptAt(history, rival, t))
    .map((rival) => spending.of(rival.hash)!);
  const mayRun = [spend, ...kept].some((signed) => spending.deadFrom(signed) > highest);
  return mayRun ? "it, or a rival that it kept, could still run" : undefined;
}

/** Whether this run of its node had surely accepted it by then. A record has no time for the answer. */
function wasKeptAt({ timeline, manifest }: History, watch: Watch, t: number): boolean {
  return (
    watch.updates.length > 0 &&
    watch.sent < t - manifest.deadlines.finality_millis &&
    timeline.isUndisturbed(watch.node, watch.sent, t)
  );
}

export const watches: Check = {
  name: "watches",
  unit: "watches that got an update",
  run(history, findings) {
    for (const watch of history.honest(history.lines.watch)) {
      const flaw = flawIn(history, watch);
      const { node, t, hash, updates } = watch;
      if (!flaw && updates.length === 0) continue;
      findings.expect(
        !flaw,
        () => `${node}'s watch of ${hash} until ${t} ${flaw}: ${storyOf(updates)}`,
      );
    }
  },
};

function flawIn(history: History, watch: Watch): string | undefined {
  const { node, sent, t, hash, updates, error, reason } = watch;
  const spending = spendingIn(history);
  const [spend, story] = [spending.of(hash), storyOf(updates)];
  if (
    (error === Code.Refused || error === Code.Behind) &&
    NEVER_VALID.test(reason ?? "") &&
    history.finalIn.has(hash) &&
    !spend?.era
  ) {
    return `refused a good transaction with "${reason}"`;
  }
  if (!IN_ORDER.test(story)) return "is out of order";

  for (const { inBlock, finalized, usurped } of updates.filter((one) => typeof one !== "string")) {
    if (inBlock && history.holds(inBlock, hash) === false)
      return "names a block that does not hold it";
    if (finalized && history.finalIn.get(hash)?.hash !== finalized) return "names no final block";
    if (usurped && spend && (usurped === hash || spending.useOf(spend)?.hash !== usurped))
      return "was usurped by no rival that is final";
  }
  if (spend && hasEqualRival(history, watch, spend)) return "was pooled beside an equal rival";

  const due = t - history.manifest.deadlines.catch_up_millis;
  const isOverdue =
    error == null &&
    !ENDED.test(story) &&
    sent < due &&
    history.timeline.isUndisturbed(node, sent, t) &&
    (spend ? closedBy(history, watch, spend) : Infinity) <=
      history.finalizedBefore(node, due).highest;
  return isOverdue ? "never ended, though its nonce was used or it had expired" : undefined;
}

/** The F at which its record has surely closed: its nonce is used, or every rival has expired (spec R5). */
function closedBy(history: History, { t }: Watch, spend: Signed): number {
  const spending = spendingIn(history);
  // A node also keeps the rivals that other nodes accepted.
  const lastBlocks = spending
    .watchesOfNonce(spend)
    .filter(({ sent, error }) => sent <= t && error !== Code.Refused)
    .map(({ hash }) => spending.lastBlockOf(spending.of(hash)!) ?? Infinity);
  const expiry = Math.max(spending.lastBlockOf(spend) ?? Infinity, ...lastBlocks);
  return Math.min(spending.useOf(spend)?.block.number ?? Infinity, expiry);
}

/** Whether one run of its node pooled both it and a live rival, though neither can replace the other (spec X11). */
function hasEqualRival(history: History, watch: Watch, spend: Signed): boolean {
  const { timeline, finalChain } = history;
  const spending = spendingIn(history);
  const wasPooled = ({ updates }: Watch) => updates[0] === "ready" || updates[0] === "future";
  return spending.watchesOfNonce(spend).some((other) => {
    if (other.hash === watch.hash) return false;
    const rival = spending.of(other.hash)!;
    const closed = spending.useOf(spend)?.block.number ?? finalChain.length + UNSEEN_BLOCKS;
    return (
      timeline.at(other.node, other.sent) === timeline.at(watch.node, watch.sent) &&
      [watch, other].every(wasPooled) &&
      [spend, rival].every((signed) => spending.deadFrom(signed) >= closed) &&
      !canReplace(rival, spend) &&
      !canReplace(spend, rival)
    );
  });
}

export const nonces: Check = {
  name: "nonces",
  unit: "next nonces of accounts that had sent something final",
  run(history, findings) {
    for (const answer of history.honest(history.lines.nonce)) {
      const { node, sent, t, account, next } = answer;
      const claim = `${node} at ${t} gave ${account} the nonce ${next}`;
      const kept = keptWithNonce(history, answer);
      for (const { hash, sent: since } of kept) {
        const bug = bugOfLostCopies(history, node, since, t);
        findings.violation(`${claim}, with which it had accepted ${hash}`, bug);
      }
      const unsent = firstUnsent(history, answer);
      if (unsent === undefined) findings.count("not known to be no higher than what was sent");
      else if (next > unsent)
        findings.violation(`${claim}, though nobody had sent nonce ${unsent}`);
      const used = spendingIn(history).lastNonce(
        account,
        history.finalizedBefore(node, sent).highest,
      );
      if (used !== undefined) findings.expect(next > used, () => `${claim}, which was used`);
    }
  },
};

/** The lowest nonce that no node can have had a transaction for. Undefined if the record cannot tell. */
function firstUnsent(
  history: History,
  { node, sent, t, account: sender, next }: LineTypes["nonce"],
) {
  const spending = spendingIn(history);
  let nonce = (spending.lastNonce(sender, history.finalizedBefore(node, sent).highest) ?? -1) + 1;
  while (nonce < next && spending.mayHaveBeenSent({ sender, nonce }, t)) nonce++;
  return nonce < next && spending.mayHaveSentMore(sender, t) ? undefined : nonce;
}

/** The transactions with that nonce which the node had accepted, and which could still run (spec R1.1). */
function keptWithNonce(history: History, answer: LineTypes["nonce"]): Watch[] {
  const { node, sent, t, account: sender, next: nonce } = answer;
  const spending = spendingIn(history);
  const heardBy = t + history.manifest.deadlines.finality_millis;
  const highest = history.finalizedBefore(node, heardBy).highest + UNSEEN_BLOCKS;
  return spending
    .watchesOfNonce({ sender, nonce })
    .filter((watch) => watch.node === node && watch.updates.length > 0)
    .filter((watch) => watch.t < sent || wasKeptAt(history, watch, sent))
    .filter(({ hash }) => spending.deadFrom(spending.of(hash)!) > highest);
}
