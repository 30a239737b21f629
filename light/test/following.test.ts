import assert from "node:assert/strict";
import { test } from "node:test";
import { toHex } from "../src/bytes.js";
import { LightClient, type Options } from "../src/index.js";
import {
  LOCK_SLOTS,
  MadeChain,
  member,
  SLOT_MILLIS,
  STAKE,
  STAKE_KEY,
  type Votes,
} from "./made-chain.js";

const clientOf = (chain: MadeChain, options: Partial<Options> = {}) =>
  new LightClient({
    genesisHash: chain.genesis.hash,
    checkpoint: `0:${chain.genesis.hash}:${LOCK_SLOTS}`,
    nodes: [chain.rpc],
    maxAgeSeconds: 1000,
    ...options,
  });

test("it follows more changes of set than a page holds, and goes on from the checkpoint that it leaves", async () => {
  const chain = new MadeChain(4, 40);
  const client = clientOf(chain);
  assert.equal(await client.storage(STAKE_KEY), toHex(STAKE));
  assert.equal(client.checkpoint, `40:${chain.blocks[39].header.hash}:${41 * 600 + LOCK_SLOTS}`);
  chain.blocks[0].votes.precommits = [];
  assert.equal(await clientOf(chain, { checkpoint: client.checkpoint }).storage("0x3a"), null);
});

/** Each spoils the last block, which set 2 finalizes with members 2, 3 and 4. */
const LIES: [
  RegExp,
  (votes: Votes, chain: MadeChain, last: MadeChain["blocks"][number]) => unknown,
][] = [
  [/too few/, (votes) => votes.precommits.pop()],
  [/twice/, (votes) => (votes.precommits[1] = votes.precommits[0])],
  [
    /not in the set/,
    (votes, _, last) => (votes.precommits[0] = member(1).precommit(last.header, 2)),
  ],
  [
    /signature is false/,
    (votes, _, last) => (votes.precommits[0] = member(2).precommit(last.header, 1)),
  ],
  [
    /another fork/,
    (votes, chain) =>
      (votes.precommits[0] = member(2).precommit(chain.block(1801, chain.genesis.hash), 2)),
  ],
  [/for another block/, (_, chain, last) => (last.header = chain.block(1800, last.header.hash))],
  [
    /not above/,
    (_, chain, last) =>
      (last.votes = chain.justify((last.header = chain.block(1200, last.header.hash)), 2)),
  ],
  [
    /not name this chain/,
    (_, chain, last) =>
      (last.votes = chain.justify(
        (last.header = chain.block(1800, last.header.hash, [], last.header.hash)),
        2,
      )),
  ],
  [/not in the set|signature is false/, (_, chain) => chain.blocks.splice(1, 1)],
  [/36\d\d s old/, (_, chain) => chain.blocks.pop()],
];

for (const [complaint, spoil] of LIES) {
  test(`a node is refused with ${complaint}, and the next is asked`, async () => {
    const chain = new MadeChain(4, 2);
    const truth = await chain.rpc("tessera_finalityProofs", 0);
    spoil(chain.blocks[2].votes, chain, chain.blocks[2]);
    const client = clientOf(chain);
    await assert.rejects(client.storage(STAKE_KEY), complaint);
    assert.match(client.checkpoint, /^0:/);
    const honest = async (method: string) =>
      method === "tessera_finalityProofs" ? truth : chain.rpc(method);
    assert.equal(
      await clientOf(chain, { nodes: [chain.rpc, honest] }).storage(STAKE_KEY),
      toHex(STAKE),
    );
  });
}

test("a vote for a descendant counts", async () => {
  const chain = new MadeChain(4, 0);
  const [{ header, votes }] = chain.blocks;
  const child = chain.block(601, header.hash);
  const grandchild = chain.block(602, child.hash);
  votes.precommits[0] = member(0).precommit(grandchild, 0);
  votes.ancestry = [grandchild.fields, child.fields];
  assert.equal(await clientOf(chain).storage(STAKE_KEY), toHex(STAKE));
});

test("a missing proof does not show that a key is absent", async () => {
  const chain = new MadeChain(4, 0);
  const silent = async (method: string, first: unknown) =>
    String(first) === "0x3a" ? { proof: [] } : chain.rpc(method, first);
  await assert.rejects(clientOf(chain, { nodes: [silent] }).storage("0x3a"), /incomplete/);
});

test("a checkpoint is refused once its members' stake may be free", async () => {
  const chain = new MadeChain(4, 2);
  const from = (slot: string) =>
    clientOf(chain, { checkpoint: `0:${chain.genesis.hash}:${slot}` }).storage(STAKE_KEY);
  await assert.rejects(from("1800"), /expired/);
  await assert.rejects(from("never"), /must have a last slot/);
});

test("another chain, another checkpoint and a slow clock are refused", async (t) => {
  const chain = new MadeChain(4, 1);
  const other = chain.blocks[0].header.hash;
  await assert.rejects(clientOf(chain, { genesisHash: other }).storage(STAKE_KEY), /another chain/);
  await assert.rejects(
    clientOf(chain, { checkpoint: `0:${other}:99999` }).storage(STAKE_KEY),
    /checkpoint's block/,
  );
  const past = Date.now() - 600 * SLOT_MILLIS;
  t.mock.method(Date, "now", () => past);
  await assert.rejects(clientOf(chain).storage(STAKE_KEY), /in the future/);
});

test("an answer is never from before an earlier one", async () => {
  const chain = new MadeChain(4, 0);
  const client = clientOf(chain);
  await client.storage(STAKE_KEY);
  const header = chain.block(599, chain.genesis.hash);
  chain.blocks[0] = { header, votes: chain.justify(header, 0) };
  await assert.rejects(client.storage(STAKE_KEY), /behind/);
});
