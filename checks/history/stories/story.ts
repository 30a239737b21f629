// The record of a run in which every promise held. Four nodes finalize a set change and an upgrade; a
// partition stops finality while one node follows a long fork; it heals; another node loses power.

import type { Genesis } from "../formats.js";
import { Key } from "../ledger/state.js";
import { type LineTypes, noLines, type Notice, type RunRecord, type Status } from "../record.js";
import { type Hex, toUint, unhex } from "../scale.js";
import {
  justify,
  type Position,
  reseal,
  type StoryBlock,
  transactionHash,
  vote,
} from "./blocks.js";
import {
  BALANCE,
  balanceProof,
  CLOCK,
  firstUserKeys,
  fork,
  FORK_END,
  FORK_POINT,
  genesis,
  LAST,
  losers,
  main,
  SET_CHANGE,
  UPGRADE,
  validators,
  WATCHED,
  winner,
} from "./chains.js";

export const NODES = ["kestrel-0", "kestrel-1", "ordo-2", "ordo-3"];
export const HEALED = 66;
export const POWER_CUT = 69;
/** The second set, in the order of the nodes that hold its keys. */
export const voters = [4, 1, 2, 3].map((index) => validators[index]);

const FIRST_SET = Number(toUint(unhex(genesis.hash).subarray(0, 6)));

/** When main block n is due, plus an offset. */
export function time(number: number, millis = 0): number {
  return CLOCK.genesisMillis + 2 * number * CLOCK.slotMillis + millis;
}

function subscribedAt(node: string, t: number): number {
  const restart = time(POWER_CUT, 900);
  return node === "kestrel-0" && t > restart ? restart : time(-4);
}

export function positionOf(number: number): Position {
  return number <= SET_CHANGE
    ? { set: FIRST_SET, round: number }
    : { set: FIRST_SET + 1, round: number };
}

export function status(
  node: string,
  t: number,
  block: StoryBlock,
  changes?: Partial<Status>,
): LineTypes["status"] {
  const { hash, number, stateRoot } = block;
  const [head, finalized] = [
    { hash, number, stateRoot },
    { hash, number, stateRoot },
  ];
  return {
    node,
    sent: t - 1,
    t,
    status: { caughtUp: true, head, finalized, divergence: null, ...changes },
  };
}

export class Story {
  readonly lines = noLines();
  /** What the checker is to take for the chain's limits, in place of those of its genesis. */
  limits: Partial<Genesis> = {};
  readonly record: RunRecord = {
    manifest: {
      format: "tessera-record-1",
      nodes: NODES.map((name, index) => ({
        name,
        client: name.split("-")[0],
        keys: [...new Set([validators[index].id, voters[index].id])],
      })),
      deadlines: { finality_millis: 5000, catch_up_millis: 7000, divergence_millis: 3000 },
    },
    genesis: unhex(genesis.file),
    lines: this.lines,
  };

  constructor() {
    const { lines } = this;
    lines.start.push(...NODES.map((node) => ({ node, t: time(-5) })));
    for (const block of new Set([...main.slice(1), ...fork.slice(1)])) this.publish(block);
    for (let number = 1; number <= FORK_POINT; number++) this.finalize(number);
    this.partition();
    for (let number = HEALED; number <= LAST; number++) this.finalize(number);
    this.cutPower();

    const asked = { node: "kestrel-0", sent: time(FORK_POINT, 700), t: time(FORK_POINT, 701) };
    lines.keys.push({
      ...asked,
      at: main[FORK_POINT].hash,
      prefix: Key.Data,
      count: 3,
      keys: firstUserKeys,
    });
    lines.version.push({ ...asked, at: main[UPGRADE - 1].hash, spec_version: 1 });
    lines.version.push({ ...asked, at: main[UPGRADE].hash, spec_version: 2 });
    for (const client of ["kestrel", "ordo"]) {
      lines.execution.push({ client, hash: main[5].hash, result: structuredClone(main[5].result) });
    }
    this.explore();
    lines.end.push({ t: time(LAST + 1) });
  }

