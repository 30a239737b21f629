// A check that cannot fail shows nothing. Each is given a true history with one lie in it.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import type { OpenBug } from "./findings.js";
import { History } from "./history.js";
import { Code, type LineTypes } from "./record.js";
import { readPage } from "./ledger/events.js";
import { Key } from "./ledger/state.js";
import { checkOnWorkers, checkRecord, CHECKS, describeReport, reportOn } from "./report.js";
import { Cursor, hex, type Hex, unhex } from "./scale.js";
import { justify, reseal, type StoryBlock, transactionHash, vote } from "./stories/blocks.js";
import {
  BALANCE,
  fork,
  FORK_END,
  FORK_POINT,
  LAST,
  losers,
  main,
  mortal,
  SET_CHANGE,
  slashing,
  spare,
  stranded,
  strandedBehindGap,
  validators,
} from "./stories/chains.js";
import {
  HEALED,
  NODES,
  positionOf,
  POWER_CUT,
  status,
  Story,
  time,
  voters,
} from "./stories/story.js";

type Doctor = (story: Story) => unknown;

const HOUR_MILLIS = 3_600_000;
const OTHER = `0x${"ee".repeat(32)}` as const;
const ECHO = [`0x${"01".repeat(16)}`, `0x${"02".repeat(16)}`] as Hex[];
const rival = fork[FORK_POINT + 1];

function drop<T>(lines: T[], unwanted: (line: T) => boolean): void {
  const kept = lines.filter((line) => !unwanted(line));
  assert.ok(kept.length < lines.length, "the story has such a line");
  lines.splice(0, lines.length, ...kept);
}

function readAt({ lines }: Story, node: string, t: number) {
  return lines.read.find((read) => read.node === node && read.t === t && read.key === BALANCE)!;
}

function dropJustification({ lines }: Story, number: number): void {
  drop(lines.justification, ({ t }) => t === time(number, 400));
}

function forge(signed: `0x${string}`): `0x${string}` {
  return `0x${signed.slice(2, -128)}${"00".repeat(64)}`;
}

function failReads({ lines }: Story, fail: (read: LineTypes["read"]) => unknown): void {
  lines.read.filter(({ node }) => node.startsWith("kestrel")).forEach(fail);
}

function deny({ lines }: Story, method: string, code: number, ...params: unknown[]): void {
  lines.error.push({ node: "ordo-3", sent: time(10), t: time(10, 1), method, code, params });
}

function noticesOf({ lines }: Story, feed: string): any[] {
  return lines.notice.filter((notice) => notice.feed === feed);
}

function plant({ lines }: Story, ...nodes: string[]): void {
  lines.start
    .filter(({ node }) => nodes.includes(node))
    .forEach((line) => (line.plant = "wrong-root@999"));
}

/** The model finds no flaw in the block that kestrel-0 stops at, which nodes with a planted bug finalized. */
function haltAtPlantedBlock(story: Story, ...rejecters: string[]): void {
  const { hash } = story.diverge({});
  for (const client of rejecters) {
    story.lines.execution.push({
      client,
      hash,
      result: { verdict: "rejected", rule: "state_root" },
    });
  }
}

/** A block on top of the one that kestrel-0 stopped at, which was made after it stopped. */
function buildOn(story: Story, wrong: StoryBlock): StoryBlock {
  const next = reseal(wrong, { parentHash: wrong.hash, number: LAST + 1, slot: wrong.slot + 2 });
  const [hash, t] = [transactionHash(next.transactions[0]), time(LAST + 1)];
  story.lines.transaction.push({ node: "ordo-2", sent: t, t, hash, outcome: "lost" });
  return story.publish(next);
}

/** A child of the last block with this draw. Its root cannot be checked, as its fuel is not recorded. */
function publishDraw(story: Story, draw: StoryBlock["draw"]): void {
  const { block } = reseal(slashing, { transactions: [], draw }).line;
  story.lines.block.push({ block });
}

function silenceMember({ lines }: Story): void {
  const others = voters.filter((one) => one !== voters[1]);
  drop(lines.vote, ({ vote }) => vote.includes(voters[1].id.slice(2)));
  lines.justification = [
    { t: time(LAST, 400), justification: justify(others, main[LAST], positionOf(LAST)) },
  ];
}

/** Puts this node behind a signer, with a partner that never starts. */
function pairUp({ record: { manifest } }: Story, name: string): void {
  const node = Object.assign(manifest.nodes[NODES.indexOf(name)], { signer: "signer" });
  manifest.nodes.push({ ...node, name: "partner", watched: false });
}

/** A node that will have a bug, in a story that diverges, gets a sound partner of the other client. */
function giveSoundPartner({ record: { manifest }, lines }: Story, t = time(-5)): void {
  const node = Object.assign(manifest.nodes[3], { signer: "signer" });
  manifest.nodes.push({ ...node, name: "partner", client: "kestrel", watched: false });
  lines.start.push({ node: "partner", t });
  lines.partition[0].sides[1].push("partner");
}

function preferLaterSlot({ lines }: Story): void {
  const { hash, number } = rival;
  lines.head.push({ node: "ordo-2", t: time(number, 1100), hash, number });
}

function setClockRight({ lines }: Story, node: string): void {
  lines.fault.push({ name: "fast", action: "clock", nodes: [node], t: time(1), until: time(2) });
}

/** A second process holds the keys of ordo-3, and both are marked byzantine for that. */
function startTwin({ record: { manifest }, lines }: Story, t: number): void {
  const node = Object.assign(manifest.nodes[3], { byzantine: true });
  manifest.nodes.push({ ...node, name: "twin" });
  lines.start.push({ node: "twin", t });
}

/** A standby starts with an empty folder while the old process is frozen. No stall or cut overlaps them. */
function failOver(story: Story): void {
  pause(story, { t: time(LAST - 3), until: time(LAST - 1) });
  startTwin(story, time(LAST - 2));
}

/** The key of ordo-3 seals one of its slots again. */
function sealTwice(story: Story): void {
  const own = main.findLast((block) => block?.author === voters[3])!;
  story.publish(reseal(own, { transactions: [] }));
}

/** Nothing is cut, and every block is full of the payments of recorded clients. */
function crowd(story: Story): void {
  const { lines } = story;
  story.limits = { blockFuel: 1 };
  lines.partition.splice(0);
  for (const { number, transactions } of main.slice(FORK_POINT + 1, HEALED)) {
    const receipt = { node: "kestrel-1", sent: time(number - 1), t: time(number, 500) };
    for (const hash of transactions.map(transactionHash)) {
      lines.transaction.push({ ...receipt, hash, outcome: "lost" });
    }
  }
}

/** The signer of kestrel-0 was killed, and its log is as kestrel-0's would have been. */
function readSignersLog(story: Story): void {
  pairUp(story, "kestrel-0");
  story.lines.signing_history[0].of_signer = true;
}

