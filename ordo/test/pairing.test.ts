/** A running node behind a signer that the test plays, with its partner (G1 to G9). */

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { authors } from "../src/core/execution/schedule.js";
import { bodyRoot, sealHeader, ZERO_CHALLENGE, ZERO_HASH } from "../src/core/codec/block.js";
import type { Body, Hash, Header } from "../src/core/codec/block.js";
import { fromHex, toHex } from "../src/core/codec/scale.js";
import {
  heartbeatMessage,
  PRECOMMIT,
  PREVOTE,
  PROPOSAL,
  TRUSTED,
} from "../src/core/codec/votes.js";
import {
  PASSED_PRECOMMIT,
  PASSED_PREVOTE,
  UNTRUSTED,
  voteMessage,
  type Beat,
} from "../src/core/codec/votes.js";
import { hashOf } from "../src/core/crypto.js";
import { SignerMessage } from "../src/pairing/messages.js";
import {
  CONSENT,
  hasKeys,
  newRun,
  own,
  refusal,
  start,
  voteFor,
  waitFor,
  type FakeSigner,
} from "./fake-signer.js";
import { dialler } from "./stranger.js";
import { member, Testnet, until, type TestNode } from "./testnet.js";

test("keys sign through a signer, and a new run silences them", async (context) => {
  const { signer, node } = await start(context, 300);
  const identity = node.command("identity").stdout.trim();
  signer.isGranting = true;
  await node.start().finalizesMore(3);
  assert.deepEqual([signer.caller, signer.heard[0].type], [identity, "progress"]);
  await signer.hears("sign", ({ message }) => message.includes("tessera/here"));
  await signer.hears("wishSeal", ({ draft }) => !!draft.header.draw);

  Object.assign(signer, { run: newRun(), trusted: false, heard: [] });
  signer.link.close("to restart");
  await signer.hears("start");
  const { keys, caughtUp } = await node.reaches("it is silent", ({ keys }) => !keys[0].voting);
  assert.deepEqual([keys[0].trusted, caughtUp], [false, true]);
});

test("a signer with another identity is told nothing", async (context) => {
  const { signer, node } = await start(context, 300, { pinned: ZERO_HASH });
  node.start();
  await until("it says why", () => node.output.includes("is not validator.signer_identity"));
  assert.deepEqual(signer.heard, []);
});

