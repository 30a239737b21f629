import assert from "node:assert/strict";
import { test } from "node:test";
import type { Chain } from "../src/chain/chain.js";
import { shortId, ZERO_HASH, type Header } from "../src/core/codec/block.js";
import { fromHex } from "../src/core/codec/scale.js";
import { hashOf } from "../src/core/crypto.js";
import { Builder } from "../src/node/builder.js";
import { Arrivals } from "../src/pool/arrivals.js";
import { Weakest } from "../src/pool/weakest.js";
import { transfer } from "./program.js";
import { Random } from "./random.js";
import { setClock } from "./set-clock.js";
import { member, until } from "./testnet.js";
import { candidates, newPool, run, transaction } from "./toy-pool.js";

test("a transaction behind a gap waits until the gap is filled", () => {
  const { pool, submit, ready, statusOf } = newPool();
  submit("a 2", "a 0");
  assert.deepEqual([ready(), statusOf("a 2"), pool.nextMissing("a", 0)], [["a 0"], "future", 1]);
  submit("a 1");
  assert.deepEqual([ready(), statusOf("a 2")], [["a 0", "a 1", "a 2"], "ready"]);
});

test("priority goes first, but never ahead of the sender's lower nonces", () => {
  const { submit, ready } = newPool();
  submit("a 1 9", "a 0 1", "b 0 5", "c 0 5");
  assert.deepEqual(ready(), ["b 0 5", "c 0 5", "a 0 1", "a 1 9"]);
});

test("only a higher tip replaces a transaction", () => {
  const { submit, ready, statusOf } = newPool();
  const refusals = submit("a 0 5", "a 1", "a 0 5 again", "a 0 6");
  assert.deepEqual(refusals, [undefined, undefined, "pooled", undefined]);
  assert.deepEqual(ready(), ["a 0 6", "a 1"]);
  assert.deepEqual(statusOf("a 0 5"), "dropped");
});

test("a replacement needs a step or a sixteenth more, whatever its rank, and is told how much", async () => {
  const { submit, reason, move } = newPool();
  submit("a 0 0", "b 0 160");
  await move({ bonus: 1000 }, [], []);
  const needs = (text: string) => reason(text)?.match(/needs a tip of (\d+)$/)?.[1];
  assert.deepEqual(["a 0 0 99", "a 0 1", "b 0 169", "b 0 170"].map(needs), [
    "10000000",
    undefined,
    "1700000000",
    undefined,
  ]);
});

test("one unit of priority counts, however high it is", () => {
  const { submit, ready } = newPool();
  const [low, high] = [2n ** 61n, 2n ** 61n + 1n];
  assert.deepEqual(submit(`a 0 ${low}`, `b 0 ${high}`).filter(Boolean), []);
  assert.deepEqual(ready(), [`b 0 ${high}`, `a 0 ${low}`]);
});

test("a full pool gives up what is not ready, then the cheapest, from the end of the longest run", () => {
  const { submit, reason, ready, statusOf } = newPool(8);
  submit("a 0 1", "a 1 9", "b 0 1", "c 7 99", "d 0 5", "d 1 5", "e 0 5", "e 1 5");
  assert.deepEqual([submit("f 0 1"), statusOf("c 7 99")], [[undefined], "dropped"]);
  assert.match(reason("g 1 99")!, /lower nonce is missing/);
  assert.match(reason("g 0 0")!, /need priority 2$/);
  assert.deepEqual([submit("g 0 2"), statusOf("a 1 9")], [[undefined], "dropped"]);
  assert.match(reason("d 2 5")!, /more than its share/);
  assert.deepEqual(ready().slice(0, 5), ["d 0 5", "d 1 5", "e 0 5", "e 1 5", "g 0 2"]);
});

test("a replacement that does not fit leaves its rival in place", () => {
  const { submit, ready, statusOf } = newPool(8);
  assert.deepEqual(submit("a 0 1", "a 0 9 " + "x".repeat(3000)), [undefined, "full"]);
  assert.deepEqual([ready(), statusOf("a 0 1")], [["a 0 1"], "ready"]);
});

test("a wallet's nonces get through out of order, past large and small spam behind gaps", () => {
  const { submit, ready } = newPool(32_768);
  submit(...run("large", 1000, 134, 1e15).map((text) => text + " " + "x".repeat(262_144)));
  for (const spammer of "stuvw") submit(...run(spammer, 1000, 8000, 1e15));
  const wallet = run("wallet", 0, 4000);
  assert.deepEqual(submit(...wallet.toReversed()).filter(Boolean), []);
  assert.deepEqual(ready(), wallet);
});

