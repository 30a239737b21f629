/** Votes, heartbeats and justifications, and the messages that are signed for them (E8). */

import { Challenge, Hash, Header, Key, Signature, Slot } from "./block.js";
import { blake2b } from "../crypto.js";
import {
  ascending,
  bool,
  nonEmpty,
  toHex,
  encode,
  prefixed,
  ranged,
  struct,
  u32,
  u64,
  u8,
  vec,
  writtenOnce,
  type Decoded,
} from "./scale.js";

export const PREVOTE = 0;
export const PRECOMMIT = 1;
export const PROPOSAL = 2;
export const PASSED_PREVOTE = 3;
export const PASSED_PRECOMMIT = 4;
export const KINDS = [PREVOTE, PRECOMMIT, PROPOSAL, PASSED_PREVOTE, PASSED_PRECOMMIT];

/** A pass takes the place of a prevote or a precommit, and finalizes nothing (S8.1). */
export const isPass = (kind: number) => kind >= PASSED_PREVOTE;
export const passOf = (stage: number) => stage + PASSED_PREVOTE;
export const stageOf = (kind: number) => (isPass(kind) ? kind - PASSED_PREVOTE : kind);

/** A key's standing, as its heartbeat gives it. A trusted one is still silent. */
export const UNTRUSTED = 0;
export const TRUSTED = 1;
export const VOTING = 2;

export const Kind = ranged(u8, PREVOTE, PASSED_PRECOMMIT);
export const Round = ranged(u64, 1, 2 ** 48 - 1);
export const SetId = ranged(u64, 0, 2 ** 49 - 1);

const ballot = { kind: Kind, targetHash: Hash, targetNumber: u32, round: Round, setId: SetId };

/** A vote before it is signed. Its encoding is the signed message. */
export type Ballot = Decoded<typeof Ballot>;
export const Ballot = struct(ballot);

export type Vote = Decoded<typeof Vote>;
export const Vote = writtenOnce(struct({ ...ballot, key: Key, signature: Signature }));

const beat = {
  setId: SetId,
  round: Round,
  slot: Slot,
  head: Hash,
  challenge: Challenge,
  standing: ranged(u8, UNTRUSTED, VOTING),
};

export type Beat = Decoded<typeof Beat>;
export const Beat = struct(beat);

/** What a heartbeat says, as a key for tables. */
export const textOf = ({ setId, round, slot, head, challenge, standing }: Beat) =>
  `${setId}/${round}/${slot}/${standing}/${head}${challenge}`;

export type Heartbeat = Decoded<typeof Heartbeat>;
export const Heartbeat = writtenOnce(struct({ ...beat, key: Key, signature: Signature }));

const saying = { slot: Slot, isAble: bool };

/** B8.1 */
export type Word = Decoded<typeof Word>;
export const Word = struct({ ...saying, key: Key, signature: Signature });

export const MAX_ROLL = 2000;

/** S7.3 */
export type Roll = Decoded<typeof Roll>;
export const Roll = struct({
  heartbeat: Heartbeat,
  values: ascending(nonEmpty(vec(Challenge, MAX_ROLL))),
});

/** N12 */
export function foldOf(list: Challenge[]): Challenge {
  return toHex(blake2b(encode(vec(Challenge), list)).subarray(0, 16));
}

export const justificationWith = (header: typeof Header) =>
  struct({
    round: Round,
    targetHash: Hash,
    targetNumber: u32,
    precommits: vec(struct({ hash: Hash, number: u32, signature: Signature, key: Key })),
    ancestry: vec(header),
  });

export type Justification = Decoded<typeof Justification>;
export const Justification = writtenOnce(justificationWith(Header));

const BeatMessage = prefixed("tessera/beat", struct({ genesisHash: Hash, ...beat }));
const WordMessage = prefixed("tessera/word", struct({ genesisHash: Hash, ...saying }));
const PeerMessage = prefixed("tessera/peer", struct({ genesisHash: Hash, identity: Key }));

/** Hundreds of votes in a row are for one ballot. */
let last: { vote: Ballot; message: Buffer } | undefined;

export function voteMessage({ kind, targetHash, targetNumber, round, setId }: Ballot): Buffer {
  const isSame =
    last?.vote.kind === kind &&
    last.vote.targetHash === targetHash &&
    last.vote.targetNumber === targetNumber &&
    last.vote.round === round &&
    last.vote.setId === setId;
  if (!isSame) {
    const vote = { kind, targetHash, targetNumber, round, setId };
    last = { vote, message: encode(Ballot, vote) };
  }
  return last!.message;
}

export function heartbeatMessage(genesisHash: Hash, beat: Beat) {
  return encode(BeatMessage, { genesisHash, ...beat });
}

export function wordMessage(genesisHash: Hash, word: Pick<Word, "slot" | "isAble">): Buffer {
  return encode(WordMessage, { genesisHash, ...word });
}

export function peerMessage(genesisHash: Hash, identity: Key): Buffer {
  return encode(PeerMessage, { genesisHash, identity });
}
