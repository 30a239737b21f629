// The model against the real program: the same root for every block, and the same reports refused.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { type Genesis, makeGenesis, programOf } from "../clients/genesis.js";
import { Random } from "../clients/random.js";
import {
  elections,
  presence,
  register,
  type Staker,
  stakerOf,
  twoSeals,
} from "../clients/stake.js";
import { CURRENT_VERSION, program, shippedProgram } from "../clients/repository.js";
import { programWith } from "../clients/small-program.js";
import { RICH, STAKE } from "../clients/traffic.js";
import { account, person, soleCouncillor, stored, tx, valueOf, Wallet } from "../clients/wallet.js";
import { Chain } from "./chain.js";
import { readGenesis } from "./formats.js";
import type { Audit } from "./ledger/audit.js";
import { EVENTS, Failure } from "./ledger/events.js";
import { model } from "./ledger/model.js";
import { Key } from "./ledger/state.js";
import { Skimmer } from "./ledger/skim.js";
import { Trie } from "./ledger/trie.js";
import { noLines } from "./record.js";
import { Cursor, hex, type Hex, unhex } from "./scale.js";
import { Builder, reseal, type StoryBlock, transactionHash } from "./stories/blocks.js";
import { Payers, senders } from "./stories/payers.js";
import { KEYS, Politics, type Temper } from "./stories/politics.js";

const BLOCKS = 130;
const TEMPERS: Temper[] = [
  { period: 4, seated: 1, seats: 1, calm: 8, peace: 4 },
  { period: 4, seated: 1, seats: 3, calm: 8, peace: 4 },
  { period: 4, seated: 7, seats: 7, calm: 6, peace: 1 },
  { period: 4, seated: 8, seats: 8, calm: 40, peace: 4 },
  { period: 4, seated: 4, seats: 4, calm: 10, peace: 1 },
  { period: 8, seated: 4, seats: 7, calm: 16, peace: 3 },
  { period: 3, seated: 16, seats: 16, calm: 16, peace: 2 },
  { period: 5, seated: 13, seats: 16, calm: 30, peace: 3 },
  { period: 1, epoch: 3, seated: 4, seats: 5, calm: 10, peace: 3 },
  { period: 1, epoch: 5, seated: 10, seats: 10, calm: 12, peace: 3 },
  { period: 2, epoch: 9, seated: 17, seats: 20, calm: 20, peace: 2 },
  { version: 4, period: 4, seated: 7, seats: 7, calm: 6, peace: 1 },
  { version: 5, period: 1, epoch: 5, seated: 10, seats: 10, calm: 12, peace: 3 },
  { version: 4, period: 2, epoch: 9, seated: 17, seats: 20, calm: 20, peace: 1 },
  { version: 6, period: 1, epoch: 5, seated: 10, seats: 10, calm: 12, peace: 3 },
];
const ROUNDS = Number(process.env.MODEL_ROUNDS ?? 1);

const builder = new Builder(KEYS, [Key.Multiplier, Key.Stalled]);
after(() => builder.target.close());

/** Holds each block to the model. It must also refuse each report that was offered and left out. */
function replay(genesis: Genesis, blocks: StoryBlock[], offered: Hex[][] = []): Audit[] {
  const audits: Audit[] = [];
  const decoded = Cursor.decode(unhex(genesis.file), readGenesis)!;
  const chain = new Chain(decoded, { ...noLines(), block: blocks.map(({ line }) => line) });
  let trie = decoded.pairs.reduce((trie, [key, value]) => trie.with(key, value), new Trie());
  const skimmer = new Skimmer(trie, genesis.hash);
  for (const [index, { hash, number, transactions }] of blocks.entries()) {
    const block = chain.get(hash)!;
    let taken = 0;
    for (const report of offered[index] ?? []) {
      if (transactions[taken] === report) {
        taken++;
        continue;
      }
      const body = [
        ...block.body!.slice(0, taken),
        { hash: transactionHash(report), bytes: unhex(report) },
      ];
      const result = model({ ...block, body, events: undefined }, trie, genesis.hash);
      assert.ok(
        result.kind === "invalid" && result.inadmissible,
        `block ${number} left out ${report}`,
      );
    }
    const result = model(block, trie, genesis.hash);
    if (result.kind !== "valid") assert.fail(`block ${number}: ${result.reason}`);
    assert.ok(result.exact);
    assert.deepEqual(result.audit!.discrepancies, []);
    audits.push(result.audit!);
    trie = result.trie;
    assert.ok(skimmer.pass(block));
  }
  assert.deepEqual(skimmer.state().get(Key.TotalIssuance), trie.get(Key.TotalIssuance));
  return audits;
}

