// Floods of the smallest things that HTTP and WebSocket allow, mostly from a client that reads nothing.

import { readFileSync } from "node:fs";
import { connect, type Socket } from "node:net";
import { setImmediate as breathe, setTimeout as sleep } from "node:timers/promises";
import { rpcRequest } from "../../attacks/harness/rpc.js";
import { type Node, Port } from "../../bugs/harness/node.js";
import { hex } from "../../history/scale.js";
import { say } from "../common/time.js";

const FLOOD_MILLIS = 5000;
const CONNECTIONS = 4;
const WRITE_BYTES = 2 ** 17;
const Frame = { Continuation: 0x00, FirstOfText: 0x01, Text: 0x81, Ping: 0x89, Pong: 0x8a };

interface Abuse {
  /** Sent once each, a little apart. */
  opening?: (string | Buffer)[];
  /** Sent over and over. */
  unit: string | Buffer;
  reads?: boolean;
}

function http(method: string, ...headers: string[]): string {
  return [`${method} / HTTP/1.1`, "Host: localhost", ...headers, "", ""].join("\r\n");
}

function upgrade(version: number): string {
  const key = "Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==";
  const named = `Sec-WebSocket-Version: ${version}`;
  return http("GET", "Upgrade: websocket", "Connection: Upgrade", key, named);
}

/** Masked with zeros. */
function frame(kind: number, text = ""): Buffer {
  return Buffer.concat([Buffer.of(kind, 0x80 | text.length, 0, 0, 0, 0), Buffer.from(text)]);
}

const [GOOD, BAD] = [upgrade(13), upgrade(99)];
const EMPTY = "Content-Length: 0";
const FRAGMENTED = [GOOD, frame(Frame.FirstOfText, " ")];
const GET_CODE = JSON.stringify(rpcRequest("state_getStorage", [hex(Buffer.from(":code"))]));

const ABUSES: Record<string, Abuse> = {
  "failed upgrades": { unit: BAD },
  "failed upgrades, read": { unit: BAD, reads: true },
  pings: { opening: [GOOD], unit: frame(Frame.Ping) },
  pongs: { opening: [GOOD], unit: frame(Frame.Pong) },
  "empty fragments": { opening: FRAGMENTED, unit: frame(Frame.Continuation) },
  "tiny fragments": { opening: FRAGMENTED, unit: frame(Frame.Continuation, " ") },
  "empty messages": { opening: [GOOD], unit: frame(Frame.Text) },
  OPTIONS: { unit: http("OPTIONS") },
  GET: { unit: http("GET") },
  "foreign origin": { unit: http("POST", "Origin: http://evil.example", EMPTY) },
  "empty POSTs": { unit: http("POST", EMPTY) },
  Expect: { unit: http("POST", "Expect: x", EMPTY) },
  "tiny chunks": { opening: [http("POST", "Transfer-Encoding: chunked")], unit: "1\r\n \r\n" },
  "large answers": { unit: http("POST", `Content-Length: ${GET_CODE.length}`) + GET_CODE },
  "large answers by WebSocket": { opening: [GOOD], unit: frame(Frame.Text, GET_CODE) },
};

/** Prints what each cost the node, and its other clients. */
export async function abuse(node: Node, from: string): Promise<void> {
  for (const [title, kind] of Object.entries(ABUSES)) {
    if (!node.isRunning) return;
    const [logBefore, memoryBefore] = [node.log().length, residentMegabytes(node)];
    const end = Date.now() + FLOOD_MILLIS;
    const open = () => connect({ host: node.host, port: Port.Rpc, localAddress: from });
    const sockets = Array.from({ length: CONNECTIONS }, () => open().on("error", () => {}));
    const probing = probe(node, end + 1000);
    const sent = await Promise.all(sockets.map((socket) => flood(socket, kind, end)));
    const closed = sockets.filter(({ destroyed }) => destroyed).length;
    sockets.forEach((socket) => socket.destroy());
    const { slowestMillis, mostMemory } = await probing;
    say(
      `${title}: sent ${sent.reduce((a, b) => a + b) >> 20} MiB, ${closed} of ${CONNECTIONS} closed, ` +
        `slowest other call ${slowestMillis} ms, resident ${memoryBefore} to ${mostMemory} MiB, ` +
        `log +${node.log().length - logBefore}`,
    );
  }
}

/** Gives the bytes sent. */
async function flood(socket: Socket, { opening = [], unit, reads }: Abuse, end: number) {
  const units = Buffer.alloc(WRITE_BYTES - (WRITE_BYTES % unit.length), unit);
  if (reads) socket.resume();
  for (const part of opening) {
    socket.write(part);
    await sleep(100);
  }
  let sent = 0;
  while (Date.now() < end && !socket.destroyed) {
    if (socket.writableLength >= 2 * WRITE_BYTES) {
      await sleep(10);
      continue;
    }
    socket.write(units);
    sent += units.length;
    await breathe();
  }
  return sent;
}

async function probe(node: Node, end: number) {
  let [slowestMillis, mostMemory] = [0, 0];
  while (Date.now() < end && node.isRunning) {
    const asked = Date.now();
    await node.ask("system_name");
    slowestMillis = Math.max(slowestMillis, Date.now() - asked);
    mostMemory = Math.max(mostMemory, residentMegabytes(node));
    await sleep(100);
  }
  return { slowestMillis, mostMemory };
}

function residentMegabytes({ isRunning, process }: Node): number {
  const status = isRunning ? readFileSync(`/proc/${process!.pid}/status`, "utf8") : "";
  return Number(/VmRSS:\s+(\d+)/.exec(status)?.[1] ?? 0) >> 10;
}
