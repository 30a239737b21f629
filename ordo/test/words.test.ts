/** What a running node says of its coming turns, and whose words it passes on (B8.1, N8.1). */

import assert from "node:assert/strict";
import { EventEmitter } from "node:events";
import { test, type TestContext } from "node:test";
import { setImmediate as breathe } from "node:timers/promises";
import { sealHeader, ZERO_CHALLENGE, ZERO_HASH, type Key } from "../src/core/codec/block.js";
import { PREVOTE, voteMessage, wordMessage, type Word } from "../src/core/codec/votes.js";
import { Consensus, emptyChain } from "../src/core/consensus/consensus.js";
import { authors } from "../src/core/execution/schedule.js";
import { SigningLog } from "../src/core/signing/log.js";
import { Signer } from "../src/core/signing/signer.js";
import { withFeatures } from "../src/network/features.js";
import type { Core } from "../src/node/core.js";
import { Load } from "../src/node/load.js";
import { Saying } from "../src/node/saying.js";
import { FULL_PRESET, genesisHeader } from "./program.js";
import { dialler } from "./stranger.js";
import { member, Testnet, until } from "./testnet.js";

const members = [0, 1, 2, 3].map(member);
const keys = members.map(({ key }) => key);
const timings = { gossipMillis: 500, widthMillis: 300, heardMillis: 1000 };
const genesis = genesisHeader({ ...FULL_PRESET, slotMillis: 300, timings }, ZERO_HASH, keys);

/** Member 0, which like the others is an author of every slot. */
function start() {
  const start = { wallMillis: -2000, challenge: ZERO_CHALLENGE, isLaunch: true, isAdmitted: true };
  const signer = new Signer(members[0], new SigningLog(keys[0]));
  const consensus = new Consensus(genesis, emptyChain(genesis), [signer], start);
  const sign = async (_: Key, message: Buffer) => members[0].sign(message);
  const arrivals = { waitMillis: 1000 };
  const node = Object.assign(new EventEmitter(), {
    consensus,
    sign,
    pool: { arrivals },
  }) as unknown as Core;
  const load = new Load(node);
  new Saying(Object.assign(node, { load }));
  const { clock, set, tree } = consensus;

  async function saysAt(millis: number): Promise<string[]> {
    const said: string[] = [];
    node.removeAllListeners("word").on("word", (it) => said.push(`${it.slot} ${it.isAble}`));
    clock.advance(millis, millis + 2000);
    node.emit("changed");
    node.emit("settled");
    await breathe();
    return said;
  }

  /** A child of the head becomes whole, and so many others prevote it. */
  function receive(slot: number, prevotes: number, transactions = 0) {
    const parent = tree.head.header;
    const author = members[keys.indexOf(authors(genesis, keys, parent, slot)[0])];
    const place = { parentHash: parent.hash, number: parent.number + 1, slot, rank: 0 };
    const header = sealHeader({ ...genesis, ...place, announcement: null }, author);
    tree.add(header, "whole");
    tree.place();
    node.emit("whole", header, Array(transactions));
    consensus.enterRound(header.number);
    const target = { targetHash: header.hash, targetNumber: header.number };
    const ballot = { ...target, kind: PREVOTE, round: header.number, setId: set.id };
    for (const pair of members.slice(1, 1 + prevotes)) {
      consensus.takeVote({ ...ballot, key: pair.key, signature: pair.sign(voteMessage(ballot)) });
    }
    return header;
  }
  return { consensus, tree, signer, load, arrivals, saysAt, receive };
}

test("a key says one word for a slot, U/3 ahead, and is not able if that is late", async () => {
  const { saysAt } = start();
  assert.deepEqual(await saysAt(266), ["1 false"]);
  assert.deepEqual(await saysAt(267), ["2 true"]);
  assert.deepEqual(await saysAt(400), []);
});

test("nor if it could not seal", async () => {
  const { saysAt, signer } = start();
  signer.log.slotFloor = 2;
  assert.deepEqual([await saysAt(300), await saysAt(600)], [["2 false"], ["3 true"]]);
});

test("nor while it is slow over a block, unless the others are too", async () => {
  for (const [prevotes, word] of [[1, "3 true"] as const, [2, "3 false"] as const]) {
    const { saysAt, receive } = start();
    await saysAt(370);
    receive(1, prevotes);
    assert.deepEqual(await saysAt(600), [word]);
  }
});

/**
 * A block comes in each slot. A quorum decides it at once, unless it is heavy for all.
 * For each, gives "a" if the node then keeps up, "n" if not, and "L" if it also leaves payments alone.
 */
function importing(context: TestContext, { saysAt, receive, tree, load } = start()) {
  context.mock.method(console, "log", () => {});
  let slot = 0;
  return async (blocks: number, kind: "quick" | "slow" | "heavy", transactions = 1000) => {
    let states = "";
    for (const last = slot + blocks; slot++ < last;) {
      await saysAt(300 * slot + 10);
      tree.add(receive(slot, 1, transactions), "valid");
      if (kind !== "heavy") tree.provenNumber = slot;
      await saysAt(300 * slot + (kind === "quick" ? 20 : 240));
      states += load.keepsUp ? "a" : load.standsAside ? "L" : "n";
    }
    slot--;
    return states;
  };
}

