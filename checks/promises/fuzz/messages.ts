// Every message between peers (spec N2), and answers to a node's requests.

import { bytes } from "../../attacks/protocol/transactions.js";
import { madeUpEntry, message, Tag, wholeEntry } from "../../attacks/protocol/wire.js";
import { concat, uint, vec } from "../../history/scale.js";
import { type Block, block, blockId, chainFrom, encodeId, justification } from "./blocks.js";
import { madeUpBlock, spareKey, withBodyAndJustification } from "./blocks.js";
import { dice, oneOf, options, several } from "./common.js";
import { MEMBERS, present, real, site, SPARE } from "./scene.js";
import * as field from "./values.js";
import { byteBelow, hash, noise, optional, requestId, round, setId } from "./values.js";

/** Prevotes, precommits and proposals, and less often the two kinds after them (spec E8). */
const KINDS_OF_VOTE = [0, 1, 2, 0, 1, 2, 3, 4];
const REQUESTS = [
  Tag.GetBlocks,
  Tag.GetMissing,
  Tag.GetJustifications,
  Tag.GetState,
  Tag.GetWitness,
];
const BY_HASH = 0;

function listOf(make: () => Buffer, ...counts: number[]): Buffer {
  return vec(several(make, ...counts));
}

export function hello(): Buffer {
  const markup = Buffer.from("<img src=x>\n");
  const name = bytes(oneOf(Buffer.alloc(0), Buffer.from("/"), noise(64), markup));
  const proofs = listOf(noise(96), 0, 0, 0, 0, 0, 0, 0, 1, 1000);
  return message(Tag.Hello, uint(1, 1), site.genesis, name, field.address(), proofs);
}

export function status(): Buffer {
  const head = oneOf(blockId, blockId, encodeId(present().head));
  const finalized = oneOf(blockId, encodeId(present().finalized));
  return message(Tag.Status, head, finalized, setId(), round(0n), field.anyU64());
}

function entriesOf({ body }: Block): Buffer {
  return vec(body.map((transaction) => oneOf(wholeEntry(transaction), madeUpEntry)));
}

function announce(): Buffer {
  const it = block();
  const madeUp = () => listOf(madeUpEntry, 0, 1, 2000, 2001);
  const entries = optional(() => oneOf(entriesOf(it), madeUp));
  return message(Tag.Announce, it.encoded, entries);
}

function votes(): Buffer {
  const [set, inRound, choice] = [
    setId(),
    round(),
    concat(uint(1, dice.pick(KINDS_OF_VOTE)), blockId()),
  ];
  const signature = options.member ? spareKey.sign(concat(choice, inRound, set)) : dice.bytes(64);
  const isIncluded = dice.chance(options.member ? 0.8 : 0.01);
  const have = bytes(byteBelow(1 << MEMBERS));
  const included = bytes(uint(1, isIncluded ? 1 << SPARE : 0));
  return message(
    Tag.Votes,
    set,
    inRound,
    choice,
    have,
    included,
    vec(isIncluded ? [signature] : []),
  );
}

function heartbeat(): Buffer {
  const now = present().slot;
  const slot = uint(8, oneOf(0, now, now, now + 1, now + 50, field.MAX_SLOT));
  const beat = concat(setId(), round(), slot, hash(), field.nonce16(), byteBelow(3));
  if (!options.member) {
    return concat(beat, dice.chance(0.02) ? field.validatorKey() : dice.bytes(32), dice.bytes(64));
  }
  const signature = spareKey.sign(concat(Buffer.from("tessera/beat"), site.genesis, beat));
  return concat(beat, spareKey.id, signature);
}

function peer(): Buffer {
  return concat(field.address(), optional(field.validatorKey));
}

function getBlocks(): Buffer {
  const byNumber = () => concat(uint(1, 1), uint(4, field.blockNumber()));
  const start = oneOf(concat(uint(1, BY_HASH), hash()), byNumber);
  return message(Tag.GetBlocks, requestId(), start, uint(2, oneOf(1, 2, 255, 256)), byteBelow(2));
}

function getMissing(): Buffer {
  const indices = oneOf<number[]>([], [0], [0, 1], [65_535], [0, 65_535], [1, 2, 3]);
  return message(Tag.GetMissing, requestId(), hash(), vec(indices.map((it) => uint(2, it))));
}

function getState(at: Buffer): Buffer {
  const range = concat(field.stateKey(), optional(field.stateKey));
  const most = uint(4, oneOf(0, 1, 100, 2 ** 18, 2 ** 31, field.MAX_U32));
  return message(Tag.GetState, requestId(), at, range, most);
}

