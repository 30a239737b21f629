import type { Block, Chain, ValidatorSet } from "./chain.js";
import { byTime, groupBy } from "./collections.js";
import {
  isGenuine,
  type Justification,
  PRECOMMIT,
  readJustification,
  type Vote,
} from "./formats.js";
import type { LineTypes } from "./record.js";
import { Cursor, type Hex, unhex } from "./scale.js";

export interface Proof {
  /** The lines that gave these bytes, earliest first. */
  lines: LineTypes["justification"][];
  /** The block that it claims to finalize, if that is in the record. */
  target?: Block;
  precommits: Vote[];
  /** Why it is not valid, as far as the record can tell. */
  flaw?: string;
}

/** The signatures of those in `genuine` have been verified already. */
export function examineJustifications(
  chain: Chain,
  lines: LineTypes["justification"][],
  genuine: Set<Hex>,
): Proof[] {
  // Nodes make different justifications out of the same votes.
  const verdicts = new Map<string, boolean>();
  function isGenuineCached(vote: Vote): boolean {
    const id = [
      vote.set,
      vote.round,
      vote.hash,
      vote.number,
      vote.key,
      vote.signature.toString("hex"),
    ].join();
    if (!verdicts.has(id)) verdicts.set(id, isGenuine(vote));
    return verdicts.get(id)!;
  }

  return [...groupBy(byTime(lines), (line) => line.justification)].map(([bytes, lines]) => {
    const justification = Cursor.decode(unhex(bytes), readJustification);
    if (!justification) return { lines, precommits: [], flaw: "it does not decode" };
    const target = chain.get(justification.hash);
    if (!target?.parent) return { lines, precommits: [] };

    const set = target.parent.nextSet;
    const precommits = precommitsOf(justification, set.id);
    const flaw =
      flawInShape(justification, target, set) ??
      (genuine.has(bytes) || precommits.every(isGenuineCached)
        ? undefined
        : "a signature is not valid");
    return { lines, target, precommits, flaw };
  });
}

export function precommitsOf({ precommits, round }: Justification, set: number): Vote[] {
  return precommits.map(({ hash, number, key, signature }) => ({
    kind: PRECOMMIT,
    hash,
    number,
    round,
    set,
    key,
    signature,
  }));
}

/** Spec F7, but for the signatures. */
function flawInShape(justification: Justification, target: Block, set: ValidatorSet) {
  const { precommits, ancestry } = justification;
  const signers = new Set(precommits.map(({ key }) => key));
  const members = new Set(set.members);
  if (justification.number !== target.number) return "the target's number is wrong";
  if (precommits.length < set.threshold) return "it has too few precommits";
  if (signers.size < precommits.length) return "a key signs twice";
  if (![...signers].every((key) => members.has(key))) return "a signer is not a member";

  const headers = new Map(ancestry.map((header) => [header.hash, header]));
  const needed = new Set<Hex>();
  for (let { hash, number } of precommits) {
    for (; hash !== target.hash; number--) {
      const header = headers.get(hash);
      if (header?.number !== number) return "a precommit does not lead to the target";
      needed.add(hash);
      hash = header.parentHash;
    }
    if (number !== target.number) return "a precommit's number is wrong";
  }
  return needed.size < ancestry.length
    ? "its ancestry holds a header that is not needed"
    : undefined;
}