test("a gap that has lasted gives way to a new one, however much waits behind the new", async () => {
  const { submit, ready, move } = newPool(400);
  for (const spammer of "abcdefghij") submit(...run(spammer, 9, 40, 1e15));
  await move({}, [], []);
  const wallet = run("wallet", 0, 100);
  assert.deepEqual(submit(...wallet.toReversed()).filter(Boolean), []);
  assert.deepEqual(ready(), wallet);
});

test("tips that may never be paid buy no more than a share of the pool", () => {
  const { pool, submit, ready } = newPool(8000);
  for (const spammer of "abcdefg") submit(...run(spammer, 0, 1200, 1e15));
  assert.deepEqual(submit(...run("wallet", 0, 900)).filter(Boolean), []);
  assert.equal(ready().filter((text) => text.startsWith("wallet")).length, 900);
  assert.equal(pool.leastPriority("peer"), 0n);
});

test("a pool full of small senders wants only what outbids them, and takes a run that does", () => {
  const { pool, submit, ready } = newPool();
  submit(...Array.from({ length: 101 }, (_, bot) => `bot${bot} 0 7`));
  assert.equal(pool.leastPriority("peer"), 8n);
  submit(...run("payer", 0, 5, 8));
  assert.deepEqual(ready().slice(0, 5), run("payer", 0, 5, 8));
});

test("what outbids a backlog counts neither gaps nor a heavy sender's tips", () => {
  const { pool, submit } = newPool(8000);
  submit("a 0 9", "b 0 7", "c 0 3", "d 5 99");
  assert.deepEqual([1, 2, 3].map(pool.priorityWithin, pool), [8n, 4n, 0n]);
  submit(...run("spammer", 0, 200, 1e15));
  assert.deepEqual([2, 3].map(pool.priorityWithin, pool), [4n, 1n]);
});

test("among equals, the oldest and the sender with fewest pooled go in turn", () => {
  const { submit, ready } = newPool();
  submit(...run("a", 0, 4), "c 1", "c 0", "b 0", "d 0");
  assert.equal(ready().join(), "a 0 0,b 0,a 1 0,d 0,a 2 0,c 0,a 3 0,c 1");
});

const [TRANSFER, PUT] = [9 * 2 ** 32 + 1, 2 ** 32 + 9];

test("a flood shuts out neither wallets, nor a call that ranks higher in the last places", () => {
  const { pool, submit } = newPool(20_000);
  for (let bot = 0; bot < 6000; bot++) submit(...run(`bot${bot}`, 0, 3, TRANSFER));
  for (let wallet = 0; wallet < 1500; wallet++) submit(`wallet${wallet} 0 ${TRANSFER}`);
  submit(`put 0 ${PUT}`);
  const expected = Array.from({ length: 2000 }, (_, place) => ["bot", "wallet"][place % 2]);
  const kinds = [...candidates(pool, 2000)].map((it) => /[a-z]+/.exec(String(it))![0]);
  assert.deepEqual(kinds, expected.with(1969, "put"));
});

test("the last places begin with what is taken, not tried, and reports lead there too", () => {
  const { pool, submit } = newPool(1000);
  submit(`refused 0 ${2 * TRANSFER}`, ...run("a", 0, 140, TRANSFER), `put 0 ${PUT}`);
  const offered = candidates(pool, 128);
  offered.next();
  const given = [offered.next("admit").value!, ...offered].map(String);
  assert.deepEqual([given.length, given.indexOf(`put 0 ${PUT}`)], [128, 126]);

  const other = newPool(1000);
  other.submit(...run("a", 0, 126, TRANSFER), `a 126 ${2n ** 62n}`, `put 0 ${PUT}`);
  const last = [...candidates(other.pool, 128)].slice(126).map(String);
  assert.deepEqual(last, [`a 126 ${2n ** 62n}`, `put 0 ${PUT}`]);
});

const reports = (count: number) =>
  Array.from({ length: count }, (_, index) => `r${index} 0 ${2n ** 62n}`);

test("a block that holds a report has every pooled report validated again, and no other block", async () => {
  const { pool, submit, move, validated } = newPool(2000);
  submit(...reports(1000));
  const broke = Object.fromEntries(reports(900).map((it) => [`${it.split(" ")[0]} is broke`, 1]));
  await move(broke, [], ["a payment"]);
  assert.equal(validated.length, 1000);
  const moved = move(broke, [], ["\x00\x04\x08"]);
  const stale = () => [...pool.entries.values()].filter((it) => pool.mayBeStale(it)).length;
  assert.equal(stale(), 1000);
  await moved;
  assert.deepEqual([pool.entries.size, stale()], [100, 0]);
});

