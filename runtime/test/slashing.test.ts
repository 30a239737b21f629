import assert from "node:assert/strict";
import { test } from "node:test";
import { compactAddLength, compactStripLength, u8aConcat } from "@polkadot/util";
import { blake2AsU8a } from "@polkadot/util-crypto";
import { doubleSeal, header, item, offendWith, seals, vote, votes } from "./evidence.js";
import { hashOf, Person, u64 } from "./chain.js";
import { StorageFuel } from "./fuel.js";
import { LATEST } from "./host.js";
import { EPOCH, LOCK, Network, STAKE } from "./network.js";

test("a lone offender loses little, at once, and its seat at the next handover", () => {
  const network = new Network(30);
  const [operator] = network.members;
  const { voter } = operator;
  const evidence = votes(vote(voter, header(voter, "a")), vote(voter, header(voter, "b")));
  network.registry.createType("Extrinsic", evidence);
  network.block([evidence]);
  assert.equal(network.stake(operator), STAKE - STAKE / 900n);
  assert.equal(
    network.read("system.account", operator.id).data.reserved.toBigInt(),
    network.stake(operator),
  );
  assert.equal(network.refusal(doubleSeal(voter)), "stale");
  network.epochs(2);
  assert.ok(!network.serves(voter));
  assert.deepEqual(network.send(operator, network.tx.staking.bond(STAKE)), ["Ejected"]);
  assert.deepEqual(network.register(operator, new Person("next key")), ["Ejected"]);
  assert.equal(network.read("staking.stakers", operator.id).slashed.toBigInt(), STAKE / 900n);
});

test("when over a third offend, even the first to be reported loses everything", () => {
  const network = new Network(10);
  const offenders = network.members.slice(0, 4);
  network.block();
  for (const { voter } of offenders) network.block([doubleSeal(voter)]);
  assert.deepEqual(
    offenders.map((each) => network.stake(each) / 10n ** 13n),
    [99n, 84n, 50n, 0n],
  );
  network.epochs(3 + Math.ceil(LOCK / EPOCH));
  assert.equal(network.announced.length, 6);
  const before = network.free(offenders[0])!;
  assert.equal(network.stake(offenders[0]), 0n); // An election has taken the rest.
  assert.deepEqual(network.unbond(offenders[0]), ["Unbonded"]);
  assert.ok(network.free(offenders[0])! < before);
  assert.equal(network.refusal(doubleSeal(offenders[0].voter)), "stale");
});

test("a retired key is liable for the lock, and no longer", () => {
  const network = new Network(4);
  const [operator] = network.members;
  network.send(operator, network.tx.staking.stepDown());
  network.epochs(2);
  network.live(LOCK - 1);
  assert.equal(network.refusal(doubleSeal(operator.voter)), undefined);
  network.block();
  assert.equal(network.refusal(doubleSeal(operator.voter)), "stale");
});

test("nothing that an honest key signs, here or on another chain, is evidence", () => {
  const network = new Network(4);
  const [{ voter }, { voter: other }] = network.members;
  const [a, b] = [header(voter, "a"), header(voter, "b")];
  const foreign = header(voter, "b", { chain: hashOf(99) });
  const cases = {
    "one seal twice": seals(voter, a, a),
    "two slots": seals(voter, a, header(voter, "b", { slot: 6 })),
    "another's seal": seals(voter, a, header(other, "b")),
    "a seal on another chain": seals(voter, a, foreign),
    "a seal that names no chain": seals(voter, a, header(voter, "b", { chain: null })),
    "one vote twice": votes(vote(voter, a), vote(voter, a)),
    "two rounds": votes(vote(voter, a), vote(voter, b, { round: 4 })),
    "two sets": votes(vote(voter, a), vote(voter, b, { set: 78 })),
    "two kinds": votes(vote(voter, a), vote(voter, b, { kind: 1 })),
    proposals: votes(vote(voter, a, { kind: 2 }), vote(voter, b, { kind: 2 })),
    "two keys": votes(vote(voter, a), vote(other, b)),
    "a vote on another chain": votes(vote(voter, a), vote(voter, foreign)),
    "the same, first": votes(vote(voter, foreign), vote(voter, a)),
    "the same, shown with another header": votes(
      vote(voter, a),
      vote(voter, foreign, { shown: b }),
    ),
  };
  for (const [name, evidence] of Object.entries(cases)) {
    assert.equal(network.refusal(evidence), "signature", name);
  }
});