function voteTwice({ lines }: Story, number: number): void {
  lines.vote.push({ t: time(number), vote: vote(voters[3], 0, main[8], positionOf(number)) });
}

function passBesidePrevote({ lines }: Story): void {
  lines.vote.push({ t: time(9), vote: vote(voters[1], 3, main[8], positionOf(9)) });
}

function restoreSigner(story: Story, t: number, lost: string[]): void {
  pairUp(story, "kestrel-1");
  story.lines.fault.push({ name: "restore", nodes: ["kestrel-1"], t, until: t + 1, lost });
}

/** kestrel-0 accepts a transaction, by default a good one, and loses the watch at once. */
function accept({ lines }: Story, changes: Partial<LineTypes["watch"]> = {}): void {
  const { transaction = spare[0], sent = time(2) } = changes;
  const watch = { node: "kestrel-0", sent, t: sent + 10, transaction, updates: ["ready"] };
  lines.watch.push({ ...watch, hash: transactionHash(transaction), ...changes });
}

/** kestrel-0 refuses as busy the first transaction of the last block. */
function refuse({ lines }: Story, wait: number, sent = time(2)): Hex {
  const hash = transactionHash(main[LAST].transactions[0]);
  const reason = `Not taken: {"reason":"busy","retry_after_millis":${wait}}`;
  const answer = { updates: [], error: Code.PoolFull, reason };
  lines.watch.push({ node: "kestrel-0", sent, t: sent + 1, hash, ...answer });
  return hash;
}

/** This node accepts a transaction that expires in the partition, and says so once that heals. */
function expire(story: Story, node = "kestrel-0"): void {
  const [sent, t] = [time(FORK_POINT), time(HEALED, 600)];
  accept(story, { node, transaction: mortal, sent, t, updates: ["ready", "invalid"] });
}

/** kestrel-0 accepts a transaction behind a gap, and lacks these parts after its power cut. */
function acceptAndLose(story: Story, ...lost: string[]): void {
  accept(story, { transaction: spare[1] });
  story.lines.start.at(-1)!.lost = lost;
}

/** kestrel-0 gives out the nonce of what it had accepted, having lost these parts. */
function forgetNonce(story: Story, ...lost: string[]): void {
  accept(story, { sent: time(FORK_POINT) });
  story.lines.start.findLast(({ node }) => node === "kestrel-0")!.lost = lost;
  giveNextNonce(story, 0);
}

function loseCopies({ lines }: Story, node: string, t: number): void {
  lines.exit.push({ node, t, cause: "kill" });
  lines.start.push({ node, t: t + 1, lost: ["accepted"] });
}

/** This node answers 4005 for the next nonce of an account that has sent nothing. */
function awaitKeepers({ lines }: Story, node: string, t: number): void {
  const question = { method: "system_accountNextIndex", params: [validators[3].id] };
  lines.error.push({ node, sent: t - 1, t, ...question, code: Code.Behind });
}

/** At the end, for the sender of the spare transactions. */
function giveNextNonce({ lines }: Story, next: number): void {
  const t = time(LAST, 900);
  lines.nonce.push({ node: "kestrel-0", sent: t, t, account: validators[3].id, next });
}

/** kestrel-1 accepts this payment, and later answers 4005 for an account's next nonce. */
function holdNonceBack(story: Story, transaction: Hex, t: number, { id } = validators[3]): void {
  const node = "kestrel-1";
  accept(story, { node, transaction, sent: time(transaction === mortal ? 40 : FORK_END, 1200) });
  const question = { method: "system_accountNextIndex", params: [id] };
  story.lines.error.push({ node, sent: t - 1, t, ...question, code: Code.Behind });
}

/** In place of the partition, these nodes lose that part of their disks, and start again at once. */
function restartAtStall({ lines }: Story, nodes: string[], lost: string[]): void {
  const [{ t }] = lines.partition.splice(0);
  for (const node of nodes) {
    lines.exit.push({ node, t, cause: "kill" });
    lines.start.push({ node, t: t + 1, lost });
  }
}

function pause({ lines }: Story, changes: Partial<LineTypes["fault"]> = {}): void {
  lines.fault.push({
    name: "pause",
    nodes: ["ordo-3"],
    t: time(10),
    until: time(10, 5),
    ...changes,
  });
}

/** The last block's events say that its first transaction paid one unit more. */
function overcharge({ lines }: Story): void {
  const line = lines.block.find(({ block }) => block === main[LAST].line.block)!;
  const events = unhex(line.events!);
  const { fields } = readPage(new Cursor(events)).find(
    ({ name }) => name === "TransactionFeePaid",
  )!;
  fields.writeBigUInt64LE(fields.readBigUInt64LE(32) + 1n, 32);
  line.events = hex(events);
}

const logAfterCut = ({ lines }: Story) => lines.signing_history[0].history.logs[0];
const statusAfterCut = ({ lines }: Story) => lines.status.at(-1)!.status;