test("an author passes over all reports once 2,000 have been left out", () => {
  const { pool, submit } = newPool(5000);
  submit(...reports(3000), "a 0");
  pool.arrivals.stop();
  const offered = candidates(pool, 2000);
  const given = [offered.next().value];
  while (given.at(-1)) given.push(offered.next("admit").value);
  assert.deepEqual([given.length, String(given[2000])], [2002, "a 0"]);
});

test("an author that runs out of time still has last places", async (context) => {
  const { pool, submit } = newPool(1000);
  submit(...run("a", 0, 200, TRANSFER), `put 0 ${PUT}`);
  let millis = 0;
  setClock(context, () => millis);
  /** As the executing thread does, if each takes a millisecond. */
  function fill(senders: number[], spanMillis: number) {
    const untilMillis = millis + spanMillis;
    const rules = [];
    while (rules.length < senders.length && (rules.length === 0 || millis <= untilMillis)) {
      rules.push(null);
      millis++;
    }
    return rules;
  }
  const thread = {
    baseOf: () => ({}),
    run: async (_: Header, job: string, __: Buffer, senders: number[], spanMillis: number) =>
      job === "fill" && fill(senders, spanMillis),
  };
  const builder = new Builder(thread as never, {} as never);
  await builder.fill(pool, 2000, 128);
  const given = builder.body.map(String);
  assert.deepEqual([given.length, given.indexOf(`put 0 ${PUT}`)], [129, 127]);
});

test("the places of a run that is cut short in a batch go to others in the next", () => {
  const { pool, submit } = newPool();
  submit(...run("a", 0, 20, 1), ...run("b", 0, 20));
  pool.arrivals.stop();
  const selection = pool.select(10);
  selection.report(selection.next(), [null, ...Array(9).fill("admit")]);
  assert.deepEqual(
    selection.next().map(({ transaction }) => String(transaction)),
    run("b", 0, 9),
  );
});

test("in a short queue the newest of the usual priority go last, and in a long one they do not", () => {
  function block(transfers: number): string {
    const { pool, submit } = newPool();
    submit("put 0 1", ...Array.from({ length: transfers }, (_, index) => `${index} 0 5`));
    return [...candidates(pool, 4)].map((it) => String(it).split(" ")[0]).join();
  }
  assert.deepEqual([4, 6, 7].map(block), ["0,1,2,put", "0,1,2,put", "0,1,2,3"]);
});

test("a transaction that an old one waits for is no latecomer", () => {
  const { pool, submit } = newPool();
  submit("a 1 5", "put 0 1", "b 0 5", "c 0 5", "d 0 5", "a 0 5");
  assert.deepEqual([...candidates(pool, 4)].map(String).sort(), [
    "a 0 5",
    "a 1 5",
    "b 0 5",
    "put 0 1",
  ]);
});

test("a high priority goes as soon as its sender's lower nonces have", () => {
  const { pool, submit } = newPool();
  submit("a 0 1", "b 0 1", "a 1 9");
  assert.equal([...candidates(pool, 9)].join(), "a 0 1,a 1 9,b 0 1");
});

test("a sender with under half of the mean is let in at any priority, wanted, and kept", () => {
  const { pool, submit, ready } = newPool(100);
  const ghosts = (label: string) =>
    Array.from({ length: 30 }, (_, it) => `${label}${it} 0 99`.padEnd(4096));
  submit(...ghosts("early"));
  assert.deepEqual([submit("wallet 0 0"), pool.leastPriority("peer")], [[undefined], 0n]);
  submit(...ghosts("late").map((text) => text.replace("99 ", "999")));
  assert.equal(ready().at(-1), "wallet 0 0");
});

test("a run goes as soon as a block has left its sender unable to pay", async () => {
  const { pool, submit, move } = newPool();
  submit(...run("a", 0, 5));
  await move({ a: 1, "a is broke": 1 }, [], ["a 0 0"]);
  assert.equal(pool.entries.size, 0);
});

test("an author passes over the rest of a sender's run once one is left out", () => {
  const { pool, submit } = newPool();
  submit(...run("a", 0, 20, 1), "b 0");
  const offered = candidates(pool, 100);
  const given = [offered.next(), offered.next(), offered.next("admit")];
  assert.deepEqual(
    given.map(({ value }) => String(value)),
    ["a 0 1", "a 1 1", "b 0"],
  );
});

