// Promise 36: a refusal for a busy network says when to return, and has no other effect (spec R5.1).

import { label } from "../chain.js";
import { groupBy } from "../collections.js";
import type { Check } from "../findings.js";
import { Code } from "../record.js";

const RETRY_AFTER = /"retry_after_millis":([^,}]*)/;
const LONGEST_WAIT_UNITS = 4;

export const busyRefusals: Check = {
  name: "busy-refusals",
  unit: "refusals for a busy network",
  run(history, findings) {
    const { lines, timeline, chain } = history;
    const watches = history.honest(lines.watch);
    const refusals = watches.filter(
      ({ error, reason }) => error === Code.PoolFull && RETRY_AFTER.test(reason ?? ""),
    );
    // The rest are most of an overload's record, and can break only the first rule.
    const finals = new Set(
      refusals.map(({ hash }) => hash).filter((one) => history.finalIn.has(one)),
    );
    const watchesOf = groupBy(
      watches.filter(({ hash }) => finals.has(hash)),
      ({ hash }) => hash,
    );
    const endsOf = groupBy(
      lines.transaction.filter(({ hash }) => finals.has(hash)),
      ({ hash }) => hash,
    );

    for (const { node, sent, t, hash, reason } of refusals) {
      const claim = `${node} at ${t} refused ${hash} as busy`;
      const wait = Number(RETRY_AFTER.exec(reason!)![1]);
      findings.expect(
        Number.isInteger(wait) &&
          wait >= 1 &&
          wait <= LONGEST_WAIT_UNITS * chain.genesis.unitMillis,
        () => `${claim}, and asked for a wait of ${wait} ms`,
      );

      const block = history.finalIn.get(hash);
      if (!block) continue;
      if (block.number <= history.finalizedBefore(node, sent).highest) {
        findings.violation(`${claim}, though it had finalized it`);
      }
      const ends = endsOf.get(hash) ?? [];
      if (ends.length > 0 && ends.every(({ outcome }) => outcome === "refused")) {
        findings.violation(
          `${claim}, and nobody sent it again, but it is final in ${label(block)}`,
        );
      }
      const wasKept = watchesOf
        .get(hash)!
        .some(
          (earlier) =>
            earlier.updates.length > 0 &&
            earlier.node === node &&
            earlier.t < sent &&
            timeline.at(node, earlier.t) === timeline.at(node, t),
        );
      if (wasKept && (block.seen ?? 0) > t) {
        findings.violation(`${claim}, though it had accepted it`);
      }
    }
  },
};
