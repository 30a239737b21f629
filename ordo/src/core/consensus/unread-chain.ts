/** S13.3: a chain may have grown while no process read it for a log. */

import type { Challenge, Hash, Header } from "../codec/block.js";
import { baseOf, ClaimSecret, runOf } from "../signing/claim.js";
import type { Signer } from "../signing/signer.js";
import type { Consensus } from "./consensus.js";
import { candidatesOf } from "./counting.js";

const BELOW_VOTED = 64;
/** Those of a term by which no key was admitted. */
const NO_RUNS = ["0x000000000000", "0xffffffffffff"];

/** The blocks above this number may count a claim that no process has read for a log. */
export function readUpTo(term: Challenge, voted: number): number {
  return Math.max(baseOf(term), voted - BELOW_VOTED);
}

/** The finalized chain, as the node's disk has it. */
export interface FinalChain {
  header(hash: Hash): Header | undefined;
  finalizedHash(number: number): Hash | undefined;
}

type Start = Pick<Consensus, "genesis" | "justifications" | "set" | "slots" | "tree">;

/** Why the key's log can no longer be trusted, if so. */
export function reasonToDistrust(
  node: Start,
  signer: Signer,
  chain: FinalChain,
): string | undefined {
  const reason = unreadClaim(node, signer, chain);
  if (reason || !hasLostTerm(node, signer, chain)) return reason;
  return "the block that last admitted the key was given up, so a standby's claim may lie unread";
}

function unreadClaim({ genesis, slots, tree }: Start, { log, pair }: Signer, chain: FinalChain) {
  const secret = new ClaimSecret(pair!, genesis.hash);
  const voted = Math.max(0, ...log.votes.map(({ targetNumber }) => targetNumber));
  const lowest = readUpTo(log.term, voted);
  for (let { hash, number } = tree.finalized.header; number > lowest; number--) {
    const header = chain.header(hash);
    if (!header) return number > voted ? `block ${number} is not here to be read` : undefined;
    const isOvertaken = candidatesOf(slots, header).some(
      (value) => log.exceedsTerm(value) && !log.knows(value) && secret.isClaim(value),
    );
    if (isOvertaken) return `another process claimed the key in block ${number}`;
    hash = header.parentHash;
  }
  return undefined;
}

/** Whatever is finalized past the floor has the term in its chain, unless that was given up (S13.4). */
function hasLostTerm(
  { justifications, set, slots, tree }: Start,
  { log }: Signer,
  chain: FinalChain,
) {
  const { announcement, number: top } = tree.finalized.header;
  const round = justifications.at(-1)?.round;
  if (NO_RUNS.includes(runOf(log.term)) || top === 0 || round === undefined) return false;
  if (!log.isAboveFloor({ setId: set.id - (announcement ? 1 : 0), round })) return false;
  const base = baseOf(log.term);
  for (let number = base + 1; number <= Math.min(base + slots.claimWindow, top); number++) {
    const hash = chain.finalizedHash(number);
    const header = hash && chain.header(hash);
    if (!header || header.echo?.includes(log.term)) return false;
  }
  return true;
}
