import assert from "node:assert/strict";
import { test } from "node:test";
import { stringToHex, u8aToHex } from "@polkadot/util";
import { alice, bob, Chain, CODE, MIN } from "./chain.js";
import { program } from "./host.js";

function story() {
  const chain = new Chain(alice, bob);
  chain.write("upgrade.authority", alice.id);
  const schedule = (version: number, at: number) =>
    chain.tx.upgrade.schedule(u8aToHex(program(version)), at);
  const lastVersion = () => chain.read("system.lastBlock").programVersion.toNumber();
  return { chain, schedule, lastVersion };
}

test("only the authority schedules, and only for a later block", () => {
  const { chain, schedule } = story();
  assert.deepEqual(chain.send(bob, schedule(2, 9)), ["NotAuthorized"]);
  assert.deepEqual(chain.send(alice, schedule(2, 2)), ["TooEarly"]);
  assert.deepEqual(chain.send(alice, schedule(2, 4)), ["Scheduled"]);
});

test("a transaction signed before an upgrade pays the new fee after it", () => {
  const { chain, schedule, lastVersion } = story();
  const pooled = chain.sign(bob, chain.tx.balances.transferKeepAlive(alice.id, MIN));
  chain.send(alice, schedule(2, 3));
  const total = chain.read("transactionPayment.total").toBigInt();
  const totalKey = chain.key("transactionPayment.total");
  chain.block();
  assert.deepEqual(chain.state.get(CODE), program(1));

  chain.block();
  assert.equal(chain.events()[0].event.method, "CodeUpdated");
  assert.equal(lastVersion(), 1);
  assert.ok(!chain.state.has(stringToHex(":code:next")) && !chain.read("upgrade.at"));

  chain.block([pooled]);
  assert.equal(lastVersion(), 2);
  const { inherited, collected } = chain.read("transactionPayment.totals");
  assert.equal(inherited.toBigInt(), total);
  assert.equal(collected.toNumber(), 150_000_000 + 200_000 * pooled.length + 120 * 800_000);
  assert.ok(!chain.state.has(totalKey));
});

test("going back to version 1 and forward again loses no fees from the totals", () => {
  const { chain, schedule } = story();
  let paid = 0n;
  for (const version of [2, 1, 2]) {
    chain.send(alice, schedule(version, chain.number + 2));
    paid += BigInt(chain.events()[1].event.data[1].toString());
    chain.block();
  }
  chain.block();
  const { inherited, collected } = chain.read("transactionPayment.totals");
  assert.equal(inherited.toBigInt() + collected.toBigInt(), paid);
});
