/** What a stranger can make a node do below its messages (N1, N4). */

import assert from "node:assert/strict";
import { createCipheriv, createHash, createHmac } from "node:crypto";
import { once } from "node:events";
import { createConnection, createServer, type AddressInfo } from "node:net";
import { Duplex } from "node:stream";
import { after, before, test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { connect, createServer as createTlsServer } from "node:tls";
import { parseAddress } from "../src/network/addresses.js";
import { identityOf, newIdentityKey } from "../src/network/identity.js";
import { dialler } from "./stranger.js";
import { Testnet, until } from "./testnet.js";

const net = new Testnet(1, { slotMillis: 600_000 });
const node = net.add([]);
const endpoint = parseAddress(node.address)!;
const { tls } = identityOf(newIdentityKey());

before(() => node.start().reaches("it answers", () => true));
after(() => net.close());

/** RFC 8446's HKDF-Expand-Label, with no context. */
function expand(secret: Buffer, label: string, length: number): Buffer {
  const name = Buffer.from(`tls13 ${label}`);
  const info = Buffer.concat([Buffer.of(0, length, name.length), name, Buffer.of(0, 1)]);
  return createHmac("sha256", secret).update(info).digest().subarray(0, length);
}

/** A key update, as the first record under that secret. */
function keyUpdate(secret: Buffer): Buffer {
  const [header, content] = [Buffer.of(23, 3, 3, 0, 22), Buffer.of(24, 0, 0, 1, 0, 22)];
  const cipher = createCipheriv("aes-128-gcm", expand(secret, "key", 16), expand(secret, "iv", 12));
  cipher.setAAD(header);
  return Buffer.concat([header, cipher.update(content), cipher.final(), cipher.getAuthTag()]);
}

test("a caller cannot choose a costly key exchange", async () => {
  const socket = connect({ ...tls, ...endpoint, ecdhCurve: "P-521" });
  await assert.rejects(once(socket, "secureConnect").finally(() => socket.destroy()));
});

/** Starts a node that dials that server, and no other. */
async function beDialled(context: TestContext, server: ReturnType<typeof createServer>) {
  await once(server.listen(0, endpoint.host), "listening");
  const address = `${endpoint.host}:${(server.address() as AddressInfo).port}`;
  const caller = net.add([], { boot_nodes: [address], discovery: false }).start();
  context.after(() => caller.stop().then(() => server.close()));
}

test("nor can a listener", async (context) => {
  const server = createTlsServer({ ...tls, ecdhCurve: "P-521" });
  const outcome = new Promise((resolve) => {
    server.on("secureConnection", () => resolve("agreed"));
    server.on("tlsClientError", () => resolve("refused"));
  });
  await beDialled(context, server);
  assert.equal(await outcome, "refused");
});

test("a node need not ask another to say its hello again, which costs a round trip", async (context) => {
  const relay = createServer();
  const called = once(relay, "connection");
  await beDialled(context, relay);
  const [caller] = await called;
  const onward = createConnection(endpoint);
  context.after(() => [caller, onward].forEach((socket) => socket.destroy()));
  caller.on("error", () => {}).pipe(onward.on("error", () => {}));
  const [answer] = await once(onward, "data");
  // RFC 8446 marks such a request by this value, in the place of the server's random one.
  assert.ok(!answer.includes(createHash("sha256").update("HelloRetryRequest").digest()));
});

/** Node cannot send odd records, so they are written past it, on the plain socket. */
async function call(context: TestContext, to = endpoint) {
  const plain = createConnection(to).on("error", () => {});
  context.after(() => plain.destroy());
  const through = new Duplex({ read() {}, write: (data, _, done) => plain.write(data, done) });
  plain.on("data", (data) => through.push(data));
  let secret: Buffer = Buffer.alloc(0);
  const socket = connect({ ...tls, socket: through, ciphers: "TLS_AES_128_GCM_SHA256" });
  socket.on("error", () => {});
  socket.on("keylog", (line) => {
    const [label, , hex] = String(line).trim().split(" ");
    if (label === "CLIENT_TRAFFIC_SECRET_0") secret = Buffer.from(hex, "hex");
  });
  await once(socket, "data");
  function sendUpdates(count: number): void {
    const updates = [];
    for (; updates.length < count; secret = expand(secret, "traffic upd", 32)) {
      updates.push(keyUpdate(secret));
    }
    plain.write(Buffer.concat(updates));
  }
  return { plain, socket, sendUpdates };
}

test("a caller that sends key updates without end is dropped", async (context) => {
  (await call(context)).sendUpdates(1000);
  await until("it is dropped", () => node.output.includes("dropped"));
  assert.match(node.output, /dropped .* TLS records with no data/);
});

test("TLS works through little more of them than it takes to drop their sender", async (context) => {
  const counting = net.add([], { boot_nodes: [] });
  const preload = new URL("./count-secrets.js", import.meta.url);
  counting.environment = { NODE_OPTIONS: `--import ${preload}` };
  await counting.start().reaches("it answers", () => true);
  (await call(context, parseAddress(counting.address)!)).sendUpdates(2000);
  const [, secrets] = await until("it is dropped", () => /(\d+) secrets/.exec(counting.output));
  assert.ok(Number(secrets) < 500, `${secrets} secrets`);
});

test("a record that does not open ends the connection at once", async (context) => {
  const { plain } = await call(context);
  const earlier = node.output;
  plain.write(keyUpdate(Buffer.alloc(32)));
  await until("it is closed", () => plain.destroyed);
  assert.doesNotMatch(node.output.slice(earlier.length), /fell silent/);
});

test("so does a caller's goodbye, though its socket stays open", async (context) => {
  const { plain, socket } = await call(context);
  const earlier = node.output;
  socket.end();
  await until("it is closed", () => plain.destroyed);
  assert.doesNotMatch(node.output.slice(earlier.length), /fell silent/);
});

test("a caller may resume a session", async () => {
  const first = connect({ ...tls, ...endpoint }).resume();
  const [session] = await once(first, "session");
  first.destroy();
  const second = connect({ ...tls, ...endpoint, session });
  await once(second, "data");
  assert.ok(second.isSessionReused());
  second.destroy();
});

test("a handshake outlasts a pause of the node, and is dropped once it is the caller's", async () => {
  const [prompt, idle] = [0, 1].map(() => createConnection(endpoint).on("error", () => {}));
  // Callers are accepted in order.
  (await dialler(net.genesis)(node)).socket.destroy();
  process.kill(node.pid, "SIGSTOP");
  await sleep(5100);
  process.kill(node.pid, "SIGCONT");
  await node.reaches("it answers", () => true);
  assert.equal(prompt.destroyed, false);
  const socket = connect({ ...tls, socket: prompt });
  await once(socket, "secureConnect").finally(() => socket.destroy());
  await until("the idle one is closed", () => idle.destroyed);
});

test("strangers that are dropped can neither fill the log nor forge a line of it", async () => {
  const address = Buffer.from("x\nALARM: forged");
  for (let count = 0; count < 150; count++) {
    const { socket } = await dialler(net.genesis)(node, { address });
    socket.write(Buffer.of(4, 1, 0, 8));
    await new Promise((resolve) => socket.on("close", resolve));
  }
  assert.doesNotMatch(node.output, /^ALARM/m);
  const minutes = Math.ceil(process.uptime() / 60);
  assert.ok(node.output.match(/dropped/g)!.length <= 100 * minutes);
});
