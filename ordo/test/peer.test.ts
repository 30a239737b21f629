/** Bounds that must not catch an honest peer (N3, N4), on a socket that the test feeds. */

import assert from "node:assert/strict";
import { Duplex, PassThrough } from "node:stream";
import { test } from "node:test";
import { setImmediate as breathe } from "node:timers/promises";
import type { TLSSocket } from "node:tls";
import { overBudget } from "../src/budget.js";
import { sealHeader, ZERO_HASH } from "../src/core/codec/block.js";
import { AddressBook, fairSample, originOf, type Contact } from "../src/network/addresses.js";
import { frame, Link } from "../src/network/link.js";
import { Peer } from "../src/network/peer.js";
import { attentiveMillis, FairQueue, inSlices, Share, SHARES } from "../src/steps.js";
import { FULL_PRESET, genesisHeader } from "./program.js";
import { Random } from "./random.js";
import { member, until } from "./testnet.js";

function connect() {
  const socket = new Duplex({ read() {}, write: (_, __, done) => done() });
  const peer = new Peer(socket as TLSSocket, "", undefined, () => {});
  return { peer, socket };
}

test("a peer may pass on the most crowded blocks that a faulty member can seal", async () => {
  const { peer, socket } = connect();
  const announcement = [member(0).key];
  const genesis = genesisHeader(FULL_PRESET, ZERO_HASH, announcement);
  const header = sealHeader({ ...genesis, number: 1, slot: 1, announcement }, member(0));
  const body = Array(65_535).fill(Buffer.of(0));
  const blocks = Array(16).fill({ header, body, justification: null });
  const answer = peer.request({ type: "getBlocks", from: header.hash, count: 16, bodies: true });
  for (const bytes of frame({ type: "blocks", id: 0, blocks }).frames) socket.push(bytes);
  const sizes = (await answer)?.blocks.map(({ body }) => body!.length);
  assert.deepEqual([sizes, peer.closedBy], [[65_535], undefined], "the rest can be asked again");
});

test("an answer that was not asked for is not decoded", async () => {
  const { peer, socket } = connect();
  const answer = peer.request({ type: "getJustifications", setId: 0 });
  socket.push(Buffer.of(3, 6, 0, 11, 9, 0, 0, 0, 255));
  socket.push(frame({ type: "justifications", id: 0, justified: [] }).frames[0]);
  assert.deepEqual((await answer)?.justified, [], peer.closedBy);
});

test("a peer is not silent while it waits for its turn, or while this node is stalled", async (context) => {
  const { peer, socket } = connect();
  await until("it has been silent", () => peer.silentMillis > 200);
  let millis = performance.now();
  context.mock.method(performance, "now", () => millis);
  const spokeMillis = attentiveMillis();
  const { mock } = context.mock.method(SHARES.strangers, "run", (_turn: () => void) => {});
  socket.push(Buffer.of(1, 1, 0, 11));
  await breathe();
  assert.equal(peer.silentMillis, 0);

  mock.calls.at(-1)!.arguments[0]!();
  assert.ok(!socket.isPaused(), "it has had its turn");
  const before = peer.silentMillis;
  assert.ok(before <= attentiveMillis() - spokeMillis, "part of a message did not end its silence");
  millis = 1e9;
  assert.ok(peer.silentMillis - before < 100, "a stall here was held against it");
});

test("a private address is learnt only from a peer at one", () => {
  const addresses = [
    "10.1.2.3:1",
    "127.9.9.9:1",
    "[::ffff:192.168.0.1]:1",
    "[fd00::1]:1",
    "8.8.8.8:1",
  ];
  const learnt = (host: string) => {
    const book = new AddressBook();
    for (const address of addresses) book.hear(address, null, { host });
    return [...book.contacts.keys()];
  };
  assert.deepEqual([learnt("9.9.9.9"), learnt("10.0.0.1")], [["8.8.8.8:1"], addresses]);
  assert.equal(originOf("2001:db8:1:2::7"), originOf("2001:db8:1:2:3:4:5:6"));
});

test("a peer at a private address is told no outsider's hearsay that has not been reached", () => {
  const book = new AddressBook();
  for (const name of ["signer:1", "real:1"]) book.hear(name, null, { host: "9.9.9.9" });
  book.hear("inside:1", null, { host: "10.0.0.1" });
  book.contacts.get("real:1")!.reach(undefined);
  const told = (host: string) => book.sharedWith({ host }).map(({ address }) => address);
  assert.deepEqual(told("10.0.0.2"), ["real:1", "inside:1"]);
  assert.deepEqual(told("8.8.8.8"), ["signer:1", "real:1", "inside:1"]);
});

test("origins get equal time, however much one has queued and however long its jobs", (context) => {
  let millis = 0;
  context.mock.method(performance, "now", () => millis);
  for (let seed = 0; seed < 50; seed++) {
    const random = new Random(seed);
    const queue = new FairQueue();
    const used = [0, 0, 0, 0];
    for (const origin of used.keys()) {
      const jobMillis = 1 + random.below(20);
      function job(): void {
        millis += jobMillis;
        used[origin] += jobMillis;
        queue.add(`${origin}`, job);
      }
      for (let jobs = random.below(50); jobs >= 0; jobs--) queue.add(`${origin}`, job);
    }
    for (let turn = 0; turn < 200; turn++) queue.runNext();
    assert.ok(Math.max(...used) - Math.min(...used) <= 20, `seed ${seed}: ${used}`);
  }
});