  publish(block: StoryBlock): StoryBlock {
    this.lines.block.push({ ...block.line });
    this.lines.header.push({ t: time(block.slot / 2, 50), header: block.header });
    return block;
  }

  read(node: string, t: number, block: StoryBlock): void {
    for (const [index, key] of WATCHED.entries()) {
      this.lines.read.push({
        node,
        sent: t - 1,
        t,
        at: block.hash,
        key,
        value: block.values[index],
      });
    }
  }

  notify(node: string, t: number, { hash, number }: StoryBlock): void {
    this.lines.finalized.push({ node, sent: subscribedAt(node, t), t, hash, number });
  }

  /** Every node finalizes this in place of the last block, as if all had the same bug. */
  replaceLast(changes: Partial<StoryBlock>): void {
    const { hash } = main[LAST];
    const block = reseal(main[LAST], changes);
    const text = JSON.stringify(this.lines)
      .replace(main[LAST].line.block, block.line.block)
      .replace(main[LAST].header, block.header)
      .replace(
        this.lines.justification.at(-1)!.justification,
        justify(voters, block, positionOf(LAST)),
      );
    Object.assign(this.lines, JSON.parse(text.replaceAll(hash, block.hash)));
    this.lines.vote = this.lines.vote.filter(({ t }) => t < time(LAST));
  }

  /** Three nodes come back with a bug and finalize a wrong root, and kestrel-0 stops. */
  diverge(flaw: Partial<StoryBlock> = { stateRoot: main[LAST - 1].stateRoot }): StoryBlock {
    const [last, next] = [main[LAST - 1], main[LAST]];
    const { lines } = this;
    for (const type of Object.keys(lines) as (keyof typeof lines)[]) {
      lines[type] = (lines[type] as any[]).filter(({ t }) => !(t >= time(LAST)));
    }
    lines.block = lines.block.filter(({ block }) => block !== next.line.block);

    const wrong = this.publish(reseal(next, flaw));
    for (const node of NODES.slice(1)) {
      lines.exit.push({ node, t: time(LAST, -600), cause: "stop" });
      lines.start.push({ node, t: time(LAST, -500), plant: "wrong-root" });
      this.notify(node, time(LAST, 500), wrong);
    }
    lines.justification.push({
      t: time(LAST, 400),
      justification: justify(voters.slice(1), wrong, positionOf(LAST)),
    });

    const { hash, number, stateRoot: headerRoot } = wrong;
    const divergence = {
      hash,
      number,
      rule: "state_root",
      headerRoot,
      computedRoot: main[1].stateRoot,
    };
    lines.status.push(status("kestrel-0", time(LAST, 900), last, { divergence }));
    lines.exit.push({ node: "kestrel-0", t: time(LAST + 1), cause: "kill" });
    lines.start.push({ node: "kestrel-0", t: time(LAST + 1, 100) });
    lines.status.push(
      status("kestrel-0", time(LAST + 1, 900), last, {
        divergence: { ...divergence },
        caughtUp: false,
      }),
    );
    lines.end.push({ t: time(LAST + 2) });
    return wrong;
  }

  private follow(node: string, t: number, block: StoryBlock): void {
    this.lines.head.push({
      node,
      t,
      sent: subscribedAt(node, t),
      hash: block.hash,
      number: block.number,
    });
    this.read(node, t + 10, block);
  }

  private finalize(number: number): void {
    const [block, position] = [main[number], positionOf(number)];
    const members = number <= SET_CHANGE ? validators.slice(0, 4) : voters;
    const justification = justify(members, block, position);
    this.lines.justification.push({ t: time(number, 400), justification, node: "ordo-2" });
    for (const [index, node] of NODES.entries()) {
      this.follow(node, time(number, 100), block);
      this.lines.vote.push({
        t: time(number, 200),
        vote: vote(members[index], 0, block, position),
      });
      this.notify(node, time(number, 500), block);
      this.read(node, time(number, 600), block);
      this.lines.status.push(status(node, time(number, 650), block));
    }
    const receipt = {
      node: "kestrel-1",
      sent: time(number - 1),
      t: time(number, 500),
      block: block.hash,
    };
    for (const hash of block.transactions.map(transactionHash)) {
      this.lines.transaction.push({ ...receipt, hash, outcome: "finalized", expect: "finalized" });
    }
  }

