/** Wire messages that decode, and ones that do not (N2). */

import { Story } from "./story.js";
import { bytes, filled, H, join, range, uint, vec, type Part, type Vector } from "./vector.js";

const story = new Story();
const [block, child] = story.chain(story.genesis, 1, 2);
const justification = story.justification(1, block, story.precommits([0, 1, 2], 1, block));
const [{ heartbeat }] = story.beats([0], 5);
const [hash, key, signature] = [H("hash"), H("key"), filled(64, 7)];
const [id, shortId, transaction] = [uint(9, 4), filled(8, 1), bytes("transaction")];
const many = (count: number, item: Part) => vec(range(count).map(() => item));

const hello = (client: number, address: number, proofs = 1) =>
  join(
    0,
    1,
    hash,
    bytes(filled(client, 97)),
    bytes(filled(address, 97)),
    many(proofs, [key, signature]),
  );
const status = (setId: number, round: number) =>
  join(1, hash, uint(2, 4), hash, uint(1, 4), uint(setId, 8), uint(round, 8), filled(8, 255));
const challenge = filled(16, 3);
const votes = (round: number, kind: number, signatures = 1) =>
  join(
    3,
    uint(5, 8),
    uint(round, 8),
    kind,
    hash,
    uint(1, 4),
    bytes(3),
    bytes(signatures),
    many(signatures, signature),
  );
const wantVotes = (round: number, kind: number, length = 1) =>
  join(23, uint(5, 8), uint(round, 8), kind, bytes(filled(length, 255)));
const getBlocks = (from: Part, count: number, bodies = 1) =>
  join(10, id, from, uint(count, 2), bodies);
const getMissing = (...indices: number[]) =>
  join(12, id, hash, vec(indices.map((i) => uint(i, 2))));
const getState = (from: number, until: Part) =>
  join(16, id, hash, bytes(filled(from)), until, uint(4096, 4));
const peers = (count: number, address = 3) => join(9, many(count, [bytes(filled(address, 97)), 0]));
const rollOf = (values: Buffer[]) => join(37, heartbeat, vec(values));
const wordsOf = (count: number, slot = 7, able = 1) =>
  join(38, many(count, join(uint(slot, 8), able, key, filled(64))));
const rising = (count: number) => range(count).map((i) => join(filled(14), uint(i, 2).reverse()));
const bare = join(block.bytes, uint(1, 8), block.hash, uint(1, 4), 0, 0);

/** One of each tag. Each is also tried a byte short, and a byte long. */
const TYPICAL: Record<string, Buffer> = {
  Hello: hello(4, 9),
  Status: status(5, 1),
  Announce: join(
    2,
    block.bytes,
    1,
    vec([
      [0, shortId, filled(2, 5)],
      [1, transaction],
    ]),
  ),
  Votes: votes(1, 0),
  Heartbeats: join(4, vec([heartbeat])),
  HaveTransactions: join(5, vec([shortId])),
  WantTransactions: join(6, vec([shortId])),
  Transactions: join(7, vec([transaction, bytes()])),
  GetPeers: join(8),
  Peers: join(
    9,
    vec([
      [bytes("[::1]:30333"), 1, key],
      [bytes("host:1"), 0],
    ]),
  ),
  GetBlocks: getBlocks([0, hash], 1),
  Blocks: join(
    11,
    id,
    vec([
      [child.bytes, 0, 0],
      [block.bytes, 1, vec([transaction]), 1, justification],
    ]),
  ),
  GetMissing: getMissing(0, 1, 256),
  Missing: join(13, id, vec([transaction])),
  GetJustifications: join(14, id, uint(5, 8)),
  Justifications: join(15, id, vec([[block.bytes, justification]])),
  GetState: getState(0, 0),
  State: join(17, id, vec([bytes(0)])),
  GetWitness: join(18, id, hash),
  Witness: join(
    19,
    id,
    1,
    story.genesis.bytes,
    block.bytes,
    child.bytes,
    vec([]),
    key,
    vec([bytes(0)]),
  ),
  Challenge: join(20, challenge, 0),
  Folded: join(21, vec([challenge, filled(16)])),
  Wants: join(22, 1, 1, 1, filled(8, 255), bytes(255)),
  WantVotes: wantVotes(1, 0),
  WantEntries: join(24, hash),
  Kept: join(26, vec([hash])),
  KeepFor: join(27, filled(16), vec([transaction, bytes()])),
  GetKept: join(28, filled(16), hash),
  KeptPage: join(29, filled(16), hash, vec([transaction]), 1, hash),
  "the last KeptPage": join(29, filled(16), hash, vec([]), 0),
  GetKeptOf: join(30, key, filled(8)),
  "GetKeptOf with the highest nonce": join(30, key, ...Array(8).fill(255)),
  KeptOf: join(31, key, filled(8), vec([transaction]), filled(1024)),
  Claims: join(32, vec([join(challenge, 0), join(filled(16), 4)])),
  Route: join(36, 3, 1),
  Roll: rollOf(rising(2)),
  Words: wordsOf(2),
  Ping: join(39, filled(8, 255), 0),
  Tree: join(40, 1, 1, 0, 2, 1, 0, vec([[bytes("10.0.0.1:30333"), 1, 2]])),
};