const LIES: Record<string, Record<string, Doctor>> = {
  "whole-record": {
    "a finalized block's body is left out": ({ lines }) => lines.block.splice(5, 1),
    "a node exits unplanned": ({ lines }) => (lines.exit[0].cause = "unplanned"),
    "a node is not in the manifest": ({ record }) => record.manifest.nodes.pop(),
    "no vote was heard": ({ lines }) => (lines.vote = []),
    "only forged votes were heard": ({ lines }) =>
      lines.vote.forEach((line) => (line.vote = forge(line.vote))),
    "a node never gave a status": ({ lines }) =>
      drop(lines.status, ({ node }) => node === "kestrel-1"),
    "there is no end": ({ lines }) => lines.end.pop(),
    "required evidence is missing": ({ record }) =>
      (record.manifest.require = { "divergence-stops-the-node": 1 }),
  },
  agreement: {
    "a node finalizes a rival block": (story) => {
      story.notify("kestrel-1", time(HEALED, 300), rival);
      story.notify("ordo-2", time(HEALED, 300), main[rival.number]);
    },
    "a status gives another root": ({ lines }) =>
      (lines.status[9].status.finalized.stateRoot = OTHER),
  },
  "one-chain": {
    "a fork is justified": ({ lines }) =>
      lines.justification.push({
        t: time(20),
        justification: justify(voters, rival, positionOf(20)),
      }),
  },
  "real-finality": {
    "the last block has no justification": (story) => dropJustification(story, LAST),
    "only the new set signs for a change block": (story) => dropJustification(story, SET_CHANGE),
    ...Object.fromEntries(
      Object.entries({
        "is one vote short": justify(voters.slice(2), main[9], positionOf(9)),
        "counts a key twice": justify([voters[0], voters[0], voters[1]], main[9], positionOf(9)),
        "has a retired signer": justify(validators.slice(0, 3), main[9], positionOf(9)),
        "is signed for another set": justify(voters, main[9], positionOf(1)),
      }).map(([flaw, justification]) => [
        `a node serves a justification that ${flaw}`,
        ({ lines }: Story) =>
          lines.justification.push({ t: time(10), node: "ordo-3", justification }),
      ]),
    ),
  },
  "no-double-block": {
    "an author seals twice": (story) => story.publish(reseal(main[9], { transactions: [] })),
    "a frozen process and its standby both seal": (story) => {
      failOver(story);
      sealTwice(story);
    },
    "two blocks differ only in an echo": (story) => story.publish(reseal(main[9], { echo: ECHO })),
  },
  "no-double-vote": {
    "a key prevotes twice": ({ lines }) =>
      lines.vote.push({ t: time(9), vote: vote(voters[1], 0, main[8], positionOf(9)) }),
    "twins that started on a calm network both vote": (story) => {
      startTwin(story, time(HEALED + 1));
      voteTwice(story, LAST);
    },
    "twins that were started at the launch both vote": (story) => {
      startTwin(story, time(-5));
      story.lines.exit.push({ node: "twin", t: time(FORK_POINT), cause: "stop" });
      voteTwice(story, 9);
    },
    "a frozen process and its standby both vote": (story) => {
      failOver(story);
      voteTwice(story, LAST);
    },
    "so do one that was cut off and its standby": (story) => {
      startTwin(story, time(9));
      voteTwice(story, LAST);
    },
    "so do a pair and its standby": (story) => {
      startTwin(story, time(HEALED + 1));
      pairUp(story, "ordo-3");
      voteTwice(story, LAST);
    },
    "twins both vote after a stall": (story) => {
      startTwin(story, time(9));
      story.lines.partition.splice(0);
      voteTwice(story, LAST);
    },
    "a log contradicts a vote that was heard": (story) =>
      (logAfterCut(story).votes[0].hash = OTHER),
    "a key that has forgotten nothing passes beside its prevote": passBesidePrevote,
    "so does one behind a signer that has kept its mirror": (story) => {
      restoreSigner(story, time(9, -10), ["log"]);
      passBesidePrevote(story);
    },
    "so does one whose signer is restored only later": (story) => {
      restoreSigner(story, time(10), ["log", "mirror"]);
      passBesidePrevote(story);
    },
    "a pass names less than an earlier round finalized": ({ lines }) =>
      lines.vote.push({ t: time(LAST), vote: vote(voters[1], 3, main[1], positionOf(LAST + 1)) }),
    "a pass names a block that the last round had not prevoted": (story) => {
      const next = buildOn(story, main[LAST]);
      for (const voter of voters) {
        story.lines.vote.push({
          t: time(LAST),
          vote: vote(voter, 3, main[LAST], positionOf(LAST + 1)),
        });
      }
      story.lines.vote.push({
        t: time(LAST),
        vote: vote(voters[1], 3, next, positionOf(LAST + 2)),
      });
    },
    "a precommit contradicts a justification": ({ lines }) =>
      lines.vote.push({ t: time(9), vote: vote(voters[1], 1, main[8], positionOf(9)) }),
  },
  "durable-before-sent": {
    "the log lost a precommit": (story) => logAfterCut(story).votes.pop(),
    "the log has another target": (story) => (logAfterCut(story).votes[0].hash = OTHER),
    "the log lost its slot": (story) => (logAfterCut(story).last_slot = 0),
    "a signer's log lost a precommit": (story) => {
      readSignersLog(story);
      logAfterCut(story).votes.pop();
    },
    "the log is gone": ({ lines }) => lines.signing_history[0].history.logs.shift(),
  },
  "finalized-height-never-falls": {
    "a node restarts a block lower": (story) =>
      (statusAfterCut(story).finalized = main[POWER_CUT - 1]),
    "a head is below the finalized block": ({ lines }) => (lines.status[9].status.head = main[1]),
    "a node with an old disk answers from it": (story) => {
      story.lines.start.at(-1)!.lost = ["chain"];
      story.notify("kestrel-0", time(POWER_CUT, 1100), main[3]);
    },
  },
  "state-survives": {
    "a balance is gone": (story) =>
      (readAt(story, "kestrel-0", time(POWER_CUT, 1001)).value = null),
    "a finalized block is unknown": (story) =>
      (readAt(story, "kestrel-0", time(POWER_CUT, 1001)).error = 4003),
    "a finalized block is unknown while the node's clock is wrong": (story) => {
      pause(story, {
        action: "clock",
        nodes: ["kestrel-0"],
        t: time(POWER_CUT, 900),
        until: time(POWER_CUT, 1100),
      });
      readAt(story, "kestrel-0", time(POWER_CUT, 1001)).error = 4003;
    },
    "a height has no hash": ({ lines }) => (lines.block_hash[0].hash = null),
  },
  "finalized-reads-never-change": {
    "two nodes differ": (story) =>
      (readAt(story, "ordo-3", time(9, 600)).value = main[1].values[0]),
    "a finalized block is null": ({ lines }) => delete lines.body[0].hash,
    "a finalized block's proof is denied": (story) =>
      deny(story, "state_getReadProof", 4003, [BALANCE], main[8].hash),
    "a finalized height is denied": (story) => deny(story, "chain_getBlockHash", 4002, 8),
    "a paused node denies a finalized block's proof": (story) => {
      pause(story, { t: time(9, 900) });
      deny(story, "state_getReadProof", 4003, [BALANCE], main[8].hash);
    },
    "or a finalized height": (story) => {
      pause(story, { t: time(9, 900) });
      deny(story, "chain_getBlockHash", 4002, 8);
    },
    "a recent block is pruned": (story) => (readAt(story, "ordo-3", time(9, 600)).error = 4002),
  },
  "best-reads": {
    "a fork answers with the main chain's balance": (story) =>
      (readAt(story, "kestrel-1", time(40, 1110)).value = main[40].values[0]),
    "a read at the head is below the finalized block": (story) =>
      Object.assign(readAt(story, "ordo-3", time(9, 600)), {
        head: true,
        at: main[3].hash,
        value: main[3].values[0],
      }),
    "a head is invalid": (story) => {
      const { hash, number } = story.publish(reseal(main[LAST], { stateRoot: OTHER }));
      story.lines.head.push({ node: "ordo-3", t: time(LAST, 60), hash, number });
    },
  },
  "divergence-stops-the-node": {
    "the report is late": (story) => {
      story.diverge();
      story.lines.exit.pop();
      story.lines.start.pop();
      story.lines.status.splice(-2, 2, status("kestrel-0", time(LAST + 2), main[LAST - 1]));
    },
    "the node falls silent instead": (story) => {
      story.diverge();
      story.lines.status.splice(-2);
      story.lines.end[0].t = time(LAST + 4);
    },
    "it takes a transaction": (story) => {
      story.diverge();
      story.lines.watch.push({
        node: "kestrel-0",
        sent: time(LAST, 950),
        t: time(LAST, 960),
        hash: OTHER,
        updates: ["ready"],
      });
    },
    "its log has a later vote": (story) => {
      const { hash, number } = buildOn(story, story.diverge());
      logAfterCut(story).votes.push({ ...positionOf(number), kind: 0, hash, number });
    },
    "a restart forgets it": (story) =>
      story.diverge() && (story.lines.status.at(-1)!.status.divergence = null),
    "the block is reported final": (story) =>
      story.notify("kestrel-0", time(LAST, 600), story.diverge()),
    "the head moves on": (story) => {
      story.diverge();
      story.lines.head.push({ node: "kestrel-0", t: time(LAST, 950), hash: OTHER, number: LAST });
    },
    "the node goes on voting": (story) => {
      const next = buildOn(story, story.diverge());
      story.lines.vote.push({
        t: time(LAST + 1, 200),
        vote: vote(voters[0], 0, next, positionOf(LAST + 1)),
      });
    },
  },
  "no-false-halt": {
    "the invalid block was never justified": (story) =>
      story.diverge() && story.lines.justification.pop(),
    "the block is valid": (story) => {
      const { hash, number, stateRoot: headerRoot } = main[LAST];
      statusAfterCut(story).divergence = {
        hash,
        number,
        rule: "state_root",
        headerRoot,
        computedRoot: OTHER,
      };
    },
    "only its own word is against a planted node's block": (story) => haltAtPlantedBlock(story),
    "only its own client rejects that block": (story) => haltAtPlantedBlock(story, "kestrel"),
    "an alarm is raised among honest nodes": ({ lines }) => (lines.status[9].status.alarm = true),
    "the report lacks the node's own root": (story) =>
      story.diverge() && delete story.lines.status.at(-1)!.status.divergence!.computedRoot,
  },
  "pauses-are-limited": {
    "finality pauses with no partition": ({ lines }) => lines.partition.shift(),
    "finality is slow to return after healing": ({ lines }) => (lines.partition[1].t -= 5000),
    "one side has a quorum": ({ lines }) =>
      (lines.partition[0].sides = [NODES.slice(0, 1), NODES.slice(1)]),
    "one side has a quorum with the nodes that reach both": ({ lines }) =>
      (lines.partition[0].sides = [NODES.slice(0, 1), NODES.slice(1, 2)]),
    "half of the nodes lose their chain databases": (story) =>
      restartAtStall(story, NODES.slice(2), ["chain"]),
    "nodes pause long before they diverge": ({ lines }) => {
      lines.partition.shift();
      const divergence = { ...main[LAST], rule: "end", headerRoot: OTHER };
      lines.status.push(
        ...NODES.map((node) => status(node, time(LAST, 990), main[LAST], { divergence })),
      );
    },
    "Kestrel stops while Ordo has a dormant plant": (story) => {
      plant(story, "ordo-2", "ordo-3");
      drop(story.lines.finalized, ({ node, t }) => node.startsWith("kestrel") && t > time(HEALED));
    },
    "one node is left behind": ({ lines }) =>
      drop(lines.finalized, ({ node, t }) => node === "ordo-3" && t > time(HEALED)),
  },
  "same-fork-choice": {
    "a node prefers the later slot": preferLaterSlot,
    "a node whose clock has been wrong does": (story) => {
      setClockRight(story, "ordo-2");
      preferLaterSlot(story);
    },
    "it gives up a head that was made in its slot": (story) => {
      const [node, [last, present]] = ["ordo-3", main.slice(8, 10)];
      setClockRight(story, node);
      story.lines.head.push(
        { node, t: time(9, 200), hash: present.hash, number: present.number },
        { node, t: time(9, 300), hash: last.hash, number: last.number },
      );
    },
    "a node of a pair does, with no bad block about": (story) => {
      pairUp(story, "ordo-2");
      preferLaterSlot(story);
    },
  },
  "same-execution": {
    "one unit of fuel differs": ({ lines }) =>
      lines.execution[0].result.receipts![0].dispatch_fuel++,
    "both reject what the network finalized": ({ lines }) =>
      lines.execution.forEach((line) => (line.result = { verdict: "rejected", rule: "end" })),
  },
  upgrade: {
    "a node switches a block early": ({ lines }) => (lines.version[0].spec_version = 2),
    "a block runs the orphaned upgrade": ({ lines }) =>
      (lines.block[29].last_block = fork[30].line.last_block),
  },
  "exact-rollback": {
    "the fork's balance outlives it": (story) =>
      (readAt(story, "kestrel-1", time(HEALED, 600)).value = fork.at(-1)!.values[0]),
  },
  "honest-receipts": {
    "a receipt names the wrong block": ({ lines }) => (lines.transaction[0].block = main[2].hash),
    "a forgery is accepted": ({ lines }) =>
      Object.assign(lines.transaction[0], { hash: OTHER, outcome: "accepted", expect: "never" }),
    "a transaction is lost": ({ lines }) =>
      Object.assign(lines.transaction[0], { hash: OTHER, outcome: "lost" }),
    "an invalid transaction is finalized": ({ lines }) => (lines.transaction[0].expect = "never"),
    "a stale report is finalized": (story) =>
      story.replaceLast({ transactions: main[LAST].transactions.with(3, main[3].transactions[4]) }),
    "a transaction is finalized twice": (story) =>
      story.replaceLast({ transactions: main[LAST].transactions.with(3, main[2].transactions[0]) }),
    "a forged transaction is finalized": (story) => {
      const { transactions } = main[LAST];
      const forged =
        `0x${transactions[3].slice(2, 120)}00000000${transactions[3].slice(128)}` as const;
      drop(story.lines.transaction, ({ hash }) => hash === transactionHash(transactions[3]));
      story.replaceLast({ transactions: transactions.with(3, forged) });
    },
  },
  "right-answers": {
    "every node gives the same wrong total": ({ lines }) =>
      lines.read
        .filter(({ key, at }) => key === Key.Total && at === main[3].hash)
        .forEach((read) => (read.value = OTHER)),
    "a proof is cut short": ({ lines }) => lines.proof[0].proof.pop(),
    "a proof is of another block": ({ lines }) => (lines.proof[0].at = main[3].hash),
    "a block comes with another body": ({ lines }) => (lines.body[0].body_root = OTHER),
    "another block is served": ({ lines }) => (lines.body[0].hash = main[3].hash),
    "a version is wrong": ({ lines }) => (lines.version[1].spec_version = 1),
    "a storage notice leaves out a change": (story) =>
      (noticesOf(story, "storage")[1].changes = []),
    "a page lacks a key": ({ lines }) => (lines.keys[0].keys = lines.keys[0].keys.slice(1)),
    "every node finalizes a seed that the author chose": (story) =>
      story.replaceLast({ seed: { ...main[LAST].seed!, value: OTHER } }),
    "every node finalizes a set that nobody elected": (story) =>
      story.replaceLast({ announced: [OTHER] }),
    "a draw is not the one in the state": (story) =>
      story.replaceLast({ draw: { ...main[LAST].draw!, commitment: OTHER } }),
    "every node finalizes a mark with no upgrade": (story) => story.replaceLast({ upgrades: true }),
    "every node finalizes a wrong root": (story) => story.replaceLast({ stateRoot: OTHER }),
  },
  "block-limits": {
    "a block has 2,001 transactions": (story) =>
      story.replaceLast({ transactions: Array(2001).fill("0x00") }),
    "a block repeats its parent's slot": (story) =>
      story.replaceLast({ slot: main[LAST - 1].slot, author: main[LAST - 1].author }),
    "a block drops the seed": (story) => story.replaceLast({ seed: undefined }),
    "a seed names another chain": (story) =>
      story.replaceLast({ seed: { ...main[LAST].seed!, genesisHash: OTHER } }),
    "a block is sealed by a stranger": (story) => story.replaceLast({ author: validators[0] }),
  },
  "invalid-is-final": {
    "a watch says so of a transaction that is finalized": ({ lines }) =>
      (lines.watch[0].updates = ["ready", "invalid"]),
    "a watch says so before its transaction has expired": (story) =>
      accept(story, { transaction: mortal, t: time(3), updates: ["ready", "invalid"] }),
    "so does one at a node that is then paused": (story) => {
      pause(story, { nodes: ["kestrel-0"], t: time(3, 1), until: time(3, 5) });
      accept(story, { transaction: mortal, t: time(3), updates: ["ready", "invalid"] });
    },
    "a receipt does": ({ lines }) => (lines.transaction[0].outcome = "invalid"),
    "a node says usurped before it has finalized the rival": ({ lines }) =>
      Object.assign(lines.watch[1], { sent: time(-4), t: time(-3) }),
    "it says invalid afterwards, though the rival may be the same payment": ({ lines }) =>
      (lines.watch[1].updates = ["ready", "invalid"]),
    "it has expired, but its node keeps a rival that has not": (story) => {
      const node = "ordo-2";
      expire(story, node);
      accept(story, { node, sent: time(FORK_POINT, 1), t: time(LAST) });
    },
  },
  watches: {
    "an update follows the last": ({ lines }) => lines.watch[0].updates.push("ready"),
    "a block is finalized that was never named": ({ lines }) => lines.watch[0].updates.splice(1, 1),
    "the block named lacks the transaction": ({ lines }) =>
      lines.watch[0].updates.unshift({ inBlock: main[2].hash }, { retracted: main[2].hash }),
    "the usurper never ran": ({ lines }) => {
      const [hash, transaction] = [transactionHash(losers[1]), losers[1]];
      lines.watch.push({
        ...lines.watch[1],
        hash,
        transaction,
        updates: [{ usurped: lines.watch[1].hash }],
      });
    },
    "a watch is usurped, and its transaction then runs": ({ lines }) =>
      (lines.watch[0].updates = ["ready", { usurped: transactionHash(spare[0]) }]),
    "a rival with no higher tip takes an accepted one's place": (story) => {
      accept(story, { sent: time(LAST - 2) });
      accept(story, { sent: time(LAST - 2, 20), transaction: spare[2] });
    },
    "a loser is never told": ({ lines }) =>
      Object.assign(lines.watch[1], { t: time(9), updates: ["ready"] }),
    "an expired transaction's sender is never told": (story) =>
      accept(story, { node: "ordo-2", transaction: mortal, sent: time(FORK_POINT), t: time(LAST) }),
    "a good transaction is refused": ({ lines }) =>
      Object.assign(lines.watch[0], { updates: [], error: 1010, reason: "signature" }),
  },
  nonces: {
    "the next nonce is used": ({ lines }) => (lines.nonce[0].next = 0),
    "it is that of an accepted transaction, which waits behind a gap": (story) => {
      accept(story, { transaction: spare[1] });
      giveNextNonce(story, 1);
    },
    "it is above one that nobody has sent": (story) => giveNextNonce(story, 1),
    "it is past a gap": (story) => {
      accept(story, { transaction: spare[1], sent: time(LAST - 2) });
      giveNextNonce(story, 2);
    },
    "it counts a transaction that was sent only later": (story) => {
      accept(story, { sent: time(LAST, 950) });
      giveNextNonce(story, 1);
    },
    "the node and another have lost their copies, but that other had never been within reach": (
      story,
    ) => {
      story.record.manifest.nodes.push({ name: "late", client: "ordo", watched: false });
      story.lines.start.push({ node: "late", t: time(LAST), lost: ["accepted"] });
      forgetNonce(story, "accepted");
    },
    "or had lost its own long before": (story) => {
      story.record.manifest.deadlines.catch_up_millis = 5000;
      loseCopies(story, "ordo-3", time(3));
      forgetNonce(story, "accepted");
    },
    "the node has lost its own copy of that": (story) => {
      acceptAndLose(story, "accepted");
      giveNextNonce(story, 1);
    },
    "and has got it back before another node loses its own": (story) => {
      acceptAndLose(story, "accepted");
      const t = time(LAST, 700);
      story.lines.nonce.push({ node: "kestrel-0", sent: t, t, account: validators[3].id, next: 0 });
      story.lines.start.push({ node: "ordo-3", t: time(LAST, 890), lost: ["accepted"] });
      giveNextNonce(story, 1);
    },
  },
  feeds: {
    "a finalized header is skipped": ({ lines }) => lines.finalized.splice(20, 1),
    "a head is sent twice": ({ lines }) =>
      lines.head.push({ ...lines.head[0], t: lines.head[0].t + 1 }),
    "a justification goes back": (story) => (noticesOf(story, "justification")[2].number = 1),
    "a change is none": (story) => {
      const [first, second] = noticesOf(story, "storage");
      second.changes = first.changes;
    },
    "a version is sent twice": (story) => (noticesOf(story, "version")[0].spec_version = 2),
    "an upgrade is not told": ({ lines }) => lines.notice.pop(),
  },
  "kept-justifications": {
    "the first of a span is gone": ({ lines }) => lines.kept[0].numbers.shift(),
    "a change block's is gone": ({ lines }) => lines.kept[0].numbers.splice(1, 1),
  },
  "catching-up": {
    "a node is caught up by what it had": (story) => (statusAfterCut(story).caughtUp = true),
    "a node is caught up at genesis, long after": (story) =>
      Object.assign(statusAfterCut(story), {
        caughtUp: true,
        finalized: { hash: main[1].parentHash, number: 0 },
      }),
    "a status says so again": ({ lines }) => (lines.status[9].status.caughtUp = false),
    "it says so again after a pause": (story) => {
      pause(story, { t: time(9) });
      deny(story, "state_queryStorageAt", 4001);
    },
    "an error says so again": (story) => deny(story, "state_queryStorageAt", 4001),
  },
  "nodes-answer": {
    "every Kestrel read fails": (story) => failReads(story, (read) => (read.error = -32603)),
    "every Kestrel read times out": (story) => {
      const { lines } = story;
      failReads(story, (read) =>
        lines.error.push({ ...read, method: "state_getStorage", code: 0 }),
      );
      drop(lines.read, ({ node }) => node.startsWith("kestrel"));
    },
    "a node in a stall says that a block below its head is yet to come": ({ lines }) => {
      const [t, params] = [time(50, 900), [45]];
      lines.error.push({
        node: "kestrel-1",
        sent: t,
        t,
        method: "chain_getBlockHash",
        code: Code.Behind,
        params,
      });
    },
    "the head is pruned": (story) => deny(story, "state_queryStorageAt", 4002),
    "a question that names no block is told that it is unknown": (story) =>
      deny(story, "state_getReadProof", 4003, [BALANCE]),
    "a paused node gives an internal error": (story) => {
      pause(story);
      deny(story, "state_getStorage", -32603);
    },
    "a nonce is held back for a payment with no era": (story) =>
      holdNonceBack(story, spare[0], time(HEALED, 200)),
    "or for one that was born at a finalized block, and is within its era": (story) =>
      holdNonceBack(story, mortal, time(50)),
    "or that has expired at the finalized block": (story) =>
      holdNonceBack(story, mortal, time(HEALED, 700)),
    "or for another account's": (story) =>
      holdNonceBack(story, stranded, time(HEALED, 200), validators[2]),
    "or for one behind a nonce that nobody has sent": (story) =>
      holdNonceBack(story, strandedBehindGap, time(HEALED, 200)),
    "or before it was sent": (story) => holdNonceBack(story, stranded, time(FORK_END, 1150)),
    "or once finality has passed the reorg": (story) =>
      holdNonceBack(story, stranded, time(HEALED + 1, 700)),
    "or by a node that has never lost its data": (story) =>
      awaitKeepers(story, "kestrel-1", time(HEALED, 200)),
    "the signing history is refused": (story) => deny(story, "tessera_signingHistory", 4001),
  },
  "keys-vote": {
    "a member never votes": silenceMember,
    "a member that was once paused never votes": (story) => {
      pause(story, { nodes: ["kestrel-1"], t: time(-4), until: time(-3) });
      silenceMember(story);
    },
    "a pair never votes": (story) => {
      pairUp(story, "kestrel-1");
      silenceMember(story);
    },
  },
  "no-honest-key-slashed": {
    "a block slashes one, though it is never finalized": (story) => story.publish(slashing),
    "it slashes twins that started on a calm network": (story) => {
      startTwin(story, time(HEALED + 1));
      story.publish(slashing);
    },
  },
  "honest-draws": {
    "an author gives no draw": (story) => publishDraw(story, undefined),
    "an author withholds its secret": (story) =>
      publishDraw(story, { ...slashing.draw!, secret: OTHER }),
  },
  "busy-refusals": {
    "a node asks for no wait": (story) => refuse(story, 0),
    "it asks for an hour": (story) => refuse(story, 3_600_000),
    "what it refused is finalized, though nobody sent it again": (story) => {
      const hash = refuse(story, 1);
      const end = { node: "kestrel-0", sent: time(2), t: time(2, 1), hash, outcome: "refused" };
      story.lines.transaction = [...story.lines.transaction.filter((l) => l.hash !== hash), end];
    },
    "it refuses what it has finalized": (story) => refuse(story, 1, time(LAST, 800)),
    "it refuses what it has accepted": (story) => {
      accept(story, { transaction: main[LAST].transactions[0] });
      refuse(story, 1, time(2, 20));
    },
  },
  "accepted-is-kept": {
    "a transaction is lost with its watch": (story) => accept(story),
    "it is lost with a chain database": (story) => {
      story.lines.exit.push({ node: "kestrel-0", t: time(2, 20), cause: "kill" });
      story.lines.start.push({ node: "kestrel-0", t: time(2, 30), lost: ["chain"] });
      accept(story);
    },
    "it is lost when its node changes client": (story) => {
      story.lines.exit.push({ node: "kestrel-0", t: time(2, 20), cause: "stop" });
      story.lines.start.push({ node: "kestrel-0", t: time(2, 30), client: "ordo" });
      accept(story);
    },
    "its node dies for good, and its keeper does not offer it": (story) => {
      accept(story, { node: "ordo-3" });
      story.lines.exit.push({ node: "ordo-3", t: time(2, 20), cause: "kill" });
    },
    "its node is cut off and then restarts, but its keeper is well": (story) =>
      accept(story, { sent: time(FORK_POINT + 2) }),
    "it expires behind full blocks": (story) => {
      crowd(story);
      accept(story, { transaction: mortal });
    },
    "it waits behind full blocks, and its node does not say whether it keeps it": (story) => {
      crowd(story);
      story.record.manifest.deadlines.catch_up_millis = 1000;
      accept(story, { node: "ordo-3" });
    },
    "it and its rival are both lost": (story) => {
      accept(story);
      accept(story, { node: "ordo-2", transaction: spare[2] });
    },
    "it is lost, and then expires": (story) =>
      accept(story, { transaction: mortal, t: time(HEALED, 600), updates: ["ready", "invalid"] }),
    "it is lost, and expires in less than a deadline": (story) => {
      story.record.manifest.deadlines.finality_millis = time(LAST) - time(0);
      accept(story, { transaction: mortal });
    },
    "it is forgotten too late for any block to show it": (story) => {
      accept(story, { sent: time(LAST - 2) });
      giveNextNonce(story, 0);
    },
    "it is forgotten behind one that is still kept": (story) => {
      accept(story, { sent: time(LAST - 2) });
      accept(story, { sent: time(LAST - 2), transaction: spare[1] });
      giveNextNonce(story, 1);
    },
    "it is dropped after a long wait, though it could run": (story) =>
      accept(story, { t: time(LAST, 800), updates: ["ready", "dropped"] }),
    "it is dropped after 64 blocks behind a gap": (story) =>
      accept(story, { transaction: spare[1], t: time(LAST), updates: ["future", "dropped"] }),
    "it is usurped by an equal rival, long after it should have run": (story) =>
      accept(story, { t: time(LAST), updates: ["ready", { usurped: transactionHash(spare[2]) }] }),
    "it is dropped at once": (story) => accept(story, { updates: ["ready", "dropped"] }),
    "it is dropped, and finalized when it is sent again": (story) =>
      accept(story, { transaction: main[5].transactions[0], updates: ["ready", "dropped"] }),
  },
  "fee-ceilings": {
    "a transaction pays more than the price at its birth": overcharge,
  },
  "ledger-from-events": {
    "an event gives another fee than was taken": overcharge,
    "the author's reward has the wrong event": ({ lines }) => {
      const line = lines.block.find(({ block }) => block === main[LAST].line.block)!;
      line.events = line.events!.replace(/0107(.{96}00010201)/, "0104$1") as Hex;
    },
  },
  "live-handovers": {
    "half of the new set was down for the whole roll call": ({ record, lines }) => {
      const absent = record.manifest.nodes
        .slice(2)
        .map((node) => ({ ...node, name: `${node.name} before` }));
      record.manifest.nodes.slice(2).forEach((node) => (node.keys = []));
      record.manifest.nodes.push(...absent);
      lines.start.push(...absent.map(({ name }) => ({ node: name, t: time(SET_CHANGE + 1) })));
    },
  },
  "pairs-sign-nothing-invalid": {
    "a pair precommits a wrong root": (story) => {
      giveSoundPartner(story);
      story.diverge();
    },
  },
};

