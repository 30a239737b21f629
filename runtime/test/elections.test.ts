import assert from "node:assert/strict";
import { test } from "node:test";
import { Person } from "./chain.js";
import { EPOCH, Network, type Operator, ROLL, SERVING, STAKE } from "./network.js";

test("a richer candidate takes the poorest seat, an epoch after it is elected", () => {
  const network = new Network(7);
  const rich = network.candidate("rich");
  const poor = network.candidate("poor", STAKE - 6n);
  network.epochs();
  assert.ok(!network.serves(rich.voter));
  network.epochs();
  assert.ok(network.serves(rich.voter) && !network.serves(network.members[6].voter));
  network.epochs(4);
  assert.ok(!network.serves(poor.voter) && network.announced.length === 7);
});

test("while no quorum reports, nobody is evicted or elected, and no lock runs", () => {
  const network = new Network(7);
  const leaver = network.members[6];
  network.epochs();
  network.members.slice(0, 3).forEach(({ voter }) => network.running.delete(voter));
  network.epochs();
  network.send(leaver, network.tx.staking.stepDown());
  network.candidate("rich");
  const before = network.announced;
  network.epochs(12);
  assert.equal(network.announced, before);
  assert.deepEqual(network.unbond(leaver), ["Locked"]);
});

test("a key that reports once, and dies, cannot cost a small set its quorum", () => {
  const network = new Network(2, 3);
  const { voter } = network.candidate("fleeting");
  network.epochs();
  network.running.delete(voter);
  for (let epoch = 0; epoch < 8; epoch++) {
    network.epochs();
    assert.ok(!network.serves(voter));
  }
  assert.equal(network.read("staking.elected").length, 2);
});

test("a seat passes to a new key only once that key's node runs", () => {
  const network = new Network(4);
  const [operator] = network.members;
  const next = new Person("next key");
  network.register(operator, next);
  network.epochs(3);
  assert.ok(network.serves(operator.voter));
  network.running.add(next);
  network.epochs(2);
  assert.ok(network.serves(next) && !network.serves(operator.voter));
  assert.equal(network.announced.length, 4);
});

test("the last member cannot leave", () => {
  const network = new Network(1);
  network.send(network.members[0], network.tx.staking.stepDown());
  network.epochs(3);
  assert.ok(network.serves(network.members[0].voter));
  assert.deepEqual(network.elected, network.announced);
});

test("a silent member gives its seat to a candidate, and comes back when its node does", () => {
  const network = new Network(7);
  const sleeper = network.members[2];
  network.stop(sleeper);
  const heir = network.candidate("poorer than any member", STAKE / 2n);
  network.epochs(4);
  assert.deepEqual(network.news(), []);
  network.epochs();
  assert.deepEqual(network.news(), ["Evicted 1"]);
  assert.ok(network.serves(sleeper.voter));
  network.epochs();
  assert.deepEqual(network.news(), ["NewValidators 7"]);
  assert.ok(!network.serves(sleeper.voter) && network.serves(heir.voter));
  network.start(sleeper);
  network.epochs(2);
  assert.ok(network.serves(sleeper.voter));
});

test("cutting members off never shrinks the set, so they can stand in for the next to fail", () => {
  const network = new Network(10);
  const [first, second] = [network.members.slice(0, 3), network.members.slice(3, 6)];
  network.stop(...first);
  network.epochs(10);
  assert.equal(network.announced.length, 10);
  network.start(...first);
  network.stop(...second);
  network.epochs();
  assert.equal(network.read("staking.stalled"), undefined);
});

test("f silent members do not block their own replacement, which adds no doubtful seat", () => {
  const network = new Network(10, 20);
  const silent = network.members.slice(0, 3);
  network.stop(...silent);
  const heirs = [4n, 3n, 2n].map((times) => network.candidate(`${times}`, times * STAKE));
  network.epochs(5);
  const elected = (operators: Operator[]) => operators.map((one) => network.isElected(one));
  assert.deepEqual(elected(silent), [false, false, true]);
  assert.deepEqual(elected(heirs), [true, true, false]);
});

test("no kind of change makes another wait", () => {
  const network = new Network(16, 20, 2 * EPOCH);
  const group = (first: number) => network.members.slice(first, first + 3);
  const [silent, retiring, rotating] = [group(0), group(3), group(6)];
  network.stop(...silent);
  network.epochs(4);
  network.stepDown(...retiring);
  silent.forEach(({ name }) => network.candidate(`${name}'s heir`));
  rotating.forEach((operator) => network.rotate(operator));
  network.epochs();
  assert.deepEqual(network.news(), ["Evicted 2"]);
  const elected = (operators: Operator[]) => operators.map((one) => network.isElected(one));
  assert.deepEqual(elected(silent), [false, false, true]);
  assert.deepEqual(elected(retiring), [false, false, true]);
  assert.deepEqual(elected(rotating), [true, true, false]);
});

test("seats that rotate for ever keep out neither a candidate nor another's new key", () => {
  const network = new Network(8);
  const [first, second, honest] = network.members;
  const rich = network.candidate("rich");
  network.rotate(honest);
  for (let epoch = 0; epoch < 4; epoch++) {
    [first, second].filter((one) => network.isElected(one)).forEach((one) => network.rotate(one));
    network.epochs();
  }
  assert.ok(network.serves(rich.voter) && network.serves(honest.voter));
});

