/** What one running node gives to a peer (N), and what it will not take. */

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { createServer, type AddressInfo } from "node:net";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { connect } from "node:tls";
import { executeWitness } from "../src/core/execution/witness.js";
import { sealHeader, ZERO_HASH } from "../src/core/codec/block.js";
import { EMPTY, encode, fromHex, toHex, u32 } from "../src/core/codec/scale.js";
import { PRECOMMIT, PREVOTE, voteMessage } from "../src/core/codec/votes.js";
import { isValidJustification } from "../src/core/consensus/justification.js";
import { ValidatorSet } from "../src/core/consensus/set.js";
import { hashOf } from "../src/core/crypto.js";
import { parseAddress } from "../src/network/addresses.js";
import { identityOf, newIdentityKey } from "../src/network/identity.js";
import { inFrames } from "../src/network/link.js";
import { Message } from "../src/network/messages.js";
import { Peer } from "../src/network/peer.js";
import { provenTrie } from "../src/core/trie/proof.js";
import { dialler } from "./stranger.js";
import { member, Testnet, until } from "./testnet.js";

const net = new Testnet(1, { users: 300 });
const { genesis } = net;
const set = ValidatorSet.first(genesis);
const node = net.addTrusted([0]);
const dial = dialler(genesis);
const liar = net.add([]);

before(async () => {
  liar.start("--plant", "lie-state");
  await node.start().finalizesMore(3);
  await liar.reaches("it answers", () => true);
});
after(() => net.close());

/** Walks the genesis state range by range, as a joining node would (N10). */
async function fetchState(peer: Peer, until: Buffer | null): Promise<string[]> {
  const keys: string[] = [];
  for (let from: Buffer = EMPTY; ;) {
    const request = { block: genesis.hash, from, until, maxBytes: 2000 };
    const { nodes } = (await peer.request({ type: "getState", ...request }))!;
    const before = keys.length;
    try {
      const trie = provenTrie(genesis.stateRoot, nodes);
      for (const key of trie.keys(from)) {
        if (until && key.compare(until) >= 0) break;
        assert.ok(trie.get(key));
        keys.push(toHex(key));
        from = Buffer.concat([key, Buffer.of(0)]);
      }
      return keys;
    } catch (error) {
      if (keys.length === before) throw error;
    }
  }
}

test("the state can be fetched in proven ranges, and a liar's cannot", async () => {
  const keys = await node.call("state_getKeysPaged", "0x", 1000, null, genesis.hash);
  assert.equal(keys.length, 301);
  const { peer } = await dial(node);
  assert.deepEqual(await fetchState(peer, null), keys);
  assert.deepEqual(await fetchState(peer, fromHex(keys[100])), keys.slice(0, 100));
  await assert.rejects(fetchState((await dial(liar)).peer, null), /missing/);
});

test("blocks come in both directions, with justifications and witnesses that check", async () => {
  const { peer, heard } = await dial(node);
  const ask = async (from: string | number, count = 3) =>
    (await peer.request({ type: "getBlocks", from, count, bodies: true }))!.blocks;
  const ascending = await ask(1);
  const { header } = ascending[2];
  const singly = (await Promise.all([1, 2, 3].map((number) => ask(number, 1)))).flat();
  const withOneJustification = (blocks: typeof singly) =>
    blocks.map((block) =>
      block === blocks.find((it) => it.justification) ? block : { ...block, justification: null },
    );
  assert.deepEqual(ascending, withOneJustification(singly));
  assert.deepEqual(await ask(header.hash), withOneJustification(singly.toReversed()));
  assert.deepEqual([header.number, await ask(ZERO_HASH)], [3, []]);
  const { justified } = (await peer.request({ type: "getJustifications", setId: set.id }))!;
  assert.ok(isValidJustification(justified[0].justification, set));
  const { witness } = (await peer.request({ type: "getWitness", block: header.hash }))!;
  assert.equal(executeWitness(witness!).verdict, "valid");
  assert.deepEqual([heard[0].type, heard[1].type], ["hello", "status"]);
});

