/** The thread that has the peers' sockets. It knows of no message, and does what the node orders. */

import "../../globals.js";
import { createConnection, createServer, isIP, type AddressInfo, type Socket } from "node:net";
import { createSecureContext, type SecureContextOptions } from "node:tls";
import { parentPort, workerData } from "node:worker_threads";
import { largestCrowd } from "../../budget.js";
import { SHARES } from "../../steps.js";
import { beat } from "../../watchdog.js";
import { GROUPINGS, originOf } from "../addresses.js";
import { Post, type Endpoint, type News, type Order } from "./post.js";
import { queueOf, Tunnel } from "./tunnel.js";

/** The cheapest. Others can cost a hundred times as much, and a peer could choose them (N1). */
const KEY_EXCHANGE = "X25519";

const { tls: identity, maxCallers } = workerData as {
  tls: SecureContextOptions;
  maxCallers: number;
};
const tls = { ...identity, ecdhCurve: KEY_EXCHANGE };
const dialling = createSecureContext(tls);
// Without a name for its sessions, it would refuse a caller that resumes one.
const answering = createSecureContext({ ...tls, sessionIdContext: "ordo" });

const tunnels = new Map<number, Tunnel>();
/** Incoming connections that have no place yet, oldest first. */
const callers = new Map<number, { origin: string; socket: Socket }>();
const barred = new Set<string>();
let lastCaller = 0;

const post = new Post<News, Order>(parentPort!, setImmediate, obey, (id, data) =>
  tunnels.get(id)?.write(data),
);
const server = createServer({ pauseOnConnect: true, noDelay: true }, answer);
beat();

function add(id: number, socket: Socket): Tunnel {
  const tunnel = new Tunnel(id, socket, post);
  tunnels.set(id, tunnel);
  socket.on("close", () => [tunnels, callers].forEach((table) => table.delete(id)));
  return tunnel;
}

function answer(socket: Socket): void {
  const origin = originOf(socket.remoteAddress ?? "");
  if (barred.has(origin)) return void socket.destroy();
  const tunnel = add(--lastCaller, socket);
  callers.set(lastCaller, { origin, socket });
  if (callers.size > maxCallers) {
    const open = [...callers.values()].filter(({ socket }) => !socket.destroyed);
    if (open.length > maxCallers) {
      const crowd = GROUPINGS.reduceRight((rest, groupOf) => largestCrowd(rest, groupOf), open);
      crowd[0].socket.destroy();
    }
  }
  SHARES.strangers.run(() => socket.destroyed || tunnel.secure(answering), queueOf(socket));
}

function listen(endpoint: Endpoint): void {
  server.on("error", ({ message }) => {
    if (server.listening) post.note({ type: "warning", text: `cannot accept a peer: ${message}` });
    else post.note({ type: "listening", failure: message });
  });
  server.listen(endpoint, () => post.note({ type: "listening" }));
}

/** A node that listens on one address also calls from it. The setting may be a name, so the socket is asked. */
function sourceFor({ host }: Endpoint): string | undefined {
  const { address = "::" } = (server.address() as AddressInfo | null) ?? {};
  const isAny = address === "0.0.0.0" || address === "::";
  return isAny || isIP(address) !== isIP(host) ? undefined : address;
}

function dial(id: number, endpoint: Endpoint): void {
  try {
    const localAddress = sourceFor(endpoint);
    add(id, createConnection({ ...endpoint, localAddress, noDelay: true })).secure(dialling);
  } catch (error) {
    post.note({ type: "closed", id, failure: (error as Error).message });
  }
}

function obey(order: Order): unknown {
  switch (order.type) {
    case "listen":
      return listen(order.endpoint);
    case "stop":
      return server.close();
    case "bar":
      barred.add(order.origin);
      return setTimeout(() => barred.delete(order.origin), order.millis);
    case "dial":
      return dial(order.id, order.endpoint);
    case "stand":
      callers.delete(order.id);
      return tunnels.has(order.id) && (tunnels.get(order.id)!.standing = order.standing);
    case "taken":
      return tunnels.get(order.id)?.noteTaken(order.bytes);
    case "close":
      return tunnels.get(order.id)?.close();
  }
}
