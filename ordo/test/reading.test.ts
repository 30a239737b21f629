/** The order in which claims are read and made durable (S15, G13.1). Scripts show neither. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { sealHeader, ZERO_CHALLENGE, ZERO_HASH, type Challenge } from "../src/core/codec/block.js";
import { heartbeatMessage, PRECOMMIT, PREVOTE, voteMessage } from "../src/core/codec/votes.js";
import { TRUSTED, UNTRUSTED, VOTING, type Vote } from "../src/core/codec/votes.js";
import { Consensus, emptyChain } from "../src/core/consensus/consensus.js";
import { fire } from "../src/core/consensus/rules.js";
import type { SignerLine } from "../src/pairing/line.js";
import type { SignerMessage } from "../src/pairing/messages.js";
import { Terms } from "../src/pairing/terms.js";
import { ClaimSecret, termAbove } from "../src/core/signing/claim.js";
import { SigningLog, ToldLog } from "../src/core/signing/log.js";
import { Signer } from "../src/core/signing/signer.js";
import { FULL_PRESET, genesisHeader } from "./program.js";
import { member } from "./testnet.js";

/** The one member finalizes each block at once. The key under test is a candidate. */
const [voter, candidate] = [member(0), member(1)];
const { key } = candidate;
const genesis = genesisHeader(FULL_PRESET, ZERO_HASH, [voter.key]);
const secret = new ClaimSecret(candidate, genesis.hash);
const [RUN, OTHER_RUN] = ["0x010101010101", "0x020202020202"];
const OFFERING_RUN = `0x${Buffer.from("signer\x01").toString("hex").padEnd(32, "0")}`;

function started(signer: Signer) {
  const wallMillis = FULL_PRESET.genesisMillis + 5 * FULL_PRESET.slotMillis;
  const start = { wallMillis, challenge: ZERO_CHALLENGE, isLaunch: false };
  signer.log.trusted = true;
  const node = new Consensus(genesis, emptyChain(genesis), [signer], start);
  const settle = () => [...fire(node)].map(({ type }) => type);
  const headers = new Map([[genesis.hash, genesis]]);
  function add(...echo: Challenge[]) {
    const parent = node.tree.head.header;
    const place = { parentHash: parent.hash, number: parent.number + 1, slot: parent.slot + 1 };
    const header = sealHeader(
      { ...genesis, ...place, echo: echo.sort(), announcement: null },
      voter,
    );
    headers.set(header.hash, header);
    node.tree.add(header, "valid");
    settle();
    return node.tree.head;
  }
  function finalize() {
    const { hash: targetHash, number: targetNumber } = node.tree.head.header;
    for (const kind of [PREVOTE, PRECOMMIT]) {
      const ballot = { kind, targetHash, targetNumber, ...node.position };
      node.takeVote({ ...ballot, key: voter.key, signature: voter.sign(voteMessage(ballot)) });
    }
    return settle();
  }
  if (signer.pair) settle();
  return { node, signer, settle, add, finalize, headers };
}

/** A pair's node that has drawn its claim at genesis. */
function paired() {
  const story = started(new Signer(undefined, new ToldLog(key)));
  const { node, settle } = story;
  const sent: SignerMessage[] = [];
  const line = { send: (it) => void sent.push(it) } as SignerLine;
  const terms = new Terms(node, line, (hash) => story.headers.get(hash)!);
  const all = <T extends SignerMessage["type"]>(type: T) =>
    sent.filter((it) => it.type === type) as unknown as SignerMessage<T>[];
  function tell(odd: { term?: Challenge; claims?: Challenge[]; covered?: Challenge } = {}) {
    const usual = { key, term: ZERO_CHALLENGE, claims: [], covered: ZERO_CHALLENGE };
    terms.takeTerms({ type: "terms", run: RUN, terms: [{ ...usual, ...odd }] });
    settle();
  }
  function answer(index: number): void {
    const { id, values } = all("read").at(index)!;
    terms.takeCounted({ type: "counted", id, counted: values.map((claim) => ({ key, claim })) });
    settle();
  }
  const claim = secret.claim(0, RUN);
  /** Up to the first Terms. */
  function connect({ trusted = [key], voted = 0, term = ZERO_CHALLENGE } = {}): void {
    terms.start(OFFERING_RUN);
    terms.takeTrusted(trusted);
    terms.noteVoted({ key, targetNumber: voted } as Vote);
    tell({ term });
  }
  function passSlot(): void {
    const { clock, slots } = node;
    clock.advance(clock.wall + slots.millis, clock.timer + slots.millis);
    terms.review();
  }
  /** With no connection, a block for each list of values. */
  function finalizeAway(...echoes: Challenge[][]): void {
    terms.end();
    sent.length = 0;
    for (const echo of echoes) {
      passSlot();
      story.add(...echo);
      story.finalize();
    }
  }
  connect();
  terms.takeDrawn({ type: "drawn", key, value: claim, withdraw: false });
  function admit(): void {
    story.add(claim);
    answer(-1);
    story.finalize();
    assert.ok(story.signer.admitted);
  }
  return { ...story, terms, all, tell, answer, claim, admit, connect, passSlot, finalizeAway };
}

test("a log that a final claim untrusts is saved before F is", () => {
  const { add, finalize, signer } = started(new Signer(candidate, new SigningLog(key)));
  add(secret.claim(0, OTHER_RUN));
  assert.deepEqual(finalize().slice(0, 2), ["saveLogs", "saveFinalized"]);
  assert.equal(signer.log.trusted, false);
});

test("a key carries nothing for others until the head's chain counts its own claim", () => {
  const { add, signer } = started(new Signer(candidate, new SigningLog(key)));
  signer.fold = secret.claim(9, OTHER_RUN);
  assert.equal(signer.toCarry, undefined);
  add(signer.claimant!.claim!);
  assert.equal(signer.toCarry, signer.fold);
});