const treeWith = (field: number, value: number) =>
  join(40, ...range(6).map((each) => (each === field ? value : 0)), 0);
const rootsOf = (count: number, address = 1, near = 0, room = 0) =>
  join(40, filled(6), many(count, [bytes(filled(address, 97)), near, room]));
const claimsOf = (count: number, hops: number) => join(32, many(count, join(challenge, hops)));

/** The last that decodes, and the first that does not. */
const LIMITS: Record<string, [Buffer, Buffer]> = {
  "Hello's version": [hello(0, 0), join(0, 2, hello(0, 0).subarray(2))],
  "Hello's client": [hello(64, 0, 0), hello(65, 0, 0)],
  "Hello's address": [hello(0, 128), hello(0, 129)],
  "Status's set id": [status(2 ** 49 - 1, 0), status(2 ** 49, 0)],
  "Status's round": [status(0, 2 ** 48 - 1), status(0, 2 ** 48)],
  "Announce's option": [join(2, block.bytes, 0), join(2, block.bytes, 2)],
  "Announce's entry tag": [
    join(2, block.bytes, 1, vec([[1, 0]])),
    join(2, block.bytes, 1, vec([[2, 0]])),
  ],
  "Votes' round": [votes(1, 1, 0), votes(0, 1, 0)],
  "Votes' kind": [votes(1, 4), votes(1, 5)],
  "HaveTransactions' count": [join(5, many(4096, shortId)), join(5, many(4097, shortId))],
  "WantTransactions' count": [join(6, many(4096, shortId)), join(6, many(4097, shortId))],
  "Transactions' count": [join(7, many(4096, 0)), join(7, many(4097, 0))],
  "Missing's count": [join(13, id, many(65_535, 0)), join(13, id, many(65_536, 0))],
  "State's count": [join(17, id, many(65_535, 0)), join(17, id, many(65_536, 0))],
  "Peers' count": [peers(128), peers(129)],
  "Peers' address": [peers(1, 128), peers(1, 129)],
  "GetBlocks' start tag": [getBlocks([1, id], 1), getBlocks([2, id], 1)],
  "GetBlocks' least count": [getBlocks([1, id], 1, 0), getBlocks([1, id], 0, 0)],
  "GetBlocks' greatest count": [getBlocks([0, hash], 256), getBlocks([0, hash], 257)],
  "GetBlocks' bool": [getBlocks([0, hash], 2, 1), getBlocks([0, hash], 2, 2)],
  "GetMissing's repeats": [getMissing(), getMissing(1, 1)],
  "GetMissing's order": [getMissing(255, 256), getMissing(256, 255)],
  "Justifications' count": [join(15, id, many(64, bare)), join(15, id, many(65, bare))],
  "GetState's from": [getState(513, 0), getState(514, 0)],
  "GetState's until": [getState(0, [1, bytes(filled(513))]), getState(0, [1, bytes(filled(514))])],
  "a count's shortest form": [join(17, id, 0), join(17, id, 1, 0)],
  "Challenge's hops": [join(20, challenge, 4), join(20, challenge, 5)],
  "Folded's least count": [join(21, many(1, challenge)), join(21, many(0, challenge))],
  "Folded's greatest count": [join(21, many(256, challenge)), join(21, many(257, challenge))],
  "Announce's check": [
    join(2, block.bytes, 1, vec([[0, shortId, filled(2)]])),
    join(2, block.bytes, 1, vec([[0, shortId]])),
  ],
  "Wants' entries": [join(22, 1, 0, 0, 0), join(22, 2, 0, 0, 0)],
  "Wants' offers": [join(22, 0, 1, 0, 0), join(22, 0, 2, 0, 0)],
  "Wants' option": [join(22, 0, 0, 1, filled(8), 0), join(22, 0, 0, 2, filled(8), 0)],
  "Wants' members": [join(22, 0, 0, 0, bytes(filled(125))), join(22, 0, 0, 0, bytes(filled(126)))],
  "WantVotes' round": [wantVotes(1, 0, 0), wantVotes(0, 0, 0)],
  "WantVotes' kind": [wantVotes(1, 4), wantVotes(1, 5)],
  "WantVotes' members": [wantVotes(1, 0, 125), wantVotes(1, 0, 126)],
  "Route's distance": [join(36, 8, 0), join(36, 9, 0)],
  "Roll's least count": [rollOf(rising(1)), rollOf([])],
  "Roll's greatest count": [rollOf(rising(2000)), rollOf(rising(2001))],
  "Roll's order": [rollOf(rising(2)), rollOf(rising(2).reverse())],
  "Roll's repeats": [rollOf(rising(3)), rollOf([challenge, challenge])],
  "Words' least count": [wordsOf(1), wordsOf(0)],
  "Words' greatest count": [wordsOf(64), wordsOf(65)],
  "a word's slot": [wordsOf(1, 2 ** 48 - 1), wordsOf(1, 2 ** 48)],
  "a word's able": [wordsOf(1, 7, 0), wordsOf(1, 7, 2)],
  "Ping's answer": [join(39, filled(8), 1), join(39, filled(8), 2)],
  "Tree's role": [treeWith(0, 2), treeWith(0, 3)],
  "Tree's fed": [treeWith(1, 1), treeWith(1, 2)],
  "Tree's quiet": [treeWith(2, 1), treeWith(2, 2)],
  "Tree's room": [treeWith(3, 2), treeWith(3, 3)],
  "Tree's takes": [treeWith(4, 2), treeWith(4, 3)],
  "Tree's gives": [treeWith(5, 2), treeWith(5, 3)],
  "Tree's count": [rootsOf(32), rootsOf(33)],
  "a root's address": [rootsOf(1, 128), rootsOf(1, 129)],
  "a root's near": [rootsOf(1, 1, 1), rootsOf(1, 1, 2)],
  "a root's room": [rootsOf(1, 1, 0, 2), rootsOf(1, 1, 0, 3)],
  "Route's asks": [join(36, 0, 1), join(36, 0, 2)],
  "Claims' hops": [claimsOf(1, 4), claimsOf(1, 5)],
  "Claims' least count": [claimsOf(1, 0), claimsOf(0, 0)],
  "Claims' greatest count": [claimsOf(16, 0), claimsOf(17, 0)],
  "Kept's count": [join(26, many(4096, hash)), join(26, many(4097, hash))],
  "KeepFor's count": [join(27, filled(16), many(4096, 0)), join(27, filled(16), many(4097, 0))],
  "KeptPage's count": [
    join(29, filled(16), hash, many(4096, 0), 0),
    join(29, filled(16), hash, many(4097, 0), 0),
  ],
  "KeptPage's next": [
    join(29, filled(16), hash, 0, 1, hash),
    join(29, filled(16), hash, 0, 2, hash),
  ],
  "KeptOf's count": [
    join(31, key, filled(8), many(4096, 0), filled(1024)),
    join(31, key, filled(8), many(4097, 0), filled(1024)),
  ],
  "the tag": [join(26, 0), join(255, 0)],
  "an unused tag": [join(26, 0), join(25, 0)],
};

function vector(name: string, bytes: Buffer, valid: boolean): Vector {
  return {
    name: `N2: ${name}`,
    request: { op: "decode", type: "message", bytes },
    expect: { valid },
  };
}

export function* messages(): Iterable<Vector> {
  for (const [name, message] of Object.entries(TYPICAL)) {
    yield vector(name, message, true);
    yield vector(`${name}, a byte short`, message.subarray(0, -1), false);
    yield vector(`${name}, a byte long`, join(message, 0), false);
  }
  for (const [name, [within, beyond]] of Object.entries(LIMITS)) {
    yield vector(`${name}, within the rule`, within, true);
    yield vector(`${name}, beyond the rule`, beyond, false);
  }
}