  private partition(): void {
    this.lines.partition.push({
      t: time(FORK_POINT + 1, -100),
      sides: [NODES.slice(0, 2), NODES.slice(2)],
    });
    for (let number = FORK_POINT + 1; number <= FORK_END; number++) {
      this.follow("kestrel-1", time(number, 1100), fork[number]);
      this.follow("ordo-2", time(number, 100), main[number]);
    }
    this.lines.partition.push({ t: time(HEALED, -100), sides: [] });
    for (const block of main.slice(FORK_POINT + 1, HEALED)) {
      NODES.forEach((node) => this.notify(node, time(HEALED, 500), block));
    }
  }

  /** What a wallet and an explorer hear from kestrel-1. */
  private explore(): void {
    const { lines } = this;
    const node = "kestrel-1";
    const { hash: at, bodyRoot } = main[FORK_POINT];
    const asked = { node, sent: time(FORK_POINT, 700), t: time(FORK_POINT, 701) };
    lines.proof.push({ ...asked, at, key: BALANCE, proof: [...balanceProof] });
    lines.body.push({ ...asked, at, hash: at, body_root: bodyRoot });
    lines.nonce.push({ ...asked, account: validators[2].id, next: 1 });
    lines.kept.push({
      node,
      sent: time(LAST - 1, 800),
      t: time(LAST - 1, 801),
      up_to: LAST - 1,
      numbers: [1, SET_CHANGE, LAST - 1],
    });

    const watched = { node, sent: time(0), t: time(1, 500) };
    const [block, [transaction]] = [main[1].hash, losers];
    lines.watch.push(
      {
        ...watched,
        hash: transactionHash(main[1].transactions[0]),
        updates: ["ready", { inBlock: block }, { finalized: block }],
      },
      {
        ...watched,
        hash: transactionHash(transaction),
        transaction,
        updates: ["ready", { usurped: transactionHash(winner) }],
      },
    );

    const notify = (number: number, notice: Notice) =>
      lines.notice.push({
        node,
        sent: time(-4),
        t: time(number, 600),
        index: lines.notice.length,
        ...notice,
      });
    for (const { number, hash, values } of main.slice(1, 4)) {
      notify(number, { feed: "justification", number });
      notify(number, {
        feed: "storage",
        at: hash,
        keys: [Key.Total],
        changes: [[Key.Total, values[1]]],
      });
    }
    notify(1, { feed: "version", spec_version: 1 });
    notify(UPGRADE, { feed: "version", spec_version: 2 });
  }

  private cutPower(): void {
    const { lines } = this;
    const [node, block] = ["kestrel-0", main[POWER_CUT]];
    lines.exit.push({ node, t: time(POWER_CUT, 700), cause: "power" });
    lines.start.push({ node, t: time(POWER_CUT, 800) });

    const asked = { node, sent: time(POWER_CUT, 1000), t: time(POWER_CUT, 1001) };
    lines.status.push(status(node, asked.t, block, { caughtUp: false }));
    lines.block_hash.push({ ...asked, number: block.number, hash: block.hash });
    this.read(node, asked.t, block);

    const logOf = (key: Hex) => ({
      key,
      last_slot: 2 * POWER_CUT,
      floor: positionOf(POWER_CUT - 1),
      votes: [0, 1].map((kind) => ({
        ...positionOf(POWER_CUT),
        kind,
        hash: block.hash,
        number: block.number,
      })),
    });
    lines.signing_history.push({
      ...asked,
      history: { logs: [voters[0].id, validators[0].id].map(logOf) },
    });
  }
}
