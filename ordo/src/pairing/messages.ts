/** What a node and its signer say to each other (G1). */

import { Block, Body, Challenge, Hash, Header, Key, Signature, Slot } from "../core/codec/block.js";
import {
  bool,
  bytes,
  byTag,
  fixedHex,
  mapped,
  option,
  ranged,
  Reader,
  struct,
  tagged,
} from "../core/codec/scale.js";
import { u32, u64, u8, vec, type Codec, type Decoded, type Tagged } from "../core/codec/scale.js";
import { Ballot, Beat, Heartbeat, Vote } from "../core/codec/votes.js";

const KEY_BYTES = 32;
const VOTE_BYTES = 149;
export const MAX_READ = 2000;
const MAX_BACKERS = 6000;

const Text = mapped(bytes(1024), String, (text) => Buffer.from(text));

/** A byte for a word's place in the list. */
function oneOf<const T extends string>(...words: T[]): Codec<T> {
  const index = ranged(u8, 0, words.length - 1);
  return mapped(
    index,
    (at) => words[at],
    (word) => words.indexOf(word),
  );
}

/** A `Vec` whose items are decoded only when they are used, so that a long one costs nothing. */
function lazyVec<T>(item: Codec<T>, itemBytes: number): Codec<Iterable<T>> {
  return {
    read(reader) {
      const source = reader.take(reader.compact() * itemBytes);
      return {
        *[Symbol.iterator]() {
          for (const items = new Reader(source); items.remaining > 0;) yield item.read(items);
        },
      };
    },
    write: (items) => vec(item).write([...items]),
  };
}

export type Answer = Decoded<typeof Answer>;
const Answer = tagged({
  consent: struct({}),
  refusal: struct({ block: Hash, rule: Text }),
  wait: struct({ what: oneOf("work", "time", "block", "votes", "better") }),
});

export type Lack = Decoded<typeof Lack>;
const Lack = tagged({ block: struct({ hash: Hash }), votes: struct({ setId: u64 }) });

const KeysClaim = struct({ key: Key, claim: Challenge });

/** In the order of their tags. */
const FIELDS = {
  keys: struct({
    genesisHash: Hash,
    run: fixedHex(16),
    keys: vec(struct({ key: Key, trusted: bool })),
  }),
  progress: struct({
    client: Text,
    diverged: bool,
    setId: u64,
    round: u64,
    finalized: Hash,
    finalizedSlot: u64,
  }),
  wishVote: struct({ ballot: Ballot, keys: lazyVec(Key, KEY_BYTES) }),
  wishSeal: struct({ key: Key, draft: Block }),
  answer: struct({ id: Hash, answer: Answer }),
  pair: struct({
    presence: oneOf("alone", "both", "partnerAbsent", "absent", "oneClient"),
    drafts: bool,
    bans: vec(Hash),
    dispute: Text,
  }),
  voted: struct({ vote: Vote }),
  sealed: struct({ header: Header }),
  rejoined: struct({ run: fixedHex(16), key: Key }),
  sign: struct({ id: u32, key: Key, message: bytes(256) }),
  signed: struct({ id: u32, signature: option(Signature) }),
  ask: struct({ lack: Lack }),
  show: struct({
    shown: tagged({
      block: struct({ block: Block }),
      votes: struct({ votes: lazyVec(Vote, VOTE_BYTES) }),
    }),
  }),
  trial: struct({
    id: u32,
    parent: Hash,
    slot: Slot,
    author: Key,
    bodies: vec(struct({ body: Body, root: Hash })),
  }),
  tried: struct({ id: u32, agrees: vec(bool) }),
  heard: struct({ beat: Beat }),
  start: struct({ run: fixedHex(16) }),
  terms: struct({
    run: fixedHex(6),
    terms: vec(struct({ key: Key, term: Challenge, claims: vec(Challenge), covered: Challenge })),
  }),
  draw: struct({ key: Key, base: u32, withdraw: bool }),
  drawn: struct({ key: Key, value: Challenge, withdraw: bool }),
  read: struct({ id: u32, values: vec(Challenge, MAX_READ) }),
  counted: struct({ id: u32, counted: vec(KeysClaim) }),
  admitted: KeysClaim,
  overtaken: KeysClaim,
  backers: struct({ heartbeats: vec(Heartbeat, MAX_BACKERS) }),
};

export type SignerMessage<T extends keyof typeof FIELDS = keyof typeof FIELDS> = Tagged<
  typeof FIELDS,
  T
>;
export const SignerMessage = tagged(FIELDS, byTag(FIELDS, { start: 17 }));