test("only a true seed item names the chain, in a header of at most eight items", () => {
  const network = new Network(4);
  const { voter } = network.members[0];
  const filler = item(0, "none");
  const upgradeMark = Uint8Array.of(8);
  const cases: [Uint8Array[], string | undefined][] = [
    [[item(4, "TSRS", hashOf(0), hashOf(7)), ...Array(5).fill(filler)], undefined],
    [[item(4, "TSRS", hashOf(0), hashOf(7)), ...Array(6).fill(filler)], "signature"],
    [[item(4, "TSRS", hashOf(0), hashOf(7)), upgradeMark], undefined],
    [[item(6, "TSRS", hashOf(0), hashOf(7))], "signature"],
    [[item(4, "TSRE", hashOf(0), hashOf(7))], "signature"],
    [[item(4, "TSRS", hashOf(0))], "signature"],
  ];
  cases.forEach(([more, refusal], index) => {
    const second = header(voter, "b", { chain: null, more });
    assert.equal(network.refusal(seals(voter, header(voter, "a"), second)), refusal, `${index}`);
  });
});

test("changing any byte of evidence gets it refused, without a trap", () => {
  const network = new Network(4);
  const { voter } = network.members[0];
  const twoVotes = votes(vote(voter, header(voter, "a")), vote(voter, header(voter, "b")));
  for (const evidence of [twoVotes, doubleSeal(voter)]) {
    assert.equal(network.refusal(evidence), undefined);
    for (let at = 0; at < evidence.length; at++) {
      assert.ok(network.refusal(evidence.with(at, evidence[at] ^ 0x05)), `byte ${at}`);
    }
  }
});

test("a penalty is settled once, however many offend later", () => {
  const network = new Network(10);
  const [first] = network.members;
  network.block([doubleSeal(first.voter)]);
  const incident = network.read("staking.stakers", first.id).incident.toNumber();
  network.epochs(2);
  network.live(LOCK + 1);
  assert.deepEqual(network.unbond(first, 1n), ["Unbonded"]);
  network.write("staking.incidents", { offenders: 4, seats: 10, staked: 4n * STAKE }, incident);
  assert.deepEqual(network.unbond(first, 1n), ["Unbonded"]);
});

test("two precommits conflict too, and a pool holds a key's offence apart from its presence", () => {
  const network = new Network(4);
  const { voter } = network.members[0];
  network.runTo(EPOCH - 1);
  const [a, b] = ["a", "b"].map((body) => vote(voter, header(voter, body), { kind: 1 }));
  [network.presence(voter), votes(a, b)].forEach((report, kind) => {
    const sender = blake2AsU8a(u8aConcat([kind], voter.id));
    const answer = u8aConcat(
      [0],
      sender,
      u64(0),
      u64(0),
      u64(2n ** 62n + 2n ** 61n + BigInt(1 - kind)),
    );
    assert.deepEqual(network.ask("validate", report), answer);
  });
});

test("a report of no known kind, or with bytes left over, is malformed", () => {
  const network = new Network(4);
  network.runTo(EPOCH - 1);
  const [, report] = compactStripLength(network.presence(network.members[0].voter));
  for (const bytes of [report.with(2, 3), u8aConcat(report, [0])]) {
    assert.equal(network.refusal(compactAddLength(bytes)), "malformed");
  }
});

test("an offender that waits for a seat is passed over, and its lock starts anew", () => {
  const network = new Network(4);
  const [operator] = network.members;
  network.send(operator, network.tx.staking.stepDown());
  network.epochs(2);
  network.runTo(network.number + EPOCH - 3);
  const lockOf = () => network.locksOf(operator)[1];
  network.write(
    "staking.stakers",
    { stake: STAKE, key: operator.voter.id, freeAt: lockOf() },
    operator.id,
  );
  network.block([network.presence(operator.voter)]);
  assert.equal(network.read("staking.queue").length, 1);

  const now = BigInt(network.number + 99);
  network.block([doubleSeal(operator.voter)]);

  assert.equal(lockOf(), now + BigInt(LOCK));
  assert.equal(network.events()[0].event.method, "Offended");
  network.epochs();
  assert.equal(network.elected.length, 3);
});

