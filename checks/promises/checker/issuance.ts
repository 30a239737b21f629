// P405: the total issuance is the sum of all balances, or absent during the census.

import { WRAPPERS_VERSION } from "../common/wrappers.js";
import type { Evidence } from "./evidence.js";

const COUNTED_IN_A_BLOCK = 250;

export function checkIssuance({ runs, blocks, finality, verdicts }: Evidence): void {
  const enactedAt = finality.chain.findIndex(
    ({ state }) => (state?.version ?? 0) >= WRAPPERS_VERSION,
  );
  for (const line of runs.linesOf("issuance")) {
    const blocksRun = blocks.get(line.block)!.number - enactedAt;
    if (enactedAt < 0 || blocksRun < 1) continue;
    const isRight = line.total
      ? line.total === line.sum
      : blocksRun <= Math.floor(line.accounts / COUNTED_IN_A_BLOCK);
    verdicts.hold(405, isRight, "wrong-total-issuance", line, () => JSON.stringify(line));
  }
}