/** The events and errors of the calls that came with version 6. */
const OF_PAYERS: string[] = [
  ...Object.keys(EVENTS).filter((name) =>
    /^Re(marked|ferenced)|^Item|Interrupted|Errors|Multisig|Dispatched/.test(name),
  ),
  ...Object.values(Failure).filter((error) => error >= Failure.MinimumThreshold),
];

test("the model follows random batches, multisig and sponsored calls, and a census after an upgrade", async () => {
  const unseen = new Set([...OF_PAYERS, "DustLost", "a census", "a total"]);
  const own = new Builder(KEYS, [Key.Census, Key.TotalIssuance], "kestrel");
  after(() => own.target.close());
  for (let run = 0; run < 2 * ROUNDS; run++) {
    const random = new Random(`payers ${run}`);
    const bystanders = Array.from({ length: 60 }, () => account(random.bytes(32), STAKE));
    const genesis = await makeGenesis(
      KEYS.slice(0, 2),
      [
        programOf(5),
        soleCouncillor(senders[0]),
        ...bystanders,
        ...senders.map(({ id }) => account(id, RICH)),
      ],
      // So that a block counts 25 accounts.
      { genesisMillis: 0, slotMillis: 6000, beginFuel: 10_000_000 },
    );
    await own.init(genesis);
    const [wallet, payers] = [new Wallet(genesis.hash), new Payers(random, genesis.hash)];
    const upgrade = wallet.sign(senders[0], tx.upgrade.schedule(shippedProgram(), 2));
    const blocks = [await own.build(genesis.hash, 1, [upgrade])];
    for (let number = 2; number <= 60; number++) {
      const transactions = Array.from({ length: number === 2 ? 0 : 8 }, () => {
        const sender = random.pick(senders);
        return wallet.sign(sender, payers.nextCall(sender, number));
      });
      const block = await own.build(blocks.at(-1)!.hash, number, transactions);
      blocks.push(block);
      for (const { event } of valueOf("system.events", block.line.events)) {
        unseen.delete(event.method === "ExtrinsicFailed" ? event.data[0].toHex() : event.method);
      }
      if (block.values[0]) unseen.delete("a census");
      if (block.values[1]) unseen.delete("a total");
    }
    replay(genesis, blocks);
  }
  assert.deepEqual([...unseen], []);
});

/** The test of uploads, below, reaches these. */
const OF_UPLOADS: string[] = [Failure.NotUploaded, Failure.TooLarge];

test("the model follows random stakers, offenders, councillors and crowds", async () => {
  const unseen = new Set([
    ...[...Object.keys(EVENTS), ...Object.values(Failure)].filter(
      (one) => !OF_PAYERS.includes(one) && !OF_UPLOADS.includes(one),
    ),
    "a price",
    "a discount",
    "a stall",
  ]);
  for (let run = 0; run < ROUNDS * TEMPERS.length; run++) {
    const random = new Random(`politics ${run}`);
    const politics = await Politics.begin(random, TEMPERS[run % TEMPERS.length]);
    await builder.init(politics.genesis);
    const blocks: StoryBlock[] = [];
    const offered: Hex[][] = [];
    while (blocks.length < BLOCKS) {
      const { hash, slot } = blocks.at(-1) ?? { hash: politics.genesis.hash, slot: 0 };
      const { reports, signed } = politics.candidates(blocks);
      const lost = politics.lostSlots(blocks.length + 1);
      const block = await builder.offer(hash, slot + 1 + lost, [...reports, ...signed]);
      politics.takeBack(signed.filter((one) => !block.transactions.includes(one)).length);
      blocks.push(block);
      offered.push(reports);

      for (const { event } of valueOf("system.events", block.line.events)) {
        unseen.delete(event.method);
        if (event.method === "ExtrinsicFailed") unseen.delete(event.data[0].toHex());
      }
      if (block.values[0]) unseen.delete("a price");
      if (block.values[1]) unseen.delete("a stall");
    }
    const payments = replay(politics.genesis, blocks, offered).flatMap((one) => one.payments);
    assert.ok(payments.every(({ paid, ceiling }) => paid <= ceiling));
    if (payments.some(({ paid, ceiling }) => paid < ceiling)) unseen.delete("a discount");
  }
  // The story of `doctored.test.ts` has an account reaped.
  assert.deepEqual([...unseen], ["KilledAccount", "DustLost", Failure.Expendability]);
});

