/** A program cannot see its fuel, so its dry run may succeed where a block's dispatch would abort (R1). */

import { joined } from "../codec/scale.js";
import { admissionIn, MAX_DISPATCH_OUTPUT_BYTES } from "./execution.js";
import type { Asked } from "./validation.js";

/** Whether `admit` aborts, or `dispatch` under admit's limit. The overlay keeps their writes. */
export function wouldAbort({ program, state, context, fuel }: Asked, transaction: Buffer): boolean {
  const input = joined([context, transaction]);
  const admit = program.call({ entry: "Tessera_admit", input, fuel, state });
  const admission = admissionIn(admit);
  if (!admission) return admit.aborted;
  return program.call({
    entry: "Tessera_dispatch",
    input,
    fuel: Math.min(admission.limit, fuel),
    state,
    maxOutputBytes: MAX_DISPATCH_OUTPUT_BYTES,
  }).aborted;
}
