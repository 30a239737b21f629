/** The thread with the peers' sockets holds little for anyone, and loses nothing (N4). */

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { connect } from "node:tls";
import { byteLength } from "../src/core/codec/scale.js";
import { parseAddress } from "../src/network/addresses.js";
import { identityOf, newIdentityKey } from "../src/network/identity.js";
import type { Connection } from "../src/network/wire/connection.js";
import { Wire } from "../src/network/wire/wire.js";
import { Testnet, until } from "./testnet.js";

/** More than the system's buffers hold. */
const MUCH = randomBytes(2 ** 25);

/** A caller's socket, and the wire's end of it, which is paused. */
async function start(context: TestContext) {
  const net = new Testnet(1);
  const endpoint = parseAddress(net.add([]).address)!;
  const callers: Connection[] = [];
  const wire = new Wire(identityOf(newIdentityKey()), (it) => (it.pause(), callers.push(it)));
  await wire.listen(endpoint);
  const identity = identityOf(newIdentityKey());
  const socket = connect({ ...identity.tls, ...endpoint }).on("error", () => {});
  context.after(() => (socket.destroy(), wire.stop(), net.close()));
  const connection = await until("it is answered", () => callers[0]);
  assert.equal(connection.identity, identity.key);
  const heard: Buffer[] = [];
  connection.on("data", (data) => heard.push(data));
  return { socket, connection, heard, endpoint };
}

test("what the node has no time for stays in the socket, and then comes whole", async (context) => {
  const { socket, connection, heard } = await start(context);
  socket.write(MUCH);
  await sleep(500);
  connection.read();
  assert.ok(byteLength(heard) < 2 ** 17, `it held ${byteLength(heard)} bytes`);
  connection.resume();
  await until("all has come", () => byteLength(heard) === MUCH.length);
  assert.ok(Buffer.concat(heard).equals(MUCH));
});

test("what a peer said before its goodbye is read first", async (context) => {
  const { socket, connection, heard } = await start(context);
  await once(socket.end("last words").resume(), "close");
  await sleep(100);
  connection.resume();
  await until("it is closed", () => connection.destroyed);
  assert.equal(heard.join(""), "last words");
});

test("what a peer does not read counts against it until it does", async (context) => {
  const { socket, connection } = await start(context);
  connection.write(MUCH);
  await sleep(500);
  assert.ok(connection.writableNeedDrain && connection.writableLength > MUCH.length / 2);
  socket.resume();
  await once(connection, "drain");
  assert.equal(connection.writableLength, 0);
});

test("an address that is in use is an error at the start", async (context) => {
  const { endpoint } = await start(context);
  const other = new Wire(identityOf(newIdentityKey()), () => {});
  context.after(() => other.stop());
  await assert.rejects(other.listen(endpoint), /EADDRINUSE/);
});

test("a wire that listens on a host's name dials, and a dial that cannot begin fails alone", async (context) => {
  const { endpoint } = await start(context);
  const named = new Wire(identityOf(newIdentityKey()), () => {});
  context.after(() => named.stop());
  await named.listen({ host: "localhost", port: 0 });
  const [error] = await once(named.dial(Promise.resolve({ ...endpoint, port: 2 ** 16 })), "error");
  assert.match(error.message, /port/i);
  const connection = named.dial(Promise.resolve(endpoint));
  await once(connection, "secure");
  connection.destroy();
});