test("it fills the queue for seats, turns candidates away, and lets none leave a full one", async () => {
  const members = KEYS.slice(0, 16);
  const crowd = KEYS.slice(16, 56).map(stakerOf);
  const [offender, riser, early, poorest, pushedOut] = [0, 1, 2, 30, 31].map((at) => crowd[at]);
  const richer = crowd.at(-1)!;
  const stakeOf = (staker: Staker) => 2n * STAKE + (staker === richer ? 1n : 0n);
  const genesis = await makeGenesis(
    members,
    [
      ...elections(
        { period: 4, epoch: 8, lock: 30, seats: 16, minStake: STAKE },
        members.map((key) => [key, 2n * STAKE]),
        RICH,
      ),
      // Each has served lately, so that it can still be shown to have offended.
      ...crowd.flatMap((staker) => [
        account(staker.owner.id, RICH, stakeOf(staker)),
        stored("staking.stakers", { stake: stakeOf(staker), key: staker.key.id }, staker.owner.id),
        stored("staking.keys", { owner: staker.owner.id, freeAt: 30 }, staker.key.id),
      ]),
    ],
    { genesisMillis: 0, slotMillis: 6000 },
  );
  await builder.init(genesis);
  const wallet = new Wallet(genesis.hash);
  const blocks: StoryBlock[] = [];
  const offered: Hex[][] = [];
  /** Adds a block, and gives its size and the errors of its calls. */
  async function add(...candidates: Hex[]) {
    const parent = blocks.at(-1)?.hash ?? genesis.hash;
    const block = await builder.offer(parent, blocks.length + 1, candidates);
    blocks.push(block);
    offered.push(candidates);
    const errors = [...valueOf("system.events", block.line.events)]
      .filter(({ event }) => event.method === "ExtrinsicFailed")
      .map(({ event }) => event.data[0].toHex());
    return [block.transactions.length, ...errors];
  }
  const answer = (key: Staker["key"]) => presence(genesis.hash, key, blocks.at(-1)!);
  const stepDown = ({ owner }: Staker) => wallet.sign(owner, tx.staking.stepDown());
  const bond = ({ owner }: Staker) => wallet.sign(owner, tx.staking.bond(STAKE));
  const rotate = ({ owner }: Staker, key: Staker["key"]) =>
    wallet.sign(owner, register(genesis.hash, { owner, key }));

  await add(bond(offender));
  await add(...members.map(answer), answer(early.key), stepDown(early));
  // The one that has stepped down is refused, and so are the last six of the equals.
  assert.deepEqual(await add(...crowd.map(({ key }) => answer(key))), [33]);
  assert.deepEqual(
    await add(stepDown(pushedOut), rotate(poorest, KEYS[60]), stepDown(crowd[32]), bond(riser)),
    [4, Failure.Locked, Failure.Locked],
  );
  // A second answer moves only the one whose stake is above the last place's.
  assert.deepEqual(await add(answer(riser.key), answer(poorest.key)), [1]);
  const sealed = reseal(blocks[0], { author: offender.key });
  const rival = reseal(sealed, { stateRoot: genesis.hash });
  assert.deepEqual(await add(twoSeals(offender.key.id, sealed.header, rival.header)), [1]);
  while (blocks.length < 16) await add(...[...members, riser.key, richer.key].map(answer));

  assert.deepEqual(blocks.at(-1)!.announced!.slice(-2), [riser.key.id, richer.key.id]);
  replay(genesis, blocks, offered);
});