test("an only validator that offends loses everything", () => {
  const network = new Network(1);
  network.block([doubleSeal(network.members[0].voter)]);

  assert.equal(network.stake(network.members[0]), 0n);
});

test("presence is refused from a key that has retired, and for a block that is yet to come", () => {
  const network = new Network(4);
  const [retired, { voter }] = network.members;
  network.stepDown(retired);
  network.epochs(2);
  network.runTo(network.number + EPOCH - 1);

  assert.equal(network.refusal(network.presence(voter)), undefined);
  assert.equal(network.refusal(network.presence(retired.voter)), "stale");
  const withoutHash = network.presence(voter, network.number + 1, new Uint8Array());
  assert.equal(network.refusal(withoutHash), "signature");
});

for (const version of [1, LATEST]) {
  test(`no report runs out of fuel in version ${version}, with a branch at every nibble of its paths`, () => {
    /** Far more than its instructions, with the hashing of the longest headers. */
    const SLACK = 4_000_000;
    const network = new Network(4);
    network.install(version);
    const { id, voter } = network.members[0];
    network.runTo(EPOCH - 1);
    const paths = [
      network.key("system.account", id),
      network.key("staking.stakers", id),
      network.key("staking.keys", voter.id),
    ];
    for (const path of paths) {
      for (let at = "0x".length + 64; at < path.length; at++) {
        const neighbour = path.slice(0, at) + (path[at] === "0" ? "1" : "0") + path.slice(at + 1);
        network.state.set(neighbour, new Uint8Array());
      }
    }
    for (const report of [network.presence(voter), doubleSeal(voter)]) {
      const limit = Buffer.from(network.ask("admit", report)).readBigUInt64LE(1);
      assert.equal(limit, 24_000_000n);
      const meter = (network.dispatchMeter = new StorageFuel(network.state));
      network.apply(report);
      assert.ok(meter.used > SLACK && meter.used + SLACK < limit, `${meter.used}`);
    }
  });
}

test("cheap offenders raise a lone offender's penalty by no more than they staked", () => {
  const network = new Network(10);
  const [victim, ...cheap] = network.members.slice(0, 5);
  const little = STAKE / 1000n;
  network.block();
  for (const member of cheap) offendWith(network, member, little);
  network.block([doubleSeal(victim.voter)]);

  assert.equal(STAKE - network.stake(victim), STAKE / 100n + 4n * little);
});

test("cheap offenders add no more than they staked, though another member has slipped too", () => {
  const lossOfTheSecond = (heads: number) => {
    const network = new Network(10);
    const [first, second, ...others] = network.members;
    network.block();
    network.block([doubleSeal(first.voter)]);
    for (const member of others.slice(0, heads)) offendWith(network, member, STAKE / 1000n);
    network.block([doubleSeal(second.voter)]);
    return STAKE - network.stake(second);
  };
  assert.ok(lossOfTheSecond(2) - lossOfTheSecond(0) <= (2n * STAKE) / 1000n);
});

test("a penalty is the least that any group would pay by its heads, plus what the rest staked", () => {
  const seats = 13n;
  const stakes = [3n, 900n, 40n, 1000n, 1n, 250n, 1000n, 600n, 2n].map((one) => one * 10n ** 12n);
  const leastOver = (own: bigint, others: bigint[], heads: bigint): bigint => {
    const share = 3n * heads - 2n < seats ? 3n * heads - 2n : seats;
    if (others.length === 0) return (own * share ** 2n) / seats ** 2n;
    const [next, ...rest] = others;
    const [inside, outside] = [
      leastOver(own, rest, heads + 1n),
      next + leastOver(own, rest, heads),
    ];
    return inside < outside ? inside : outside;
  };

  for (const order of [stakes, stakes.toReversed()]) {
    const network = new Network(Number(seats));
    network.block();
    order.forEach((stake, index) => {
      const member = network.members[index];
      offendWith(network, member, stake);
      assert.equal(stake - network.stake(member), leastOver(stake, order.slice(0, index), 1n));
    });
    const { incident } = network.read("staking.stakers", network.members[0].id);
    assert.equal(network.read("staking.richest", incident).length, 5);
  }
});

