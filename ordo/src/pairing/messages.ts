/** What a node and its signer say to each other (G1). */

import { Block, Hash, Header, Key, Signature } from "../codec/block.js";
import { bool, bytes, fixed, fixedHex, option, struct, tagged } from "../codec/scale.js";
import { u32, u64, vec, type Tagged } from "../codec/scale.js";
import { Ballot, Vote } from "../codec/votes.js";

/** In the order of their tags. */
const FIELDS = {
  keys: struct({
    genesisHash: Hash,
    run: fixedHex(16),
    keys: vec(struct({ key: Key, trusted: bool })),
  }),
  progress: struct({ caughtUp: bool, setId: u64, round: u64, finalized: Hash, finalizedSlot: u64 }),
  wishVote: struct({ ballot: Ballot, keys: vec(Key) }),
  wishSeal: struct({ key: Key, draft: Block }),
  consent: struct({ id: Hash }),
  reject: struct({ hash: Hash, isDraft: bool, prints: vec(fixed(8)) }),
  voted: struct({ vote: Vote }),
  sealed: struct({ header: Header }),
  rejoined: struct({ run: fixedHex(16), key: Key, setId: u64, round: u64, slot: u64 }),
  sign: struct({ id: u32, key: Key, message: bytes(256) }),
  signed: struct({ id: u32, signature: option(Signature) }),
  partner: struct({ present: bool }),
};

export type SignerMessage<T extends keyof typeof FIELDS = keyof typeof FIELDS> = Tagged<
  typeof FIELDS,
  T
>;
export const SignerMessage = tagged(FIELDS);