test("it leaves an outbid newcomer's records alone, and releases a key that is stuck", async () => {
  const members = KEYS.slice(0, 9);
  const [ann, bob, stuck] = KEYS.slice(9, 12).map(stakerOf);
  const standing = ({ owner, key }: Staker, stake: bigint, freeAt = 0n) => [
    account(owner.id, RICH, stake),
    stored("staking.stakers", { stake, key: key.id, freeAt, seated: freeAt > 0n }, owner.id),
    stored("staking.keys", { owner: owner.id, freeAt }, key.id),
  ];
  const terms = { period: 4, lock: 30, seats: 10, minStake: STAKE };
  const pairs = [
    ...elections(
      terms,
      members.map((key) => [key, 9n * STAKE]),
      RICH,
    ),
    ...standing(ann, 3n * STAKE),
    ...standing(bob, 2n * STAKE),
    ...standing(stuck, STAKE, 2n ** 64n - 1n),
  ];
  const genesis = await makeGenesis(members, pairs, { genesisMillis: 0, slotMillis: 6000 });
  await builder.init(genesis);
  const wallet = new Wallet(genesis.hash);
  const blocks = [await builder.build(genesis.hash, 1, [])];
  for (const body of [
    [...members, ann.key, bob.key].map((key) => presence(genesis.hash, key, blocks[0])),
    [wallet.sign(bob.owner, tx.staking.bond(2n * STAKE))],
    [stuck, stuck].map(({ key }) => wallet.sign(ann.owner, tx.staking.release(key.id))),
  ]) {
    blocks.push(await builder.build(blocks.at(-1)!.hash, blocks.length + 1, body));
  }
  replay(genesis, blocks);
});

test("it splits events into the same pages, and clears those that are not needed", async () => {
  const alice = person("alice");
  const limits = { maxTransactions: 4000, maxBodyBytes: 2 ** 24, blockFuel: 1e11 };
  const clock = { genesisMillis: 0, slotMillis: 6000 };
  const genesis = await makeGenesis([KEYS[0]], [account(alice.id, RICH)], { ...clock, ...limits });
  await builder.init(genesis);
  const wallet = new Wallet(genesis.hash);
  const batch = tx.utility.batchAll(Array(16).fill(tx.balances.transferKeepAlive(KEYS[0].id, 1e9)));
  const crowded = await builder.build(
    genesis.hash,
    1,
    Array.from({ length: 3000 }, () => wallet.sign(alice, batch)),
  );
  assert.equal(crowded.line.more_events!.length, 1);
  replay(genesis, [crowded, await builder.build(crowded.hash, 2, [])]);
});

test("it marks only a change of code, and follows an upgrade that fails its probation", async () => {
  const alice = person("alice");
  const pairs = [account(alice.id, RICH), soleCouncillor(alice), programOf(1)];
  const genesis = await makeGenesis([KEYS[0]], pairs, { genesisMillis: 0, slotMillis: 6000 });
  await builder.init(genesis);
  const wallet = new Wallet(genesis.hash);
  const blocks: StoryBlock[] = [];
  for (const code of [await programWith("unreachable"), program(1), program(2)]) {
    const schedule = wallet.sign(alice, tx.upgrade.schedule(code, blocks.length + 2));
    for (const body of [[schedule], []]) {
      const parent = blocks.at(-1)?.hash ?? genesis.hash;
      blocks.push(await builder.build(parent, blocks.length + 1, body));
    }
  }
  replay(genesis, blocks);
  const unmarked = reseal(blocks.pop()!, { upgrades: false });
  assert.throws(() => replay(genesis, [...blocks, unmarked]), /upgrade mark/);
});

test("it follows uploads, their failures, and a program of version 2", async () => {
  const alice = person("alice");
  const pairs = [account(alice.id, RICH), soleCouncillor(alice)];
  const params = { genesisMillis: 0, slotMillis: 6000, endFuel: 100e6 };
  const genesis = await makeGenesis([KEYS[0]], pairs, params);
  await builder.init(genesis);
  const wallet = new Wallet(genesis.hash);
  const code = unhex(program(CURRENT_VERSION + 1));
  code.write("TSR2", 4);
  const { upload, scheduleUploaded } = tx.upgrade;
  const blocks: StoryBlock[] = [];
  for (const calls of [
    [scheduleUploaded(code.length, 3), scheduleUploaded(2 ** 22, 3)],
    [upload(0, hex(code)), upload(9, "0x01"), scheduleUploaded(code.length, 3)],
    [],
    [tx.balances.transferKeepAlive(KEYS[0].id, 1e12)],
  ]) {
    const body = calls.map((call) => wallet.sign(alice, call));
    blocks.push(await builder.build(blocks.at(-1)?.hash ?? genesis.hash, blocks.length + 1, body));
  }
  replay(genesis, blocks);
  const [failures, , enacted] = blocks.map(({ line }) => [
    ...valueOf("system.events", line.events),
  ]);
  const errors = failures.filter(({ event }) => event.method === "ExtrinsicFailed");
  assert.deepEqual(
    errors.map(({ event }) => event.data[0].toHex()),
    OF_UPLOADS,
  );
  assert.ok(enacted.some(({ event }) => event.method === "CodeUpdated"));
});