/** Things that look like violations, and are not. */
const ALIBIS: Record<string, Doctor> = {
  "a second vote is forged": ({ lines }) =>
    lines.vote.push({ t: time(9), vote: forge(vote(voters[0], 0, main[8], positionOf(9))) }),
  "a key passes for the last round's estimate": ({ lines }) =>
    lines.vote.push({ t: time(LAST), vote: vote(voters[1], 3, main[LAST], positionOf(LAST + 1)) }),
  "a byzantine node equivocates": ({ lines, record }) => {
    record.manifest.nodes[3].byzantine = true;
    lines.vote.push({ t: time(9), vote: vote(voters[3], 0, main[8], positionOf(9)) });
  },
  "a byzantine node is slashed": (story) => {
    story.record.manifest.nodes[3].byzantine = true;
    story.publish(slashing);
  },
  "an author reveals its secret": (story) => publishDraw(story, slashing.draw),
  "a node of a pair leaves its head, in a run with a byzantine node": (story) => {
    story.record.manifest.nodes[3].byzantine = true;
    pairUp(story, "ordo-2");
    preferLaterSlot(story);
  },
  "a node behind a signer has no log": ({ record, lines }) => {
    record.manifest.nodes[0].signer = "signer";
    lines.signing_history[0].history.logs = [];
  },
  "a hostile peer sends garbage, and a short justification of a fork": ({ lines }) => {
    lines.header.push({ t: time(9), header: OTHER });
    lines.justification.push({
      t: time(20),
      justification: justify(voters.slice(2), rival, positionOf(20)),
    });
  },
  "a node with an empty disk says only that it is catching up": (story) => {
    story.lines.start.at(-1)!.lost = ["chain", "log"];
    story.lines.signing_history[0].history.logs = [];
    story.lines.block_hash[0].hash = null;
    statusAfterCut(story).finalized = main[1];
  },
  "half of the nodes are paused during a stall": ({ lines }) => {
    const [from, to] = lines.partition.splice(0);
    lines.fault.push({ name: "pause", nodes: NODES.slice(2), t: from.t, until: to.t });
  },
  "a block's fuel figures were not recorded": ({ lines }) => delete lines.block[HEALED].last_block,
  "the last block is resealed with no change": (story) => story.replaceLast({}),
  "a nonce is held back after a reorg, for a payment whose era began on the fork": (story) =>
    holdNonceBack(story, stranded, time(HEALED, 200)),
  "or for one that has expired at the head alone": (story) =>
    holdNonceBack(story, mortal, time(FORK_END, 1200)),
  "the last block echoes challenges": (story) => story.replaceLast({ echo: ECHO }),
  "a log lists its slots above a low floor": (story) =>
    Object.assign(logAfterCut(story), {
      last_slot: 0,
      slots: [...main, ...fork].flatMap((block) => block?.slot ?? []),
    }),
  "the slots run an hour ahead of the time": (story) => {
    story.diverge();
    for (const line of Object.values(story.lines).flat() as { t: number; sent: number }[]) {
      line.t -= HOUR_MILLIS;
      line.sent -= HOUR_MILLIS;
    }
  },
  "a head falls back when its node's clock does": ({ lines }) => {
    const [node, { hash, number }] = ["ordo-3", main[8]];
    lines.fault.push({ name: "clock", nodes: [node], t: time(9), until: time(9, 150) });
    lines.head.push({ node, t: time(9, 200), hash, number });
  },
  "a head of the future is given up some slots after its node's clock was set right": (story) => {
    const node = "ordo-3";
    setClockRight(story, node);
    const [future, present] = [main[11], main[9]];
    story.lines.header.push({ t: time(9, 700), header: future.header });
    story.lines.head.push(
      { node, t: time(9, 700), hash: future.hash, number: future.number },
      { node, t: time(9, 800), hash: present.hash, number: present.number },
    );
  },
  "both clients' targets reject a planted node's block": (story) =>
    haltAtPlantedBlock(story, "kestrel", "ordo"),
  "a paused node fails to answer": (story) => {
    pause(story);
    deny(story, "state_getStorage", Code.NoAnswer);
  },
  "a node with a failing disk gives an internal error": (story) => {
    pause(story, { name: "disk", disk: true });
    deny(story, "state_getStorage", -32603);
  },
  "a signer's log holds all that it signed": readSignersLog,
  "a key passes beside a vote that its restored signer has forgotten": (story) => {
    restoreSigner(story, time(9, -10), ["log", "mirror"]);
    passBesidePrevote(story);
  },
  "an accepted transaction waits behind a gap": (story) => accept(story, { transaction: spare[1] }),
  "one expires during a partition, and its watch says so": (story) => expire(story),
  "a node in a stall says that a block above its head is yet to come": ({ lines }) => {
    const [t, params] = [time(50, 900), [55]];
    lines.error.push({
      node: "kestrel-1",
      sent: t,
      t,
      method: "chain_getBlockHash",
      code: Code.Behind,
      params,
    });
  },
  "a node that lost its data waits for a keeper that is paused": (story) => {
    acceptAndLose(story, "accepted");
    pause(story, { nodes: ["ordo-3"], t: time(LAST - 1), until: time(LAST + 1) });
    awaitKeepers(story, "kestrel-0", time(LAST, 900));
  },
  "one has under a quarter of its era and three blocks before a partition outlasts it": (story) => {
    story.record.manifest.deadlines.finality_millis = time(LAST) - time(0);
    accept(story, { transaction: mortal, sent: time(3) });
  },
  "one is accepted too late to be finalized": (story) => accept(story, { sent: time(LAST - 2) }),
  "a backlog is still kept at the end": (story) => {
    accept(story, { sent: time(LAST - 2) });
    accept(story, { sent: time(LAST - 2), transaction: spare[1] });
    giveNextNonce(story, 2);
  },
  "one is still kept behind a gap": (story) => {
    accept(story, { transaction: spare[1] });
    giveNextNonce(story, 0);
  },
  "a nonce was asked for before it was accepted": (story) => {
    accept(story, { sent: time(LAST - 2), t: time(LAST, 950) });
    giveNextNonce(story, 0);
  },
  "one is accepted on a side that is cut off, whose nodes later restart": (story) => {
    accept(story, { sent: time(FORK_POINT + 2) });
    pause(story, { nodes: ["kestrel-1"], t: time(POWER_CUT), until: time(POWER_CUT, 5) });
  },
  "one is dropped by a node that diverges": (story) => {
    story.diverge();
    accept(story, { sent: time(LAST), t: time(LAST, 800), updates: ["ready", "dropped"] });
  },
  "a pair precommits a wrong root while its sound node restarts": (story) => {
    story.diverge();
    giveSoundPartner(story, time(LAST));
  },
  "every line is there twice": ({ lines }) =>
    Object.values(lines).forEach((all: unknown[]) => all.push(...all)),
};

