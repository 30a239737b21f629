import assert from "node:assert/strict";
import { test } from "node:test";
import { u8aConcat, u8aToHex } from "@polkadot/util";
import { blake2AsU8a } from "@polkadot/util-crypto";
import { author, hashOf } from "./chain.js";
import { EPOCH, LOCK, Network, Operator, ROLL, SERVING, STAKE } from "./network.js";

/** Three of ten have been silent for five epochs, and two have just been evicted. Seats are spare. */
function afterEviction() {
  const network = new Network(10, 12);
  const [first, second] = [network.members.slice(0, 3), network.members.slice(3, 6)];
  network.stop(...first);
  ["heir", "other heir"].forEach((name) => network.candidate(name));
  network.epochs(5);
  assert.deepEqual(network.news(), ["Evicted 2"]);
  return { network, first, second };
}

test("evicted members that return in time keep their seats", () => {
  const { network, first, second } = afterEviction();
  network.start(...first);
  network.stop(...second);
  network.epochs();
  assert.equal(network.announced.length, 12);
  assert.deepEqual(network.locksOf(first[0]), [SERVING, SERVING]);
});

test("an evicted member that has stepped down, or whose seat is taken, is not kept", () => {
  const { network, first } = afterEviction();
  network.start(...first);
  network.stepDown(first[0]);
  network.epochs();
  assert.ok(!network.serves(first[0].voter) && network.serves(first[1].voter));

  const full = new Network(7);
  const [sleeper] = full.members;
  full.stop(sleeper);
  full.epochs(4);
  const heir = full.candidate("heir", STAKE / 2n);
  full.epochs();
  full.start(sleeper);
  full.epochs();
  assert.ok(full.serves(heir.voter) && !full.serves(sleeper.voter));
});

test("a set takes over only on answers from the roll call", () => {
  for (const age of [ROLL, ROLL + 1]) {
    const network = new Network(4);
    const [leaver, late] = network.members;
    network.stepDown(leaver);
    network.epochs();
    network.stop(late);
    network.runTo(2 * EPOCH - age);
    const report = network.presence(late.voter);
    network.block(network.refusal(report) ? [] : [report]);
    network.epochs();
    assert.equal(network.announced.length, age === ROLL ? 3 : 4);
  }
});

test("with a pace of four, a roll call allows for twelve blocks of lag", () => {
  const network = new Network(4, 4, 32, 2);
  network.write("system.pace", 4);
  const { voter } = network.members[0];
  network.runTo(31);
  assert.equal(network.refusal(network.presence(voter, 17)), "stale");
  assert.equal(network.refusal(network.presence(voter, 18)), undefined);
});

test("a set that does not answer is forgotten, and the locks of its newcomers start", () => {
  const network = new Network(2, 3);
  const fleeting = network.candidate("fleeting");
  const [rotating] = network.members;
  network.rotate(rotating);
  network.epochs();
  assert.ok(network.isElected(fleeting) && network.isElected(rotating));
  assert.deepEqual(network.locksOf(fleeting), [SERVING, SERVING]);
  network.stop(fleeting, rotating);
  network.epochs();
  assert.deepEqual(network.elected, network.announced);
  const freeAt = BigInt(network.number + 99 + LOCK);
  assert.deepEqual(network.locksOf(fleeting), [freeAt, freeAt]);
  assert.deepEqual(network.locksOf(rotating), [freeAt, SERVING]);
});

test("a set that answers takes over from one that does not", () => {
  const { network, first, second } = afterEviction();
  network.stop(second[0]);
  network.epochs();
  assert.ok(!network.serves(first[0].voter));
});

test("presence must name a block of this chain's roll call, and is free only now and then", () => {
  const network = new Network(4, 4, 16, 2);
  const { voter } = network.members[0];
  network.runTo(31);
  assert.equal(network.refusal(network.presence(voter, 32)), "signature");
  assert.equal(network.refusal(network.presence(voter, 30, hashOf(29))), "signature");
  assert.equal(network.refusal(network.presence(voter, 26)), "stale");
  assert.equal(network.refusal(network.presence(new Operator("stranger"))), "stale");
  assert.equal(network.refusal(network.presence(voter, 27)), undefined);

  network.runTo(46);
  network.block([network.presence(voter, 43)]);
  assert.equal(network.refusal(network.presence(voter, 46)), "stale");
  assert.equal(network.refusal(network.presence(voter, 47)), undefined);
});

test("in a short epoch every later block may be named, but none twice", () => {
  const network = new Network(1, 1, 3);
  const { voter } = network.members[0];
  network.epochs();
  assert.equal(network.refusal(network.presence(voter, 2)), "stale");
  assert.equal(network.refusal(network.presence(voter, 3)), undefined);
});