test("a block takes its transactions out, and only its senders' next are validated again", async () => {
  const { submit, ready, move, validated, statusOf } = newPool();
  submit("a 0", "a 1", "a 2", "b 0");
  await move({ a: 1 }, [], ["a 0"]);
  assert.deepEqual([ready(), statusOf("a 0")], [["a 1", "b 0", "a 2"], "ready"]);
  assert.deepEqual(validated.slice(4), ["a 1"]);
});

test("transactions never seen here close gaps, and make others stale", async () => {
  const { submit, ready, move, statusOf } = newPool();
  submit("a 1", "b 0", "b 1");
  await move({ a: 1, b: 1 }, [], ["a 0", "b 0 9"]);
  await move({ a: 1, b: 1 }, [], []);
  assert.deepEqual([ready(), statusOf("b 0")], [["a 1", "b 1"], "dropped"]);
});

test("with short slots, only a gap or a reorg has one that waits validated again within 2U", async () => {
  const { submit, pool, validated } = newPool(100, new Map(), 100, true, 4);
  submit("a 0", "b 1");
  async function validatedAt(retracted: string[]): Promise<string> {
    validated.length = 0;
    const bodies = retracted.map((text) => [transaction(text)]);
    pool.moveHead({ number: 0 } as Header, bodies, []);
    await until("all are validated", () => pool.arrivals.isIdle);
    return validated.map(([sender]) => sender).join("");
  }
  const seen = [];
  for (const retracted of [[], [], [], [], [], [], ["x"]]) seen.push(await validatedAt(retracted));
  assert.deepEqual(seen, ["b", "b", "b", "b", "ab", "b", "xab"]);
});

test("an abandoned block's transactions return, unless the new chain has them", async () => {
  const { submit, ready, move, statusOf } = newPool();
  await move({ a: 2, b: 1 }, [], ["a 0", "a 1", "b 0"]);
  submit("a 2");
  await move({ b: 1 }, ["a 0", "a 1", "b 0"], ["b 0"]);
  assert.deepEqual([ready(), statusOf("b 0")], [["a 0", "a 1", "a 2"], undefined]);
});

/** `check` is called as each is validated, and gives how long that took. */
function arrivalsWith(capacity: number, check: (transaction: Buffer) => number, priority?: bigint) {
  const head = {} as Header;
  return new Arrivals(capacity, {
    head: () => head,
    validateAll: async (_, all) =>
      all.map((it) => ({ answer: { refused: "" }, millis: check(it) })),
    outlasts: () => false,
    take: () => priority,
  });
}

test("an answer is not taken if the head has moved since it was asked for", async () => {
  const { node, pool, move, ready } = newPool();
  const { validateAll } = node.chain as unknown as Chain;
  let moved: Promise<void> | undefined;
  Object.assign(node.chain, {
    async validateAll(at: Header, all: Buffer[]) {
      moved ??= move({ a: 1 }, [], []);
      return validateAll(at, all);
    },
  });
  for (const text of run("a", 0, 2))
    pool.arrivals.add(hashOf(transaction(text)), transaction(text), "peer");
  await until("all are validated", () => pool.arrivals.isIdle);
  assert.deepEqual(ready(), ["a 1 0"]);
});

test("an answer at the last head is taken, unless the move touched its sender or its era", async () => {
  const { node, pool, submit, ready, validated } = newPool();
  const { validateAll } = node.chain as unknown as Chain;
  submit("payer 0");
  Object.assign(node.chain, {
    async validateAll(at: Header, all: Buffer[]) {
      const head = { number: 1, payer: 1, included: 1, late: 1 } as unknown as Header;
      if (at.number === 0 && all.length > 1) {
        pool.moveHead(head, [], [["payer 0", "included 0"].map(transaction)]);
        submit("late 2");
      }
      return validateAll(at, all);
    },
  });
  const again = ["included 1", "payer 1", "brief 0 0 1", "late 1"];
  const texts = ["first 0", "idle 0", "idle 1", "included 0", ...again];
  for (const text of texts) {
    pool.arrivals.add(hashOf(transaction(text)), transaction(text), "peer");
    if (text === "first 0") await until("its cost is known", () => pool.arrivals.isIdle);
  }
  await until("all are validated", () => pool.arrivals.isIdle);
  const twice = validated.filter((text, index) => validated.indexOf(text) < index);
  assert.deepEqual(
    twice.filter((it) => texts.includes(it)),
    again,
  );
  assert.deepEqual(ready().sort(), [
    "first 0",
    "idle 0",
    "idle 1",
    "included 1",
    "late 1",
    "late 2",
    "payer 1",
  ]);
});

