/** What RPC clients can make a node hold (R4). */

import assert from "node:assert/strict";
import type { Socket } from "node:net";
import { PassThrough } from "node:stream";
import { test, type TestContext } from "node:test";
import { hashOf } from "../src/core/crypto.js";
import { Clients } from "../src/rpc/clients.js";
import { Submitted } from "../src/rpc/submitted.js";
import { until } from "./testnet.js";

const REQUEST_BYTES = 8;

/** Gives a way to connect, and send so many tiny requests at once. */
function serving(context: TestContext) {
  const clients = new Clients();
  context.after(() => clients.stop());
  return (count: number) => {
    const socket = new PassThrough();
    const client = clients.add(socket as unknown as Socket);
    const seen = { client, answered: 0, mostBytes: 0 };
    function* answering() {
      seen.answered++;
      seen.mostBytes = Math.max(seen.mostBytes, client.heldBytes);
    }
    client.intake.on("data", ({ length }: Buffer) => {
      for (let at = 0; at < length; at += REQUEST_BYTES)
        client.takeRequest(REQUEST_BYTES, answering());
    });
    socket.write(Buffer.alloc(count * REQUEST_BYTES));
    return seen;
  };
}

test("a flood of requests is read only as fast as it is answered", async (context) => {
  const flood = serving(context)(50_000);
  await until("all are answered", () => flood.answered === 50_000);
  assert.ok(flood.mostBytes < 10 * 2 ** 20, `${flood.mostBytes} bytes were held`);
});

test("a flood that reads no answers shuts nobody out, and leaves nothing behind", async (context) => {
  const connect = serving(context);
  const { client } = connect(50_000);
  client.readByMillis = Infinity;
  await until("no more of it is read", () => client.aheadBytes >= 2 ** 23);
  const other = connect(2000);
  await until("the other is answered", () => other.answered === 2000);
  client.socket.destroy();
  await until("its room is free", () => client.clients.aheadBytes === 0);
});

test("a postponed call goes on before the requests that came after it, and those are counted", async (context) => {
  const connect = serving(context);
  const { client } = connect(0);
  for (let count = 0; count < 1000; count++) client.takeRequest(1, (function* () {})());
  for (const other of [connect(0), connect(0)]) other.client.takeRequest(1, (function* () {})());
  const unbegun = await client.takeAgain(
    (function* () {
      return client.unbegun.count;
    })(),
  );
  assert.equal(unbegun, 1002);
  client.socket.destroy();
  await until("none is counted", () => client.unbegun.count === 0);
});

/** A client whose time to read what it was sent is over. */
function overdue(connect: ReturnType<typeof serving>) {
  const { client } = connect(0);
  client.readByMillis = 0;
  const isKept = () => {
    client.clients["check"]();
    return !client.socket.destroyed;
  };
  return { client, isKept };
}

test("a slow reader stays until memory is short, and then goes before a larger one", (context) => {
  const connect = serving(context);
  const [slow, { client: large }] = [overdue(connect), connect(0)];
  slow.client.queuedBytes = 2 ** 25;
  assert.ok(slow.isKept());
  large.queuedBytes = 2 ** 27 - 2 ** 24;
  assert.deepEqual([slow.isKept(), large.socket.destroyed], [false, false]);
});

test("it also goes once too many events of the chain wait for it, whatever it watches", (context) => {
  const { client, isKept } = overdue(serving(context));
  for (let count = 0; count < 10_000; count++) client.takeNotification((function* () {})());
  for (let count = 0; count < 1024; count++) {
    assert.ok(isKept());
    client.takeEvent((function* () {})());
  }
  assert.ok(!isKept());
});

test("it goes for the room for requests only if slow readers hold half of that", (context) => {
  const connect = serving(context);
  const { client, isKept } = overdue(connect);
  const idle = overdue(connect);
  connect(0).client.takeRequest(2 ** 23, (function* () {})());
  client.takeRequest(1, (function* () {})());
  assert.ok(isKept());
  const overheadBytes = client.aheadBytes - 1;
  client.takeRequest(2 ** 22 - 1 - client.aheadBytes - overheadBytes, (function* () {})());
  assert.equal(client.aheadBytes, 2 ** 22 - 1);
  assert.ok(isKept(), "it stays just under half");
  client.takeRequest(1, (function* () {})());
  assert.ok(!isKept());
  assert.ok(idle.isKept(), "one with no waiting request stays");
});

test("a connection remembers its last 4,096 transactions, in 8 bytes each", () => {
  const submitted = new Submitted();
  const hash = (index: number) => hashOf(Buffer.from(`${index}`));
  for (let index = 0; index <= 4096; index++) submitted.add(hash(index));
  submitted.delete(hash(2));
  const known = [0, 1, 2, 3, 4096, 4097].filter((index) => submitted.has(hash(index)));
  assert.deepEqual(known, [1, 3, 4096]);
  assert.ok(submitted["marks"].every(Number.isSafeInteger));
});