test("a key's first report may name any block of the roll call, and only then is it present", () => {
  const network = new Network(1, 2, 12, 12);
  const { voter } = network.members[0];
  network.runTo(12);
  assert.ok(network.read("staking.stalled"));

  const fresh = new Network(1, 2, 12, 12);
  fresh.block();
  fresh.block([fresh.presence(voter, 1)]);
  assert.equal(fresh.refusal(fresh.presence(voter, 2)), "stale");
  fresh.runTo(12);
  assert.ok(!fresh.read("staking.stalled"));
});

test("an answer that comes just after an election is too late", () => {
  const network = new Network(4);
  network.runTo(EPOCH);
  assert.equal(network.refusal(network.presence(network.members[0].voter, EPOCH - 1)), "stale");
});

test("a chain with no set, or no elections, announces none", () => {
  const network = new Network(0);
  network.epochs();
  assert.deepEqual(network.news(), []);
  assert.ok(network.read("staking.stalled"));

  const fixed = new Network(1, 1, EPOCH, 0);
  fixed.runTo(EPOCH - 1);
  assert.equal(fixed.refusal(fixed.presence(fixed.members[0].voter)), "stale");
  assert.deepEqual(fixed.block(), Uint8Array.of(0));
});

test("without a stated epoch, the period is one", () => {
  const network = new Network(4, 4, 5, 5);
  network.stepDown(network.members[0]);
  network.epochs(2);
  assert.deepEqual([network.number, network.news()], [10, ["NewValidators 3"]]);
});

test("the queue has one place for a staker, by stake and then by time, until the election", () => {
  const network = new Network(4, 4, 3);
  const crowd = [0n, 1n, 0n].map((more, index) => network.candidate(`${index}`, STAKE / 2n + more));
  const places = () =>
    network.read("staking.queue")?.map(([, id]: any) => crowd.findIndex((one) => id.eq(one.id)));
  network.stop(...crowd);
  network.epochs();
  network.block(crowd.map(({ voter }) => network.presence(voter)));
  assert.deepEqual([...places()], [1, 0, 2]);
  network.block([network.presence(crowd[0].voter)]);
  assert.deepEqual([...places()], [1, 2, 0]);
  network.block();
  assert.equal(places(), undefined);
});

test("a staker that steps down, or takes another key, gives up its place", () => {
  const network = new Network(4, 4, 16);
  const [leaver, rotating] = crowdOf(network, [1, 0]);
  hear(network, [leaver, rotating]);
  network.stepDown(leaver);
  assert.ok(network.read("staking.queue").eq([[STAKE / 2n, rotating.id]]));
  network.rotate(rotating);
  assert.equal(network.read("staking.queue"), undefined);
});

test("an evicted member that returns keeps its seat wherever it stood in the set", () => {
  for (const index of [0, 1, 2, 3]) {
    const network = new Network(4, 5);
    network.stop(network.members[index]);
    network.candidate("heir");
    network.epochs(5);
    network.start(network.members[index]);
    network.epochs();
    assert.equal(network.announced.length, 5);
  }
});

test("a set is announced whole on either side of the size at which its count takes two bytes", () => {
  for (const size of [63, 64, 65]) {
    const network = new Network(size + 1);
    network.stepDown(network.members[0]);
    network.epochs(2);
    assert.equal(network.announced.length, size);
    assert.equal(network.read("staking.validators").length, size);
  }
});

/** Offers the answers as an author would, by priority. Returns how many a block took. */
function hear(network: Network, operators: Operator[]): number {
  const taken = operators
    .map(({ voter }) => network.presence(voter))
    .filter((report) => !network.refusal(report, "validate"))
    .map((report) => ({ report, priority: priorityOf(network, report) }))
    .sort((a, b) => Number(b.priority - a.priority));
  return network.build(taken.map(({ report }) => report));
}

function priorityOf(network: Network, report: Uint8Array): bigint {
  return Buffer.from(network.ask("validate", report)).readBigUInt64LE(49);
}

/** Candidates whose stakes rise by these units from the least, just before a roll call. */
function crowdOf(network: Network, units: number[]): Operator[] {
  const crowd = units.map((more, index) =>
    network.candidate(`${index}`, STAKE / 2n + BigInt(more)),
  );
  network.stop(...crowd);
  network.epochs();
  network.runTo(network.number + network.epoch - ROLL);
  return crowd;
}

const range = (count: number) => Array.from({ length: count }, (_, index) => index);

test("a crowd of candidates gets 32 answers into a block, even if each outbids the last", () => {
  const network = new Network(4, 5, 128);
  const crowd = crowdOf(network, range(100));
  assert.equal(hear(network, crowd.slice(0, 50)), 32);
  assert.equal(hear(network, crowd.slice(0, 50)), 0);
  assert.equal(hear(network, crowd), 32);
  network.epochs();
  assert.ok(network.isElected(crowd[99]));
});

