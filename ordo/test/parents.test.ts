/** How a leaf chooses and judges its parents (N17.1), on a clock that the test moves. */

import assert from "node:assert/strict";
import { EventEmitter } from "node:events";
import { PassThrough } from "node:stream";
import { test, type TestContext } from "node:test";
import { ZERO_HASH } from "../src/core/codec/block.js";
import { PREVOTE } from "../src/core/codec/votes.js";
import { ValidatorSet } from "../src/core/consensus/set.js";
import { Slots } from "../src/core/consensus/slots.js";
import { BusyChain } from "../src/network/busy.js";
import { toBitmap } from "../src/network/members.js";
import { Peer } from "../src/network/peer.js";
import { Samples } from "../src/network/samples.js";
import { Trees } from "../src/network/trees.js";
import { keyOf } from "../src/network/votes.js";
import { FULL_PRESET } from "./program.js";
import { FAST_PRESET, member } from "./testnet.js";

const slots = new Slots({ ...FULL_PRESET, ...FAST_PRESET });
const { T, U } = slots;
const keys = Array.from({ length: 31 }, (_, index) => member(index).key);
const HUB = { role: 1, room: 2 };

/** Member 0, whose peers are members 1 and on. They give what they are asked for, if they have a role. */
function start(context: TestContext, ...sayings: object[]) {
  context.mock.method(console, "log", () => {});
  const [clock, signer] = [{ timer: 0 }, { key: keys[0], voting: true, isListening: () => false }];
  const rounds = {
    current: 1,
    held: -1n,
    target: () => ({ members: rounds.held }),
  };
  const set = new ValidatorSet(0, keys);
  const consensus = {
    slots,
    clock,
    set,
    rounds,
    signers: [signer],
    position: { setId: 0, round: 1 },
  };
  const events = Object.assign(new EventEmitter(), { store: { params: FULL_PRESET } });
  const config = { trees: true, discovery: true };
  const node = Object.assign(events, { consensus, relays: true, config }) as never;
  const all = sayings.map((says, index) => {
    const peer = new Peer(new PassThrough() as never, ZERO_HASH, "dialled", () => {});
    Object.defineProperty(peer, "silentMillis", { value: 0, writable: true });
    const greeting = { keys: [keys[index + 1]], features: [] };
    const known = { greeting, origin: keys[index + 1], isMember: true, status: { round: 1 } };
    return Object.assign(peer, {
      ...known,
      wasTimely: true,
      roundTripMillis: 3,
      says: { roots: [], ...says },
    });
  });
  const scout = context.mock.fn((_: { address: string }[]) => undefined);
  const peers = Object.assign(new EventEmitter(), { connected: new Set(all), isFed: false, scout });
  const trees = new Trees(node, peers as never, () => clock.timer);
  const chain = new BusyChain(node, () => clock.timer);
  const samples = new Samples(node, peers as never, trees.parents, chain, () => clock.timer);
  const ballot = () => ({
    ...consensus.position,
    kind: PREVOTE,
    targetHash: ZERO_HASH,
    targetNumber: 0,
  });

  function pass(millis: number, { roundsEnd = true } = {}): void {
    for (const end = clock.timer + millis; clock.timer < end;) {
      clock.timer += T / 10;
      if (roundsEnd) consensus.position = { setId: 0, round: ++rounds.current };
      for (const peer of all) peers.emit("tree", peer, { gives: peer.takes, ...peer.says });
      peers.emit("lap");
      if (clock.timer % U === 0) peers.emit("unit", clock.timer / U);
      samples.review();
      trees.review();
    }
  }
  function show(peer: Peer, members: bigint, sent = 0n): void {
    const [have, included] = [members, sent].map((it) => toBitmap(it, keys.length));
    peers.emit("votes", peer, { ...ballot(), have, included, signatures: sent ? [0] : [] });
  }
  const shares = () => all.map(({ given }) => given);
  return { all, events, peers, rounds, signer, scout, ballot, pass, show, shares };
}

test("it takes near hubs that have proved keys, before roots", (context) => {
  const { all, pass, shares } = start(context, HUB, HUB, { role: 2, room: 2 }, HUB, {
    role: 1,
    room: 1,
  });
  all[0].roundTripMillis = 80;
  all[1].isMember = false;
  pass(T);
  assert.deepEqual(shares(), [0, 0, 0, 2, 1]);
});

