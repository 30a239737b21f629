/** What earlier releases stored opens whole. */

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { Database } from "../src/chain/database.js";
import { ChainStore } from "../src/chain/store.js";
import { ZERO_HASH } from "../src/core/codec/block.js";
import { EMPTY, fromHex, u32, u64, type Codec } from "../src/core/codec/scale.js";
import { hashOf } from "../src/core/crypto.js";
import { Journal } from "../src/pool/journal.js";
import { finish } from "../src/steps.js";
import { digest } from "../src/core/trie/node.js";
import { provingRange } from "../src/core/trie/proof.js";
import { Testnet, until } from "./testnet.js";
import * as vector from "#generators/vector.js";

const Raw: Codec<Buffer> = { read: (reader) => reader.take(reader.remaining), write: (it) => it };

for (const format of [1, 2]) {
  test(`those of format ${format} are exported as they were, and finalized`, async (context) => {
    const net = new Testnet(1);
    context.after(() => net.close());
    const node = net.addTrusted([0]);
    const [alice, bob] = net.users;
    const payments = [0, 1, 2, 3].map((nonce) => net.transfer(alice, bob, nonce));
    const folder = join(node.folder, "data/accepted");
    const old = format === 1 ? await Database.open(folder, false, "") : await Journal.open(folder);
    for (const [nonce, payment] of payments.map(fromHex).entries()) {
      const hash = hashOf(payment);
      // The first was imported, and the second's sender was not known.
      const facts = [fromHex(nonce === 1 ? hash : alice.key), u64.write(nonce), u64.write(7)];
      const place = [u32.write(99), vector.bytes("127.0.0.1"), 0, u32.write(nonce)];
      const replaced = format === 1 ? [] : vector.vec([vector.filled(32)]);
      const kept = vector.join(fromHex(hash), facts, place, vector.bytes(payment), replaced);
      if (nonce === 0) old.write(Raw, `imported/${format === 1 ? "000000000001" : hash}`, payment);
      else old.write(Raw, `kept/${hash}`, kept);
    }
    await old.close();

    const file = join(node.folder, "accepted.txt");
    const lines = payments.map((it, nonce) =>
      nonce < 2 ? it : `${it} ${alice.key} ${nonce} 99 7`,
    );
    for (const _ of ["migrating", "migrated"]) {
      node.command("accepted", "export", "--file", file);
      assert.equal(readFileSync(file, "utf8"), `${lines.join("\n")}\n`);
    }
    node.start();
    await until(
      "the last has run",
      async () => (await node.call("tessera_nonceFate", alice.key, 3)).status === "used",
    );
  });
}

test("a chain goes on from a state that is stored by hashes, with no pages", async (context) => {
  const net = new Testnet(1, { users: 300 });
  context.after(() => net.close());
  const node = net.addTrusted([0]);
  const options = { durable: false, executedBy: ZERO_HASH };
  const store = await ChainStore.open(
    join(node.folder, "data/chain"),
    join(node.folder, "../genesis.bin"),
    options,
  );
  const { database } = store;
  for (const entry of finish(provingRange(store.state(net.genesis), EMPTY, null, Infinity))) {
    database.put(digest(entry), entry);
  }
  for (const prefix of ["page/", "state/", "last-"]) {
    for (const key of await database.keys(prefix)) database.delete(key);
  }
  await database.close();

  for (const nonce of [0, 1]) {
    const payment = net.transfer(net.users[0], net.users[1 + nonce], nonce);
    await node.start().reaches("it is caught up", ({ caughtUp }) => caughtUp);
    await until("it accepts", () => node.call("author_submitExtrinsic", payment));
    const fate = () => node.call("tessera_nonceFate", net.users[0].key, nonce);
    await until("it has run", async () => (await fate()).status === "used");
    assert.ok((await node.call("state_getKeysPaged", "0x", 1000)).length > 300);
    await node.stop();
  }
});