test("a full queue lets in a greater stake, and not an equal one", () => {
  const network = new Network(4, 5, 128);
  const [newcomer, ...crowd] = crowdOf(network, [1, ...Array(40).fill(0)]);
  assert.equal(hear(network, crowd), 32);
  assert.equal(network.refusal(network.presence(crowd[39].voter), "validate"), "stale");
  assert.equal(hear(network, [newcomer, network.members[0]]), 2);
  network.epochs();
  assert.ok(network.isElected(newcomer));
});

test("those who fill the queue cannot withdraw until the election", () => {
  const network = new Network(4, 4, 128);
  const [outsider, first, second, ...others] = crowdOf(network, range(33));
  hear(network, [outsider, first, second, ...others]);
  assert.deepEqual(network.send(first, network.tx.staking.stepDown()), ["Locked"]);
  assert.deepEqual(network.register(second, new Operator("another").voter), ["Locked"]);
  assert.deepEqual(network.send(outsider, network.tx.staking.stepDown()), ["SteppedDown"]);
  assert.deepEqual(network.send(first, network.tx.staking.stepDown()), ["SteppedDown"]);
});

test("a member's answer outranks every candidate's, and candidates' rank by stake", () => {
  const network = new Network(4);
  const [poor, rich] = [STAKE, 1000n * STAKE].map((stake) => network.candidate(`${stake}`, stake));
  network.stop(network.members[0], poor, rich);
  network.runTo(EPOCH - 1);
  const priorities = [poor, rich, network.members[0]].map(({ voter }) =>
    priorityOf(network, network.presence(voter)),
  );
  const leads = [STAKE, 1000n * STAKE, 2n ** 61n + 1n];
  assert.deepEqual(
    priorities,
    leads.map((lead) => 2n ** 62n + lead),
  );
});

test(
  "no more of a crowd's answers go before payments than the queue takes",
  { todo: "known bug crowd-delays-payments: too many free answers" },
  () => {
    const network = new Network(4);
    const crowd = Array.from({ length: 40 }, (_, index) => network.candidate(`${index}`, STAKE));
    network.stop(...crowd);
    network.epochs();
    network.runTo(network.number + EPOCH - 1);
    const first = crowd.filter(
      ({ voter }) => priorityOf(network, network.presence(voter)) > 2n ** 62n,
    );
    assert.ok(first.length <= 32, `too many free answers go first: ${first.length}`);
  },
);

test("no stake, however great, lifts a candidate's answer to a member's", () => {
  const network = new Network(4);
  const { id, voter } = network.candidate("rich");
  network.runTo(EPOCH - 1);
  const leads = [2n ** 61n - 2n, 2n ** 61n, 2n ** 64n].map((stake) => {
    network.write(
      "staking.stakers",
      { ...network.read("staking.stakers", id).toJSON(), stake },
      id,
    );
    return priorityOf(network, network.presence(voter)) - 2n ** 62n;
  });
  assert.deepEqual(leads, [2n ** 61n - 2n, 2n ** 61n - 1n, 2n ** 61n - 1n]);
});

test("in a set of any size, a secret is mixed into the seed from 32 blocks after its commitment", () => {
  const secret = new Uint8Array(32).fill(7);
  const draw = u8aConcat(secret, blake2AsU8a(secret));
  for (const age of [31, 32]) {
    const network = new Network(1, 100);
    network.block([], author, draw);
    network.runTo(age);
    network.block([], author, draw);
    const mix = u8aToHex(blake2AsU8a(u8aConcat(new Uint8Array(32), secret)));
    assert.equal(network.read("staking.mix")?.toHex(), age === 32 ? mix : undefined);
    assert.equal(network.read("staking.seed").toHex(), network.seed);
  }
});

test("a block with no draw commits its author to nothing", () => {
  const key = u8aToHex(u8aConcat(":draw:", author.id));
  const network = new Network(1);
  network.block();
  assert.ok(!network.state.has(key));
  network.block([], author, new Uint8Array(64));
  assert.ok(network.state.has(key));
});

test("an owner whose address is all zeros is freed like any other", () => {
  const network = new Network(10);
  const [{ voter }] = network.members;
  const id = new Uint8Array(32);
  network.write("staking.stakers", { stake: 1, key: voter.id, freeAt: SERVING, seated: true }, id);
  network.write("staking.keys", { owner: id, freeAt: SERVING }, voter.id);
  network.running.delete(voter);
  network.candidate("heir", STAKE / 2n);
  network.epochs(6);
  assert.ok(!network.serves(voter));
  assert.ok(network.read("staking.stakers", id).seated.isFalse);
});