test("a higher tip waits behind no flood, even one from its own origin", async () => {
  const checked: string[] = [];
  const check = (bytes: Buffer) => {
    if (checked.push(hashOf(bytes)) === 40) arrivals.stop();
    return 2;
  };
  const arrivals = arrivalsWith(100 * 1024, check, 63n);
  function add(nonce: number, tip: number) {
    const bytes = fromHex(
      transfer({ hash: ZERO_HASH } as Header, member(0), ZERO_HASH, nonce, tip),
    );
    return arrivals.add(hashOf(bytes), bytes, "peer") && hashOf(bytes);
  }
  for (let nonce = 0; add(nonce, 63);) nonce++;
  const tipped = add(0, 64);
  await until("two are checked", () => checked.length >= 2);
  arrivals.stop();
  assert.equal(checked[1], tipped);
  assert.deepEqual([arrivals.leastPriority("peer"), arrivals.leastPriority("other")], [64n, 0n]);
});

test("a transaction that one origin buries in junk is checked in the turn of another that has it", async (context) => {
  const { pool, ready, validated } = newPool();
  let millis = performance.now();
  setClock(context, () => (millis += 2));
  for (const text of [...run("a", 1, 50), "b 0"]) {
    pool.arrivals.add(hashOf(transaction(text)), transaction(text), "liar");
  }
  pool.arrivals.hasten(shortId(hashOf(transaction("b 0"))), "honest");
  await until("it is pooled", () => ready().length > 0);
  pool.arrivals.stop();
  assert.equal(validated[1], "b 0");
});

test("a flood from one origin takes neither another's room nor its turn", async (context) => {
  const { pool, ready, move, validated } = newPool();
  await move({ a: 999 }, [], []);
  let millis = performance.now();
  setClock(context, () => (millis += 2));
  const add = (text: string) =>
    pool.arrivals.add(hashOf(transaction(text)), transaction(text), text[0]);
  assert.deepEqual([run("a", 0, 200).filter(add).length, add("b 0")], [100, true]);
  await until("it is pooled", () => ready().length > 0);
  pool.arrivals.stop();
  assert.deepEqual(validated.slice(0, 2), ["a 0 0", "b 0"]);
});

test("an origin's refused transactions cost no more time than another's good ones", async () => {
  const spent = { bad: 0, good: 0 };
  const arrivals = arrivalsWith(2 ** 20, (text) => {
    const [kind, cost] = String(text).startsWith("a")
      ? (["bad", 5] as const)
      : (["good", 0.25] as const);
    if (spent.good < 20) spent[kind] += cost;
    return cost;
  });
  for (const text of [...run("a", 0, 200), ...run("b", 0, 80)]) {
    arrivals.add(hashOf(transaction(text)), transaction(text), text[0]);
  }
  await until("the good ones are checked", () => spent.good === 20);
  arrivals.stop();
  assert.ok(spent.bad <= 20 + 5, `refusals took ${spent.bad} ms`);
});

test("an origin's large transactions delay none of its small ones, and leave them wanted", async () => {
  const checked: string[] = [];
  const arrivals = arrivalsWith(2 ** 20, (text) => (checked.push(String(text).trim()), 1));
  for (const text of [...run("a", 0, 100).map((it) => it.padEnd(513)), "b 0"]) {
    arrivals.add(hashOf(transaction(text)), transaction(text), "relay");
  }
  assert.equal(arrivals.leastPriority("relay"), 0n);
  await until("two are checked", () => checked.length >= 2);
  arrivals.stop();
  assert.deepEqual(checked.slice(0, 2), ["a 0 0", "b 0"]);
});

test("the weakest sender is found as by a look at them all, however they change", () => {
  const random = new Random(1);
  const senders = Array.from({ length: 30 }, () => ({ weight: 0, priority: 0n }));
  const weakest = new Weakest(senders, ({ priority }) => priority);
  for (let step = 0; step < 3000; step++) {
    const [changed, risen, newcomer] = [1, 2, 3].map(() => random.oneOf(senders));
    Object.assign(changed, { weight: random.below(5), priority: BigInt(random.below(9)) });
    weakest.changed.add(changed);
    risen.priority++;
    const [expected] = senders
      .filter((sender) => sender.weight > 0 && sender !== newcomer)
      .sort((a, b) => Number(a.priority - b.priority) || b.weight - a.weight);
    assert.deepEqual(weakest.besides(newcomer), expected);
  }
});