test("hubs that are short of time are the last to be parents", (context) => {
  const { all, pass } = start(context, ...Array<object>(12).fill(HUB));
  for (const peer of all.slice(2)) peer.wants.leastPriority = 2n ** 62n;
  pass(T);
  assert.ok(all[0].given > 0 && all[1].given > 0);
});

test("no two witnesses have proved the same key", (context) => {
  const { all, pass } = start(context, HUB, HUB, ...Array<object>(8).fill({}));
  for (const peer of all.slice(2)) peer.origin = keys[3];
  for (const peer of all) peer.isVetted = true;
  pass(T);
  assert.equal(all.filter(({ isWitness }) => isWitness).length, 1);
});

test("it uses no trees where its peers make a quorum", (context) => {
  const { pass, shares } = start(context, ...Array<object>(20).fill(HUB));
  pass(U);
  assert.ok(shares().every((share) => share === 0));
});

test("one that does not give is left for 2U, and meanwhile it looks for others", (context) => {
  const roots = [{ address: Buffer.from("root:1"), isNear: true, room: 2 }];
  const { all, pass, scout } = start(context, { ...HUB, gives: 0, roots });
  const takes = [T / 2, T, 2 * U - T, T].map((millis) => (pass(millis), all[0].takes));
  assert.deepEqual(takes, [2, 0, 0, 2]);
  assert.deepEqual(
    scout.mock.calls.map((it) => it.arguments[0].map(({ address }) => address)),
    [[], ["root:1"]],
  );
});

test("a lost parent, or a silent key, sends it back to the mesh", (context) => {
  const { all, peers, pass, shares, signer } = start(context, HUB, HUB);
  const isFedAfter = (millis: number) => (pass(millis), peers.isFed);
  assert.ok(isFedAfter(T));
  all.find(({ given }) => given === 2)!.close("gone");
  assert.deepEqual([T, 2 * U - T, T].map(isFedAfter), [false, false, true]);
  assert.deepEqual(shares().sort(), [0, 2]);
  signer.voting = false;
  assert.ok(!isFedAfter(T / 10));
});

test("a parent's silence counts only while another peer is heard", (context) => {
  const { all, pass, shares } = start(context, HUB, {});
  const shareAfter = (silences: number[]) => {
    silences.forEach((silentMillis, index) => Object.assign(all[index], { silentMillis }));
    pass(T);
    return shares()[0];
  };
  assert.deepEqual(
    [
      [T / 2 - 1, 0],
      [T, T],
      [T / 2, 0],
    ].map(shareAfter),
    [2, 2, 0],
  );
});

test("trees that stall round after round are trusted ever more seldom", (context) => {
  const { peers, pass } = start(context, HUB, HUB);
  function unitsUntilFedAgain(): number {
    pass(slots.millis + 2 * T, { roundsEnd: false });
    let units = 0;
    for (; !peers.isFed; units++) pass(U);
    return units;
  }
  pass(T);
  assert.deepEqual([1, 2, 3, 4, 5, 6].map(unitsUntilFedAgain), [8, 16, 32, 64, 128, 128]);
  pass(8 * U);
  assert.equal(unitsUntilFedAgain(), 8);
});

/** Members 3 to 8 send their prevotes for so many rounds. The two parents show what is given. */
function sharesAfterRounds(context: TestContext, count: number, shown: bigint[], held = -1n) {
  const { all, pass, show, shares, rounds } = start(context, HUB, HUB, {}, {}, {}, {}, {}, {});
  rounds.held = held;
  pass(T);
  for (let round = 0; round < count; round++) {
    for (let index = 3n; index <= 8n; index++) show(all[Number(index) - 1], 0n, 1n << index);
    shown.forEach((members, index) => show(all[index], members, members));
    pass(T / 5, { roundsEnd: false });
    pass(T / 10);
  }
  return shares().slice(0, 2).map(Math.sign);
}