test("a peer that breaks the protocol is dropped, and the node carries on", async () => {
  const { round } = await node.call("tessera_status");
  const signature = Buffer.alloc(64, 1);
  const ballot = { setId: set.id, round: round + 1000, kind: 0, targetHash: ZERO_HASH };
  const votes = { ...ballot, targetNumber: 1, have: Buffer.of(1), signatures: [signature] };
  const longFrame = Buffer.concat([Buffer.of(0, 255, 255), Buffer.alloc(65_535)]);
  const garbage: Record<string, Buffer | Message> = {
    "a bad frame": Buffer.of(4, 1, 0, 8),
    "unknown tag": Buffer.of(2, 1, 0, 99),
    "wrong lane": Buffer.of(3, 1, 0, 8),
    "left over": Buffer.of(2, 2, 0, 8, 0),
    "too large": Buffer.concat(Array(5).fill(longFrame)),
    "wrong length": { type: "votes", ...votes, included: Buffer.of(1, 0) },
    "spare bits": { type: "votes", ...votes, included: Buffer.of(2) },
    "does not match": { type: "votes", ...votes, included: Buffer.of(0) },
    "bad signature": { type: "votes", ...votes, included: Buffer.of(1) },
  };
  const isDropped = (peer: Peer, why: string) => () => peer.closedBy && node.output.includes(why);
  for (const [why, bad] of Object.entries(garbage)) {
    const { peer, socket, heard } = await dial(node);
    const status = await until("it greets", () => heard.find((it) => it.type === "status"));
    peer.send({ ...status, round: ballot.round });
    if (Buffer.isBuffer(bad)) socket.write(bad);
    else peer.send(bad);
    await until(`it is dropped: ${why}`, isDropped(peer, why));
  }
  const stranger = await dial(node, { genesisHash: ZERO_HASH });
  await until("a stranger is dropped", isDropped(stranger.peer, "another genesis"));
  const impostor = await dial(node, { proofs: [{ key: set.keys[0], signature }] });
  await until("an impostor is dropped", isDropped(impostor.peer, "a bad proof"));
  // Non-members' proofs are not checked: neither one that is slow to accept, nor bad ones.
  const neutral = Buffer.concat([Buffer.of(1)], 64);
  const proof = { key: toHex(neutral.subarray(0, 32)), signature: neutral };
  const unchecked = Array.from({ length: 999 }, () => ({ key: toHex(randomBytes(32)), signature }));
  const odd = await dial(node, { proofs: [proof, ...unchecked] });
  assert.ok(await odd.peer.request({ type: "getJustifications", setId: set.id }));
  await node.finalizesMore();
});

test("a connection that never says Hello is closed, whatever else it sends", async () => {
  const socket = connect({ ...identityOf(newIdentityKey()).tls, ...parseAddress(node.address)! });
  await once(socket, "secureConnect");
  const peer = new Peer(socket, "", node.address, () => {});
  await until("it is closed", () => {
    peer.send({ type: "state", id: 0, nodes: [Buffer.alloc(70_000)] });
    return peer.closedBy;
  }).finally(() => peer.close("done"));
});

test("a peer cannot hide an address from the node by claiming it", async (context) => {
  const listener = createServer((socket) => socket.destroy()).listen(0, "127.0.0.1");
  context.after(() => listener.close());
  await once(listener, "listening");
  let wasDialled = false;
  listener.on("connection", () => (wasDialled = true));
  const { port } = listener.address() as AddressInfo;
  const { peer, heard } = await dial(node, { address: Buffer.from(`127.0.0.1:${port}`) });
  await until("the address is dialled while the claimant is a peer", () => {
    peer.send({ type: "getPeers" }); // A silent peer would be dropped.
    return wasDialled && !peer.closedBy && heard.some(({ type }) => type === "peers");
  });
});

test("made-up headers do not crowd out a real block", async () => {
  const source = await dial(node);
  const answer = await source.peer.request({ type: "getBlocks", from: 1, count: 1, bodies: true });
  const [{ header, body }] = answer!.blocks;
  const hermit = net.add([], { boot_nodes: [] }).start();
  await hermit.reaches("it answers", () => true);
  const { peer } = await dial(hermit);
  for (let slot = 1; slot <= 1100; slot++) {
    const orphan = sealHeader({ ...header, number: 9, parentHash: ZERO_HASH, slot }, net.users[0]);
    peer.send({ type: "announce", header: orphan, entries: null });
  }
  peer.send({ type: "announce", header, entries: body });
  await hermit.reaches("it has the real block", ({ head }) => head.hash === header.hash);
  await hermit.stop();
});

test("a logged vote is sent once its round is reached, however far ahead it was", async (context) => {
  const four = new Testnet(4);
  context.after(() => four.close());
  const [heir, { hash }] = [four.add([0]), four.genesis];
  const { id: setId } = ValidatorSet.first(four.genesis);
  const votes = [{ set: setId, round: 50, kind: PRECOMMIT, hash, number: 0 }];
  const log = { key: member(0).key, last_slot: 0, floor: { set: setId, round: 48 }, votes };
  const file = join(heir.folder, "history.json");
  writeFileSync(file, JSON.stringify({ format: "tessera-history-1", genesis: hash, logs: [log] }));
  assert.equal(heir.command("history", "import", "--file", file).status, 0);
  await heir.start().reaches("it answers", () => true);

  const { peer, heard } = await dial(heir, { genesisHash: hash });
  // Nothing changes here, so each Status after the first two marks a new slot.
  const statuses = () => heard.filter((it) => it.type === "status");
  const status = await until("some slots have passed", () => statuses()[6]);
  peer.send({ ...status, round: 50 });
  for (const kind of [PREVOTE, PRECOMMIT]) {
    const ballot = { setId, round: 49, kind, targetHash: hash, targetNumber: 0 };
    const signatures = [1, 2, 3].map((index) => member(index).sign(voteMessage(ballot)));
    const others = Buffer.of(0b1110);
    peer.send({ type: "votes", ...ballot, have: others, included: others, signatures });
  }
  await until("it is sent", () => heard.some((it) => it.type === "votes" && it.round === 50));
});