test("candidates are admitted by stake, while the doubtful seats stay within f", () => {
  const network = new Network(10, 20);
  const candidates = [1n, 2n, 3n, 4n, 5n].map((more) => network.candidate(`${more}`, more * STAKE));
  const waiting = () => candidates.filter((one) => !network.isElected(one)).length;
  network.epochs();
  assert.ok(waiting() === 3 && network.isElected(candidates[3]));
  network.epochs();
  assert.ok(waiting() === 2 && network.isElected(candidates[2]));
  network.stop(...network.members.slice(0, 2));
  network.epochs();
  assert.ok(waiting() === 1 && network.isElected(candidates[1]));
});

test("of equal stakes the newest seat is lost, and only to a greater stake", () => {
  const network = new Network(7, 9);
  const equals = ["older", "newer", "late"].map((name) => {
    const operator = network.candidate(name, STAKE / 2n);
    network.epochs(2);
    return operator;
  });
  const elected = () => equals.map((one) => network.isElected(one));
  assert.deepEqual(elected(), [true, true, false]);
  network.send(equals[2], network.tx.staking.bond(1n));
  network.epochs();
  assert.deepEqual(elected(), [true, false, true]);
});

test("a running member may not retire if that would cost the quorum, but a stopped one may", () => {
  const network = new Network(7);
  const [running, stopped, other] = network.members;
  network.stop(stopped, other);
  network.stepDown(running, stopped);
  network.epochs();
  assert.ok(network.isElected(running) && !network.isElected(stopped));
  network.epochs();
  assert.ok(!network.isElected(running));
});

test("the first quorum to answer after a stall cannot evict the others, but the second can", () => {
  const network = new Network(7);
  network.stop(...network.members);
  network.candidate("heir", STAKE / 2n);
  network.epochs(5);
  assert.deepEqual(network.state.get(network.key("staking.stalled")), new Uint8Array());
  network.start(...network.members.slice(0, 5));
  network.epochs();
  assert.deepEqual(network.news(), []);
  network.epochs();
  assert.deepEqual(network.news(), ["Evicted 1"]);
});

test("a set of two can shrink to one, which can change its key and grow again", () => {
  const network = new Network(2);
  const [leaver, last] = network.members;
  network.stepDown(leaver);
  network.epochs(2);
  assert.equal(network.announced.length, 1);
  network.rotate(last);
  const newcomer = network.candidate("newcomer");
  network.epochs(2);
  assert.ok(network.serves(last.voter) && network.serves(newcomer.voter));
});

test("the poorest seat is lost wherever it is in the list", () => {
  for (const index of [0, 1, 3]) {
    const network = new Network(4);
    const others = network.members.filter((_, other) => other !== index);
    others.forEach((operator) => network.send(operator, network.tx.staking.bond(STAKE)));
    network.candidate("rich");
    network.epochs();
    assert.ok(!network.isElected(network.members[index]));
  }
});

test("a newcomer is doubtful until it answers in its term, even with a new key", () => {
  const network = new Network(4, 6);
  const [first, second] = [3n, 2n].map((times) => network.candidate(`${times}`, times * STAKE));
  network.epochs();
  network.rotate(first);
  network.epochs();
  assert.ok(network.isElected(first) && !network.isElected(second));
  assert.equal(network.read("staking.keys", first.voter.id).since.toNumber(), EPOCH);
  network.epochs();
  assert.ok(network.isElected(second));
});

test("an answer that names the first block of a newcomer's term is enough", () => {
  const network = new Network(4, 6, ROLL);
  const [first, second] = [3n, 2n].map((times) => network.candidate(`${times}`, times * STAKE));
  network.epochs(2);
  assert.ok(network.serves(first.voter) && !network.isElected(second));
  network.stop(first);
  network.block([network.presence(first.voter)]);
  network.epochs();
  assert.ok(network.isElected(second));
});

test("a doubtful member's retirement counts only the others' doubts, and an absent one's none", () => {
  for (const othersDown of [0, 1]) {
    const network = new Network(3, 4);
    const newcomer = network.candidate("newcomer");
    network.epochs();
    network.stepDown(newcomer);
    network.stop(...network.members.slice(0, othersDown));
    network.epochs();
    assert.equal(network.isElected(newcomer), othersDown > 0);
  }
  const network = new Network(3, 4);
  const [absent] = network.members;
  network.candidate("newcomer");
  network.epochs();
  network.stepDown(absent);
  network.stop(absent);
  network.epochs();
  assert.ok(!network.isElected(absent));
});

test("seats that fall silent once elected never add up to a third", () => {
  for (const size of [4, 6, 10, 30]) {
    const network = new Network(size);
    const attackers = Array.from({ length: size }, (_, index) =>
      network.candidate(`attacker ${index}`),
    );
    let seatsWon = 0;
    for (let epoch = 0; epoch < 20; epoch++) {
      network.epochs();
      const seated = attackers.filter(({ voter }) => network.serves(voter));
      seated.forEach(({ voter }) => network.running.delete(voter));
      assert.ok(3 * seated.length < network.announced.length, `${size} seats, epoch ${epoch}`);
      seatsWon += seated.length;
    }
    assert.ok(seatsWon > 0);
  }
});

test("a set has at most 1,000 seats, of which at most 32 retire at once", () => {
  const network = new Network(1000, 1001);
  const poor = network.candidate("poor", STAKE / 2n);
  // Writing their answers is far quicker than signing them.
  const answerFor = (election: number) =>
    network.members.forEach(({ id, voter }) =>
      network.write("staking.keys", { owner: id, seen: election - 1, freeAt: SERVING }, voter.id),
    );
  network.stop(...network.members);
  answerFor(EPOCH);
  network.epochs();
  assert.ok(network.elected.length === 1000 && !network.isElected(poor));
  network.stepDown(poor, ...network.members.slice(0, 33));
  answerFor(2 * EPOCH);
  network.epochs();
  assert.equal(network.elected.length, 968);
});