test("members that offend one by one, and keep their seats by a stall, are one incident", () => {
  const network = new Network(10);
  const offenders = network.members.slice(0, 4);
  network.stop(...offenders);
  for (const { voter } of offenders) {
    network.block([doubleSeal(voter)]);
    network.epochs(Math.ceil(LOCK / EPOCH));
  }

  assert.ok(offenders.every(({ voter }) => network.serves(voter)));
  assert.equal(network.stake(offenders[3]), 0n);
});

test("before version 5, when over a third offend, even the first to be reported loses everything", () => {
  const network = new Network(10);
  network.install(4);
  const offenders = network.members.slice(0, 4);
  network.block();
  for (const { voter } of offenders) network.block([doubleSeal(voter)]);
  assert.deepEqual(
    offenders.map((each) => network.stake(each) / 10n ** 13n),
    [99n, 84n, 50n, 0n],
  );
  network.epochs(3 + Math.ceil(LOCK / EPOCH));
  assert.equal(network.announced.length, 6);
  const before = network.free(offenders[0])!;
  assert.deepEqual(network.unbond(offenders[0]), ["Slashed", "Unbonded"]);
  assert.ok(network.free(offenders[0])! < before);
  assert.equal(network.refusal(doubleSeal(offenders[0].voter)), "stale");
});

test("before version 5, offences are one incident until half a lock passes without any", () => {
  for (const [gap, incident] of [
    [LOCK / 2 - 1, 1],
    [LOCK / 2, 2],
  ]) {
    const network = new Network(4, 4, 1000);
    network.install(4);
    const [first, second] = network.members;
    network.block();
    network.block([doubleSeal(first.voter)]);
    network.runTo(network.number + gap - 1);
    network.block([doubleSeal(second.voter)]);

    assert.equal(network.read("staking.stakers", second.id).incident.toNumber(), incident);
    assert.equal(network.read("staking.lastIncident").toNumber(), incident);
    assert.equal(network.read("staking.incidents", incident).offenders.toNumber(), 3 - incident);
    assert.equal(network.stake(second), incident === 1 ? 0n : STAKE - 1n - (STAKE - 1n) / 16n);
  }
});

test("before version 5, an offender that is elected, and has yet to serve, keeps its incident open too", () => {
  const network = new Network(4, 5);
  network.install(4);
  const { voter } = network.candidate("newcomer");
  network.epochs();
  network.stop(...network.members);
  network.block([doubleSeal(voter)]);
  network.epochs(Math.ceil(LOCK / EPOCH));
  network.block([doubleSeal(network.members[0].voter)]);

  assert.ok(!network.serves(voter));
  assert.equal(network.read("staking.lastIncident").toNumber(), 1);
});

test("an offender that is elected, and has yet to serve, is counted again with later ones", () => {
  const network = new Network(4, 5);
  const newcomer = network.candidate("newcomer");
  const incident = () => network.read("staking.stakers", newcomer.id).incident.toNumber();
  network.epochs();
  network.stop(...network.members);
  network.block([doubleSeal(newcomer.voter)]);
  const first = incident();
  network.epochs(Math.ceil(LOCK / EPOCH));

  assert.ok(!network.serves(newcomer.voter));
  assert.ok(first > 0 && incident() > first);
});

test(
  "two prevotes of one round are evidence though one names a block that nobody has",
  { todo: "known bug offence-without-evidence: the report is refused" },
  () => {
    const network = new Network(4);
    const { voter } = network.members[0];
    const madeUp = vote(voter, header(voter, "b"), { shown: new Uint8Array() });
    assert.equal(
      network.refusal(votes(vote(voter, header(voter, "a")), madeUp)),
      undefined,
      "the report is refused",
    );
  },
);
