// Promises 15 and 18: what became of blocks and transactions.

import { isDeepStrictEqual } from "node:util";
import { type Block, label } from "../chain.js";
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
    const { chain, timeline, finalChain } = history;
    const accepted = [...history.heads, ...history.finalities];
    const clientsOf = new Map<Hex, Set<string>>();
    for (const [hash, words] of groupBy(accepted, ({ hash }) => hash)) {
      clientsOf.set(hash, new Set(words.map(({ node, t }) => timeline.at(node, t)!.node.client)));
    }

    for (const [hash, runs] of groupBy(history.lines.execution, ({ hash }) => hash)) {
      const [first] = runs;
      for (const { client, result } of runs.slice(1)) {
        findings.expect(
          isDeepStrictEqual(essence(result), essence(first.result)),
          () => `${client} and ${first.client} have different results for ${hash}`,
        );
      }
      const isAccepted = clientsOf.has(hash) || history.isFinal(hash);
      for (const { client, result } of isAccepted ? runs : []) {
        findings.expect(
          result.verdict === "valid" && result.root === (chain.get(hash)?.stateRoot ?? result.root),
          () =>
            `a fresh ${client} does not come to the root of ${hash}, which honest nodes accepted`,
        );
      }
    }

    // The root covers every outcome and fuel figure, so to accept a block is to agree on them all.
    const clients = new Set<string>();
    for (const block of finalChain.slice(1).reverse()) {
      clientsOf.get(block.hash)?.forEach((client) => clients.add(client));
      if (clients.size < 2) continue;
      findings.evidence++;
      findings.count("transactions", block.body?.length ?? 0);
    }
  },
};

export const honestReceipts: Check = {
  name: "honest-receipts",
  unit: "receipts, and transactions whose fate the scenario demands",
  run(history, findings) {
    const finalIn = new Map<Hex, Block>();
    for (const block of history.finalChain) {
      for (const { hash } of block.body ?? []) {
        if (finalIn.has(hash)) findings.violation(`${hash} is finalized again in ${label(block)}`);
        finalIn.set(hash, block);
      }
    }
    const tip = history.verdicts.get(history.finalChain.at(-1)!)!;
    if (tip.inadmissible) findings.violation(`the finalized chain holds ${describeVerdict(tip)}`);

    for (const { node, hash, outcome, block } of history.honest(history.lines.transaction)) {
      const claim = () => `${node} reported ${hash} ${outcome} in ${block}`;
      const body = block && history.chain.get(block)?.body;
      if (outcome === "finalized") {
        findings.expect(finalIn.get(hash)?.hash === block, () => `${claim()}, where it is not`);
      } else if (outcome === "inBlock" && body) {
        findings.expect(
          body.some((one) => one.hash === hash),
          () => `${claim()}, where it is not`,
        );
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
