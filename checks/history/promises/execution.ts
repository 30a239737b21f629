// Promises 15 and 18: what became of blocks and transactions.

import { isDeepStrictEqual } from "node:util";
import { label } from "../chain.js";
import { groupBy } from "../collections.js";
import type { Check } from "../findings.js";
import type { Result } from "../record.js";
import { describeVerdict } from "../replay.js";
import type { Hex } from "../scale.js";

/** The fields that spec C3 fixes. */
function essence({ verdict, rule, root, begin_fuel, end_fuel, receipts }: Result) {
  const figures = receipts?.map((r) => [r.outcome, r.admit_fuel, r.dispatch_fuel, r.output]);
  if (verdict === "valid") return [verdict, root, begin_fuel, end_fuel, figures];
  return [verdict, rule, rule === "state_root" && root];
}

export const sameExecution: Check = {
  name: "same-execution",
  unit: "blocks that both clients executed",
  run(history, findings) {
    const { chain } = history;
    const accepted = new Set([...history.heads, ...history.finalities].map(({ hash }) => hash));
    for (const [hash, runs] of groupBy(history.lines.execution, ({ hash }) => hash)) {
      const [first] = runs;
      // One client's word, with nothing to compare it with, shows no agreement.
      if (runs.every(({ client }) => client === first.client)) continue;
      for (const { client, result } of runs.slice(1)) {
        findings.expect(
          isDeepStrictEqual(essence(result), essence(first.result)),
          () => `${client} and ${first.client} have different results for ${hash}`,
        );
      }
      const { verdict, root } = first.result;
      const isRight = verdict === "valid" && root === (chain.get(hash)?.stateRoot ?? root);
      if (!isRight && (accepted.has(hash) || history.isFinal(hash))) {
        findings.violation(
          `a fresh ${first.client} does not come to the root of ${hash}, which honest nodes accepted`,
        );
      }
      findings.count("transactions", first.result.receipts?.length ?? 0);
    }
  },
};

export const honestReceipts: Check = {
  name: "honest-receipts",
  unit: "receipts, and transactions whose fate the scenario demands",
  run(history, findings) {
    const { finalIn } = history;
    const seen = new Set<Hex>();
    for (const block of history.finalChain) {
      for (const { hash } of block.body ?? []) {
        if (seen.has(hash)) findings.violation(`${hash} is finalized again in ${label(block)}`);
        seen.add(hash);
      }
    }
    const tip = history.verdicts.get(history.finalChain.at(-1)!)!;
    if (tip.inadmissible) findings.violation(`the finalized chain holds ${describeVerdict(tip)}`);

    for (const { node, hash, outcome, block, expect } of history.honest(
      history.lines.transaction,
    )) {
      const claim = () => `${node} reported ${hash} ${outcome} in ${block}`;
      const body = block && history.chain.get(block)?.body;
      if (outcome === "finalized") {
        findings.expect(finalIn.get(hash)?.hash === block, () => `${claim()}, where it is not`);
      } else if (outcome === "inBlock" && body) {
        findings.expect(history.holds(block, hash)!, () => `${claim()}, where it is not`);
      } else if (outcome === "accepted" && expect === "never") {
        findings.violation(`${node} accepted ${hash}, which was made invalid on purpose`);
      }
    }
    for (const { hash, expect } of history.lines.transaction.filter((line) => line.expect)) {
      const isFinal = finalIn.has(hash);
      findings.expect(
        isFinal === (expect === "finalized"),
        () => `${hash} ${isFinal ? "was finalized, though invalid" : "was never finalized"}`,
      );
    }
  },
};
