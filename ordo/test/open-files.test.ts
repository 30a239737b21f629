/** No number of callers takes the files that signing and the database need. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { connect } from "node:net";
import { test } from "node:test";
import { parseAddress } from "../src/network/addresses.js";
import { ALL_PLACES, placesWithin } from "../src/node/open-files.js";
import { Testnet, until } from "./testnet.js";

const DEFAULTS = { maxPeers: 25, validatorPeers: 10, pinned: [], bootNodes: [], keepers: [] };

test("a usual limit costs no place, and one that is too low is refused by name", () => {
  for (const limit of [2048, Infinity]) assert.deepEqual(placesWithin(limit, DEFAULTS), ALL_PLACES);
  assert.deepEqual(placesWithin(1024, DEFAULTS), { callers: 137, clients: 413 });
  assert.throws(() => placesWithin(256, DEFAULTS), /only 256 files/);
  assert.throws(() => placesWithin(1024, { ...DEFAULTS, maxPeers: 400 }), /only 1024 files/);
});

test("a validator with more keys, and more callers, than it may open files goes on finalizing", async (context) => {
  const [limit, keys] = [256, 260];
  const net = new Testnet(keys, { slotMillis: 500 });
  context.after(() => net.close());
  const node = net.add([...Array(keys).keys()], { max_peers: 1, validator_peers: 0 });
  node.command("history", "trust");
  node.openFiles = limit;
  await node.start().finalizesMore(1);
  const sockets = [node.address, node.rpcAddress].flatMap((address) =>
    Array.from({ length: limit }, () => connect(parseAddress(address)!).on("error", () => {})),
  );
  context.after(() => sockets.forEach((socket) => socket.destroy()));
  await Promise.allSettled(sockets.map((socket) => once(socket, "connect")));
  const finalized = () => node.output.split(" finalized #").length;
  const before = finalized();
  await until("it ends or finalizes", () => node.exitCode !== null || finalized() > before + 3);
  assert.equal(node.exitCode, null, node.output.slice(-500));
});