test("the connections of one origin share its part of a budget", () => {
  const crowd = Array.from({ length: 100 }, () => ({ origin: "a", heldBytes: 1 }));
  const dropped = overBudget([{ origin: "b", heldBytes: 30 }, ...crowd], 100);
  assert.deepEqual(dropped, crowd.slice(70));
});

test("a flood of addresses washes out no other origin's, and is seldom chosen", () => {
  const book = new AddressBook();
  for (let port = 1; port <= 100; port++) book.hear(`8.8.8.8:${port}`, null, { host: "1.1.1.1" });
  for (let port = 1; port <= 20_000; port++) {
    book.hear(`9.9.9.9:${port}`, null, { host: `2.2.2.${port % 256}` });
  }
  const isHonest = ({ address }: Contact) => address.startsWith("8.");
  const contacts = [...book.contacts.values()];
  assert.equal(contacts.filter(isHonest).length, 100);
  assert.ok(fairSample(contacts, 200).filter(isHonest).length > 50);
});

test("hearsay does not change what a node has shown of itself", () => {
  const book = new AddressBook();
  book.learn("8.8.8.8:1")!.reach(member(0).key);
  book.hear("8.8.8.8:1", member(1).key, { host: "1.1.1.1" });
  assert.equal(book.contacts.get("8.8.8.8:1")!.validator, member(0).key);
});

test("a message overtakes the bulk that has not begun, and splits none", async () => {
  const [near, far] = [new PassThrough(), new PassThrough()];
  const ids: number[] = [];
  const link = new Link(Duplex.from({ readable: far, writable: near }), () => {});
  const state = (id: number) => frame({ type: "state", id, nodes: [Buffer.alloc(2 ** 20)] });
  for (let id = 0; id < 9; id++) link.send({ ...state(id), isBulk: true });
  assert.deepEqual([link.isClogged, link.hasRoomForBulk], [false, false]);
  link.send(state(9));
  new Link(Duplex.from({ readable: near, writable: far }), (it) => ids.push(it.readUInt32LE(1)));
  await until("all have come", () => ids.length === 10);
  assert.deepEqual(ids, [0, 9, 1, 2, 3, 4, 5, 6, 7, 8]);
});

test("small messages that waited for a turn are read in it, and not one to a turn", async () => {
  const socket = new Duplex({ read() {} });
  const turns: (() => void)[] = [];
  class WaitingLink extends Link {
    override get share() {
      return { run: (job: () => void) => void turns.push(job) } as Share;
    }
  }
  let read = 0;
  new WaitingLink(socket, () => read++);
  for (let id = 0; id < 20; id++) socket.push(frame({ type: "state", id, nodes: [] }).frames[0]);
  await breathe();
  assert.equal(read, 0);
  // A turn may run out of time, but then the next needs nothing more from the socket.
  for (let turn; (turn = turns.shift());) turn();
  assert.equal(read, 20);
});

test("a pause of the process within a job costs its origin a second at most", (context) => {
  let millis = 0;
  context.mock.method(performance, "now", () => millis);
  const queue = new FairQueue();
  let hasRun = false;
  queue.add("paused", () => (millis += 15_000));
  queue.add("paused", () => (hasRun = true));
  for (let job = 0; job < 2000; job++) queue.add("busy", () => (millis += 10));
  while (!hasRun) queue.runNext();
  assert.ok(millis <= 15_000 + 1000, `it waited for ${millis - 15_000} ms`);
});

test("a share that has given way goes on as soon as the urgent work is done", async (context) => {
  context.mock.timers.enable({ apis: ["setTimeout"] });
  context.mock.method(performance, "now", () => 0);
  const share = new Share(1 / 2);
  let hasRun = false;
  share.giveWay(true);
  share.charge(1000);
  share.run(() => (hasRun = true));
  await breathe();
  assert.equal(hasRun, false);
  share.giveWay(false);
  await breathe();
  assert.equal(hasRun, true);
});

test("a share that has given way rests often and briefly, so that no client waits long", async (context) => {
  let millis = 0;
  const rests: number[] = [];
  context.mock.method(performance, "now", () => millis);
  context.mock.method(globalThis, "setTimeout", (end: () => void, restMillis: number) => {
    rests.push(restMillis);
    millis += restMillis;
    end();
  });
  function* working() {
    for (let step = 0; step < 400; step++) yield void (millis += 0.25);
  }
  const share = new Share(3 / 4);
  share.giveWay(true);
  await inSlices(working(), share);
  assert.ok(Math.max(...rests) < 20, `it rested for ${Math.max(...rests)} ms`);
  assert.ok(millis > 15 * 100, `100 ms of work took only ${millis}`);
});