test("a parent is dropped if it is late with a third of the samples, in two rounds running", (context) => {
  const [four, three, quorumOfOthers] = [0b1111000n, 0b111000n, (2n ** 21n - 1n) << 10n];
  assert.deepEqual(sharesAfterRounds(context, 1, [0n, 0n]), [1, 1]);
  assert.deepEqual(sharesAfterRounds(context, 2, [four, three]), [1, 0]);
  assert.deepEqual(sharesAfterRounds(context, 2, [0n, quorumOfOthers]), [0, 1]);
});

test("for 4U after a block that is over half full, a parent has twice as long", (context) => {
  function shareAfter(count: number, unitsAgo: number, millis: number): number {
    const { all, events, pass, show, shares } = start(context, HUB, {}, {}, {});
    events.emit("whole", {}, Array(count));
    pass(T + unitsAgo * U);
    for (let round = 0; round < 2; round++) {
      for (const index of [2n, 3n, 4n]) show(all[Number(index) - 1], 0n, 1n << index);
      pass(millis, { roundsEnd: false });
      pass(T / 10);
    }
    return shares()[0];
  }
  const half = FULL_PRESET.maxTransactions / 2;
  assert.deepEqual([shareAfter(half + 1, 0, T / 5), shareAfter(half, 0, T / 5)], [2, 0]);
  assert.deepEqual([shareAfter(half + 1, 0, (2 * T) / 5), shareAfter(half + 1, 4, T / 5)], [0, 0]);
});

test("it is fed only by parents that send in time, and drops one that is late now and then", (context) => {
  const { all, peers, pass, show, shares, ballot } = start(context, HUB, {}, {}, {});
  const [parent, samples] = [all[0], 0b11100n];
  parent.wasTimely = false;
  pass(T);
  function isFedAfter(sent: bigint, { shownToIt = 0n, millis = T / 5 } = {}): boolean {
    for (const index of [2n, 3n, 4n]) show(all[Number(index) - 1], 0n, 1n << index);
    show(parent, samples, sent);
    parent.knownVotes.set(keyOf(ballot().round, PREVOTE, ZERO_HASH, 0), {
      has: 0n,
      shown: shownToIt,
    });
    pass(millis, { roundsEnd: false });
    pass(T / 10);
    return peers.isFed;
  }
  const quickly = { millis: 0 };
  assert.deepEqual(
    [peers.isFed, isFedAfter(0n, quickly), isFedAfter(samples, quickly)],
    [false, false, true],
  );
  const excused = { shownToIt: samples };
  const rounds = [isFedAfter(0n, excused), isFedAfter(0n), isFedAfter(0n, excused)];
  assert.deepEqual(rounds, [true, false, false]);
  assert.deepEqual(
    [samples, 0n, samples].map((sent) => isFedAfter(sent)),
    [true, false, true],
  );
  assert.deepEqual([isFedAfter(0n), shares()[0]], [false, 0]);
});

test("votes that were asked for count against a parent only if they came", (context) => {
  const sharesAfter = (held: bigint) => {
    const { peers, pass, shares, rounds, ballot } = start(context, HUB);
    rounds.held = held;
    pass(T);
    for (const _ of [1, 2]) pass((peers.emit("lacked", ballot(), 0b111n), T / 10));
    return shares();
  };
  assert.deepEqual([0b111n, 0n].map(sharesAfter), [[0], [2]]);
  assert.deepEqual(sharesAfterRounds(context, 2, [0n, 0n], 0n), [1, 1]);
});

test("a node that lags a round still judges its parents", (context) => {
  const { peers, pass, shares, ballot } = start(context, HUB);
  pass(T);
  for (const _ of [1, 2]) {
    peers.emit("lacked", { ...ballot(), round: ballot().round + 1 }, 0b111n);
    pass(T / 10);
  }
  assert.deepEqual(shares(), [0]);
});

test("a first parent is dropped if a third of the transactions had to be fetched past it", (context) => {
  const shareAfter = (fetched: number, isWantedWhole = true) => {
    const { all, peers, pass, shares } = start(context, HUB, {});
    all[0].isWantedWhole = isWantedWhole;
    pass(U);
    for (let count = 0; count < 60; count++) peers.emit("pooled", all[count < fetched ? 1 : 0]);
    pass(U);
    return shares()[0];
  };
  assert.deepEqual([shareAfter(20), shareAfter(21), shareAfter(60, false)], [2, 0, 2]);
});
