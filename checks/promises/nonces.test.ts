// The checker's judgement of next nonces (spec R1.1), on small made-up records.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { compact, concat, hex, type Hex, uint } from "../history/scale.js";
import { Evidence } from "./checker/evidence.js";
import { NextNonces } from "./checker/nonces.js";
import { Outcome, Verdicts } from "./checker/verdicts.js";
import { Code } from "./common/answers.js";
import { encodeHeader } from "./common/headers.js";
import { hashOf } from "./common/program.js";
import type { Line, LineType } from "./common/record.js";

const SLOT_MILLIS = 1000;
const SENDER = hex(uint(32, 7));
const NODE = { node: "k0", run: 1 };
const FINAL = 5;
const ASKED_AT = 7500;

function childOf(parent: Hex, number: number, slot: number) {
  const claim = concat(uint(8, slot), uint(1, 0));
  const logs = [hex(concat("0x06", Buffer.from("TSRA"), compact(claim.length), claim))];
  const roots = { stateRoot: hex(uint(32, 0)), extrinsicsRoot: hex(uint(32, 0)) };
  const json = { parentHash: parent, number, ...roots, digest: { logs } };
  const encoded = hex(encodeHeader(json));
  return { json, encoded, hash: hashOf(encoded), number };
}

/** Block n has slot n. One node follows them all, and has finalized the fifth when it is asked. */
class Story {
  private readonly chain = [childOf(hex(uint(32, 0)), 0, 0)];
  private readonly lines: Line[] = [];

  constructor() {
    const setup = {
      options: { slot: SLOT_MILLIS },
      genesisAt: 0,
      nodes: [NODE.node, "o0"].map((name) => ({ name, keys: [] })),
    };
    this.add("setup", -2, { ...setup, header: this.chain[0].encoded, values: [] });
    this.add("start", -1, { lost: [] });
    for (let number = 1; number <= 20; number++) {
      this.chain.push(childOf(this.chain[number - 1].hash, number, number));
      const [{ json, hash }, time] = [this.chain[number], number * SLOT_MILLIS];
      this.add("notice", time, { method: "chain_newHead", result: json });
      if (number > FINAL && time < ASKED_AT) continue;
      const result = { caughtUp: true, head: { number }, finalized: { hash, number } };
      this.add("ask", time + 100, { method: "tessera_status", result });
    }
  }

  add(type: LineType, time: number, fields: object): Line {
    this.lines.push({ type, ...NODE, sent: time - 1, time, ...fields });
    return this.lines.at(-1)!;
  }

  /** By default the node accepts it, and its era begins at the sixth block. */
  pay(changes: object = {}): this {
    const terms = { sender: SENDER, nonce: 0, birth: 6, lastBlock: 21 };
    this.add("submit", 6500, { hash: `${this.lines.length}`, ...terms, ...changes });
    return this;
  }

  /** A block of this slot loses. */
  orphan(slot: number): this {
    const header = childOf(this.chain[slot - 2].hash, slot - 1, slot).encoded;
    this.add("header", slot * SLOT_MILLIS, { header });
    return this;
  }

  /** Its next status shows that it has finalized no more. */
  stall(): this {
    const result = { caughtUp: true, head: { number: 7 }, finalized: this.chain[FINAL] };
    this.add("ask", ASKED_AT + 100, { method: "tessera_status", result });
    return this;
  }

  mayHoldBack(): boolean {
    const question = this.ask({ error: { code: Code.Behind } });
    return new NextNonces(this.evidence()).mayBeContested(question);
  }

  answering(result: number): Outcome {
    const [question, evidence] = [this.ask({ result }), this.evidence()];
    const verdicts = new Verdicts(evidence.runs);
    new NextNonces(Object.assign(evidence, { verdicts })).check(question, [], () => "");
    return verdicts.outcome;
  }

  mayAnswer(result: number): boolean {
    return this.answering(result) === Outcome.Held;
  }

  private ask(answer: object): Line {
    const question = { method: "system_accountNextIndex", params: [SENDER] };
    return this.add("ask", ASKED_AT, { ...question, ...answer });
  }

