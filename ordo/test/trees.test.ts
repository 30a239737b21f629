/** A real leaf, whose only way to the quorum is through hubs that the test plays (N17). */

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { ZERO_HASH } from "../src/core/codec/block.js";
import { EMPTY } from "../src/core/codec/scale.js";
import { PRECOMMIT, PREVOTE, voteMessage } from "../src/core/codec/votes.js";
import { withFeatures } from "../src/network/features.js";
import { toBitmap } from "../src/network/members.js";
import { answerType, REQUESTS, type Message } from "../src/network/messages.js";
import { dialler, type Caller } from "./stranger.js";
import { FAST_PRESET, member, Testnet, until, type TestNode } from "./testnet.js";

const [MEMBERS, QUORUM] = [10, [1, 2, 3, 4, 5, 6, 7]];
const NOT_PASSED_ON = ["hello", "getPeers", "peers", "ping", "tree", "route"];
const LEAF = { role: 0, isFed: false, isQuiet: false, room: 0, takes: 0, gives: 0, roots: [] };

/** It stands between the leaf and the quorum's node, and says of itself what it is told to. */
async function relay(net: Testnet, [leaf, quorum]: TestNode[], key: number | undefined, says = {}) {
  const client = withFeatures("test");
  const proof = key === undefined ? undefined : member(key);
  const below = await dialler(net.genesis, proof, { asks: false })(leaf, { client });
  const above = await dialler(net.genesis)(quorum);
  const self = {
    below,
    passes: (_: Message) => true,
    isSilent: false,
    told: () => below.all("tree").at(-1) ?? LEAF,
    wants: () => below.all("wants").at(-1)!,
  };
  function pass(from: Caller, to: Caller, message: Message): unknown {
    if (self.isSilent || !self.passes(message)) return;
    if (message.type === "wants" && to === below)
      return to.peer.send({ ...message, members: EMPTY });
    if (message.type === "ping" && !message.isAnswer)
      return from.peer.send({ ...message, isAnswer: true });
    const request = REQUESTS.find((type) => type === message.type);
    if (!request) return NOT_PASSED_ON.includes(message.type) || to.peer.send(message);
    const { id } = message as Message<"getBlocks">;
    return to.peer.request(message as never, (answer) =>
      from.peer.send({ ...answer, type: answerType(request), id } as Message),
    );
  }
  for (const [from, to] of [
    [below, above],
    [above, below],
  ]) {
    from.heard.forEach((message) => pass(from, to, message));
    from.listeners.push((message) => pass(from, to, message));
  }
  const pulse = setInterval(() => {
    const gives = "role" in says ? self.told().takes : 0;
    if (!self.isSilent) below.peer.send({ type: "tree", ...LEAF, gives, ...says });
  }, 50);
  below.socket.on("close", () => clearInterval(pulse));
  return self;
}

async function start(context: TestContext) {
  const net = new Testnet(MEMBERS, FAST_PRESET);
  context.after(() => net.close());
  const nodes = [net.addTrusted([0]), net.add(QUORUM, { boot_nodes: [] })];
  nodes[1].command("history", "trust");
  for (const node of nodes) await node.start().reaches("it answers", () => true);
  const hub = { role: 1, room: 2 };
  const hubs = [await relay(net, nodes, 8, hub), await relay(net, nodes, 9, hub)];
  const witness = await relay(net, nodes, 7);
  // It says that it is a root, but has proved no key.
  const other = await relay(net, nodes, undefined, {
    role: 2,
    room: 2,
    isFed: true,
    isQuiet: true,
  });
  const isFed = () => until("it is fed", () => witness.told().isFed);
  await until("it is fed by both", () => hubs.every((it) => it.told().isFed && it.told().takes));
  await until("it wants no votes of the mesh", () => other.wants().members.length === 0);
  return { net, leaf: nodes[0], hubs, witness, other, isFed };
}