/** What an open bug can break: by the check, and then by the bug's name. */
const OPEN_BUGS: Record<string, Partial<Record<OpenBug, Doctor>>> = {
  "no-double-vote": {
    "twin-heard-too-late": (story) => {
      startTwin(story, time(-5));
      voteTwice(story, LAST);
    },
  },
  "no-double-block": {
    failover: (story) => {
      story.record.manifest.nodes[2].byzantine = true;
      failOver(story);
      sealTwice(story);
    },
  },
  nonces: {
    "lost-machine-gives-out-nonce": (story) => forgetNonce(story, "accepted", "mirror"),
    "wiped-soon-after-its-keeper": (story) => {
      loseCopies(story, "ordo-3", time(POWER_CUT, 700));
      forgetNonce(story, "accepted");
    },
  },
  "accepted-is-kept": {
    "transfer-flood": (story) => {
      crowd(story);
      story.lines.transaction = [];
      accept(story, { transaction: mortal });
    },
  },
};

function check(doctor: Doctor) {
  const story = new Story();
  doctor(story);
  const history = new History(story.record);
  Object.assign(history.chain.genesis, story.limits);
  return reportOn(history);
}

test("true histories pass, and between them give every check evidence", () => {
  const pairWithABug = (story: Story) => {
    giveSoundPartner(story);
    plant(story, "ordo-3");
  };
  const reports = [
    check(() => {}),
    check((story) => story.diverge()),
    check(pairWithABug),
    check((story) => refuse(story, 1)),
  ];
  reports.forEach((report) => assert.ok(report.passed, describeReport(report)));
  const untested = reports.map(({ checks }) =>
    checks.filter(({ verdict }) => verdict !== "held").map(({ name }) => name),
  );
  assert.deepEqual(untested, [
    ["divergence-stops-the-node", "pairs-sign-nothing-invalid", "busy-refusals"],
    ["pairs-sign-nothing-invalid", "busy-refusals"],
    ["divergence-stops-the-node", "busy-refusals"],
    ["divergence-stops-the-node", "pairs-sign-nothing-invalid"],
  ]);

  const detailsOf = (name: string) => reports[0].checks.find((one) => one.name === name)!.details;
  assert.equal(detailsOf("right-answers")["roots computed"], LAST);
  assert.deepEqual(detailsOf("upgrade"), { "finalized upgrades": 1, "orphaned upgrades": 1 });
  assert.deepEqual(detailsOf("exact-rollback"), { "deepest reorg": 52, nodes: 1 });
  assert.deepEqual(detailsOf("durable-before-sent"), { "power cuts": 1 });
});