  private evidence(): Evidence {
    return new Evidence(this.lines.toSorted((a, b) => a.time - b.time));
  }
}

describe("error 4005 for a next nonce", () => {
  const afterReorg = (changes?: object) => new Story().pay(changes).orphan(7).mayHoldBack();

  test("is allowed after a reorg, while a payment's era is in doubt", () => {
    assert.ok(afterReorg());
    assert.ok(afterReorg({ error: { code: Code.Unconfirmed } }));
  });

  test("and after a start with a fast clock", () => {
    const story = new Story().pay();
    story.add("clock", -5, { offsetMillis: 20 * SLOT_MILLIS });
    story.add("clock", 3000, { offsetMillis: 0 });
    assert.ok(story.mayHoldBack());
  });

  test("and for a payment that has expired at the head, until F has reached its last block", () => {
    assert.ok(new Story().pay({ birth: 0, lastBlock: FINAL + 1 }).mayHoldBack());
    assert.ok(!new Story().pay({ birth: 0, lastBlock: FINAL }).mayHoldBack());
  });

  test("but not with no reorg above the finalized block", () => {
    assert.ok(!new Story().pay().mayHoldBack());
    assert.ok(!new Story().pay().orphan(FINAL).mayHoldBack());
  });

  test("nor for an era that began at a block which the node has finalized", () =>
    assert.ok(!afterReorg({ birth: FINAL })));

  test("nor for a payment that has no era, was refused, or is another's", () => {
    assert.ok(!afterReorg({ birth: undefined, lastBlock: undefined }));
    assert.ok(!afterReorg({ error: { code: Code.NoRoom } }));
    assert.ok(!afterReorg({ sender: hex(uint(32, 8)) }));
  });

  test("nor for one behind a nonce that nobody has sent", () =>
    assert.ok(!afterReorg({ nonce: 1 })));
});

test("a next nonce does not pass one that nobody has sent", () => {
  assert.ok(new Story().mayAnswer(0));
  assert.ok(!new Story().mayAnswer(1));
  assert.ok(!new Story().pay({ nonce: 1 }).mayAnswer(2));
  assert.ok(!new Story().pay({ error: { code: Code.NoRoom } }).mayAnswer(1));
});

describe("the nonce of an accepted payment with an era", () => {
  const alive = { birth: FINAL, lastBlock: 12 };

  test("may not be given out", () => {
    assert.ok(!new Story().pay(alive).mayAnswer(0));
    assert.ok(new Story().pay(alive).mayAnswer(1));
    assert.ok(!new Story().pay({ birth: 1, lastBlock: 4 }).pay(alive).mayAnswer(0));
  });

  test("and is an open bug's only if another node lost its copies before this one had recalled its own", () => {
    const withKeeperLostAt = (time: number) => {
      const story = new Story().pay(alive);
      story.add("start", 6600, { run: 2, lost: ["empty-journal"] });
      story.add("ask", 6800, {
        run: 2,
        method: "system_accountNextIndex",
        params: [SENDER],
        result: 1,
      });
      story.add("start", time, { node: "o0", lost: ["empty-journal"] });
      return story.answering(0);
    };
    assert.equal(withKeeperLostAt(6700), Outcome.OnlyKnownBugs);
    assert.equal(withKeeperLostAt(6900), Outcome.Broken);
  });

  test("though it has expired at the head", () =>
    assert.ok(!new Story().stall().pay({ birth: 0, lastBlock: 7 }).mayAnswer(0)));

  test("unless F may have reached its last block", () =>
    assert.ok(new Story().pay({ birth: 1, lastBlock: 8 }).mayAnswer(0)));

  test("but not because its era's block may be off the head's chain", () =>
    assert.ok(!new Story().pay().mayAnswer(0)));

  test("nor because a rival that has expired since may have replaced it", () => {
    const rival = { node: "o0", birth: 0, lastBlock: 7 };
    assert.ok(!new Story().pay(alive).pay(rival).mayAnswer(0));
  });
});