test("nor while five of the last eight blocks were slow, but small ones cost it no pool", async (context) => {
  const imports = importing(context);
  assert.equal(await imports(6, "slow", 250), "aaaann");
  assert.equal(await imports(5, "quick", 250), "nnnaa");
});

test("blocks that are heavy for all put no node behind", async (context) => {
  assert.equal(await importing(context)(12, "heavy"), "a".repeat(12));
});

test("a node that is behind stays so for 8U, and for twice as long if it soon is again", async (context) => {
  const imports = importing(context);
  async function staysFor(blocks: number, thenQuick: number): Promise<void> {
    assert.equal(await imports(5, "slow"), "aaaaL");
    const states = await imports(blocks + thenQuick, "quick");
    assert.equal(states, "L".repeat(blocks) + "a".repeat(thenQuick));
  }
  await staysFor(27, 27);
  await staysFor(27, 2);
  await staysFor(54, 1);
});

test("a node that is slow even with no pool does not try one again", async (context) => {
  assert.equal(await importing(context)(40, "slow"), "aaaa" + "L".repeat(36));
});

test("authors that make empty blocks end its stay", async (context) => {
  const imports = importing(context);
  await imports(8, "slow");
  assert.equal(await imports(8, "quick", 0), "LLLLLLaa");
});

test("its stay begins at once if a slow block has waited for U/2", async (context) => {
  context.mock.method(console, "log", () => {});
  const { saysAt, receive, tree, load } = start();
  await saysAt(310);
  tree.add(receive(1, 2, 2001), "valid");
  await saysAt(320);
  await saysAt(610);
  receive(2, 2);
  const staysAt = async (millis: number) => (await saysAt(millis)) && load.standsAside;
  assert.deepEqual([await staysAt(1109), await staysAt(1110)], [false, true]);
});

test("it keeps a pool that keeps up", async (context) => {
  const started = start();
  started.arrivals.waitMillis = 225;
  assert.equal(await importing(context, started)(7, "slow"), "aaaannn");
});

test("it is able again once no block has come for 2U", async (context) => {
  const started = start();
  const { saysAt, load } = started;
  assert.equal(await importing(context, started)(5, "slow"), "aaaaL");
  const keepsUpAt = async (millis: number) => (await saysAt(millis)) && load.keepsUp;
  assert.deepEqual([await keepsUpAt(3739), await keepsUpAt(3740)], [false, true]);
});

/** Up to slot 8, each block takes so long. It then stands just before the words of slot 10 are due. */
async function afterImportsOf(millis: (slot: number) => number) {
  const started = start();
  const { saysAt, receive, tree, consensus } = started;
  for (let slot = 1; slot <= 8; slot++) {
    await saysAt(300 * slot + 10);
    tree.add(receive(slot, 0), "valid");
    await saysAt(300 * slot + 10 + millis(slot));
  }
  const hear = (slot: number, isAble: boolean) =>
    consensus.turns.words.hold({ slot, isAble, key: keys[1], signature: Buffer.alloc(64) });
  return { ...started, hear };
}

test("a laden node gives way to an able author, and otherwise speaks when U/4 is left", async () => {
  for (const isAble of [true, false]) {
    const { saysAt, hear } = await afterImportsOf((slot) => (slot > 2 ? 38 : 1));
    assert.deepEqual(await saysAt(2667), []);
    hear(10, isAble);
    const said = [await saysAt(2749), await saysAt(2750)];
    assert.deepEqual(said, isAble ? [["10 false"], []] : [[], ["10 true"]]);
  }
});

test("it does not if few slots were heavy, or no open one, or in an open slot", async () => {
  const loads = [() => 37, (it: number) => (it > 3 ? 38 : 1), (it: number) => (it % 4 ? 38 : 1)];
  for (const millis of loads) {
    const { saysAt, hear } = await afterImportsOf(millis);
    hear(10, true);
    assert.deepEqual(await saysAt(2667), ["10 true"]);
  }
  const { saysAt, hear } = await afterImportsOf(() => 38);
  await saysAt(3100);
  hear(12, true);
  assert.deepEqual(await saysAt(3267), ["12 true"]);
});

test("words go to the peers that know them, and a forger is dropped", async (context) => {
  const net = new Testnet(4, { slotMillis: 300, timings });
  context.after(() => net.close());
  const node = net.addTrusted([0, 1, 2]).start();
  await node.finalizesMore();
  const call = (client = withFeatures("test")) => dialler(net.genesis)(node, { client });
  const [sender, taker, old] = [await call(), await call(), await call(Buffer.from("old +7"))];
  function wordOf(signer: number, isAble: boolean): Word {
    const slot = taker.all("words").at(-1)!.words[0].slot + 2;
    const signature = members[signer].sign(wordMessage(net.genesis.hash, { slot, isAble }));
    return { slot, isAble, key: keys[3], signature };
  }
  const heard = (caller: typeof taker) => caller.all("words").flatMap(({ words }) => words);
  await until("it says that it is able", () => heard(taker).some(({ isAble }) => isAble));
  await until("it passes a word on", () => {
    sender.peer.send({ type: "words", words: [wordOf(3, false)] });
    return heard(taker).some(({ key }) => key === keys[3]);
  });
  assert.ok(!heard(sender).some(({ key }) => key === keys[3]));
  assert.deepEqual(heard(old), []);
  await until("the forger is dropped", () => {
    sender.peer.send({ type: "words", words: [wordOf(2, true)] });
    return sender.peer.closedBy;
  });
});