test("a leaf is fed by two hubs, outlives one that falls silent, and hears its twin", async (context) => {
  const { net, leaf, hubs, witness, other, isFed } = await start(context);
  const outline = ({ told, wants }: typeof other) =>
    [told().takes, told().isQuiet, wants().members.length > 0, wants().offers].join();
  const places = [
    "1,false,true,true",
    "2,false,true,true",
    "0,false,false,true",
    "0,true,false,false",
  ];
  await until("each has its place", () => {
    assert.deepEqual([...hubs.map(outline).sort(), outline(witness), outline(other)], places);
    return true;
  });

  const [first, second] = hubs.toSorted((a, b) => b.told().takes - a.told().takes);
  await until("a quiet peer gets only its prevotes, and a parent all its votes", async () => {
    const counts = [other, second].map(({ below }) => below.all("votes").length);
    const trees = other.below.all("tree").length;
    await leaf.finalizesMore(4);
    const [toQuiet, toParent] = [other, second].map(({ below }, index) => {
      const votes = below.all("votes").slice(counts[index]);
      return [...new Set(votes.map(({ kind, included }) => `${kind}/${included[0] & 1}`))];
    });
    assert.ok(other.told().isFed && trees === other.below.all("tree").length);
    assert.deepEqual(toQuiet, [`${PREVOTE}/1`]);
    return toParent.includes(`${PRECOMMIT}/1`);
  });

  await leaf.submit(net.transfer(net.users[0], net.users[1], 0));
  await first.below.hears("transactions");

  first.isSilent = true;
  await until("the second is first", () => second.told().takes === 2 && first.told().takes === 0);
  assert.match(leaf.output, /is no longer a parent: it is silent/);
  await isFed();
  await leaf.finalizesMore();

  // No parent passes on the twin's vote. A witness only shows it.
  const { setId, round } = witness.below.all("status").at(-1)!;
  const ballot = { setId, round: round + 1, kind: PREVOTE, targetHash: ZERO_HASH, targetNumber: 1 };
  const [have, none] = [1n, 0n].map((members) => toBitmap(members, MEMBERS));
  const signatures = [member(0).sign(voteMessage(ballot))];
  witness.below.listeners.push(({ type }) => {
    if (type === "wantVotes")
      witness.below.peer.send({ type: "votes", ...ballot, have, included: have, signatures });
  });
  witness.below.peer.send({ type: "votes", ...ballot, have, included: none, signatures: [] });
  await until("it has heard", () => leaf.output.includes("KEY IN USE ELSEWHERE"));
  await until("it is back on the mesh", () => !other.told().isFed && !other.told().isQuiet);
});

test("with every parent holding back all votes, or forging them, it goes on by the mesh", async (context) => {
  const { leaf, hubs, witness, other } = await start(context);
  for (const it of [...hubs, witness]) it.passes = ({ type }) => type !== "votes";
  other.passes = ({ type }) => type !== "votes" || other.wants().members.length > 0;
  await until("it wants votes of the mesh", () => other.wants().members.length > 0);
  assert.deepEqual([other.told().isFed, other.told().isQuiet], [false, false]);
  await leaf.finalizesMore(4);

  const [have, signatures] = [toBitmap(2n, MEMBERS), [Buffer.alloc(64)]];
  for (const { below } of hubs) {
    // A vote of a past round is dropped unchecked (N7), and only a quiet peer's Status is held back.
    const { setId, round } = below.all("status").at(-1)!;
    const ballot = {
      setId,
      round: round + 1,
      kind: PREVOTE,
      targetHash: ZERO_HASH,
      targetNumber: 1,
    };
    below.peer.send({ type: "votes", ...ballot, have, included: have, signatures });
  }
  await until("both are gone", () => hubs.every(({ below }) => below.peer.closedBy));
  await until("it says why", () => leaf.output.match(/dropped .*bad signature/g)?.length === 2);
  await leaf.finalizesMore(4);
});