const MESSAGES: (() => Buffer)[] = [
  ...[status, status, status, announce, announce, announce, votes, votes],
  () => message(Tag.Heartbeats, listOf(heartbeat, 0, 1, 5)),
  () => message(Tag.HaveTransactions, listOf(field.transactionId, 0, 1, 20)),
  () => message(Tag.WantTransactions, listOf(field.transactionId, 0, 1, 20)),
  () => message(Tag.Transactions, listOf(field.transaction, 0, 1, 8)),
  () => message(Tag.GetPeers),
  () => message(Tag.Peers, listOf(peer, 0, 1, 20, 128)),
  getBlocks,
  getMissing,
  () => message(Tag.GetJustifications, requestId(), setId()),
  () => getState(hash()),
  () => getState(present().finalized.hash),
  () => (dice.chance(0.3) ? message(Tag.GetWitness, requestId(), hash()) : message(Tag.GetPeers)),
  () => message(Tag.Challenge, field.nonce16(), byteBelow(5)),
  () => message(Tag.Folded, listOf(field.nonce16, 1, 2, 256)),
  () => message(Tag.Wants, byteBelow(2), byteBelow(2), optional(field.anyU64), field.memberMask()),
  () => message(Tag.WantVotes, setId(), round(), byteBelow(3), field.memberMask()),
  () => message(Tag.WantEntries, hash()),
  () => message(Tag.Keep, listOf(field.transaction, 0, 1, 8)),
  () => message(Tag.Kept, listOf(hash, 0, 1, 20)),
  () => message(Tag.KeepFor, field.nonce16(), listOf(field.transaction, 0, 1, 8)),
  () => message(Tag.GetKept, field.nonce16(), hash()),
  () => message(Tag.GetKeptOf, hash(), field.anyU64()),
  () =>
    message(Tag.KeptOf, hash(), field.anyU64(), listOf(field.transaction, 0, 1, 8), noise(1024)()),
  () =>
    message(
      Tag.KeptPage,
      field.nonce16(),
      hash(),
      listOf(field.transaction, 0, 1, 8),
      optional(hash),
    ),
  () => answer(dice.pick(REQUESTS), requestId()),
  () => field.recent(real.messages, 200, () => message(Tag.GetPeers)),
];

export function anyMessage(): Buffer {
  return oneOf(...MESSAGES);
}

export function replyTo(asked: Buffer): Buffer | undefined {
  const [tag, fields] = [asked[0], asked.subarray(1)];
  if (REQUESTS.includes(tag) && dice.chance(0.9)) {
    const id = fields.subarray(0, 4);
    return dice.chance(0.05)
      ? answer(dice.pick(REQUESTS), id)
      : answer(tag, id, fields.subarray(4));
  }
  if (tag === Tag.WantTransactions)
    return message(Tag.Transactions, listOf(field.transaction, 1, 3));
  const wanted = tag === Tag.WantEntries && madeUpBlock(fields);
  return wanted ? message(Tag.Announce, wanted.encoded, uint(1, 1), entriesOf(wanted)) : undefined;
}

/** An answer's tag follows its request's. */
function answer(request: Tag, id: Buffer, question?: Buffer): Buffer {
  return message(request + 1, id, contentsFor(request, question));
}

function contentsFor(request: Tag, question?: Buffer): Buffer {
  const header = () => block().encoded;
  switch (request) {
    case Tag.GetMissing: {
      const body = madeUpBlock(question?.subarray(0, 32))?.body ?? [];
      return oneOf(vec(body), () => listOf(field.transaction, 0, 1, 2));
    }
    case Tag.GetJustifications:
      return vec(several(block, 0, 1, 2, 8).map((it) => concat(it.encoded, justification(it))));
    case Tag.GetState:
      return listOf(() => bytes(dice.bytes(dice.below(40))), 0, 3);
    case Tag.GetWitness:
      return optional(() =>
        concat(header(), header(), header(), vec([]), field.validatorKey(), vec([])),
      );
    default: {
      const chain = question && dice.chance(0.85) ? chainFor(question) : several(block, 0, 1, 4);
      return vec(chain.map(withBodyAndJustification));
    }
  }
}

/** By hash the blocks descend, and by number they ascend. */
function chainFor(question: Buffer): Block[] {
  if (question[0] !== BY_HASH) {
    return chainFrom({ hash: hash(), number: question.readUInt32LE(1) - 1 }, oneOf(1, 3, 40));
  }
  const chain = [];
  let next = madeUpBlock(question.subarray(1, 33));
  while (next && chain.length < oneOf(256, 256, 300, 2)) {
    chain.push(next);
    next = madeUpBlock(next.parent);
  }
  return chain;
}
