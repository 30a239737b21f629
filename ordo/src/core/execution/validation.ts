/** Asking the program whether a transaction may be pooled (X7). */

import { Key, type Transaction } from "../codec/block.js";
import { joined, prefixed, struct, tryDecode, u64, type Decoded } from "../codec/scale.js";
import type { Assumption } from "../sandbox/machine.js";
import type { Overlay } from "../sandbox/overlay.js";
import type { Outcome, Program } from "../sandbox/program.js";
import { reasonForRefusal } from "./execution.js";
import { Priority } from "./priority.js";

const standing = { sender: Key, nonce: u64, accountNonce: u64, priority: Priority };
const Immortal = prefixed("\x00", struct(standing));
const IMMORTAL_BYTES = 1 + 32 + 3 * 8;
const Mortal = prefixed("\x00", struct({ ...standing, lastBlock: u64 }));

export type Validation = Decoded<typeof Immortal> & {
  lastBlock?: number;
  /** R5.1, if the thread that validated it has worked that out too. */
  places?: number;
};
export type Answer = Validation | { refused: string };

export type Asked = { program: Program; state: Overlay; context: Buffer; fuel: number };

/** Its writes are undone, so one overlay serves many. */
export function askToValidate(
  { program, state, context, fuel }: Asked,
  transaction: Transaction,
  assumed?: Assumption[],
): Outcome {
  const input = joined([context, transaction]);
  const outcome = program.call({ entry: "Tessera_validate", input, fuel, state, assumed });
  state.undoTo(0);
  return outcome;
}

export function validationIn(outcome: Outcome): Answer {
  const codec = outcome.output.length > IMMORTAL_BYTES ? Mortal : Immortal;
  // A failure to decode makes an Error, whose trace costs more than the call did.
  const accepted =
    outcome.output[0] === 0 ? tryDecode<Validation>(codec, outcome.output) : undefined;
  return accepted ?? { refused: reasonForRefusal(outcome) };
}
