/** A full node rests, unless a wallet or a peer needs it (N13.1). */

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import type { Params } from "../src/core/codec/block.js";
import { fromHex } from "../src/core/codec/scale.js";
import { withFeatures } from "../src/network/features.js";
import { NO_WAY, type Message } from "../src/network/messages.js";
import { dialler } from "./stranger.js";
import { member, Testnet, until } from "./testnet.js";

/** A member, a full node that has come to rest, and a peer of that. */
async function start(context: TestContext, timings?: Params["timings"]) {
  const net = new Testnet(1, timings && { slotMillis: 2000, timings });
  context.after(() => net.close());
  const [member, full] = [net.addTrusted([0]).start(), net.add([]).start()];
  await full.reaches("it is caught up", ({ caughtUp }) => caughtUp);
  const caller = await dialler(net.genesis)(full, { client: withFeatures("test", ["routes"]) });
  const speaking = setInterval(() => caller.peer.send(caller.status), 1000);
  context.after(() => clearInterval(speaking));
  const shows = (relays: boolean) => [
    (it: Message) => it.type === "status" && it.round > 0 === relays,
    (it: Message) => it.type === "wants" && (it.leastPriority !== null) === relays,
  ];
  let places = [-1, -1];
  /** Waits for such a Status and such a Wants, after those that it last waited for. */
  async function comesTo(relays: boolean): Promise<void> {
    places = await until(relays ? "it relays" : "it rests", () => {
      const found = shows(relays).map((fits, i) =>
        caller.heard.findIndex((it, at) => at > places[i] && fits(it)),
      );
      return found.includes(-1) ? undefined : found;
    });
  }
  await comesTo(false);
  return { net, member, full, caller, comesTo };
}

test("a node that rests follows finality, and relays while it is asked", async (context) => {
  const { full, caller, comesTo } = await start(context);
  await until("it tells its distance", () =>
    caller.all("route").some(({ distance, asks }) => distance === 1 && !asks),
  );
  await full.finalizesMore(3);
  for (const asks of [true, false]) {
    caller.peer.send({ type: "route", distance: 2, asks });
    await comesTo(asks);
  }
});

test("it relays for a wallet, until that has long been quiet", async (context) => {
  const { net, full, comesTo } = await start(context);
  const [alice, bob] = net.users;
  await until("it accepts", () => full.call("author_submitExtrinsic", net.transfer(alice, bob, 0)));
  await comesTo(true);
  await until(
    "it is final",
    async () => (await full.call("tessera_nonceFate", alice.key, 0)).status === "used",
  );
  await comesTo(false);
});

test("its first nonce counts what another node has accepted", async (context) => {
  const timings = { gossipMillis: 2000, widthMillis: 1000, heardMillis: 2000 };
  const { net, member, full } = await start(context, timings);
  const [alice, bob] = net.users;
  await full.finalizesMore(1);
  await member.call("author_submitExtrinsic", net.transfer(alice, bob, 0));
  assert.equal(await full.call("system_accountNextIndex", alice.key), 1);
});

test("it relays once it knows no way to the members", async (context) => {
  const { member, comesTo } = await start(context);
  await member.stop();
  await comesTo(true);
});

test("it relays for a kept payment that could run, though its owner asks nothing", async (context) => {
  const { net, full, caller, comesTo } = await start(context);
  const [alice, bob] = net.users;
  caller.peer.send({ type: "keep", transactions: [fromHex(net.transfer(alice, bob, 0))] });
  await comesTo(true);
  const fate = () => full.call("tessera_nonceFate", alice.key, 0);
  await until("it is final", async () => (await fate()).status === "used");
});

test("one that is asked, and gets no votes from its nearest peer, asks them all", async (context) => {
  const net = new Testnet(1);
  context.after(() => net.close());
  const full = net.add([]).start();
  await full.reaches("it answers", () => true);
  const hello = { client: withFeatures("test", ["routes"]) };
  const [behind, asker] = await Promise.all(
    [member(0), undefined].map((key) => dialler(net.genesis, key)(full, hello)),
  );
  behind.peer.send({ type: "route", distance: 1, asks: false });
  await until("it has a way", () => asker.all("route").some(({ distance }) => distance === 2));
  asker.peer.send({ type: "route", distance: NO_WAY, asks: true });
  await until("it asks", () => asker.all("route").some((it) => it.asks && it.distance === NO_WAY));
});

test("the votes of a skipped-to round cross a full node that did not skip", async (context) => {
  const net = new Testnet(4);
  context.after(() => net.close());
  net.add([], { discovery: false }).start();
  const sides = [0, 2].map((first) => net.add([first, first + 1], { discovery: false }));
  for (const side of sides) {
    side.command("history", "trust");
    assert.equal(side.command("history", "skip", "--round", "1000000").status, 0);
  }
  await Promise.all(sides.map((side) => side.start().finalizesMore()));
});
