/** S13.3: a chain may have grown while no process read it for a log. */

import type { Challenge, Hash, Header } from "../codec/block.js";
import { baseOf, ClaimSecret } from "../signing/claim.js";
import type { Signer } from "../signing/signer.js";
import { candidatesOf } from "./counting.js";
import type { View } from "./view.js";

const BELOW_VOTED = 64;

/** The blocks above this number may count a claim that no process has read for a log. */
export function readUpTo(term: Challenge, voted: number): number {
  return Math.max(baseOf(term), voted - BELOW_VOTED);
}

/** Why the key's log can no longer be trusted, if so. */
export function reasonToDistrust(
  { genesis, slots, tree }: View,
  { log, pair }: Signer,
  headerOf: (hash: Hash) => Header | undefined,
): string | undefined {
  const secret = new ClaimSecret(pair!, genesis.hash);
  const voted = Math.max(0, ...log.votes.map(({ targetNumber }) => targetNumber));
  const lowest = readUpTo(log.term, voted);
  for (let { hash, number } = tree.finalized.header; number > lowest; number--) {
    const header = headerOf(hash);
    if (!header) return number > voted ? `block ${number} is not here to be read` : undefined;
    const isOvertaken = candidatesOf(slots, header).some(
      (value) => log.exceedsTerm(value) && !log.knows(value) && secret.isClaim(value),
    );
    if (isOvertaken) return `another process claimed the key in block ${number}`;
    hash = header.parentHash;
  }
  return undefined;
}
