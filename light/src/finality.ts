// Whether a set has finalized a block (L2).

import { ed25519 } from "@noble/curves/ed25519.js";
import { Bytes, type CodecType, Struct, Tuple, u32, u64, u8, Vector } from "scale-ts";
import { demand, fromHex } from "./bytes.js";
import { Header, HeaderFields, Hex32 } from "./header.js";

const PRECOMMIT = 1;
/** F7: 1,000 precommits, and `REACH_BYTES` of ancestry. */
const MAX_JUSTIFICATION_BYTES = 133_000 + 131_072;

const BlockId = Struct({ hash: Hex32, number: u32 });
export const Ballot = Tuple(u8, BlockId, u64, u64);
export const Justification = Struct({
  round: u64,
  target: BlockId,
  precommits: Vector(Struct({ target: BlockId, signature: Bytes(64), key: Hex32 })),
  ancestry: Vector(HeaderFields),
});

/** A final block, and the set that votes after it. */
export interface Proven {
  header: Header;
  setId: number;
  members: Set<string>;
}

export async function advance(
  before: Proven,
  header: Header,
  justification: Uint8Array,
  genesisHash: string,
): Promise<Proven> {
  demand(justification.length <= MAX_JUSTIFICATION_BYTES, "a justification is too long");
  const { round, target, precommits, ancestry } = Justification.dec(justification);
  const above = ancestry.map((fields) => new Header(fields));
  demand(
    target.hash === header.hash && target.number === header.number,
    "a justification is for another block",
  );
  demand(header.number > before.header.number, "a block is not above the one before");
  if (before.header.namedChain || header.namedChain) {
    demand(
      [header, ...above].every((each) => each.namedChain === genesisHash),
      "a block does not name this chain",
    );
  }

  const voters = new Set(precommits.map(({ key }) => key));
  const threshold = before.members.size - Math.floor((before.members.size - 1) / 3);
  demand(voters.size === precommits.length, "a justification counts a voter twice");
  demand(
    [...voters].every((key) => before.members.has(key)),
    "a voter is not in the set",
  );
  demand(voters.size >= threshold, "a justification has too few votes");
  const reached = descendantsOf(target, above);
  demand(
    precommits.every((vote) => reached.get(vote.target.hash) === vote.target.number),
    "a vote is for another fork",
  );

  const verdicts = await Promise.all(
    precommits.map((vote) =>
      isSigned(
        fromHex(vote.key),
        Ballot.enc([PRECOMMIT, vote.target, round, BigInt(before.setId)]),
        vote.signature,
      ),
    ),
  );
  demand(verdicts.every(Boolean), "a vote's signature is false");
  const next = header.announcement;
  return next ? { header, setId: before.setId + 1, members: new Set(next) } : { ...before, header };
}

/** The numbers, by hash, of the target and of the headers that lead to it. */
function descendantsOf(target: CodecType<typeof BlockId>, headers: Header[]): Map<string, number> {
  const reached = new Map([[target.hash, target.number]]);
  for (const { hash, number, fields } of headers.toSorted((a, b) => a.number - b.number)) {
    if (reached.get(fields.parent) === number - 1) reached.set(hash, number);
  }
  return reached;
}

/** The platform's check is ten times as quick, but refuses some signatures that E7 allows. */
export async function isSigned(
  key: Uint8Array,
  message: Uint8Array,
  signature: Uint8Array,
): Promise<boolean> {
  const isPlainlyGood = await crypto.subtle
    .importKey("raw", key as BufferSource, "Ed25519", false, ["verify"])
    .then((imported) =>
      crypto.subtle.verify("Ed25519", imported, signature as BufferSource, message as BufferSource),
    )
    .catch(() => false);
  return isPlainlyGood || ed25519.verify(signature, message, key, { zip215: true });
}