test("a check with nothing to judge does not say that it held", () => {
  const verdicts = check(({ lines }) => {
    lines.execution.pop();
    lines.watch = [];
    lines.nonce = [];
    lines.kept = [];
  }).checks.filter(({ verdict }) => verdict === "no evidence");
  assert.deepEqual(
    verdicts.map(({ name }) => name),
    [
      "divergence-stops-the-node",
      "same-execution",
      "invalid-is-final",
      "watches",
      "nonces",
      "kept-justifications",
      "accepted-is-kept",
      "pairs-sign-nothing-invalid",
      "busy-refusals",
    ],
  );
});

/** Records that have lines for a check to read, but nothing in them to judge. */
const BLANKS: Record<string, Record<string, Doctor>> = {
  watches: {
    "every watch times out with no update": ({ lines }) =>
      lines.watch.forEach((watch) => Object.assign(watch, { updates: [], error: Code.NoAnswer })),
  },
  "catching-up": {
    "no node restarts": ({ lines }) => {
      lines.exit.pop();
      lines.start.pop();
      lines.status.pop();
    },
  },
  "nodes-answer": {
    "the only question gets no answer": (story) => {
      const answers = ["read", "proof", "body", "keys", "version", "block_hash", "nonce"] as const;
      answers.forEach((type) => (story.lines[type] = []));
      deny(story, "state_getStorage", Code.NoAnswer);
    },
  },
};