test("peers that never end their messages share one budget", async () => {
  const frame = Buffer.concat([Buffer.of(1, 255, 255), Buffer.alloc(65_535)]);
  const unfinished = Buffer.concat(Array(500).fill(frame));
  const hoarders = await Promise.all(Array.from({ length: 9 }, () => dial(node)));
  for (const { socket, heard } of hoarders) {
    await until("it greets", () => heard.length > 0);
    socket.write(unfinished);
  }
  await until("one is dropped", () => node.output.includes("it holds too much memory"));
  for (const { peer } of hoarders) peer.close("done");
  await node.finalizesMore();
});

test("an answer of millions of items is not decoded, asked for or not", async (context) => {
  // Making the answer can take many seconds, and a peer that is silent for five slots is dropped.
  const slow = new Testnet(1, { slotMillis: 3_600_000 });
  context.after(() => slow.close());
  const victim = slow.add([]).start();
  await victim.reaches("it answers", () => true);
  const body = Array(65_535).fill(Buffer.of(0));
  const justification = { round: 1, targetHash: ZERO_HASH, targetNumber: 1, precommits: [] };
  const echo = Array.from({ length: 2000 }, () => toHex(randomBytes(16))).sort();
  const crowded = sealHeader({ ...genesis, number: 1, slot: 1, echo }, member(0));
  const ancestry = Array(300).fill(crowded);
  const bomb = { header: genesis, body, justification: { ...justification, ancestry } };
  const blocks = [bomb, ...Array(180).fill({ header: genesis, body, justification: null })];
  const answer = encode(Message, { type: "blocks", id: 77, blocks });

  const { peer, status, hears } = await dialler(slow.genesis)(victim);
  peer.send(inFrames(answer, 1));
  peer.send({ type: "haveTransactions", ids: [ZERO_HASH.slice(0, 18)] });
  await hears("wantTransactions");

  peer.send({ ...status, head: ZERO_HASH, headNumber: 1000 });
  answer.writeUInt32LE((await hears("getBlocks")).id, 1);
  peer.send(inFrames(answer, 1));
  await until("the peer is dropped", () => victim.output.includes("too many items"));
  assert.equal(await victim.stop("SIGTERM"), 0);
});

test("justifications that wait for their targets count toward the peers' budget", async () => {
  const hermit = net.add([], { boot_nodes: [] }).start();
  await hermit.reaches("it answers", () => true);
  const { peer, heard } = await dial(hermit);
  const status = await until("it greets", () => heard.find((it) => it.type === "status"));
  peer.send({ ...status, finalizedNumber: 1_000_000 });
  const precommit = { hash: ZERO_HASH, number: 0, signature: Buffer.alloc(64), key: ZERO_HASH };
  const rest = { round: 1, targetNumber: 9999, precommits: Array(200_000).fill(precommit) };
  await until("the peer is dropped", () => {
    const request = heard.findLast((it) => it.type === "getJustifications");
    if (request && peer.backlogBytes === 0) {
      heard.length = 0;
      const justification = { ...rest, targetHash: hashOf(encode(u32, request.id)), ancestry: [] };
      const justified = [{ header: genesis, justification }];
      peer.send({ type: "justifications", id: request.id, justified });
    }
    return hermit.output.includes("it holds too much memory");
  });
  await hermit.stop();
});

test("reconnecting does not renew a peer's allowance", async (context) => {
  const slow = new Testnet(1, { slotMillis: 600_000 });
  context.after(() => slow.close());
  const victim = slow.add([]).start();
  await victim.reaches("it answers", () => true);
  let wanted = 0;
  for (let connection = 0; connection < 12; connection++) {
    const { peer, heard } = await dial(victim, { genesisHash: slow.genesis.hash });
    const ids = Array.from({ length: 4096 }, () => toHex(randomBytes(8)));
    peer.send({ type: "haveTransactions", ids });
    await until("they are sent, and lane 0 cannot overtake them", () => peer.backlogBytes === 0);
    assert.ok(await peer.request({ type: "getJustifications", setId: 0 }), "it has read them");
    wanted += heard.flatMap((it) => (it.type === "wantTransactions" ? it.ids : [])).length;
    peer.close("to come back");
  }
  // The node may have begun its first slot after the first connection.
  assert.ok(wanted >= 16_384 && wanted <= 2 * 16_384, `it wanted ${wanted}`);
});

test("every stranger hears votes, not only the first few", async () => {
  const strangers = await Promise.all(Array.from({ length: 10 }, () => dial(node)));
  for (const { heard } of strangers) {
    await until("it hears a vote", () => heard.some(({ type }) => type === "votes"));
  }
  for (const { peer } of strangers) peer.close("done");
});

test("it gives one justification in each span of 32 blocks", async () => {
  const { peer } = await dial(node);
  await node.finalizesMore(3);
  const { blocks } = (await peer.request({
    type: "getBlocks",
    from: 1,
    count: 31,
    bodies: false,
  }))!;
  const given = blocks.flatMap(({ justification }) => justification ?? []);
  assert.deepEqual(
    given.map((it) => isValidJustification(it, set)),
    [true],
  );
});
