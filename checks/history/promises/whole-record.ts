import { label } from "../chain.js";
import { distinctBy } from "../collections.js";
import type { Check } from "../findings.js";
import { isGenuine, readVote } from "../formats.js";
import { describeVerdict } from "../replay.js";
import { Cursor, unhex } from "../scale.js";

/** Without this, a record could pass by leaving things out. */
export const wholeRecord: Check = {
  name: "whole-record",
  unit: "things that the other checks rely on",
  run(history, findings) {
    const { lines, timeline, chain, finalChain } = history;
    findings.expect(lines.end.length > 0, () => "the record has no end line");
    findings.expect(finalChain.length > 1, () => "no honest node finalized a block");
    // Precommits reach the record in justifications too, but a rival to one would not.
    findings.expect(
      lines.vote.some(({ vote }) => {
        const decoded = Cursor.decode(unhex(vote), readVote);
        return decoded && history.holders.has(decoded.key) && isGenuine(decoded);
      }),
      () => "no listening peer heard a vote",
    );
    const answering = new Set(lines.status.map(({ node, t }) => timeline.at(node, t)));
    for (const { node, t } of history.honest(lines.start)) {
      const incarnation = timeline.at(node, t)!;
      const due = t + history.manifest.deadlines.catch_up_millis;
      if (
        incarnation.node.watched === false ||
        due > timeline.end ||
        !timeline.isUndisturbed(node, t, due)
      )
        continue;
      findings.expect(
        answering.has(incarnation),
        () => `${node} gave no status after its start at ${t}`,
      );
    }
    for (const { node, t, cause } of lines.exit) {
      findings.expect(cause !== "unplanned", () => `${node} exited unplanned at ${t}`);
    }

    const spoken = Object.values(lines).flatMap((all) => all as { node?: string; t: number }[]);
    const strays = spoken.filter(({ node, t }) => node && !timeline.at(node, t));
    for (const { node, t } of distinctBy(strays, ({ node }) => node)) {
      findings.violation(
        `${node} has a line at ${t}, but is not in the manifest or had not started`,
      );
    }

    const finalized = history
      .honest(lines.transaction)
      .filter(({ outcome }) => outcome === "finalized");
    const named = [
      ...history.finalities.map(({ hash }) => hash),
      ...finalized.map(({ block }) => block!),
      ...history.statuses.flatMap(({ status }) => status.divergence?.hash ?? []),
    ];
    for (const hash of new Set(named)) {
      findings.expect(
        chain.blocks.has(hash),
        () => `block ${hash}, or an ancestor, is not in the record`,
      );
    }

    // A fork can be dropped before anyone fetches it, so only the finalized chain must be whole.
    const tip = history.verdicts.get(finalChain.at(-1)!)!;
    findings.expect(
      tip.kind !== "unknown",
      () => `the model cannot reach ${label(finalChain.at(-1)!)}, for ${describeVerdict(tip)}`,
    );
    const heads = new Set(history.heads.map(({ hash }) => hash));
    findings.count("heads not in the record", [...heads].filter((hash) => !chain.get(hash)).length);
  },
};
