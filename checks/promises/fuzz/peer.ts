// `bin/promises fuzz-peer`: sends a node well-formed messages of every type with extreme values, and
// answers its requests likewise.

import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import { connect, type TLSSocket } from "node:tls";
import { newIdentity } from "../../attacks/harness/peer.js";
import { FrameReader, Tag, toFrames } from "../../attacks/protocol/wire.js";
import { Port } from "../../bugs/harness/node.js";
import { say } from "../common/time.js";
import { dice, finish, oneOf, options, Tally } from "./common.js";
import { anyMessage, hello, replyTo, status } from "./messages.js";
import { other, site, victim } from "./scene.js";

const STRANGERS = 8;
const MAX_BACKLOG_BYTES = 2_000_000;

const nodes = [victim, other];
const sent = new Tally();
const end = Date.now() + 1000 * Number(options.seconds);

async function keepCalling(): Promise<void> {
  while (Date.now() < end && nodes.every(({ isRunning }) => isRunning)) {
    const localAddress = site.strangerAt(1 + dice.below(98), dice.below(200));
    const way = { ...victim.endpoint, localAddress, rejectUnauthorized: false };
    const socket = connect({ ...way, ...(await newIdentity()) }).on("error", () => {});
    if (await once(socket, "secureConnect").catch(() => false)) await talk(socket);
    else await sleep(100);
    socket.destroy();
  }
}

async function talk(socket: TLSSocket): Promise<void> {
  const send = (message?: Buffer) => {
    if (!message || socket.destroyed || socket.writableLength > MAX_BACKLOG_BYTES) return;
    sent.add(Tag[message[0]] ?? `the answer to ${Tag[message[0] - 1]}`);
    socket.write(toFrames(message));
  };
  const frames = new FrameReader();
  socket.on("data", (data: Buffer) => [...frames.read(data)].map(replyTo).forEach(send));
  send(hello());
  send(status());
  for (let left = oneOf(5, 60, 300); left > 0 && !socket.destroyed; left--) {
    send(anyMessage());
    await sleep(oneOf(1, 5, 5, 20, 80));
  }
}

const before = await victim.finalized();
await Promise.all(Array.from({ length: STRANGERS }, keepCalling));
await sleep(3000);
say("the messages sent:");
sent.print();
if (victim.isRunning) say(`it finalized from #${before} to #${await victim.finalized()}`);
for (const { client, host } of nodes) {
  for (const page of ["status.json", "metrics", "health"]) {
    const response = await fetch(`http://${host}:${Port.Status}/${page}`).catch(() => undefined);
    if (response) say(`${client}'s ${page}: ${response.status}`);
  }
}
finish(nodes);