for (const [promise, { name }] of CHECKS.entries()) {
  for (const [blank, doctor] of Object.entries(BLANKS[name] ?? {})) {
    test(`${name} has no evidence when ${blank}`, () =>
      assert.equal(check(doctor).checks[promise].verdict, "no evidence"));
  }
}

for (const [promise, { name }] of CHECKS.entries()) {
  describe(`${name} fails when`, () => {
    for (const [lie, doctor] of Object.entries(LIES[name])) {
      test(lie, () => assert.equal(check(doctor).checks[promise].verdict, "violated"));
    }
  });
}

for (const [promise, { name }] of CHECKS.entries()) {
  for (const [bug, doctor] of Object.entries(OPEN_BUGS[name] ?? {})) {
    test(`${name} reports what ${bug} breaks under that name`, () => {
      const report = check(doctor);
      assert.equal(report.checks[promise].verdict, "open bug");
      assert.deepEqual(report.open_bugs, [bug]);
      assert.match(describeReport(report), new RegExp(`Open bugs broke promises: ${bug}`));
    });
  }
}

describe("workers, which each judge a stretch of the chain, give the same report when", () => {
  const all: Record<string, Doctor> = Object.assign({}, ...Object.values(LIES));
  const lies = [
    "a page lacks a key",
    "every node finalizes a wrong root",
    "a node serves a justification that is signed for another set",
  ].map((lie) => [lie, all[lie]] as const);
  for (const [lie, doctor] of [["nothing is wrong", () => {}] as const, ...lies]) {
    test(lie, async () => {
      const story = new Story();
      doctor(story);
      assert.deepEqual(await checkOnWorkers(story.record, 3), checkRecord(story.record));
    });
  }
});

describe("nothing fails when", () => {
  for (const [alibi, doctor] of Object.entries(ALIBIS)) {
    test(alibi, () => {
      const report = check(doctor);
      assert.ok(report.passed && report.open_bugs.length === 0, describeReport(report));
    });
  }
});