test("history trust's term has the base below the highest block, and the greatest run", () => {
  assert.equal(termAbove(257), `0x00010000${"ff".repeat(12)}`);
});

test("F does not wait for the signer, and its moves are read in their order", () => {
  const { node, signer, add, finalize, all, answer, claim } = paired();
  const foreign = secret.claim(1, OTHER_RUN);
  for (const value of [claim, foreign]) {
    add(value);
    finalize();
  }
  assert.deepEqual([node.tree.finalized.header.number, all("read").length], [2, 2]);
  answer(1);
  assert.deepEqual([node.isReading(), all("overtaken")], [true, []]);
  answer(0);
  assert.deepEqual([node.isReading(), signer.admitted], [false, false]);
  assert.deepEqual(all("overtaken"), [{ type: "overtaken", key, claim: foreign }]);
});

test("the partner's greater term hides no claim from a key that is admitted", () => {
  const { signer, terms, add, finalize, all, tell, answer, admit } = paired();
  admit();
  tell({ term: secret.claim(5, OTHER_RUN) });
  const block = add(secret.claim(1, OTHER_RUN));
  assert.equal(terms.objection(block, [key]), "work");
  answer(-1);
  assert.deepEqual(
    [terms.objection(block, [key]), terms.objection(block, [])],
    ["better", undefined],
  );
  finalize();
  assert.deepEqual([signer.voting, all("overtaken")], [false, []]);
});

test("a key need not wait to seal while the claim that admitted it is covered", () => {
  const { signer, tell, admit, claim } = paired();
  admit();
  const allowed = [ZERO_CHALLENGE, claim, secret.claim(1, RUN)].map((covered) => {
    tell({ covered });
    return signer.claimant!.hasWaitedToSeal(0);
  });
  assert.deepEqual(allowed, [false, true, false]);
});

test("a value that may withdraw a fence is shown to the signer once, and Terms lifts the fence", () => {
  const { node, terms, settle, add, all, tell, answer } = paired();
  const foreign = secret.claim(0, OTHER_RUN);
  const block = add(foreign);
  answer(0);
  for (const challenge of [foreign, secret.withdrawal(foreign), secret.claim(7, OTHER_RUN)]) {
    const beat = { ...node.position, slot: 5, head: genesis.hash, challenge, standing: VOTING };
    const signature = voter.sign(heartbeatMessage(genesis.hash, beat));
    node.takeHeartbeat({ ...beat, key: voter.key, signature });
    settle();
  }
  const asked = all("read").map(({ values }) => values);
  assert.deepEqual(asked, [[foreign], [secret.withdrawal(foreign)]]);
  assert.equal(terms.objection(block, [key]), "better");
  tell({ claims: [foreign] });
  assert.equal(terms.objection(block, [key]), undefined);
});

test("each start reads the backlog, whose claim overtakes a key but does not make it replaced", () => {
  const { node, signer, all, answer, admit, connect, finalizeAway } = paired();
  admit();
  const foreign = secret.claim(1, OTHER_RUN);
  for (const echoes of [[[foreign], []], []]) {
    finalizeAway(...echoes);
    connect();
    assert.ok(node.isReading());
    answer(0);
    assert.deepEqual(all("overtaken"), [{ type: "overtaken", key, claim: foreign }]);
    assert.ok(signer.claimant!.isFenced(node.tree.finalized));
    assert.deepEqual([signer.admitted, signer.claimant!["isReplaced"]], [false, false]);
  }
});

test("a claim in a move of F does make it replaced", () => {
  const { signer, add, finalize, answer, admit } = paired();
  admit();
  add(secret.claim(1, OTHER_RUN));
  answer(-1);
  finalize();
  assert.deepEqual([signer.admitted, signer.claimant!["isReplaced"]], [false, true]);
});

test("a backlog ends at the term's base, or 64 below the last vote", () => {
  const { all, connect, finalizeAway } = paired();
  const claims = [0, 1, 2].map((base) => secret.claim(base, OTHER_RUN));
  finalizeAway(...claims.map((claim) => [claim]));
  const read = [{ voted: 64 }, { voted: 65 }, { voted: 65, term: termAbove(3) }].map((log) => {
    finalizeAway();
    connect(log);
    return all("read").flatMap(({ values }) => values.toReversed());
  });
  assert.deepEqual(read, [claims, claims.slice(1), claims.slice(2)]);
});

test("an untrusted log has no backlog, until Keys trusts it", () => {
  const { terms, all, connect, finalizeAway } = paired();
  finalizeAway([secret.claim(0, OTHER_RUN)]);
  connect({ trusted: [] });
  assert.equal(all("read").length, 0);
  terms.takeTrusted([key]);
  assert.equal(all("read").length, 1);
});

test("a long backlog is read to its end with pauses, and only its key waits for that", () => {
  const { node, signer, terms, all, connect, passSlot, finalizeAway } = paired();
  const runs = Array.from({ length: 1500 }, (_, index) => `0x${`${index}`.padStart(12, "0")}`);
  finalizeAway(...[0, 1, 2].map((base) => runs.map((run) => secret.claim(base, run))));
  connect();
  const states = [1, 2, 3].map((count) => {
    terms.takeCounted({ type: "counted", id: all("read").at(-1)!.id, counted: [] });
    terms.review();
    assert.equal(all("read").flatMap(({ values }) => values).length, count * runs.length);
    passSlot();
    return [node.isReading(), signer.standingAt(node)];
  });
  assert.deepEqual(states.flat(), [false, UNTRUSTED, false, UNTRUSTED, false, TRUSTED]);
});
