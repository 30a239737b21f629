// A check that cannot fail shows nothing. Each is given a true history with one lie in it.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { Key } from "./ledger/state.js";
import { checkRecord, CHECKS, describeReport } from "./report.js";
import type { Hex } from "./scale.js";
import { justify, reseal, transactionHash, vote } from "./stories/blocks.js";
import { BALANCE, fork, FORK_POINT, LAST, main, SET_CHANGE, validators } from "./stories/chains.js";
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

const logAfterCut = ({ lines }: Story) => lines.signing_history[0].history.logs[0];
const statusAfterCut = ({ lines }: Story) => lines.status.at(-1)!.status;

const LIES: Record<string, Record<string, Doctor>> = {
  "whole-record": {
    "a finalized block's body is left out": ({ lines }) => lines.block.splice(5, 1),
    "a node exits unplanned": ({ lines }) => (lines.exit[0].cause = "unplanned"),
    "a node is not in the manifest": ({ record }) => record.manifest.nodes.pop(),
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
    "two blocks differ only in an echo": (story) => story.publish(reseal(main[9], { echo: ECHO })),
  },
  "no-double-vote": {
    "a key prevotes twice": ({ lines }) =>
      lines.vote.push({ t: time(9), vote: vote(voters[1], 0, main[8], positionOf(9)) }),
    "a precommit contradicts a justification": ({ lines }) =>
      lines.vote.push({ t: time(9), vote: vote(voters[1], 1, main[8], positionOf(9)) }),
  },
  "durable-before-sent": {
    "the log lost a precommit": (story) => logAfterCut(story).votes.pop(),
    "the log has another target": (story) => (logAfterCut(story).votes[0].hash = OTHER),
    "the log lost its slot": (story) => (logAfterCut(story).last_slot = 0),
    "the log is gone": ({ lines }) => lines.signing_history[0].history.logs.shift(),
  },
  "finalized-height-never-falls": {
    "a node restarts a block lower": (story) =>
      (statusAfterCut(story).finalized = main[POWER_CUT - 1]),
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
    "a height has no hash": ({ lines }) => (lines.block_hash[0].hash = null),
  },
  "finalized-reads-never-change": {
    "two nodes differ": (story) =>
      (readAt(story, "ordo-3", time(9, 600)).value = main[1].values[0]),
    "a recent block is pruned": (story) => (readAt(story, "ordo-3", time(9, 600)).error = 4002),
  },
  "best-reads": {
    "a fork answers with the main chain's balance": (story) =>
      (readAt(story, "kestrel-1", time(40, 1110)).value = main[40].values[0]),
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
    "a restart forgets it": (story) =>
      story.diverge() && (story.lines.status.at(-1)!.status.divergence = null),
    "the block is reported final": (story) =>
      story.notify("kestrel-0", time(LAST, 600), story.diverge()),
    "the head moves on": (story) => {
      story.diverge();
      story.lines.head.push({ node: "kestrel-0", t: time(LAST, 950), hash: OTHER, number: LAST });
    },
    "the node goes on voting": (story) => {
      const wrong = story.diverge();
      const next = story.publish(
        reseal(wrong, { parentHash: wrong.hash, number: LAST + 1, slot: wrong.slot + 2 }),
      );
      const [hash, t] = [transactionHash(next.transactions[0]), time(LAST + 1)];
      story.lines.transaction.push({ node: "ordo-2", sent: t, t, hash, outcome: "lost" });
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
    "the report lacks the node's own root": (story) =>
      story.diverge() && delete story.lines.status.at(-1)!.status.divergence!.computedRoot,
  },
  "pauses-are-limited": {
    "finality pauses with no partition": ({ lines }) => lines.partition.shift(),
    "finality is slow to return after healing": ({ lines }) => (lines.partition[1].t -= 5000),
    "one side has a quorum": ({ lines }) =>
      (lines.partition[0].sides = [NODES.slice(0, 1), NODES.slice(1)]),
    "one node is left behind": ({ lines }) =>
      drop(lines.finalized, ({ node, t }) => node === "ordo-3" && t > time(HEALED)),
  },
  "same-fork-choice": {
    "a node prefers the later slot": ({ lines }) =>
      lines.head.push({
        node: "ordo-2",
        t: time(rival.number, 1100),
        hash: rival.hash,
        number: rival.number,
      }),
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
    "a transaction is lost": ({ lines }) =>
      Object.assign(lines.transaction[0], { hash: OTHER, outcome: "lost" }),
    "an invalid transaction is finalized": ({ lines }) => (lines.transaction[0].expect = "never"),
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
    "a page lacks a key": ({ lines }) => (lines.keys[0].keys = lines.keys[0].keys.slice(1)),
    "every node finalizes a wrong root": (story) => story.replaceLast({ stateRoot: OTHER }),
  },
  "block-limits": {
    "a block has 2,001 transactions": (story) =>
      story.replaceLast({ transactions: Array(2001).fill("0x00") }),
    "a block repeats its parent's slot": (story) =>
      story.replaceLast({ slot: main[LAST - 1].slot, author: main[LAST - 1].author }),
    "a block is sealed by a stranger": (story) => story.replaceLast({ author: validators[0] }),
  },
};

/** Things that look like violations, and are not. */
const ALIBIS: Record<string, Doctor> = {
  "a second vote is forged": ({ lines }) =>
    lines.vote.push({ t: time(9), vote: forge(vote(voters[0], 0, main[8], positionOf(9))) }),
  "a byzantine node equivocates": ({ lines, record }) => {
    record.manifest.nodes[3].byzantine = true;
    lines.vote.push({ t: time(9), vote: vote(voters[3], 0, main[8], positionOf(9)) });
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
  "every line is there twice": ({ lines }) =>
    Object.values(lines).forEach((all: unknown[]) => all.push(...all)),
};

function check(doctor: Doctor) {
  const story = new Story();
  doctor(story);
  return checkRecord(story.record);
}

test("true histories pass, and between them give every check evidence", () => {
  const reports = [check(() => {}), check((story) => story.diverge())];
  reports.forEach((report) => assert.ok(report.passed, describeReport(report)));
  const untested = reports.map(({ checks }) =>
    checks.filter(({ verdict }) => verdict !== "held").map(({ name }) => name),
  );
  assert.deepEqual(untested, [["divergence-stops-the-node"], []]);

  const detailsOf = (name: string) => reports[0].checks.find((one) => one.name === name)!.details;
  assert.equal(detailsOf("right-answers")["roots computed"], LAST);
  assert.deepEqual(detailsOf("upgrade"), { "finalized upgrades": 1, "orphaned upgrades": 1 });
  assert.deepEqual(detailsOf("exact-rollback"), { "deepest reorg": 52, nodes: 1 });
  assert.deepEqual(detailsOf("durable-before-sent"), { "power cuts": 1 });
});

for (const [promise, { name }] of CHECKS.entries()) {
  describe(`${name} fails when`, () => {
    for (const [lie, doctor] of Object.entries(LIES[name])) {
      test(lie, () => assert.equal(check(doctor).checks[promise].verdict, "violated"));
    }
  });
}

describe("nothing fails when", () => {
  for (const [alibi, doctor] of Object.entries(ALIBIS)) {
    test(alibi, () => {
      const report = check(doctor);
      assert.ok(report.passed, describeReport(report));
    });
  }
});
