/** The generator of each file in spec/vectors/. */

import { calls } from "./calls.js";
import { chains } from "./chains.js";
import { claims } from "./claims.js";
import { clocks } from "./clocks.js";
import { encodings } from "./encodings.js";
import { expiry } from "./expiry.js";
import { finality } from "./finality.js";
import { forks } from "./forks.js";
import { hosts } from "./hosts.js";
import { large } from "./large.js";
import { messages } from "./messages.js";
import { programs } from "./programs.js";
import { restarts } from "./restarts.js";
import { signatures } from "./signatures.js";
import { stake } from "./stake.js";
import { proofs, tries } from "./tries.js";
import { turns } from "./turns.js";
import { toLine, type Vector } from "./vector.js";
import { witnesses } from "./witnesses.js";

export const FILES: Record<string, (target: string[]) => Iterable<Vector> | Promise<Vector[]>> = {
  encodings,
  signatures,
  tries,
  proofs,
  programs,
  calls,
  hosts,
  large,
  chains,
  witnesses,
  stake,
  forks,
  finality,
  restarts,
  claims,
  clocks,
  expiry,
  turns,
  messages,
};

/** `target` is the command of a conformance target. */
export async function contentOf(file: string, target: string[]): Promise<string> {
  return [...(await FILES[file](target))].map((vector) => toLine(vector) + "\n").join("");
}
