// Promises 21, 22 and 23: what wallets are told about their transactions and nonces (spec R2).

import { label } from "../chain.js";
import { distinctBy } from "../collections.js";
import type { Check } from "../findings.js";
import type { History } from "../history.js";
import type { Signed } from "../ledger/transactions.js";
import { type Answer, Code, type LineTypes, type Update } from "../record.js";
import type { Hex } from "../scale.js";
import { spendingIn } from "./spending.js";

/** A block is retracted or finalized only after it was named, and nothing follows the last update. */
const IN_ORDER =
  /^(future |ready |inBlock:(\w+) retracted:\2 )*(inBlock:(\w+) (finalized:\4 )?|usurped:\w+ |dropped |invalid )?$/;
const ENDED = /(finalized:\w+|usurped:\w+|dropped|invalid) $/;
/** The refusals of an immortal transaction that do not depend on the state (runtime/README.md). */
const NEVER_VALID = /malformed|signature/;

function storyOf(updates: Update[]): string {
  const word = (one: Update) => (typeof one === "string" ? one : Object.entries(one)[0].join(":"));
  return updates.map((one) => `${word(one)} `).join("");
}

export const invalidIsFinal: Check = {
  name: "invalid-is-final",
  unit: "times that a node called a transaction invalid",
  run(history, findings) {
    const { lines, timeline, manifest } = history;
    const spending = spendingIn(history);
    const claims: (Answer & { hash: Hex })[] = [
      ...lines.watch.filter(({ updates }) => updates.includes("invalid")),
      ...lines.transaction.filter(({ outcome }) => outcome === "invalid"),
    ];
    for (const { node, t, hash } of distinctBy(
      history.honest(claims),
      ({ node, hash }) => node + hash,
    )) {
      const claim = `${node} at ${t} called ${hash} invalid`;
      const block = history.finalIn.get(hash);
      findings.expect(!block, () => `${claim}, but it is final in ${label(block!)}`);

      // Otherwise a claim that was too early would be caught only if its transaction went on to win.
      const spend = spending.of(hash);
      const heardBy = t + manifest.deadlines.finality_millis;
      if (block || !spend || heardBy > timeline.end || !timeline.isUndisturbed(node, t, heardBy))
        continue;
      if ((spending.decidedAt(spend) ?? 0) > history.finalizedBefore(node, heardBy).highest) {
        findings.violation(`${claim}, but had finalized no rival, and it had not expired`);
      }
    }
  },
};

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

function flawIn(history: History, watch: LineTypes["watch"]): string | undefined {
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
    const body = inBlock && history.chain.get(inBlock)?.body;
    if (body?.every((one) => one.hash !== hash)) return "names a block that does not hold it";
    if (finalized && history.finalIn.get(hash)?.hash !== finalized) return "names no final block";
    const rival = usurped && spending.of(usurped);
    if (spend && rival && !mayOutrank(history, rival, spend))
      return "was usurped by no better rival";
  }

  const due = t - history.manifest.deadlines.catch_up_millis;
  const isOverdue =
    error == null &&
    !ENDED.test(story) &&
    sent < due &&
    history.timeline.isUndisturbed(node, sent, t) &&
    ((spend && spending.decidedAt(spend)) ?? Infinity) <=
      history.finalizedBefore(node, due).highest;
  return isOverdue ? "never ended, though its nonce was used or it had expired" : undefined;
}

/** A priority also depends on when its transaction arrived, which the record does not say. */
function mayOutrank({ verdicts }: History, rival: Signed, first: Signed): boolean {
  if (rival.sender !== first.sender || rival.nonce !== first.nonce) return false;
  const isCheaper = rival.call.weight < first.call.weight || rival.length < first.length;
  return (
    rival.tip > first.tip ||
    isCheaper ||
    rival.era !== undefined ||
    first.era !== undefined ||
    [...verdicts.values()].some(({ isDear }) => isDear)
  );
}

export const nonces: Check = {
  name: "nonces",
  unit: "next nonces of accounts that had sent something final",
  run(history, findings) {
    for (const { node, sent, t, account, next } of history.honest(history.lines.nonce)) {
      const used = spendingIn(history).lastNonce(
        account,
        history.finalizedBefore(node, sent).highest,
      );
      if (used === undefined) continue;
      findings.expect(next > used, () => `${node} at ${t} gave ${account} the used nonce ${next}`);
    }
  },
};