test("a signer is reached though its name takes longer than a handshake may", async (context) => {
  const { signer, node } = await start(context, 300);
  const config = readFileSync(node.config, "utf8");
  const [, SLOW_HOST] = /signer = "(.*):/.exec(config) ?? [];
  writeFileSync(node.config, config.replace(/signer = ".*:/, 'signer = "slow.test:'));
  const NODE_OPTIONS = `--import ${new URL("./slow-name.js", import.meta.url)}`;
  node.environment = { SLOW_HOST, NODE_OPTIONS };
  node.start();
  await until(
    "it is heard, or gives up",
    () => signer.heard[0] ?? node.output.includes("no signer"),
  );
  assert.equal(signer.heard[0]?.type, "progress", node.output);
});

/** Each SIGUSR2 then moves the timer on by just over 2T of a slot of ten minutes. */
const SKIPPING = {
  SKIP_MILLIS: "201000",
  NODE_OPTIONS: `--import ${new URL("./fast-timer.js", import.meta.url)}`,
};

/** A node in a slot that does not end, with its own empty draft, which is a right one. */
async function inOneSlot(context: TestContext) {
  const { net, signer, node } = await start(context, 600_000);
  node.environment = SKIPPING;
  await node.start().reaches("it answers", () => true);
  const { setId } = await signer.hears("progress");
  const target = { targetHash: net.genesis.hash, targetNumber: 0 };
  const isBeat = ({ message }: SignerMessage<"sign">) => message.includes("tessera/beat");
  /** Lets 2T pass, once the node holds its next heartbeat. */
  async function skipAfterBeat(): Promise<void> {
    await signer.hears("sign", isBeat);
    await signer.answers(signer.wishVote({ kind: PROPOSAL, round: 1, setId, ...target }), CONSENT);
    await node.call("tessera_status");
    signer.heard = signer.heard.filter(({ type }) => type !== "sign" && type !== "answer");
    process.kill(node.pid, "SIGUSR2");
  }
  // The key listens for a twin (S6.2), resumes by the next slot's roll (S7.3), and waits (S5).
  await skipAfterBeat();
  node.setClock(600_000);
  await skipAfterBeat();
  const { header: empty } = (await signer.hears("wishSeal")).draft;
  const ballotFor = ({ hash: targetHash, number: targetNumber }: Header, kind = PREVOTE) => {
    return { kind, targetHash, targetNumber, round: 1, setId };
  };
  const transfer = fromHex(net.transfer(net.users[0], net.users[1], 0));
  return { net, signer, node, empty, ballotFor, transfer };
}

test("a draft is refused by the rule that it breaks, or else gets consent", async (context) => {
  const { signer, empty, transfer } = await inOneSlot(context);
  const holding = (body: Body) =>
    signer.wishSeal({ ...empty, bodyRoot: bodyRoot(body, empty.inherent) }, body);
  const cases: [string, () => Hash][] = [
    ["B3", () => signer.wishSeal(empty, [], member(1).key)],
    ["B3", () => signer.wishSeal({ ...empty, rank: 1 })],
    ["E6", () => signer.wishSeal(empty, [transfer])],
    ["admit", () => holding([transfer, transfer])],
    ["state_root", () => holding([transfer])],
  ];
  signer.send({ type: "answer", id: empty.hash, answer: refusal(empty.hash, "any") });
  for (const [rule, wish] of cases) {
    const id = wish();
    await signer.answers(id, refusal(id, rule));
  }
  await signer.answers(signer.wishSeal({ ...empty, slot: empty.slot + 1 }), waitFor("time"));
  await signer.answers(signer.wishSeal({ ...empty, echo: [toHex(randomBytes(16))] }), CONSENT);
});

test("a banned block gets no consent until the ban is lifted", async (context) => {
  const { net, signer, node, empty, ballotFor } = await inOneSlot(context);
  const header = sealHeader(empty, own);
  signer.send({ type: "sealed", header });
  await node.reaches("it is the head", ({ head }) => head.hash === header.hash);
  await signer.answers(signer.wishVote(ballotFor(net.genesis)), waitFor("better"));
  await signer.answers(signer.wishVote(ballotFor(header, PRECOMMIT)), waitFor("votes"));
  const misnumbered = signer.wishVote({ ...ballotFor(header), targetNumber: 2 });
  await signer.answers(misnumbered, refusal(misnumbered, "F3"));

  signer.tell({ bans: [header.hash], dispute: "the partner refuses it" });
  await node.reaches("it is left", ({ head, alarm }) => alarm && head.number === 0);
  const id = signer.wishVote(ballotFor(header));
  await signer.answers(id, waitFor("better"));
  signer.tell({});
  await signer.answers(id, CONSENT);
  await node.reaches("the alarm ends", ({ alarm }) => !alarm);
});

test("a key passes its precommit once the ghost is banned", async (context) => {
  const { signer, node } = await start(context, 300);
  signer.isGranting = true;
  await node.start().finalizesMore(3);
  const { answer } = signer;
  let round: number | undefined;
  signer.answer = (message) => {
    answer(message);
    if (round || message.type !== "wishVote" || message.ballot.kind !== PRECOMMIT) return;
    const { finalized } = signer.heard.findLast((it) => it.type === "progress")!;
    if (message.ballot.targetHash === finalized) return;
    round = message.ballot.round;
    signer.grantsVotes = false;
    signer.tell({ bans: [message.ballot.targetHash], dispute: "the partner refuses it" });
  };
  const { ballot } = await signer.hears(
    "wishVote",
    ({ ballot }) => ballot.round === round && ballot.kind === PASSED_PRECOMMIT,
  );
  assert.equal(ballot.targetHash, (await node.call("tessera_status")).finalized.hash);
});

test("a key is not called voting while it only passes", async (context) => {
  const { signer, node } = await start(context, 300);
  Object.assign(signer, { isGranting: true, grantsVotes: false });
  node.start();
  await signer.hears("wishVote", ({ ballot }) => ballot.kind === PASSED_PREVOTE);
  assert.equal((await node.call("tessera_status")).keys[0].voting, false);
  signer.grantsVotes = true;
  await node.votes();
});

test("a draft past the lease follows its backers", async (context) => {
  const { signer, node } = await start(context, 300);
  Object.assign(signer, { isGranting: true, grantsVotes: false });
  node.start();
  const backers = await signer.hears("backers", ({ heartbeats }) => heartbeats.length > 0);
  const after = (message: SignerMessage) => signer.heard[signer.heard.indexOf(message) + 1];
  assert.equal((await until("more comes", () => after(backers))).type, "wishSeal");
  assert.deepEqual(after(await signer.hears("start")), { type: "backers", heartbeats: [] });
});

test("a pass gets consent only if it names the last round's estimate", async (context) => {
  const { net, signer, node, empty, ballotFor } = await inOneSlot(context);
  const header = sealHeader(empty, own);
  signer.send({ type: "sealed", header });
  await node.reaches("it is the head", ({ progress }) => progress.head.hash === header.hash);
  for (const kind of [PASSED_PREVOTE, PASSED_PRECOMMIT]) {
    await signer.answers(signer.wishVote(ballotFor(header, kind)), waitFor("votes"));
    await signer.answers(signer.wishVote(ballotFor(net.genesis, kind)), CONSENT);
  }
});

test("a pass waits for a while if its key would vote here", async (context) => {
  const { signer, node } = await start(context, 300);
  signer.isGranting = true;
  await node.start().finalizesMore(3);
  signer.grantsVotes = false;
  const { finalized } = await node.reaches("it is stalled", ({ head, finalized }) => {
    return head.number > finalized.number + 3;
  });
  const { setId, round } = signer.heard.findLast((it) => it.type === "progress")!;
  const pass = { setId, round, targetHash: finalized.hash, targetNumber: finalized.number };
  const id = signer.wishVote({ ...pass, kind: PASSED_PREVOTE });
  await signer.answers(id, waitFor("better"));
  await signer.answers(id, CONSENT);
});

test("a ballot for a block of a far slot waits for the clock, unless that is the ghost", async (context) => {
  const { signer, node, empty, ballotFor } = await inOneSlot(context);
  const far = sealHeader(empty, own);
  signer.send({ type: "sealed", header: far });
  const id = signer.wishVote(ballotFor(far, PRECOMMIT));
  await signer.answers(id, waitFor("votes"));
  node.setClock(-3 * 600_000);
  await signer.answers(id, waitFor("time"));
  signer.send({ type: "voted", vote: voteFor(ballotFor(far)) });
  await signer.answers(id, CONSENT);
});

test("a draft is conceded once, when the head ties with it", async (context) => {
  const { signer, empty, ballotFor } = await inOneSlot(context);
  const rival = { ...empty, echo: empty.echo!.map(() => toHex(randomBytes(16))).sort() };
  await signer.answers(signer.wishSeal(rival), CONSENT);
  const concessions = () =>
    signer.heard.filter((it) => it.type === "answer" && it.id === empty.hash);
  assert.equal(concessions().length, 0);
  signer.send({ type: "sealed", header: sealHeader(rival, own) });
  await signer.answers(empty.hash, waitFor("better"));
  await signer.answers(signer.wishVote(ballotFor(sealHeader(rival, own))), CONSENT);
  assert.equal(concessions().length, 1);
});

test("a trial is answered body by body, and an ask with the block", async (context) => {
  const { net, signer, empty, transfer } = await inOneSlot(context);
  const bodies = [[], [transfer], [Buffer.of(4, 1)]].map((body) => ({
    body,
    root: empty.stateRoot,
  }));
  const trial = { type: "trial" as const, slot: empty.slot, author: own.key, bodies };
  signer.send({ ...trial, id: 1, parent: net.genesis.hash });
  signer.send({ ...trial, id: 2, parent: ZERO_HASH });
  assert.deepEqual((await signer.hears("tried", ({ id }) => id === 1)).agrees, [true, false, true]);
  assert.deepEqual((await signer.hears("tried", ({ id }) => id === 2)).agrees, []);

  const header = sealHeader(empty, own);
  signer.send({ type: "sealed", header });
  signer.send({ type: "ask", lack: { type: "block", hash: header.hash } });
  const { shown } = await signer.hears("show");
  assert.equal(shown.type === "block" && shown.block.header.hash, header.hash);
});

test("a node with no peers is shown what it lacks, and refuses what is bad", async (context) => {
  const { net, signer, node } = await start(context, 1200);
  node.start();
  const { header: empty } = (await signer.hears("wishSeal")).draft;
  const { setId } = await signer.hears("progress");
  const wishFor = ({ hash: targetHash }: Header) => {
    return signer.wishVote({ kind: PREVOTE, targetHash, targetNumber: 1, round: 1, setId });
  };
  const wrongRoot = sealHeader({ ...empty, stateRoot: ZERO_HASH }, own);
  const right = sealHeader(empty, own);
  const cases: [string, Header, Body][] = [
    ["B3", sealHeader(empty, member(1)), []],
    ["state_root", wrongRoot, []],
    ["E6", right, [Buffer.of(4, 1)]],
  ];
  for (const [rule, header, body] of cases) {
    const id = wishFor(header);
    await signer.answers(id, waitFor("block"));
    await signer.show(header, body);
    await signer.answers(id, refusal(header.hash, rule));
  }
  await signer.show(right);
  await signer.answers(wishFor(right), CONSENT);

  const target = { targetHash: net.genesis.hash, targetNumber: 0, setId };
  const ahead = signer.wishVote({ kind: PROPOSAL, round: 2, ...target });
  await signer.hears("ask", ({ lack }) => lack.type === "votes");
  const votes = [PREVOTE, PRECOMMIT].map((kind) => voteFor({ kind, round: 1, ...target }));
  signer.send({ type: "show", shown: { type: "votes", votes } });
  await signer.answers(ahead, CONSENT);
});

test("what is shown is held whatever the limits, and is not asked for again", async (context) => {
  const { signer, node } = await start(context, 1200);
  node.start();
  const { header: empty } = (await signer.hears("wishSeal")).draft;
  const { setId } = await signer.hears("progress");
  const wishFor = ({ hash: targetHash }: Header, targetNumber: number) => {
    return signer.wishVote({ kind: PREVOTE, targetHash, targetNumber, round: 1, setId });
  };
  for (let rival = 0; rival < 20; rival++) {
    const stateRoot = toHex(randomBytes(32));
    const low = sealHeader({ ...empty, stateRoot }, own);
    const high = sealHeader({ ...empty, parentHash: low.hash, number: 2, slot: 10_000 }, own);
    const id = wishFor(high, 2);
    await signer.show(high);
    await signer.show(low);
    await signer.answers(id, refusal(low.hash, "state_root"));
  }

  const parent = sealHeader(empty, own);
  const onParent = { ...empty, parentHash: parent.hash, number: 2, slot: empty.slot + 1 };
  const child = sealHeader({ ...onParent, stateRoot: ZERO_HASH }, own);
  const id = wishFor(child, 2);
  await signer.show(child);
  await signer.show(parent);
  await signer.answers(id, refusal(child.hash, "state_root"));

  const misnumbered = sealHeader({ ...empty, parentHash: ZERO_HASH }, own);
  const other = wishFor(misnumbered, 9);
  await signer.show(misnumbered);
  await signer.answers(other, waitFor("better"));
});

test("shown votes are checked no further than a sound partner's would go", async (context) => {
  const { net, signer, ballotFor } = await inOneSlot(context);
  const ballot = ballotFor(net.genesis);
  const good = voteFor(ballot);
  const forged = { ...voteFor({ ...ballot, round: 2 }), signature: good.signature };
  const many = Array.from({ length: 10 }, (_, index) => voteFor({ ...ballot, round: 3 + index }));
  const last = voteFor({ ...ballot, kind: PROPOSAL });
  for (const votes of [
    [forged, good],
    [{ ...good, key: ZERO_HASH }, good],
    [...many, good],
    [last],
  ]) {
    signer.send({ type: "show", shown: { type: "votes", votes } });
  }
  // It tells the signer of each vote of its key that it holds.
  await signer.hears("voted", ({ vote }) => vote.kind === PROPOSAL);
  const held = signer.heard.flatMap((it) => (it.type === "voted" ? it.vote : []));
  assert.deepEqual(
    held.filter(({ round }) => round < 3),
    [last],
  );
});

test("a node drafts if the drafter is late, or leaves out what is pooled", async (context) => {
  const { net, signer, node } = await start(context, 3000);
  signer.drafts = false;
  signer.isGranting = true;
  await node.start().reaches("it is caught up", ({ caughtUp }) => caughtUp);
  const keeper = await dialler(net.genesis, own)(node);
  await keeper.isKept();
  keeper.confirmsCopies();
  signer.isGranting = false;
  signer.heard = [];
  const { header: late } = (await signer.hears("wishSeal")).draft;
  const startOf = (slot: number) => net.genesis.params!.genesisMillis + 3000 * slot;
  assert.ok(Date.now() >= startOf(late.slot) + 500);

  await node.call("author_submitExtrinsic", net.transfer(net.users[0], net.users[1], 0));
  const slot = late.slot + 2;
  await until("the slot begins", () => Date.now() >= startOf(slot));
  const short = signer.wishSeal({ ...late, slot, echo: [] });
  const { draft } = await signer.hears("wishSeal", (it) => it.draft.header.slot === slot);
  assert.equal(draft.body.length, 1);
  await signer.answers(short, waitFor("better"));
});

test("in a dispute with another Ordo, a node drafts empty blocks", async (context) => {
  const { net, signer, node } = await start(context, 300);
  signer.isGranting = true;
  await node.start().reaches("it is caught up", ({ caughtUp }) => caughtUp);
  signer.isGranting = false;
  const { peer } = await dialler(net.genesis, own)(node);
  const transactions = [fromHex(net.transfer(net.users[0], net.users[1], 0))];
  peer.send({ type: "transactions", transactions });
  for (const presence of ["both", "oneClient"] as const) {
    signer.tell({ presence, dispute: "the partner refuses it" });
    signer.heard = [];
    await until(`three drafts in a row suit ${presence}`, () => {
      const sizes = signer.heard.flatMap((it) =>
        it.type === "wishSeal" ? it.draft.body.length : [],
      );
      return (
        sizes.length >= 3 && sizes.slice(-3).every((size) => size > 0 === (presence === "both"))
      );
    });
  }
});

/** A node of one member in four, which was present when a stall of 40 slots began. */
async function inLongStall(context: TestContext) {
  const { net, signer, node } = await start(context, 600_000, { members: 4 });
  node.environment = SKIPPING;
  await node.start().reaches("it answers", () => true);
  const { setId } = await signer.hears("progress");
  // S7.1: it beats again only 2T after its first heartbeat.
  await signer.hears("sign", ({ message }) => message.includes("tessera/beat"));
  process.kill(node.pid, "SIGUSR2");
  const wishFor = (label: string) => {
    const target = { targetHash: hashOf(Buffer.from(label)), targetNumber: 9 };
    return signer.wishVote({ kind: PREVOTE, ...target, round: 1, setId });
  };
  const hasMoved = ({ message }: SignerMessage<"sign">) =>
    message.includes("tessera/beat") && message.readUInt32LE(60) === 40;
  node.setClock(net.genesis.params!.genesisMillis + 40 * 600_000 + 300_000 - Date.now());
  await signer.hears("sign", hasMoved);
  return { net, signer, node, setId, wishFor };
}

test("a node that is far behind says work for what it lacks, unless it was there as the stall began", async (context) => {
  const { signer, wishFor } = await inLongStall(context);
  await signer.answers(wishFor("present"), waitFor("block"));
  signer.tell({ presence: "absent" });
  await signer.answers(wishFor("absent"), waitFor("work"));
});

test("or more than f members are level with it", async (context) => {
  const { net, signer, node, setId, wishFor } = await inLongStall(context);
  const { peer, isRead } = await dialler(net.genesis)(node);
  const head = net.genesis.hash;
  async function hear(index: number, odd: Partial<Beat>): Promise<void> {
    const beat = {
      setId,
      round: 1,
      slot: 40,
      head,
      challenge: ZERO_CHALLENGE,
      standing: TRUSTED,
      ...odd,
    };
    const signature = member(index).sign(heartbeatMessage(head, beat));
    peer.send({ type: "heartbeats", heartbeats: [{ ...beat, key: member(index).key, signature }] });
    await isRead();
  }
  signer.tell({ presence: "absent" });
  await hear(1, { standing: UNTRUSTED });
  await hear(2, { round: 2 });
  const id = wishFor("far behind");
  await signer.answers(id, waitFor("work"));
  await signer.answers(wishFor("still"), waitFor("work"));
  assert.equal(signer.heard.filter((it) => it.type === "answer" && it.id === id).length, 1);
  await hear(3, {});
  await signer.answers(wishFor("its own key does not count"), waitFor("work"));
  await hear(1, {});
  await signer.answers(wishFor("level"), waitFor("block"));
});

test("a node says work for votes once more than f members have voted out of its reach", async (context) => {
  const { net, signer, setId } = await inLongStall(context);
  const onGenesis = { targetHash: net.genesis.hash, targetNumber: 0 };
  let round = 20;
  async function show(index: number, kind: number, targetNumber: number, what: "votes" | "work") {
    const ballot = { kind, targetHash: ZERO_HASH, targetNumber, round: 9, setId };
    const { key } = member(index);
    const votes = [{ ...ballot, key, signature: member(index).sign(voteMessage(ballot)) }];
    signer.send({ type: "show", shown: { type: "votes", votes } });
    const id = signer.wishVote({ kind: PREVOTE, ...onGenesis, round: round++, setId });
    await signer.answers(id, waitFor(what));
  }
  await show(1, PREVOTE, 900, "votes");
  await show(1, PREVOTE, 901, "votes");
  await show(2, PRECOMMIT, 900, "votes");
  await show(2, PREVOTE, 64, "votes");
  await show(3, PREVOTE, 65, "work");
});

test("a held vote that the signer has not told of is shown to it", async (context) => {
  const { net, signer, node } = await inOneSlot(context);
  const { setId } = await signer.hears("progress");
  const vote = voteFor({ kind: PREVOTE, targetHash: ZERO_HASH, targetNumber: 9, round: 1, setId });
  const { peer } = await dialler(net.genesis)(node);
  const bits = Buffer.of(1);
  peer.send({ type: "votes", ...vote, have: bits, included: bits, signatures: [vote.signature] });
  assert.deepEqual((await signer.hears("voted")).vote, vote);
});

test("a key with an untrusted log rejoins, and says so again on reconnecting", async (context) => {
  const { net, signer, node } = await start(context, 300, { members: 4 });
  signer.trusted = false;
  node.start();
  net.addTrusted([1, 2, 3]).start();
  const rejoined = await signer.hears("rejoined");
  const before = signer.heard.slice(0, signer.heard.indexOf(rejoined));
  const { finalizedSlot } = before.findLast((it) => it.type === "progress")!;
  assert.ok(rejoined.run === signer.run && finalizedSlot > 0);
  assert.ok(
    !before.some((it) => (it.type === "wishVote" && hasKeys(it)) || it.type === "wishSeal"),
  );
  signer.heard = [];
  signer.link.close("to reconnect");
  assert.deepEqual(await signer.hears("rejoined"), rejoined);
});

test("each Rejoined waits for a sync of the saved rounds", async (context) => {
  const { net, signer, node } = await start(context, 300, { members: 4 });
  const file = join(node.folder, "stuck");
  writeFileSync(file, "");
  const preload = new URL("./stuck-disk.js", import.meta.url);
  node.environment = { STUCK_DISK: file, NODE_OPTIONS: `--import ${preload}` };
  signer.trusted = false;
  node.start();
  const others = net.addTrusted([1, 2, 3]).start();
  await signer.hears("rejoined");
  const count = (type: string) => signer.heard.filter((it) => it.type === type).length;
  // Alone and with its votes granted, it has no other reason to save.
  signer.isGranting = true;
  await others.stop();
  const syncs = () => node.output.match(/^syncing .*rounds$/gm)!.length;
  const [rejoined, synced] = [count("rejoined"), syncs()];
  await until("it has said so in many slots", () => count("rejoined") >= rejoined + 20);
  await node.call("tessera_status");
  assert.ok(syncs() >= synced + 18, `it saved ${syncs() - synced} times`);
  writeFileSync(file, "rounds$");
  await until("a sync hangs", () => /^stuck /m.test(node.output));
  const progress = count("progress");
  await until("what was sent has come", () => count("progress") > progress + 5);
  const last = count("rejoined");
  await until("many slots have passed", () => count("progress") > progress + 100);
  assert.equal(count("rejoined"), last);
});

test("a node out of the set wishes for each head with no keys, and answers such a wish", async (context) => {
  const { net, signer, node } = await start(context, 300);
  signer.keys = [];
  net.add([0]).command("history", "trust");
  for (const one of net.nodes) one.start();
  const { head } = await node.reaches("it is caught up", ({ caughtUp }) => caughtUp);
  for (const number of [head.number + 1, head.number + 2]) {
    const wish = await signer.hears("wishVote", ({ ballot }) => ballot.targetNumber >= number);
    assert.deepEqual([wish.ballot.kind, hasKeys(wish)], [PROPOSAL, false]);
  }
  await net.nodes[1].stop();
  const wishes = signer.heard.flatMap((it) => (it.type === "wishVote" ? it.ballot : []));
  assert.equal(new Set(wishes.map(({ targetHash }) => targetHash)).size, wishes.length);
  const { finalized } = (await node.call("tessera_status")).progress;
  const unknown = { ...wishes[0], targetHash: ZERO_HASH, targetNumber: finalized.number + 9 };
  await signer.answers(signer.wishVote(unknown, []), waitFor("block"));
  await signer.hears("ask", ({ lack }) => lack.type === "block" && lack.hash === ZERO_HASH);
});

/** Gives the node a heartbeat of its key from elsewhere, and returns it as the signer hears it. */
async function beatElsewhere(net: Testnet, node: TestNode, signer: FakeSigner, head: Hash) {
  const { setId } = await signer.hears("progress");
  const { genesisMillis, slotMillis } = net.genesis.params!;
  const { peer, hears } = await dialler(net.genesis)(node);
  const slot = Math.floor(((await hears("status")).wallMillis - genesisMillis) / slotMillis) + 1;
  const challenge = toHex(randomBytes(16));
  const beat: Beat = { setId, round: 1, slot, head, challenge, standing: TRUSTED };
  const signature = own.sign(heartbeatMessage(net.genesis.hash, beat));
  peer.send({ type: "heartbeats", heartbeats: [{ ...beat, key: own.key, signature }] });
  return signer.hears("heard", (it) => it.beat.challenge === challenge);
}

test("only a stranger's heartbeat is a twin's, and a new run is told of it too", async (context) => {
  const { net, signer, node } = await start(context, 600_000, { members: 4 });
  await node.start().reaches("it answers", () => true);
  const { message } = await signer.hears("sign", (it) => it.message.includes("tessera/beat"));
  const [author] = authors(net.genesis, net.genesis.announcement!, net.genesis, 1);
  const place = { parentHash: net.genesis.hash, number: 1, slot: 1, announcement: null };
  const unsealed = { ...net.genesis, ...place, echo: [toHex(message.subarray(-17, -1))] };
  const fresh = sealHeader(
    unsealed,
    [0, 1, 2, 3].map(member).find(({ key }) => key === author)!,
  );
  signer.send({ type: "sealed", header: fresh });

  const heard = await beatElsewhere(net, node, signer, fresh.hash);
  const ballot = { kind: PROPOSAL, targetHash: net.genesis.hash, targetNumber: 0 };
  const position = { setId: heard.beat.setId, round: 1 };
  await signer.answers(signer.wishVote({ ...ballot, ...position }), CONSENT);
  await node.call("tessera_status");
  assert.doesNotMatch(node.output, /KEY IN USE ELSEWHERE/, "it may be the partner's");
  assert.equal(signer.heard.filter(({ type }) => type === "heard").length, 1);
  signer.send(heard);
  await until("it says so", () => node.output.includes("KEY IN USE ELSEWHERE"));
  assert.equal((await node.call("tessera_status")).keys[0].trusted, true);

  Object.assign(signer, { run: newRun(), heard: [] });
  signer.link.close("to restart");
  assert.deepEqual(await signer.hears("heard"), heard);
});

test("an admitted key answers a stranger's heartbeat, and goes on", async (context) => {
  const { net, signer, node } = await start(context, 1000);
  signer.isGranting = true;
  await node.start().finalizesMore(4);
  const { finalized } = (await node.call("tessera_status")).progress;
  const heard = await beatElsewhere(net, node, signer, finalized.hash);
  signer.heard = [];
  signer.send(heard);
  await signer.hears("sign", ({ message }) => {
    return message.includes("tessera/beat") && message.subarray(-17, -1).some(Boolean);
  });
  await node.finalizesMore();
  assert.doesNotMatch(node.output, /KEY IN USE ELSEWHERE/);
});

test("a key that was cut off from its signer shows itself again", async (context) => {
  const { signer, node } = await start(context, 300);
  signer.isGranting = true;
  await node.start().finalizesMore(4);
  signer.link.close("to reconnect");
  signer.heard = [];
  await signer.hears("sign", ({ message }) => {
    return message.includes("tessera/beat") && message.subarray(-17, -1).some(Boolean);
  });
  await node.finalizesMore();
});
