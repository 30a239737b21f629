// Keys that move, and what their blocks pay: P440 to P442, and P444.

import { TSR } from "../../attacks/protocol/transactions.js";
import type { Line } from "../common/record.js";
import type { Evidence } from "./evidence.js";
import type { Signatures } from "./signatures.js";

/** A metric is a float, in TSR. */
const ROUNDING_UNITS = 1000;
const GROUP_AND_OTHERS = 0o077;

export function checkKeys(evidence: Evidence, signatures: Signatures): void {
  for (const move of evidence.runs.linesOf("moved")) checkMove(evidence, signatures, move);
  evidence.runs.linesOf("rewards").forEach((line) => checkRewards(evidence, line));
}

function votes({ result }: Line, key: string): boolean {
  return result.keys.some((it: any) => it.key === key && it.voting);
}

function checkMove({ runs, statuses, verdicts }: Evidence, signatures: Signatures, move: Line) {
  const { key, from, to, victim, since, removed, time } = move;
  const during = statuses.filter(
    (it) => [from, to].includes(it.node) && it.sent > since && it.time < time,
  );
  for (const status of during) {
    const [own] = runs.node(status.node)!.keys;
    if (own !== key && !victim) {
      verdicts.hold(440, votes(status, own), "another-key-stopped-voting", status);
    }
    if (status.node === from && status.sent > removed) {
      verdicts.hold([440, 441], !votes(status, key), "votes-after-its-removal", status);
    }
  }
  const back = during.find((it) => it.node === to && votes(it, key));
  const isHeard = signatures.heardFrom(key).some((it) => it.time > back?.sent && it.time < time);
  verdicts.hold([440, 441], isHeard, "moved-key-does-not-vote", { node: to, time });

  const isPrivate = move.portModes.every((mode: number) => (mode & GROUP_AND_OTHERS) === 0);
  verdicts.hold(442, isPrivate, "others-can-read-the-key-port", move);
  verdicts.hold(442, !move.isSecretTold, "a-secret-is-in-a-log", move);
}

/** Since the first scrape of that run, the metric has risen as the account's balance has. */
function checkRewards({ runs, verdicts }: Evidence, line: Line): void {
  const first = runs.linesOf("rewards").find((it) => runs.of(it) === runs.of(line))!;
  if (first === line) return;
  const rise = (line.paid - first.paid) * Number(TSR);
  const least = Number(BigInt(line.before) - BigInt(first.after));
  const most = Number(BigInt(line.after) - BigInt(first.before));
  const isRight = rise > least - ROUNDING_UNITS && rise < most + ROUNDING_UNITS;
  verdicts.hold(444, isRight, "wrong-rewards", line, () => `${rise}, not ${least} to ${most}`);
  if (least > 0) verdicts.note("scrapes after a reward");
}
